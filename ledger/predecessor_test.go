package ledger_test

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/ledger"
)

func TestPredecessorIsSignedAndRoundTrips(t *testing.T) {
	for _, requestList := range []string{"", strings.Repeat("x", 32)} {
		attachment := newBatch(strings.Repeat("f", 32), ledger.MaxBatchTransactionCount, 300)
		attachment.Number, attachment.RequestList = math.MaxUint64, requestList
		unlinkedDigest := attachment.ComputeDigest()
		attachment.Predecessor = ledger.AnchorPrefix{1}
		require.NotEqual(t, unlinkedDigest, attachment.ComputeDigest())
		relayed := newBatch("carrier", 1, 10, attachment)
		relayed.RequestList, relayed.Predecessor = requestList, ledger.AnchorPrefix{2}
		for _, batch := range []ledger.Batch{attachment, relayed} {
			decoded, err := encodeAndDecodeBatch(batch)
			require.NoError(t, err)
			require.Equal(t, batch, decoded)
			require.LessOrEqual(t, len(ledger.AppendBatch(nil, batch)), batch.GetAttachedBytes())
			header := ledger.Entry{Kind: ledger.KindSlotHeader, Batches: []ledger.BatchHeader{batch.BatchHeader}}
			decodedHeader, err := ledger.DecodeEntry(ledger.AppendEntry(nil, &header))
			require.NoError(t, err)
			require.Equal(t, header, decodedHeader)
		}
	}
}

// A voter of 0.4.0 cannot decode such a batch, so no other may accept it.
func TestPredecessorNeedsRuleVersion5(t *testing.T) {
	linked := newBatch("forwarder", 1, 10)
	linked.Predecessor = ledger.AnchorPrefix{1}
	for _, batch := range []ledger.Batch{linked, newBatch("carrier", 1, 10, linked)} {
		require.ErrorContains(t,
			batch.CheckRuleVersion(consortiumtest.NewWithVersion(consortium.RuleVersion4, "pbft", 4, 1).Config),
			"needs rule version 5")
		require.NoError(t,
			batch.CheckRuleVersion(consortiumtest.NewWithVersion(consortium.RuleVersion5, "pbft", 4, 1).Config))
	}
}
