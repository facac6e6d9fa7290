package server

import (
	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

// waitForSharedChain makes a linearizable read of the shared chain cover every block that its company has
// committed. A read of shared state does so by itself, and a private read must not wait for the shared lane.
func waitForSharedChain(query *replica.Query, request readRequest) error {
	if !request.GetLinearizable() {
		return nil
	}
	switch request := request.(type) {
	case interface{ GetView() nerovav1.View }:
		if request.GetView() != nerovav1.View_PRIVATE {
			return query.WaitForWovenSlots()
		}
	case interface{ GetPosition() string }:
		if position, err := ledger.ParsePosition(request.GetPosition()); err == nil && position.IsShared() {
			return query.WaitForWovenSlots()
		}
	}
	return nil
}
