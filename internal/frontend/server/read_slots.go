package server

import (
	"slices"

	"golang.org/x/sync/semaphore"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

// slotPool limits concurrent reads. Private reads have further slots, because an outage of the other companies can fill
// the common ones with reads that wait for a shared position, the shared time or a certificate.
type slotPool struct {
	name            string
	commonCount     int
	common, private *semaphore.Weighted
}

func newSlotPool(name string, commonCount, privateCount int) slotPool {
	return slotPool{
		name: name, commonCount: commonCount,
		common: semaphore.NewWeighted(int64(commonCount)), private: semaphore.NewWeighted(int64(privateCount)),
	}
}

// acquireSlots does not wait. Its error wraps service.ErrOverloaded.
func (p slotPool) acquireSlots(count int, isPrivate bool) (release func(), err error) {
	slots := p.common
	if !slots.TryAcquire(int64(count)) {
		if slots = p.private; !isPrivate || !slots.TryAcquire(int64(count)) {
			return nil, newOverloadError(p.name, p.commonCount)
		}
	}
	return func() { slots.Release(int64(count)) }, nil
}

// isPrivateRead reports whether request never waits for other companies while it holds a slot.
func (a *ledgerAPI) isPrivateRead(request readRequest, consistency service.Consistency) bool {
	if slices.ContainsFunc(consistency.MinimumPositions, func(position ledger.Position) bool {
		return position.IsShared() && !a.isSatisfied(service.Consistency{MinimumPositions: []ledger.Position{position}})
	}) {
		return false
	}
	switch request := request.(type) {
	case *nerovav1.ListRecordsRequest, *nerovav1.ListRecordChangesRequest, *nerovav1.GetRequestRequest:
		return true
	case *nerovav1.ListEntriesRequest:
		return request.GetView() == nerovav1.View_PRIVATE
	case *nerovav1.GetEntryRequest:
		position, err := ledger.ParsePosition(request.GetPosition())
		return err == nil && !position.IsShared()
	}
	return a.getStateScope(request) == contract.Private
}
