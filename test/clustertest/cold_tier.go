package clustertest

import (
	"context"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
)

var purgedEntriesPattern = regexp.MustCompile(`(?m)^nerova_purged_index_entries\S* (\S+)$`)

// WaitUntilRowsAreCold returns once nodes have all present rows only in their cold tier. It commits a record through
// sender, a client of their company, under an id that a slow machine cannot let expire.
func WaitUntilRowsAreCold(t testing.TB, sender *client.Client, nodes ...*cluster.Node) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	response, err := sender.SubmitRequest(ctx, &nerovav1.SubmitRequest{
		RequestId: "cold-" + time.Now().String(), Transactions: []*nerovav1.Transaction{client.Put("tick", nil)},
	})
	require.NoError(t, err)
	index := ParsePosition(t, response.Results[0].Position).Index
	for _, node := range nodes {
		for getPurgedSize(t, node) <= index {
			require.True(t, timing.Sleep(ctx, 50*time.Millisecond), "%s has not purged entry %d", node.Name, index)
		}
	}
}

func getPurgedSize(t testing.TB, node *cluster.Node) uint64 {
	metrics := RequestHTTP(t, node, node.Company.Profile.Token, "/metrics", "").Body
	size, err := strconv.ParseFloat(purgedEntriesPattern.FindStringSubmatch(metrics)[1], 64)
	require.NoError(t, err)
	return uint64(size)
}
