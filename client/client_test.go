package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/slowtest"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func requireCommitted(t *testing.T, future *client.Future, expectedKey string) client.Result {
	t.Helper()
	receive(t, future.Done())
	result, err := future.Wait()
	require.NoError(t, err)
	require.Equal(t, expectedKey, result.Reason)
	return result
}

func startPuts(t *testing.T, ledgerClient *client.Client, keys ...string) (futures []*client.Future) {
	for _, key := range keys {
		futures = append(futures, ledgerClient.Start(t.Context(), client.Put(key, nil)))
	}
	return futures
}

func TestIdleClientSendsAtOnceAndBusyClientBatches(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	ledgerClient := newClient(t, profile, client.Options{BatchInterval: time.Hour})
	first := startPuts(t, ledgerClient, "a")[0]
	firstFrame := receive(t, nodes[0].frames)
	futures := startPuts(t, ledgerClient, "b", "c", "d")
	firstFrame.commit("")
	requireCommitted(t, first, "a")

	secondFrame := receive(t, nodes[0].frames)
	require.Len(t, secondFrame.getSubmit().Transactions, 3)
	secondFrame.commit("")
	for index, key := range []string{"b", "c", "d"} {
		result := requireCommitted(t, futures[index], key)
		require.Equal(t, secondFrame.getSubmit().RequestId, result.RequestID)
		require.Equal(t, index, result.Index)
	}
}

func TestSharedRequestDoesNotOvertakeEnqueuedTransactions(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	ledgerClient := newClient(t, profile, client.Options{BatchInterval: time.Hour})
	startPuts(t, ledgerClient, "first")
	firstFrame := receive(t, nodes[0].frames)
	handoff := client.Handoff(&client.Custody{Container: "CSQU3054383", Company: "port1"})
	for range 2 {
		ledgerClient.Start(t.Context(), handoff)
	}
	require.NoError(t,
		ledgerClient.SubmitAsync("id", []*nerovav1.Transaction{handoff}, func(*nerovav1.SubmitResponse, error) {}))
	for range 3 {
		ledgerClient.Start(t.Context(), handoff)
	}
	firstFrame.commit("")

	var transactionCounts []int
	for _, call := range receive(t, nodes[0].frames).Calls {
		transactionCounts = append(transactionCounts, len(call.GetSubmit().Transactions))
	}
	require.Equal(t, []int{2, 1, 3}, transactionCounts)
}

func TestInvalidTransactionDoesNotFailItsBatch(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	ledgerClient := newClient(t, profile, client.Options{BatchInterval: time.Hour})
	startPuts(t, ledgerClient, "first")
	firstFrame := receive(t, nodes[0].frames)
	futures := startPuts(t, ledgerClient, "a", "", "c")
	firstFrame.commit("")

	refused := receive(t, nodes[0].frames)
	refused.refuse(codes.InvalidArgument, &nerovav1.InvalidTransaction{Index: 1, Message: "record key is empty"})
	resent := receive(t, nodes[0].frames)
	require.NotEqual(t, refused.getSubmit().RequestId, resent.getSubmit().RequestId)
	resent.commit("")
	requireCommitted(t, futures[0], "a")
	requireCommitted(t, futures[2], "c")
	_, err := futures[1].Wait()
	require.EqualError(t, err, "record key is empty")
}

func TestInvalidTransactionFailsAloneAfterAChangeOfNode(t *testing.T) {
	nodes, profile := startFakeNodes(t, "other", "other")
	nodes[1].frames = nodes[0].frames
	ledgerClient := newClient(t, profile, client.Options{BatchInterval: time.Hour})
	startPuts(t, ledgerClient, "first")
	firstFrame := receive(t, nodes[0].frames)
	futures := startPuts(t, ledgerClient, "", "b")
	firstFrame.commit("")

	receive(t, nodes[0].frames).node.server.Stop()
	receive(
		t,
		nodes[0].frames,
	).refuse(codes.InvalidArgument, &nerovav1.InvalidTransaction{Index: 0, Message: "record key is empty"})
	_, err := futures[0].Wait()
	require.EqualError(t, err, "record key is empty")
	receive(t, nodes[0].frames).commit("")
	requireCommitted(t, futures[1], "b")
}

