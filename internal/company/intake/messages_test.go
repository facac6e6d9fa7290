package intake

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func listHeldMessages(intake *Intake) (ids []uint64) {
	intake.VisitHeldMessages(func(id uint64) { ids = append(ids, id) })
	return ids
}

func TestMessageIsHeldUntilTheLogHasItOrItIsDropped(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var intake *Intake
		var excessDebt atomic.Int64
		heldAtProposal := make(chan []uint64, 10)
		intake = New(Options{
			Logger: slog.Default(), GetExcessDebt: func() time.Duration { return time.Duration(excessDebt.Load()) },
			Propose: func([]byte) error {
				heldAtProposal <- listHeldMessages(intake)
				return nil
			},
		})
		intake.SetLeader(true)
		intake.AddRequest(1, makeRequest(contract.Private, "first", 0))
		require.Equal(t, []uint64{1}, <-heldAtProposal)
		require.Empty(t, listHeldMessages(intake))

		excessDebt.Store(int64(maxHoldTime))
		intake.AddRequest(2, makeRequest(contract.Shared, "held", 0))
		advanceTime(time.Minute)
		require.Equal(t, []uint64{2}, listHeldMessages(intake))
		excessDebt.Store(int64(2 * maxHoldTime))
		advanceTime(debtPollInterval)
		require.Empty(t, listHeldMessages(intake))
		require.Empty(t, heldAtProposal)
	})
}
