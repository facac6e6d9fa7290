package server

import (
	"container/list"
	"context"
	"crypto/rand"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// viewIdleTimeout is the longest time between two pages of a list.
	viewIdleTimeout = 2 * time.Minute
	maxViewCount    = 4096
	// A view pins the files and unflushed rows of its time. Views are therefore grouped by the viewPeriod in which
	// they were opened. Those that are older than viewIdleTimeout are evicted once they span over maxViewPeriodCount
	// periods and pin over maxPinnedBytes. Each period is charged viewOverheadBytes for its files.
	viewPeriod         = 10 * time.Second
	maxViewPeriodCount = 16
	maxPinnedBytes     = 1 << 30
	viewOverheadBytes  = 1 << 20
	viewSweepInterval  = time.Second
)

// listView is the state that the pages of one list show.
type listView struct {
	*replica.View
	id                string
	openTime, useTime time.Time
	pinnedBytes       int
	hasNextPage       bool
	// referenceCount counts the readers, and the listViews while it has the view.
	referenceCount int
	queue          *list.List
	element        *list.Element
}

// listViews keeps the views of lists between their pages. It is safe for concurrent use.
type listViews struct {
	mutex sync.Mutex
	byID  map[string]*listView
	// active holds the views of lists past their first page and before their last. The others are in spare, and
	// are evicted first, since many clients read only one page. Both have the least recently used in front.
	active, spare list.List
	// isDraining is set once the node starts no further list.
	isDraining bool
}

// addView takes over opened, and returns its id. It returns "" if the node is stopping.
func (v *listViews) addView(now time.Time, opened *replica.View) (id string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.isDraining {
		opened.Close()
		return ""
	}
	if v.byID == nil {
		v.byID = map[string]*listView{}
	}
	if len(v.byID) == maxViewCount {
		queue := &v.spare
		if v.active.Len() > maxViewCount/2 {
			queue = &v.active
		}
		v.removeLocked(queue.Front().Value.(*listView))
	}
	view := &listView{View: opened, id: rand.Text(), openTime: now, useTime: now, referenceCount: 1, queue: &v.spare}
	view.pinnedBytes = opened.GetPinnedBytes() + viewOverheadBytes
	view.element, view.hasNextPage = v.spare.PushBack(view), true
	v.byID[view.id] = view
	return view.id
}

// acquireView returns nil if the view has expired.
func (v *listViews) acquireView(id string) *listView {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	view := v.byID[id]
	if view != nil {
		view.referenceCount++
	}
	return view
}

// releaseView ends the reading of a page. The view stays even after the last one, whose request may be repeated.
func (v *listViews) releaseView(now time.Time, view *listView, isActive bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.byID[view.id] != nil {
		view.queue.Remove(view.element)
		view.queue, view.useTime, view.hasNextPage = &v.spare, now, isActive
		if isActive {
			view.queue = &v.active
		}
		view.element = view.queue.PushBack(view)
	}
	view.dropReference()
}

func (v *listViews) removeLocked(view *listView) {
	delete(v.byID, view.id)
	view.queue.Remove(view.element)
	view.dropReference()
}

func (v *listView) dropReference() {
	v.referenceCount--
	if v.referenceCount == 0 {
		v.Close()
	}
}

// removeExpired closes the idle views, and the old ones beyond the limits in the order of eviction.
func (v *listViews) removeExpired(now time.Time) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	var expired []*listView
	isPeriodKept, pinnedBytes := map[time.Time]bool{}, 0
	for _, queue := range []*list.List{&v.active, &v.spare} {
		for element := queue.Back(); element != nil; element = element.Prev() {
			view := element.Value.(*listView)
			period := view.openTime.Truncate(viewPeriod)
			switch {
			case now.Sub(view.useTime) > viewIdleTimeout:
				expired = append(expired, view)
			case now.Sub(view.openTime) <= viewIdleTimeout || isPeriodKept[period]:
			case len(isPeriodKept) >= maxViewPeriodCount && pinnedBytes+view.pinnedBytes > maxPinnedBytes:
				expired = append(expired, view)
			default:
				isPeriodKept[period] = true
				pinnedBytes += view.pinnedBytes
			}
		}
	}
	for _, view := range expired {
		v.removeLocked(view)
	}
}

// expireViews runs until ctx ends, and then closes all views.
func (v *listViews) expireViews(ctx context.Context) error {
	for timing.Sleep(ctx, viewSweepInterval) {
		v.removeExpired(time.Now())
	}
	v.removeExpired(time.Now().Add(2 * viewIdleTimeout))
	return nil
}