func TestRetriesKeepTheRequestIDAndReadsStayMonotonic(t *testing.T) {
	nodes, profile := startFakeNodes(t, "other", "other")
	nodes[1].frames = nodes[0].frames
	ledgerClient := newClient(t, profile, client.Options{})
	future := startPuts(t, ledgerClient, "a")[0]
	frame := receive(t, nodes[0].frames)
	requestID := frame.getSubmit().RequestId
	for _, fail := range []func(){func() { frame.refuse(codes.ResourceExhausted) }, func() { frame.reportPending() }} {
		fail()
		frame = receive(t, nodes[0].frames)
		require.Equal(t, requestID, frame.getSubmit().RequestId)
	}
	frame.commit("carrier1:70")
	requireCommitted(t, future, "a")

	future = startPuts(t, ledgerClient, "b")[0]
	lost := receive(t, nodes[0].frames)
	lost.node.server.Stop()
	frame = receive(t, nodes[0].frames)
	require.NotSame(t, lost.node, frame.node)
	require.Equal(t, lost.getSubmit().RequestId, frame.getSubmit().RequestId)
	frame.commit("carrier1:9")
	requireCommitted(t, future, "b")

	require.NoError(
		t,
		ledgerClient.GetRecordAsync(&nerovav1.GetRecordRequest{Key: "a"}, func(*nerovav1.Record, error) {}),
	)
	require.Equal(t, "carrier1:70", receive(t, nodes[0].frames).MinimumPosition)
}

func TestErrorIsPendingOnlyIfAnAttemptMayHaveBeenWritten(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, test := range map[string]struct {
		codes           []codes.Code // OK stands for a PENDING reply.
		expectedPending bool
	}{
		"refusals only":             {[]codes.Code{codes.Unavailable, codes.PermissionDenied}, false},
		"refusal after pending":     {[]codes.Code{codes.OK, codes.PermissionDenied}, true},
		"expired after pending":     {[]codes.Code{codes.OK, codes.FailedPrecondition}, true},
		"clock skew, after pending": {[]codes.Code{codes.OK, codes.InvalidArgument}, true},
		"conflict, after pending":   {[]codes.Code{codes.OK, codes.AlreadyExists}, false},
	} {
		t.Run(name, func(t *testing.T) {
			nodes, profile := startFakeNodes(t, "node0")
			future := startPuts(t, newClient(t, profile, client.Options{}), "a")[0]
			for _, code := range test.codes {
				if frame := receive(t, nodes[0].frames); code == codes.OK {
					frame.reportPending()
				} else {
					frame.refuse(code)
				}
			}
			_, err := future.Wait()
			require.Equal(t, test.codes[1], status.Code(err))
			require.Equal(t, test.expectedPending, errors.Is(err, client.ErrPending))
		})
	}
}

func TestCancellationAndCloseReportAnUnansweredWriteAsPending(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	ledgerClient := newClient(t, profile, client.Options{})
	ctx, cancel := context.WithCancel(t.Context())
	failures := make(chan error)
	go func() {
		_, err := ledgerClient.SubmitWithID(ctx, "order-7", client.Put("a", nil))
		failures <- err
	}()
	receive(t, nodes[0].frames)
	cancel()
	pending, isPending := errors.AsType[*client.PendingError](receive(t, failures))
	require.True(t, isPending)
	require.Equal(t, "order-7", pending.RequestID)

	future := startPuts(t, ledgerClient, "b")[0]
	receive(t, nodes[0].frames)
	require.NoError(t, ledgerClient.Close())
	_, err := future.Wait()
	require.ErrorIs(t, err, client.ErrPending)
	require.ErrorIs(t, err, client.ErrClosed)
	_, err = ledgerClient.GetStatus(t.Context())
	require.ErrorIs(t, err, client.ErrClosed)
}

func TestUnreachableNodesGiveARefusalThatNamesTheCause(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	nodes[0].server.Stop()
	ledgerClient, err := client.New(profile, client.Options{RequestTimeout: time.Second})
	require.NoError(t, err)
	defer ledgerClient.Close()
	_, err = ledgerClient.Start(t.Context(), client.Put("a", nil)).Wait()
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NotErrorIs(t, err, client.ErrPending)
	require.ErrorContains(t, err, profile.Nodes[0].GRPCAddress)
}

