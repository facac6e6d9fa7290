package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/network/peercall/peercalltest"
)

func TestRunningNodeIsNewOnlyInTheFirstTermOfTheCallersKindOfLog(t *testing.T) {
	joinedTerm := companylog.GetGenerationStart(1).Term
	for term, expected := range map[uint64]map[bool]bool{
		0: {false: false, true: true}, 1: {false: true, true: true},
		joinedTerm: {false: true, true: false}, joinedTerm + 1: {false: true, true: true},
	} {
		network := new(peercalltest.Network)
		ServeFounders(network.NewEndpoint("node1"), fixedLog{companylog.Status{Term: term}})
		for isFromSnapshot, isFounded := range expected {
			response, err := foundedService.Call(t.Context(), network.NewEndpoint("node2"), "node1", isFromSnapshot)
			require.NoError(t, err)
			require.Equal(t, isFounded, response, "term %d, from a snapshot: %t", term, isFromSnapshot)
		}
	}
}
