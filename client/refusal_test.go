package client_test

import (
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

// startBatch makes one batch of puts of keys. The client must have a long BatchInterval.
func startBatch(t *testing.T, ledgerClient *client.Client, node *fakeNode, keys ...string) []*client.Future {
	startPuts(t, ledgerClient, "first")
	firstFrame := receive(t, node.frames)
	futures := startPuts(t, ledgerClient, keys...)
	firstFrame.commit("")
	return futures
}

func TestBatchIsHalvedUntilATransactionThatARefusalDoesNotNameFailsAlone(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	keys := []string{"a", "b", "invalid", "d", "e"}
	futures := startBatch(t, newClient(t, profile, client.Options{BatchInterval: time.Hour}), nodes[0], keys...)
	isInvalid := func(transaction *nerovav1.Transaction) bool { return transaction.GetPut().Key == "invalid" }
	for answeredCount := 0; answeredCount < len(keys); {
		frame := receive(t, nodes[0].frames)
		for ; len(frame.Calls) > 0; frame.Calls = frame.Calls[1:] {
			transactions := frame.getSubmit().Transactions
			isRefused := slices.ContainsFunc(transactions, isInvalid)
			if isRefused {
				frame.refuse(codes.InvalidArgument)
			} else {
				frame.commit("")
			}
			if !isRefused || len(transactions) == 1 {
				answeredCount += len(transactions)
			}
		}
	}
	for index, key := range keys {
		if key != "invalid" {
			requireCommitted(t, futures[index], key)
		}
	}
	_, err := futures[2].Wait()
	require.Equal(t, codes.InvalidArgument, status.Code(err))
}

func TestBatchThatANodeHasAdmittedIsNeverSentUnderANewID(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	futures := startBatch(t, newClient(t, profile, client.Options{BatchInterval: time.Hour}), nodes[0], "a", "b")
	receive(t, nodes[0].frames).reportPending()
	receive(t, nodes[0].frames).refuse(codes.InvalidArgument, &nerovav1.InvalidTransaction{Index: 1})
	for _, future := range futures {
		receive(t, future.Done())
		_, err := future.Wait()
		require.ErrorIs(t, err, client.ErrPending)
	}
}

func TestUnknownContractFailsAloneAfterAnUnansweredAttempt(t *testing.T) {
	nodes, profile := startFakeNodes(t, "other", "other")
	ledgerClient := newClient(t, profile, client.Options{BatchInterval: time.Hour, DisableLeaderPreference: true})
	futures := startBatch(t, ledgerClient, nodes[0], "unknown", "b")
	unknown := &nerovav1.InvalidTransaction{Message: "no such contract"}
	receive(t, nodes[0].frames).refuse(codes.Unimplemented, unknown)
	// The client leaves node1 while the batch is in flight there.
	unanswered := receive(t, nodes[1].frames)
	unanswered.responses <- &nerovav1.MultiplexResponse{Node: "node1"}
	for {
		var frame *receivedFrame
		select {
		case frame = <-nodes[0].frames:
		case frame = <-nodes[1].frames:
		case <-time.After(time.Second):
			unanswered.responses <- &nerovav1.MultiplexResponse{Node: "node1"}
			continue
		case <-futures[1].Done():
			requireCommitted(t, futures[1], "b")
			_, err := futures[0].Wait()
			require.EqualError(t, err, unknown.Message)
			return
		}
		if len(frame.getSubmit().Transactions) > 1 {
			frame.refuse(codes.Unimplemented, unknown)
		} else {
			frame.commit("")
		}
	}
}

// loseAnswers makes the client repeat its calls on a new connection to node.
func loseAnswers(t *testing.T, node *fakeNode, profile *client.Profile) {
	node.server.Stop()
	listener, err := net.Listen("tcp", profile.Nodes[0].GRPCAddress)
	require.NoError(t, err)
	node.startServer(t, listener)
}

func TestInvalidLinkedWriteIsRefusedAfterAnUnansweredAttempt(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	failures := make(chan error, 1)
	transactions := []*nerovav1.Transaction{client.Handoff(&client.Custody{}), client.PutIfVersion("booking", nil, 0)}
	require.NoError(t, newClient(t, profile, client.Options{}).SubmitAsync("linked", transactions,
		func(_ *nerovav1.SubmitResponse, err error) { failures <- err }))
	receive(t, nodes[0].frames)
	loseAnswers(t, nodes[0], profile)
	receive(t, nodes[0].frames).refuse(codes.InvalidArgument, &nerovav1.InvalidTransaction{Index: 1})
	err := receive(t, failures)
	require.NotErrorIs(t, err, client.ErrPending)
	require.Equal(t, codes.InvalidArgument, status.Code(err))
}

// listBatchLengths sends transactions together, commits them, and returns the length of each of their requests.
func listBatchLengths(
	t *testing.T, ledgerClient *client.Client, node *fakeNode, transactions ...*nerovav1.Transaction,
) (lengths []int) {
	startPuts(t, ledgerClient, "first")
	firstFrame := receive(t, node.frames)
	var last *client.Future
	for _, transaction := range transactions {
		last = ledgerClient.Start(t.Context(), transaction)
	}
	firstFrame.commit("")
	for frame := receive(t, node.frames); len(frame.Calls) > 0; frame.Calls = frame.Calls[1:] {
		lengths = append(lengths, len(frame.getSubmit().Transactions))
		frame.commit("")
	}
	receive(t, last.Done())
	return lengths
}

func TestUnverifiedReaderOrDeepValueSharesNoBatchWithOtherTransactions(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	ledgerClient := newClient(t, profile, client.Options{BatchInterval: time.Hour})
	newRemark := func(readers ...string) *nerovav1.Transaction { return client.Remark(&client.Custody{Readers: readers}) }
	plain, named, misspelled := newRemark(), newRemark("port1"), newRemark("port1", "custom1")
	require.Equal(t, []int{2, 2, 1}, listBatchLengths(t, ledgerClient, nodes[0], plain, plain, named, named, plain))
	require.Equal(t, []int{2, 1, 1}, listBatchLengths(t, ledgerClient, nodes[0], plain, named, misspelled, named))
	put := client.Put("key", nil)
	deepPut := client.Put("key", []byte(strings.Repeat("[", 9950)+strings.Repeat("]", 9950)))
	require.Equal(t, []int{2, 1, 1}, listBatchLengths(t, ledgerClient, nodes[0], put, put, deepPut, put))
	proposal := &nerovav1.Transaction{Operation: &nerovav1.Transaction_Propose{Propose: &nerovav1.GovernanceOperation{}}}
	require.Equal(t, []int{4}, listBatchLengths(t, ledgerClient, nodes[0], plain, plain, proposal, plain))
}

func TestDisclosureSharesNoBatchWithACorrection(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	ledgerClient := newClient(t, profile, client.Options{BatchInterval: time.Hour})
	correction, disclosure := client.Correct(&client.Custody{}), client.Disclose(&client.Custody{})
	require.Equal(t, []int{2, 2, 1},
		listBatchLengths(t, ledgerClient, nodes[0], correction, correction, disclosure, disclosure, correction))
}

func TestCorrectionThatMayAddAReaderSharesNoBatch(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	ledgerClient := newClient(t, profile, client.Options{BatchInterval: time.Hour})
	plain, public := client.Correct(&client.Custody{}), client.Correct(&client.Custody{Visibility: "public"})
	named := client.Correct(&client.Custody{Readers: []string{"port1"}})
	require.Equal(t, []int{2, 1, 1, 1, 1, 1},
		listBatchLengths(t, ledgerClient, nodes[0], plain, plain, public, public, named, named, plain))
}

func TestRemovedReaderFailsAloneAfterAnUnansweredAttempt(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	ledgerClient := newClient(t, profile, client.Options{BatchInterval: time.Hour})
	named := client.Remark(&client.Custody{Readers: []string{"port1"}})
	listBatchLengths(t, ledgerClient, nodes[0], named)
	startPuts(t, ledgerClient, "first")
	firstFrame := receive(t, nodes[0].frames)
	valid := ledgerClient.Start(t.Context(), client.Remark(&client.Custody{}))
	ledgerClient.Start(t.Context(), named)
	firstFrame.commit("")
	receive(t, nodes[0].frames)
	loseAnswers(t, nodes[0], profile)
	for {
		select {
		case frame := <-nodes[0].frames:
			for ; len(frame.Calls) > 0; frame.Calls = frame.Calls[1:] {
				if transactions := frame.getSubmit().Transactions; transactions[len(transactions)-1].GetRemark().Readers == nil {
					frame.commit("")
				} else {
					frame.refuse(codes.InvalidArgument)
				}
			}
		case <-valid.Done():
			_, err := valid.Wait()
			require.NoError(t, err)
			return
		}
	}
}

func TestUnavailableTransactionIsRetriedApartFromItsBatch(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	futures := startBatch(t, newClient(t, profile, client.Options{BatchInterval: time.Hour}), nodes[0], "archived", "b")
	receive(t, nodes[0].frames).refuse(codes.Unavailable, &nerovav1.InvalidTransaction{Index: 0})
	for committedCount := 0; committedCount < len(futures); {
		for frame := receive(t, nodes[0].frames); len(frame.Calls) > 0; frame.Calls = frame.Calls[1:] {
			require.Len(t, frame.getSubmit().Transactions, 1)
			frame.commit("")
			committedCount++
		}
	}
	requireCommitted(t, futures[0], "archived")
	requireCommitted(t, futures[1], "b")
}

func TestImportIsPendingOnlyIfAnAttemptMayHaveWritten(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	ledgerClient, refusal := newClient(t, profile, client.Options{}), status.Error(codes.PermissionDenied, "refused")
	nodes[0].importErrors <- refusal
	_, err := ledgerClient.Import(t.Context(), &nerovav1.ImportRequest{})
	require.EqualError(t, err, "refused")

	// A node of an earlier version answers UNAVAILABLE also after it has written.
	for _, interruption := range []error{nil, status.Error(codes.Unavailable, "stopping")} {
		nodes[0].importErrors <- interruption
		nodes[0].importErrors <- refusal
		_, err = ledgerClient.Import(t.Context(), &nerovav1.ImportRequest{})
		require.ErrorIs(t, err, client.ErrPending)
	}
	require.Empty(t, nodes[0].importErrors)
}

func TestClientStaysOnASlowNodeDuringAnImport(t *testing.T) {
	nodes, profile := startFakeNodes(t, "other", "other")
	nodes[1].frames = nodes[0].frames
	ledgerClient := newClient(t, profile, client.Options{})
	failures := make(chan error, 1)
	go func() {
		_, err := ledgerClient.Import(t.Context(), &nerovav1.ImportRequest{})
		failures <- err
	}()
	require.Eventually(t, func() bool { return nodes[0].importCount.Load()+nodes[1].importCount.Load() > 0 },
		testTimeout, time.Millisecond)
	startPuts(t, ledgerClient, "a")
	frame := receive(t, nodes[0].frames)
	report := &nerovav1.MultiplexResponse{Node: frame.node.name, Leader: "other", SlowNodes: []string{frame.node.name}}
	frame.node.report.Store(report)
	// A move would be due within a second, and would send the put again.
	require.Never(t, func() bool {
		frame.responses <- report
		return len(nodes[0].frames) > 0
	}, 2*time.Second, 50*time.Millisecond)
	frame.node.importErrors <- status.Error(codes.PermissionDenied, "refused")
	require.EqualError(t, receive(t, failures), "refused")
}
