package client_test

import (
	"context"
	"iter"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

func startSubmit(submit func() (*nerovav1.SubmitResponse, error)) <-chan error {
	failures := make(chan error, 1)
	go func() {
		_, err := submit()
		failures <- err
	}()
	return failures
}

func TestWaitForRoomEndsWithTheRequestTimeout(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	ledgerClient := newClient(t, profile, client.Options{MaxPendingBytes: 1, RequestTimeout: 50 * time.Millisecond})
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	startSubmit(func() (*nerovav1.SubmitResponse, error) { return ledgerClient.Submit(ctx, client.Put("a", nil)) })
	receive(t, nodes[0].frames)

	err := receive(t, startSubmit(func() (*nerovav1.SubmitResponse, error) {
		return ledgerClient.Submit(t.Context(), client.Put("b", nil))
	}))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorIs(t, err, client.ErrQueueFull)
	require.NotErrorIs(t, err, client.ErrPending)
}

func TestSmallWritesDoNotOvertakeALargeOneThatWaitsForRoom(t *testing.T) {
	const maxPendingBytes = 2 << 20
	nodes, profile := startFakeNodes(t, "node0")
	ledgerClient := newClient(t, profile, client.Options{MaxPendingBytes: maxPendingBytes, RequestTimeout: time.Hour})
	startPuts(t, ledgerClient, "first")
	first := receive(t, nodes[0].frames)
	large := startSubmit(func() (*nerovav1.SubmitResponse, error) {
		return ledgerClient.Submit(t.Context(), client.Put("large", make([]byte, maxPendingBytes)))
	})
	// The small writes of this test cannot fill the lane.
	require.Eventually(t, func() bool {
		return ledgerClient.TryEnqueue(client.Put("small", nil), func(client.Result, error) {}) != nil
	}, testTimeout, 10*time.Millisecond)
	first.commit("")
	for {
		select {
		case frame := <-nodes[0].frames:
			for ; len(frame.Calls) > 0; frame.Calls = frame.Calls[1:] {
				frame.commit("")
			}
		case err := <-large:
			require.NoError(t, err)
			return
		}
	}
}

func TestWatchLeavesANodeAtItsLimitOfWatches(t *testing.T) {
	nodes, profile := startFakeNodes(t, "other", "other")
	nodes[0].watchStatus.Store(status.New(codes.ResourceExhausted, "1024 watches"))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	reader := newClient(t, profile, client.Options{DisableLeaderPreference: true})
	next, stop := iter.Pull2(reader.Watch(ctx, nil))
	defer stop()
	entry, err, _ := next()
	require.NoError(t, err)
	require.Equal(t, "node1", entry.Origin)
}

func TestClientReconnectsWithItsLastValidFiles(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	profile.Token, profile.TokenFile = "", filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(profile.TokenFile, []byte("valid"), 0o600))
	ledgerClient := newClient(t, profile, client.Options{})
	future := startPuts(t, ledgerClient, "a")[0]
	receive(t, nodes[0].frames)
	for _, name := range []string{profile.TokenFile, profile.CAFile} {
		require.NoError(t, os.Truncate(name, 0))
	}
	loseAnswers(t, nodes[0], profile)
	repeated := receive(t, nodes[0].frames)
	require.Equal(t, "valid", repeated.token)
	repeated.commit("")
	requireCommitted(t, future, "a")
}

func TestCallOfAContractThatHasNotRunHasItsOwnBatch(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	ledgerClient := newClient(t, profile, client.Options{BatchInterval: time.Hour})
	call := &nerovav1.Transaction{Operation: &nerovav1.Transaction_Call{Call: &nerovav1.ContractCall{Contract: "tariff"}}}
	for _, expectedBatchCount := range []int{3, 1} {
		startPuts(t, ledgerClient, "first")
		first := receive(t, nodes[0].frames)
		startPuts(t, ledgerClient, "a")
		ledgerClient.Start(t.Context(), call)
		last := startPuts(t, ledgerClient, "b")[0]
		first.commit("")
		frame := receive(t, nodes[0].frames)
		require.Len(t, frame.Calls, expectedBatchCount)
		for ; len(frame.Calls) > 0; frame.Calls = frame.Calls[1:] {
			frame.commit("")
		}
		requireCommitted(t, last, "b")
	}
}

func TestRefusalOfACallersIDIsMadeFinal(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	ledgerClient, named := newClient(t, profile, client.Options{}), &nerovav1.InvalidTransaction{}
	submit := func(id string) <-chan error {
		return startSubmit(func() (*nerovav1.SubmitResponse, error) {
			return ledgerClient.SubmitWithID(t.Context(), id, client.Put("a", nil))
		})
	}
	receiveAttempt := func(isFinal bool) *receivedFrame {
		frame := receive(t, nodes[0].frames)
		require.Equal(t, isFinal, frame.getSubmit().FinalRefusal)
		return frame
	}
	requireRefusal := func(failures <-chan error, expected codes.Code) {
		err := receive(t, failures)
		require.Equal(t, expected, status.Code(err))
		require.NotErrorIs(t, err, client.ErrPending)
	}

	failures := submit("gate/1")
	receiveAttempt(false).refuse(codes.InvalidArgument)
	receiveAttempt(true).refuse(codes.InvalidArgument)
	requireRefusal(failures, codes.InvalidArgument)

	failures = submit(client.NewRequestID())
	receiveAttempt(false).refuse(codes.PermissionDenied, named)
	receiveAttempt(true).refuse(codes.PermissionDenied, named)
	requireRefusal(failures, codes.PermissionDenied)

	failures = submit(client.NewRequestID())
	receiveAttempt(false).refuse(codes.PermissionDenied, named)
	receiveAttempt(true).refuse(codes.PermissionDenied)
	require.ErrorIs(t, receive(t, failures), client.ErrPending, "an earlier call has run")

	failures = submit("gate/2")
	receiveAttempt(false).refuse(codes.PermissionDenied, named)
	requireRefusal(failures, codes.PermissionDenied)
}
