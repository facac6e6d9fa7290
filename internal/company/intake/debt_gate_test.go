package intake

import (
	"bytes"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

var maxHoldTime = admission.HeldQuotaDebt.GetDuration()

func TestControlRequestPassesOrdinaryOnesThatWouldWaitForTheQuota(t *testing.T) {
	for _, excess := range []time.Duration{maxHoldTime, maxHoldTime + 1} {
		virtualtime.RunTest(t, func(t *testing.T) {
			var excessDebt atomic.Int64
			entries := make(chan []byte, 100)
			intake := New(Options{
				Logger: slog.Default(), GetExcessDebt: func() time.Duration { return time.Duration(excessDebt.Load()) },
				Propose: func(entry []byte) error {
					entries <- entry
					return nil
				},
			})
			intake.SetLeader(true)
			applyEntry := func(expected []byte, debt time.Duration) {
				advanceTime(lossTimeout / 2)
				require.Len(t, entries, 1)
				records, err := replica.ExtractRecords(<-entries)
				require.NoError(t, err)
				require.True(t, bytes.Equal(expected, records))
				intake.HandleApplied()
				advanceTime(lossTimeout / 4)
				excessDebt.Store(int64(debt))
				intake.FinishApply()
			}
			large, small := makeRequest(contract.Shared, "large", 100), makeRequest(contract.Shared, "small", 1)
			approval, _ := replica.EncodeRequest(contract.Shared, replica.NewRequestKey("approval"), 0,
				[]ledger.Transaction{{Contract: "governance"}})
			intake.AddRequest(1, large)
			intake.AddRequest(1, small)
			applyEntry(large, excess)
			advanceTime(time.Minute)
			intake.AddRequest(1, slices.Concat(small, approval, small))
			applyEntry(approval, 0)
			if excess <= maxHoldTime {
				applyEntry(slices.Concat(small, small, small), 0)
			}
			advanceTime(time.Minute)
			require.Empty(t, entries)
		})
	}
}
