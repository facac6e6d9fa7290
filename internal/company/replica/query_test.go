package replica_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

func readBookingVersion(t *testing.T, query *replica.Query) uint64 {
	version, err := query.GetRecordVersion("booking")
	require.NoError(t, err)
	return version
}

func (h *harness) readHolder(ctx context.Context) (holder string, err error) {
	err = h.replica.Query(ctx, func(query *replica.Query) error {
		container, _, err := custody.GetContainer(query.GetState(custody.Name), "CSQU3054383")
		holder = container.Holder
		return err
	})
	return holder, err
}

func TestGroupedReadsDoNotYieldToAWaitingApply(t *testing.T) {
	h := newHarness(t)
	expected := h.applyPut("first").FirstIndex
	applyErrors, put := make(chan error, 1), h.makePut("second", "2")
	require.NoError(t, h.replica.Query(t.Context(), func(query *replica.Query) error {
		query.GroupReads(func() {
			readBookingVersion(t, query)
			go func() {
				_, err := h.tryApply(put)
				applyErrors <- err
			}()
			h.replica.WaitUntilApplyWaits()
			require.Equal(t, expected, readBookingVersion(t, query))
		})
		require.NoError(t, <-applyErrors)
		require.Greater(t, readBookingVersion(t, query), expected)
		return nil
	}))
}

func TestSharedReadWaitsForTheMarkerAndForTheLane(t *testing.T) {
	h := newHarness(t)
	h.applyBarrier()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := h.tryApply(h.makeWeave(1, makeBatch("company1", 1, h.makeRegistration())))
	require.NoError(t, err)
	_, err = h.readHolder(ended)
	require.ErrorIs(t, err, context.Canceled, "the slot is neither executed nor marked")

	task := h.replica.TakeSharedTask()
	task.Execute()
	output, err := h.replica.FinishSharedTask(task)
	require.NoError(t, err)
	_, err = h.readHolder(ended)
	require.ErrorIs(t, err, context.Canceled, "the slot is not marked")

	h.apply(output.LaneRecords...)
	require.NoError(t, h.crash())
	for index, data := range h.log {
		_, err := h.replica.Apply(uint64(index+1), data)
		require.NoError(t, err)
	}
	_, err = h.readHolder(ended)
	require.ErrorIs(t, err, context.Canceled, "the slot is not executed")
	drainErrors := make(chan error)
	go func() { drainErrors <- h.replica.DrainSharedLane() }()
	holder, err := h.readHolder(t.Context())
	require.NoError(t, err)
	require.Equal(t, "company1", holder)
	require.NoError(t, <-drainErrors)
}

func TestViewKeepsItsStateUntilAReload(t *testing.T) {
	h := newHarness(t)
	h.applyBarrier()
	expected := h.applyPut("first").FirstIndex
	var view *replica.View
	require.NoError(t, h.replica.Query(t.Context(), func(query *replica.Query) (err error) {
		view, err = query.OpenView(true)
		return err
	}))
	defer view.Close()
	h.applyPut("second")
	h.weave(1, makeBatch("company1", 1, h.makeRegistration()))
	h.flush()
	readView := func(query *replica.Query) error {
		return query.ReadView(view, func(query *replica.Query) error {
			require.Equal(t, expected, readBookingVersion(t, query))
			_, isRegistered, err := custody.GetContainer(query.GetState(custody.Name), "CSQU3054383")
			require.False(t, isRegistered)
			return err
		})
	}
	require.NoError(t, h.replica.Query(t.Context(), readView))
	require.NoError(t, h.replica.Reload(func() error { return nil }))
	require.ErrorIs(t, h.replica.Query(t.Context(), readView), replica.ErrViewExpired)
}
