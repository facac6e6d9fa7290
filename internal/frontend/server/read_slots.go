package server

import (
	"slices"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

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