func TestClientMovesToTheLeaderAndAwayFromALeaderlessNode(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, leaders := range map[string][]string{
		"follower": {"node2", "node2", "node2"}, "leaderless": {"", "node2", "node2"},
	} {
		t.Run(name, func(t *testing.T) {
			nodes, profile := startFakeNodes(t, leaders...)
			ledgerClient, err := client.New(
				profile,
				client.Options{PreferLeader: true},
			) // Its pings bring the leader's name.
			require.NoError(t, err)
			defer ledgerClient.Close()
			future := startPuts(t, ledgerClient, "a")[0]
			receive(t, nodes[2].frames).commit("")
			requireCommitted(t, future, "a")
		})
	}
}

func TestStalledSharedWritesDoNotBlockPrivateOnes(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	ledgerClient := newClient(t, profile, client.Options{MaxPendingBytes: 1})
	handoff, ignore := client.Handoff(
		&client.Custody{Container: "CSQU3054383", To: "port1"},
	), func(client.Result, error) {}
	require.NoError(t, ledgerClient.TryEnqueue(handoff, ignore))
	stalled := receive(t, nodes[0].frames)
	require.ErrorIs(t, ledgerClient.TryEnqueue(handoff, ignore), client.ErrQueueFull)

	future := startPuts(t, ledgerClient, "a")[0]
	receive(t, nodes[0].frames).commit("")
	requireCommitted(t, future, "a")

	queued := make(chan error)
	go func() { queued <- ledgerClient.Enqueue(t.Context(), handoff, ignore) }()
	stalled.commit("")
	require.NoError(t, receive(t, queued))
}

func TestLoadProfileNamesTheWrongField(t *testing.T) {
	const node = "[[nodes]]\ngrpc_address = 'localhost:1'\n"
	path := filepath.Join(t.TempDir(), "profile.toml")
	for contents, expected := range map[string]string{
		"":                                   "at least one node",
		node + "name = node1\n":              ".toml:3: name",
		"tokn = 'x'\n" + node:                "unknown field tokn",
		"[[nodes]]\ngrpc_address = 'host'\n": "nodes[0].grpc_address",
	} {
		require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
		_, err := client.LoadProfile(path)
		require.ErrorContains(t, err, expected)
	}
	require.NoError(t, os.WriteFile(path, fmt.Append(nil, "\uFEFFca_file = 'ca.pem'\n", node), 0o600))
	profile, err := client.LoadProfile(path)
	require.NoError(t, err)
	require.Equal(t, filepath.Join(filepath.Dir(path), "ca.pem"), profile.CAFile)
}

func TestCallerMayReuseATransactionAndItsValue(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	ledgerClient := newClient(t, profile, client.Options{BatchInterval: time.Hour})
	startPuts(t, ledgerClient, "first")
	inFlight := receive(t, nodes[0].frames)
	value := make([]byte, 1)
	transaction := client.Put("key", value)
	// Later rounds encode into the buffers of answered batches.
	for round := range byte(5) {
		value[0] = round
		ledgerClient.Start(t.Context(), transaction)
		value[0] = 0xff
		inFlight.commit("")
		inFlight = receive(t, nodes[0].frames)
		require.Len(t, inFlight.getSubmit().Transactions, 1)
		require.Equal(t, []byte{round}, inFlight.getSubmit().Transactions[0].GetPut().Value)
	}
	value[0] = 7
	require.NoError(
		t,
		ledgerClient.SubmitAsync("id", []*nerovav1.Transaction{transaction}, func(*nerovav1.SubmitResponse, error) {}),
	)
	value[0] = 0xff
	inFlight.commit("")
	require.Equal(t, []byte{7}, receive(t, nodes[0].frames).getSubmit().Transactions[0].GetPut().Value)
}

func TestOperationWithNilArgumentsKeepsItsRequestDecodable(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	transactions := []*nerovav1.Transaction{client.Update(nil), client.Put("a", nil)}
	require.NoError(
		t,
		newClient(
			t,
			profile,
			client.Options{},
		).SubmitAsync("id", transactions, func(*nerovav1.SubmitResponse, error) {}),
	)
	received := receive(t, nodes[0].frames).getSubmit().Transactions
	require.Len(t, received, 2)
	require.Equal(t, "a", received[1].GetPut().Key)
}

