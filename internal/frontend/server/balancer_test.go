package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
)

func TestBalancerMovesOneBusyClientOnlyIfThatEvensTheLoad(t *testing.T) {
	for name, test := range map[string]struct {
		streamRates   []uint64
		spareRate     uint64
		expectedCount int
	}{
		"a sole client":           {[]uint64{200_000}, 0, 0},
		"two beside an idle node": {[]uint64{50_000, 50_000}, 0, 1},
		"two beside one":          {[]uint64{50_000, 50_000}, 50_000, 0},
		"three beside one":        {[]uint64{50_000, 50_000, 50_000}, 50_000, 1},
		"light clients":           {[]uint64{1000, 1000, 1000}, 0, 0},
	} {
		b := &balancer{findSpareNode: func() (placement.SpareNode, bool) {
			return placement.SpareNode{WriteRate: test.spareRate, OtherNodes: []string{"busy"}}, true
		}}
		var nodeCount uint64
		for _, rate := range test.streamRates {
			nodeCount += rate
		}
		now, movedCount := time.Now(), 0
		for _, rate := range test.streamRates {
			load := &streamLoad{startTime: now.Add(-loadInterval), writeCount: rate}
			movedCount += len(b.listAvoidedNodes(now, load, nodeCount))
		}
		require.Equal(t, test.expectedCount, movedCount, name)
	}
}
