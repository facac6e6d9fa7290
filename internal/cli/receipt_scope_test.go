package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/receipt"
)

func TestReceiptClaimsNoCompletenessUpToAFutureTime(t *testing.T) {
	now := time.Now()
	for lead, isComplete := range map[time.Duration]bool{time.Minute: true, time.Hour: false} {
		summary, output := receiptSummary{Container: "BOX1"}, &strings.Builder{}
		summary.setCompleteness(&receipt.Completeness{Time: now.Add(lead).UnixMilli()}, now)
		summary.printScope(output, "shared:7")
		require.Equal(t, isComplete, summary.CompleteUntil != "")
		require.Equal(t, isComplete, !strings.Contains(output.String(), "in the future"))
	}
}
