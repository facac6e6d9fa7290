package custodyquery

import (
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
)

const (
	// A registrationList is cached once it covers minCachedChangeCount holder changes.
	minCachedChangeCount = 16
	// maxCachedListCount lists take about 2 MiB. Past it, the cache forgets them all.
	maxCachedListCount = 1 << 14
)

type registration struct {
	index   uint64
	company string
}

// registrationList has the registrations among a container's latest holder changes, newest first.
type registrationList struct {
	registrations []registration
	// It covers changeCount holder changes, from holderIndex back to just after nextIndex, which is 0 after the first.
	holderIndex, nextIndex uint64
	changeCount            int
}

// registrationCache spares a feed a read of each later transfer for each deletion.
type registrationCache struct {
	// config identifies the chain.
	config *consortium.Config
	lists  map[string]registrationList
}

// listRegistrationsSince returns the registrations after startIndex, newest first. If there is one, or needsEarlier is
// set, they end with the last one through startIndex. isComplete is false if the history is too long to tell.
func (s *Source) listRegistrationsSince(
	container *custody.Container, startIndex uint64, needsEarlier bool, cache *SummaryCache,
) (_ []registration, isComplete bool, err error) {
	list := registrationList{holderIndex: container.HolderIndex, nextIndex: container.HolderIndex}
	if cached, found := cache.findRegistrations(s.Clock.Config, container.Number); found {
		err = s.extendList(&list, container.Number, func() bool { return list.nextIndex <= cached.holderIndex })
		if list.nextIndex <= cached.holderIndex {
			list = registrationList{
				slices.Concat(list.registrations, cached.registrations), max(list.holderIndex, cached.holderIndex),
				cached.nextIndex, list.changeCount + cached.changeCount,
			}
		}
	}
	findEarlier := func() int {
		return slices.IndexFunc(list.registrations, func(listed registration) bool { return listed.index <= startIndex })
	}
	isUnneeded := func() bool {
		return !needsEarlier && list.nextIndex <= startIndex && (len(list.registrations) == 0 || findEarlier() == 0)
	}
	if err == nil {
		err = s.extendList(&list, container.Number, func() bool { return isUnneeded() || findEarlier() >= 0 })
	}
	if err == nil && list.changeCount >= minCachedChangeCount {
		cache.storeRegistrations(s.Clock.Config, container.Number, list)
	}
	if isUnneeded() {
		return nil, true, err
	}
	return list.registrations[:findEarlier()+1], findEarlier() >= 0, err
}

// extendList adds older holder changes to list until isDone, the first one or custody.MaxScannedEntryCount.
func (s *Source) extendList(list *registrationList, number string, isDone func() bool) error {
	continues := func() bool { return list.changeCount < custody.MaxScannedEntryCount && !isDone() }
	if !continues() {
		return nil
	}
	return custody.HistoryHolderChanges.Walk(s.ReadEntry, number, list.nextIndex, func(entry custody.HistoryEntry) bool {
		if entry.Output.Action == custody.ActionRegistered {
			list.registrations = append(list.registrations, registration{entry.Index, strings.Clone(entry.Origin)})
		}
		list.nextIndex, list.changeCount = entry.Output.PreviousHolderIndex, list.changeCount+1
		return continues()
	})
}

func (c *SummaryCache) findRegistrations(config *consortium.Config, number string) (_ registrationList, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	list, found := c.registrations.lists[number]
	return list, found && c.registrations.config == config
}

func (c *SummaryCache) storeRegistrations(config *consortium.Config, number string, list registrationList) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.registrations.config != config || len(c.registrations.lists) >= maxCachedListCount {
		c.registrations = registrationCache{config, map[string]registrationList{}}
	}
	c.registrations.lists[strings.Clone(number)] = list
}
