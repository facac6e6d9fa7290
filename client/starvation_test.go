package client_test

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/slowtest"
)

// startSpinning fills the run queue of the process's only processor until the test ends.
func startSpinning(t *testing.T, goroutineCount int) {
	processorCount := runtime.GOMAXPROCS(1)
	var isStopped atomic.Bool
	var spinners sync.WaitGroup
	for range goroutineCount {
		spinners.Go(func() {
			for !isStopped.Load() {
			}
		})
	}
	t.Cleanup(func() {
		isStopped.Store(true)
		spinners.Wait()
		runtime.GOMAXPROCS(processorCount)
	})
}

func TestStarvedProcessDialsAgainOnlyIfItsNodeIsSilent(t *testing.T) {
	slowtest.SkipIfShort(t)
	nodes, profile := startFakeNodes(t, "other", "other")
	ledgerClient, err := client.New(
		profile,
		client.Options{SilenceTimeout: 6 * time.Millisecond, RequestTimeout: 2 * testTimeout},
	)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ledgerClient.Close()) })
	startSpinning(t, 4)
	require.NoError(
		t,
		ledgerClient.SubmitAsync(
			"a",
			[]*nerovav1.Transaction{client.Put("a", nil)},
			func(*nerovav1.SubmitResponse, error) {},
		),
	)
	current, other := nodes[0], nodes[1]
	select {
	case <-current.frames:
	case <-other.frames:
		current, other = other, current
	}

	waitForPings := func(count int32) {
		count += current.pingCount.Load()
		require.Eventually(t, func() bool { return current.pingCount.Load() >= count }, testTimeout, time.Millisecond)
	}
	waitForPings(2) // A connection of the first search may still arrive.
	connectionCount := other.connectionCount.Load()
	waitForPings(5)
	require.Equal(t, connectionCount, other.connectionCount.Load())

	current.isSilent.Store(true)
	require.Equal(t, "a", receive(t, other.frames).getSubmit().RequestId)
}
