package client_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

// A batch that has timed out as pending is never divided, so it must be within the limit when it is first sent.
func TestFirstSharedBatchIsWithinTheLimitOfAParticipant(t *testing.T) {
	const participantLimitBytes, remarkBytes = 127 << 10, 300
	nodes, profile := startFakeNodes(t, "node0")
	ledgerClient := newClient(t, profile, client.Options{BatchInterval: time.Hour})
	registration := client.Register(&client.Custody{Remark: strings.Repeat("r", remarkBytes)})
	lengths := listBatchLengths(t, ledgerClient, nodes[0], slices.Repeat([]*nerovav1.Transaction{registration}, 900)...)
	require.LessOrEqual(t, slices.Max(lengths)*remarkBytes, participantLimitBytes)
}
