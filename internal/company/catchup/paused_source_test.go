package catchup

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/storagetest"
)

// Each dial of a paused node takes dialTimeout.
func TestCopyOfALostBlockDialsAnUnresponsiveNodeOnlyAFewTimes(t *testing.T) {
	company := newCompany(t, map[string]int{"a": 100, "b": 100, "c": 100})
	for _, node := range company {
		node.FlipBit("current/private/0000000000.segment")
	}
	client := company.newClient(t, storagetest.New(t, vfs.NewMem(), storagetest.GetOptions()))
	var dialCount atomic.Int64
	dial := client.options.Dial
	client.options.Dial = func(ctx context.Context, name string) (net.Conn, error) {
		if name == "paused" {
			dialCount.Add(1)
		}
		return dial(ctx, name)
	}
	_, err := client.Fetch(t.Context(), Target{Sources: []string{"a", "b", "c", "paused"}, AcceptsDamagedSegments: true})
	require.NoError(t, err)
	require.LessOrEqual(t, dialCount.Load(), int64(5))
}
