package replica_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

// waitHookContext calls handleWait when a query starts to wait.
type waitHookContext struct {
	context.Context
	handleWait func()
}

func (c waitHookContext) Done() <-chan struct{} {
	c.handleWait()
	return c.Context.Done()
}

func TestViewHasTheGenerationOfAMarkerThatTheNextLeaderCommits(t *testing.T) {
	h := newLineageHarness(t)
	h.applyBarrier()
	_, err := h.tryApply(h.makeWeave(1, makeBatch("company1", 1, h.makeRegistration())))
	require.NoError(t, err)
	task := h.replica.TakeSharedTask()
	task.Execute()
	output, err := h.replica.FinishSharedTask(task)
	require.NoError(t, err)
	ctx := waitHookContext{t.Context(), func() {
		h.startTerm(0)
		h.apply(output.LaneRecords...)
	}}
	require.NoError(t, h.replica.Query(ctx, func(query *replica.Query) error {
		view, err := query.OpenView(true)
		require.NoError(t, err)
		defer view.Close()
		progress := h.getProgress()
		require.Len(t, progress.Lineages, len(output.Progress.Lineages)+1)
		require.Equal(t, progress.GetPosition(contract.Private, progress.PrivateSize-1), view.GetPosition())
		return nil
	}))
}
