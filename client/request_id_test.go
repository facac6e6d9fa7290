package client_test

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

func (f *receivedFrame) refuseAsExpired(minTime time.Time) {
	refusal := &nerovav1.Error{Code: uint32(codes.FailedPrecondition), MinRequestIdTimeMs: uint64(minTime.UnixMilli())}
	f.responses <- &nerovav1.MultiplexResponse{
		Replies: []*nerovav1.Reply{{Id: f.Calls[0].Id, Response: &nerovav1.Reply_Error{Error: refusal}}},
	}
}

func TestExpiredIDIsReplacedUnlessAnAttemptMayHaveRun(t *testing.T) {
	put, minTime := client.Put("a", nil), time.Now().Add(48*time.Hour)
	for _, isAutomatic := range []bool{false, true} {
		for _, hasUnansweredAttempt := range []bool{false, true} {
			nodes, profile := startFakeNodes(t, "node0")
			ledgerClient, results := newClient(t, profile, client.Options{}), make(chan error, 1)
			if isAutomatic {
				require.NoError(t, ledgerClient.Enqueue(t.Context(), put, func(_ client.Result, err error) { results <- err }))
			} else {
				go func() {
					_, err := ledgerClient.Submit(t.Context(), put)
					results <- err
				}()
			}
			if hasUnansweredAttempt {
				receive(t, nodes[0].frames)
				loseAnswers(t, nodes[0], profile)
			}
			receive(t, nodes[0].frames).refuseAsExpired(minTime)
			if hasUnansweredAttempt {
				require.ErrorIs(t, receive(t, results), client.ErrPending)
				continue
			}
			frame := receive(t, nodes[0].frames)
			idTime := time.Unix(uuid.MustParse(frame.getSubmit().RequestId).Time().UnixTime())
			require.Equal(t, minTime.UnixMilli(), idTime.UnixMilli())
			frame.commit("")
			require.NoError(t, receive(t, results))
		}
	}
}

func TestRefusalAfterAnUnansweredAttemptCountsOnlyIfItIsFinal(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	futures := startBatch(t, newClient(t, profile, client.Options{BatchInterval: time.Hour}), nodes[0], "a", "b")
	requestID := receive(t, nodes[0].frames).getSubmit().RequestId
	loseAnswers(t, nodes[0], profile)
	receive(t, nodes[0].frames).refuse(codes.InvalidArgument)
	repeated := receive(t, nodes[0].frames)
	require.Equal(t, requestID, repeated.getSubmit().RequestId)
	require.True(t, repeated.getSubmit().FinalRefusal)
	repeated.commit("") // The first attempt has reached the log before the refusal.
	requireCommitted(t, futures[1], "b")
}

func TestForbiddenTransactionFailsAloneAfterAnUnansweredAttemptIfItsDenialIsFinal(t *testing.T) {
	for _, isFinal := range []bool{true, false} {
		nodes, profile := startFakeNodes(t, "node0")
		futures := startBatch(t, newClient(t, profile, client.Options{BatchInterval: time.Hour}), nodes[0], "a", "b")
		receive(t, nodes[0].frames)
		loseAnswers(t, nodes[0], profile)
		forbidden := &nerovav1.InvalidTransaction{Message: "forbidden"}
		receive(t, nodes[0].frames).refuse(codes.PermissionDenied, forbidden)
		repeated := receive(t, nodes[0].frames)
		require.True(t, repeated.getSubmit().FinalRefusal)
		if !isFinal {
			repeated.refuse(codes.PermissionDenied)
			_, err := futures[1].Wait()
			require.ErrorIs(t, err, client.ErrPending)
			continue
		}
		repeated.refuse(codes.PermissionDenied, forbidden)
		_, err := futures[0].Wait()
		require.EqualError(t, err, "forbidden")
		receive(t, nodes[0].frames).commit("")
		requireCommitted(t, futures[1], "b")
	}
}
