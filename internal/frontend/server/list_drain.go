package server

import (
	"context"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// listDrainTimeout bounds the wait of a stopping node for its open lists.
	listDrainTimeout = 10 * time.Second
	// The node waits maxPagePause for the next page of a list. A list is complete lastPageDelay after its last page,
	// which may still be on its way to another node.
	maxPagePause      = 5 * time.Second
	lastPageDelay     = 250 * time.Millisecond
	listDrainInterval = 20 * time.Millisecond
)

// DrainLists refuses new lists of several pages, and waits for the open ones, which no other node can continue.
func (s *Server) DrainLists(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, listDrainTimeout)
	defer cancel()
	for !s.api.views.drainViews(time.Now()) && timing.Sleep(ctx, listDrainInterval) {
	}
}

// drainViews makes addView refuse further views, and reports whether no client is reading a list at now.
func (v *listViews) drainViews(now time.Time) (isDrained bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.isDraining = true
	for _, view := range v.byID {
		idleTime := now.Sub(view.useTime)
		if view.referenceCount > 1 || idleTime < lastPageDelay || view.hasNextPage && idleTime < maxPagePause {
			return false
		}
	}
	return true
}
