package preparation_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/test/clustertest"
	"github.com/nerova-freight/ledger/test/knownbug"
)

const participantLimitReason = "for a shared request of a participant"

// participantOutage is a consortium without a quorum, whose participant holds a container with one remark.
type participantOutage struct {
	*scenario
	participant string
	sender      nerovav1.LedgerClient
	// retraction always waits for a confirmation, whereas a remark can use a lease.
	retraction *nerovav1.Transaction
}

func startParticipantOutage(t *testing.T) *participantOutage {
	s, participant := startWithParticipant(t, consortium.DefaultRuleVersion)
	s.commit(participant, client.Register(&client.Custody{EventTime: formatDay(1)}))
	clustertest.Commit(t, s.clients[carrier], client.Agree(&client.Custody{Company: participant}))
	remark := s.commit(participant, client.Remark(&client.Custody{Remark: "dent"}))
	profile := s.ListParticipants()[0].Profile
	connection, err := client.Dial(profile, profile.Nodes[0])
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, s.Stop(t.Context(), slices.Concat(s.Companies[2].Nodes, s.Companies[3].Nodes)...))
	return &participantOutage{
		s, participant, nerovav1.NewLedgerClient(connection),
		client.Retract(&client.Custody{Container: s.number, Reference: remark.Position}),
	}
}

// submitCopies sends count copies of transaction as one request.
func (o *participantOutage) submitCopies(
	id string, timeoutMs uint32, transaction *nerovav1.Transaction, count int,
) (*nerovav1.SubmitResponse, error) {
	return o.sender.Submit(o.t.Context(), &nerovav1.SubmitRequest{
		RequestId: id, TimeoutMs: timeoutMs, Transactions: slices.Repeat([]*nerovav1.Transaction{transaction}, count),
	})
}

func (o *participantOutage) submitPending(id string, transaction *nerovav1.Transaction, count int) {
	response, err := o.submitCopies(id, 2000, transaction, count)
	require.NoError(o.t, err)
	require.Equal(o.t, nerovav1.Status_PENDING, response.Status)
}

func TestRequestOverALimitIsRefusedBeforeItIsPending(t *testing.T) {
	o := startParticipantOutage(t)
	remark := client.Remark(&client.Custody{Container: o.number, Remark: strings.Repeat("r", 80)})
	requireRefusals := func(idPrefix string) {
		for _, refused := range []struct {
			name, reason string
			transaction  *nerovav1.Transaction
			count        int
		}{
			{"proofs", participantLimitReason, o.retraction, 600},
			{"encryption", participantLimitReason, remark, 1000},
			{"preparation", "the proofs of the request exceed", o.retraction, nerovav1.MaxTransactionCount},
		} {
			_, err := o.submitCopies(idPrefix+refused.name, nerovav1.MaxTimeoutMs, refused.transaction, refused.count)
			require.Equal(t, codes.InvalidArgument, status.Code(err), "%s: %v", refused.name, err)
			require.ErrorContains(t, err, refused.reason)
		}
	}
	requireRefusals("first ")
	o.submitPending("retraction", o.retraction, 1)
	o.submitPending("valid", remark, 2)
	requireRefusals("behind a pending request ")

	require.NoError(t, o.Up(t.Context()))
	response, err := o.submitCopies("valid", nerovav1.MaxTimeoutMs, remark, 2)
	require.NoError(t, err)
	require.Equal(t, nerovav1.Status_COMMITTED, response.Status)
	last := clustertest.Commit(t, o.clients[o.participant], remark)
	page, err := o.clients[o.participant].GetHistory(t.Context(),
		&nerovav1.GetHistoryRequest{Container: o.number, MinimumPosition: last.Position})
	require.NoError(t, err)
	require.Less(t, len(page.Entries), 20, "a refused request has run")
}

// Each movement needs the proof of the handoff, which has no entry during the outage.
func TestRequestThatOnlyAPendingOnePutsOverALimitIsRefusedBeforeItIsPending(t *testing.T) {
	o := startParticipantOutage(t)
	o.submitPending("handoff",
		client.Handoff(&client.Custody{Container: o.number, To: carrier, EventTime: formatDay(3)}), 1)
	request := &nerovav1.SubmitRequest{RequestId: "movements", TimeoutMs: 2000}
	for index := range 600 {
		request.Transactions = append(request.Transactions, client.Movement(
			&client.Custody{Container: o.number, EventType: "INSP", EventTime: formatDay(2 + float64(index)/1000)}))
	}
	_, firstErr := o.sender.Submit(t.Context(), request)
	require.NoError(t, o.Up(t.Context()))
	request.TimeoutMs = nerovav1.MaxTimeoutMs
	_, err := o.sender.Submit(t.Context(), request)
	require.ErrorContains(t, err, participantLimitReason)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Error(t, firstErr) })
}

func TestRefusedRequestsBehindAPendingOneTakeNoRoomFromOthers(t *testing.T) {
	o := startParticipantOutage(t)
	remark := client.Remark(&client.Custody{Container: o.number, Remark: "scratch"})
	o.submitPending("first", o.retraction, 1)
	for index := range 16 { // Each is charged over 5 MiB of 64.
		_, err := o.submitCopies(fmt.Sprint("refused ", index), nerovav1.MaxTimeoutMs, remark, nerovav1.MaxTransactionCount)
		require.ErrorContains(t, err, participantLimitReason)
	}
	o.submitPending("second", remark, 1)
	require.NoError(t, o.Up(t.Context()))
	var indexes []uint64
	for index, transaction := range []*nerovav1.Transaction{o.retraction, remark} {
		response, err := o.submitCopies([]string{"first", "second"}[index], nerovav1.MaxTimeoutMs, transaction, 1)
		require.NoError(t, err)
		indexes = append(indexes, clustertest.ParsePosition(t, response.Results[0].Position).Index)
	}
	require.IsIncreasing(t, indexes)
}

// The group key of the remarks is on the chain, so the request needs no grant.
func TestLimitCheckFindsTheSizeThatThePreparationDoes(t *testing.T) {
	o := startParticipantOutage(t)
	remark := client.Remark(&client.Custody{Container: o.number, Remark: strings.Repeat("r", 80)})
	o.submitPending("valid", remark, 1)
	_, checkErr := o.submitCopies("checked", nerovav1.MaxTimeoutMs, remark, 1000)
	require.ErrorContains(t, checkErr, participantLimitReason)
	require.NoError(t, o.Up(t.Context()))
	clustertest.Commit(t, o.clients[o.participant], remark)
	_, err := o.submitCopies("prepared", nerovav1.MaxTimeoutMs, remark, 1000)
	require.ErrorContains(t, err, checkErr.Error())
}

func TestConcurrentDuplicatesOfARequestOverALimitAreAllRefused(t *testing.T) {
	o := startParticipantOutage(t)
	o.submitPending("first", o.retraction, 1)
	var attempts sync.WaitGroup
	for range 4 {
		attempts.Go(func() {
			_, err := o.submitCopies("duplicated", nerovav1.MaxTimeoutMs, o.retraction, 2000)
			assert.ErrorContains(t, err, participantLimitReason)
		})
	}
	attempts.Wait()
}
