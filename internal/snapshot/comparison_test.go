package snapshot

import (
	"context"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/network/peercall/peercalltest"
)

func TestWrongStateIsReplacedOnlyFromAPeerKnownToBeIntact(t *testing.T) {
	network, fs, peers := new(peercalltest.Network), vfs.NewMem(), []string{"node2", "node3", "node4"}
	checker := NewChecker(CheckerOptions{FS: fs, StorageDirectory: "ledger", Mesh: network.NewEndpoint("node1")})
	requireSources := func(expected ...string) {
		t.Helper()
		sources, err := checker.SelectIntactSources(t.Context(), peers)
		require.NoError(t, err)
		require.Equal(t, expected, sources)
	}
	require.NoError(t, fs.MkdirAll("ledger/current", 0o700))
	requireSources(peers...)

	point := commitment.Point{Kind: commitment.KindTable, Size: 40, Time: 9}
	cause := fmt.Errorf("%w: %w", ErrWrongState, wrongStateEvidence{point, []string{"node2"}})
	require.NoError(t, DiscardWrongState(fs, "ledger", cause))
	requireSources("node2")
	_, err := checker.SelectIntactSources(t.Context(), peers[1:])
	require.ErrorContains(t, err, "no node is known to have an intact shared state at size 40")

	for _, peer := range peers[1:] {
		intactStateService.Handle(network.NewEndpoint(peer),
			func(_ context.Context, _ string, requested commitment.Point) (bool, error) {
				return peer == "node4" && requested == point, nil
			})
	}
	requireSources("node4")
}
