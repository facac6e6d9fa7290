package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// startBusyClient returns a client of two nodes that has committed enough calls to dial a standby connection, and the
// node that it uses. A call is late after 200 ms, and a node is silent only after 10 s.
func startBusyClient(t *testing.T) (_ *client.Client, current, other *fakeNode) {
	nodes, profile := startFakeNodes(t, "other", "other")
	ledgerClient, err := client.New(profile, client.Options{SilenceTimeout: 10 * time.Second})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ledgerClient.Close()) })
	nodes[1].frames = nodes[0].frames
	for count := 0; count < 160; count++ {
		future := startPuts(t, ledgerClient, "a")[0]
		frame := receive(t, nodes[0].frames)
		frame.commit("carrier1:7")
		requireCommitted(t, future, "a")
		current = frame.node
	}
	if current == nodes[0] {
		return ledgerClient, current, nodes[1]
	}
	return ledgerClient, current, nodes[0]
}

// receiveAttempts returns a late call's frames at both nodes.
func receiveAttempts(t *testing.T, current, other *fakeNode) (first, second *receivedFrame) {
	first, second = receive(t, current.frames), receive(t, current.frames)
	require.Equal(t, []string{current.name, other.name}, []string{first.node.name, second.node.name})
	require.Equal(t, first.getSubmit().RequestId, second.getSubmit().RequestId)
	return first, second
}

func TestLateCallIsRepeatedAndTheOtherCallsFollowIt(t *testing.T) {
	ledgerClient, current, other := startBusyClient(t)
	late := startPuts(t, ledgerClient, "late")[0]
	_, second := receiveAttempts(t, current, other)
	require.Equal(t, "carrier1:7", second.MinimumPosition)
	next := startPuts(t, ledgerClient, "next")[0]
	require.Same(t, current, receive(t, current.frames).node)
	second.commit("")
	requireCommitted(t, late, "late")
	moved := receive(t, current.frames)
	require.Same(t, other, moved.node)
	moved.commit("")
	requireCommitted(t, next, "next")
}

func TestRefusalOfOneAttemptWaitsForTheOther(t *testing.T) {
	invalid := &nerovav1.InvalidTransaction{Message: "invalid"}
	ledgerClient, current, other := startBusyClient(t)
	future := startPuts(t, ledgerClient, "refused twice")[0]
	first, second := receiveAttempts(t, current, other)
	first.refuse(codes.FailedPrecondition)
	second.refuse(codes.FailedPrecondition)
	_, err := future.Wait()
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	require.NotErrorIs(t, err, client.ErrPending, "neither attempt has written")

	future = startPuts(t, ledgerClient, "committed")[0]
	first, second = receiveAttempts(t, current, other)
	second.refuse(codes.InvalidArgument, invalid)
	time.Sleep(50 * time.Millisecond) // Either order must give the commit.
	first.commit("")
	requireCommitted(t, future, "committed")

	future = startPuts(t, ledgerClient, "unanswered")[0]
	first, _ = receiveAttempts(t, current, other)
	first.refuse(codes.FailedPrecondition)
	other.server.Stop()
	go func() {
		for frame := range current.frames {
			frame.refuse(codes.FailedPrecondition)
		}
	}()
	_, err = future.Wait()
	require.ErrorIs(t, err, client.ErrPending, "the second node may have written it")
}

// The present node answers pings, so the cause is the leader, for which all clients wait.
func TestLightClientWithALateCallCausesNoHandshake(t *testing.T) {
	nodes, profile := startFakeNodes(t, "other", "other")
	nodes[1].frames = nodes[0].frames
	ledgerClient, err := client.New(profile, client.Options{SilenceTimeout: 10 * time.Second})
	require.NoError(t, err)
	defer ledgerClient.Close()
	startPuts(t, ledgerClient, "a")
	current := receive(t, nodes[0].frames).node
	require.Eventually(t, func() bool { return current.pingCount.Load() >= 3 }, testTimeout, time.Millisecond)
	require.Empty(t, nodes[0].frames)

	current.isSilent.Store(true)
	require.NotSame(t, current, receive(t, nodes[0].frames).node)
}

func TestRepetitionsStayWithinTheirBudget(t *testing.T) {
	ledgerClient, current, other := startBusyClient(t)
	for range 10 {
		future := startPuts(t, ledgerClient, "a")[0]
		first, _ := receiveAttempts(t, current, other)
		first.commit("")
		requireCommitted(t, future, "a")
	}
	startPuts(t, ledgerClient, "a")
	receive(t, current.frames)
	require.Never(t, func() bool { return len(current.frames) > 0 }, time.Second, 10*time.Millisecond,
		"171 calls and the initial credit cover ten repetitions")
}

func TestWritesRunOnceAndReadsNeverGoBackWhileNodesArePausedAtRandom(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
	company := testCluster.Companies[0]
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	var writeCount atomic.Int64
	var stop atomic.Bool
	var writers errgroup.Group
	for clientIndex := range 3 {
		ledgerClient, err := client.New(company.Profile, client.Options{RequestTimeout: clustertest.Timeout})
		require.NoError(t, err)
		defer ledgerClient.Close()
		for index := range 1 + clientIndex {
			key := fmt.Sprint("counter/", clientIndex, "/", index)
			writers.Go(func() error { return incrementCounter(ctx, ledgerClient, key, &writeCount, &stop) })
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 24 {
		node := company.Nodes[random.IntN(len(company.Nodes))]
		if step%12 == 7 {
			require.NoError(t, testCluster.Wipe(ctx, node))
			require.NoError(t, testCluster.StartAndWait(ctx, node))
		}
		require.NoError(t, testCluster.Pause(node))
		time.Sleep(time.Duration(20+random.IntN(300)) * time.Millisecond)
		require.NoError(t, testCluster.Resume(node))
		target := writeCount.Load() + 100
		require.Eventually(t, func() bool { return writeCount.Load() >= target }, testTimeout, 5*time.Millisecond)
	}
	stop.Store(true)
	require.NoError(t, writers.Wait())
}