func TestCallerMayReuseAReadRequest(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	ledgerClient := newClient(t, profile, client.Options{BatchInterval: time.Hour})
	startPuts(t, ledgerClient, "first")
	firstFrame := receive(t, nodes[0].frames)
	record, container := &nerovav1.GetRecordRequest{Key: "a"}, &nerovav1.GetContainerRequest{Container: "b"}
	require.NoError(t, ledgerClient.GetRecordAsync(record, func(*nerovav1.Record, error) {}))
	require.NoError(t, ledgerClient.GetContainerAsync(container, func(*nerovav1.Container, error) {}))
	record.Key, container.Container = "changed", "changed"
	firstFrame.commit("")
	calls := receive(t, nodes[0].frames).Calls
	require.Equal(t, "a", calls[0].GetGetRecord().Key)
	require.Equal(t, "b", calls[1].GetGetContainer().Container)
}

// The clock of a synctest bubble starts in 2000, so entering one sets the clock back.
func TestRequestIDFollowsACorrectedClock(t *testing.T) {
	client.NewRequestID()
	virtualtime.RunTest(t, func(t *testing.T) {
		id := uuid.MustParse(client.NewRequestID())
		require.Equal(t, []any{uuid.Version(7), uuid.RFC4122}, []any{id.Version(), id.Variant()})
		require.WithinDuration(t, time.Now(), time.Unix(id.Time().UnixTime()), 0)
	})
}

func TestRequestThatANodeDoesNotKnowGoesToTheOthers(t *testing.T) {
	nodes, profile := startFakeNodes(t, "other", "other")
	ledgerClient := newClient(t, profile, client.Options{DisableLeaderPreference: true})
	unknown := &nerovav1.InvalidTransaction{Message: "field 99 of Put is unknown"}
	future := startPuts(t, ledgerClient, "a")[0]
	receive(t, nodes[0].frames).refuse(codes.Unimplemented, unknown)
	receive(t, nodes[1].frames).commit("")
	requireCommitted(t, future, "a")

	future = startPuts(t, ledgerClient, "b")[0]
	receive(t, nodes[1].frames).refuse(codes.Unimplemented, unknown)
	receive(t, nodes[0].frames).refuse(codes.Unimplemented, unknown)
	_, err := future.Wait()
	require.EqualError(t, err, unknown.Message)

	future = startPuts(t, ledgerClient, "c")[0]
	receive(t, nodes[0].frames).reportPending()
	receive(t, nodes[0].frames).refuse(codes.Unimplemented, unknown)
	receive(t, nodes[1].frames).refuse(codes.Unimplemented, unknown)
	_, err = future.Wait()
	require.ErrorIs(t, err, client.ErrPending)
}

func TestOverloadOfOneScopeReachesItsCallers(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	ledgerClient := newClient(t, profile, client.Options{BatchInterval: time.Hour})
	startPuts(t, ledgerClient, "first")
	firstFrame := receive(t, nodes[0].frames)
	future, ignoreResult := startPuts(t, ledgerClient, "a")[0], func(client.Result, error) {}
	require.NoError(t, ledgerClient.TryEnqueue(client.Handoff(nil), ignoreResult))
	firstFrame.commit("")
	// The unanswered handoff keeps the retry from being sent.
	receive(t, nodes[0].frames).refuse(codes.ResourceExhausted)
	require.Eventually(t, func() bool {
		return errors.Is(ledgerClient.TryEnqueue(client.Put("b", nil), ignoreResult), client.ErrQueueFull)
	}, testTimeout, time.Millisecond)
	require.NoError(t, ledgerClient.TryEnqueue(client.Handoff(nil), ignoreResult))
	require.NoError(t, ledgerClient.Close())
	_, err := future.Wait()
	require.NotErrorIs(t, err, client.ErrPending)
}

func TestPauseThatANodeAsksForReachesTheCallersAndEnds(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	nodes[0].report.Store(&nerovav1.MultiplexResponse{Node: "node0", Leader: "node0", PauseMs: 1000})
	ledgerClient, err := client.New(profile, client.Options{}) // Its pings bring the report.
	require.NoError(t, err)
	defer ledgerClient.Close()
	require.Eventually(t, func() bool {
		return errors.Is(
			ledgerClient.TryEnqueue(client.Put("a", nil), func(client.Result, error) {}),
			client.ErrQueueFull,
		)
	}, testTimeout, 100*time.Millisecond)
	nodes[0].report.Store(nil)
	require.NoError(t, ledgerClient.Enqueue(t.Context(), client.Put("b", nil), func(client.Result, error) {}))
}
