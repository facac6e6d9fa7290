package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

func TestOnlyAnEntryOfAgentRecordsHoldsNoWrite(t *testing.T) {
	h, barrier := newHarness(t), encodeAgentRecord(agentlog.Record{Nonce: 1})
	require.False(t, replica.MayHoldWrite(replica.EncodeLogEntry(h.stamp, [][]byte{barrier})))
	require.True(t, replica.MayHoldWrite(replica.EncodeLogEntry(h.stamp, [][]byte{barrier, h.makePut("id", "1")})))
	require.True(t, replica.MayHoldWrite([]byte("malformed")))
}
