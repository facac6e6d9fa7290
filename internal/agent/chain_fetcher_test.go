package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/ledger"
)

func TestCommitmentIsACustomContractOnlyUnderRuleVersion1(t *testing.T) {
	body := ledger.AppendTransaction(nil, ledger.Transaction{Contract: "commitment"})
	block := &ledger.Block{Batches: []ledger.Batch{{Body: body}}}
	require.True(t, callsCustomContract(&consortium.Config{Version: consortium.RuleVersion1}, block))
	require.False(t, callsCustomContract(&consortium.Config{Version: consortium.RuleVersion2}, block))
}

func TestResponseOfOneLargeEntryDoesNotInflateTheFetchTimeout(t *testing.T) {
	source := sourceState{responseTime: 400 * time.Millisecond, responseEntryCount: 1}
	require.Equal(t, targetChunkTime, source.estimateResponseTime(minChunkEntryCount))
}

func TestChunkSizeFollowsTheTransferTimeBeyondTheRoundTrip(t *testing.T) {
	const roundTrip = 800 * time.Millisecond
	for name, next := range map[string]struct {
		transferTime  time.Duration
		status        link.Status
		expectedCount uint64
	}{
		"long route":        {time.Millisecond, link.Status{RoundTrip: roundTrip, MinRoundTrip: roundTrip}, 1600},
		"route that grew":   {time.Millisecond, link.Status{RoundTrip: roundTrip, MinRoundTrip: time.Millisecond}, 1600},
		"low bandwidth":     {2 * time.Second, link.Status{RoundTrip: roundTrip, MinRoundTrip: roundTrip}, 50},
		"queue on the link": {1200 * time.Millisecond, link.Status{RoundTrip: 2 * time.Second, IsSaturated: true}, 50},
	} {
		source := sourceState{responseTime: roundTrip + next.transferTime, chunkEntryCount: 100}
		source.adjustChunkSize(100, next.status)
		require.Equal(t, next.expectedCount, source.chunkEntryCount, name)
	}
}
