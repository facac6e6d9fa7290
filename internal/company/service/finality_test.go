package service_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

func (h *harness) refuseRequest(request service.Request) chan answer {
	answers := make(chan answer, 1)
	h.service.AnswerRefused(request, service.ErrInvalid, time.Hour,
		func(response service.Response, err error) { answers <- answer{response, err} })
	return answers
}

func TestCallIsPendingIfItsIDExpiredInSkippedLogEntries(t *testing.T) {
	h := newHarness(t)
	id := h.service.NewRequestID()
	answers := h.submit(id, h.makePut(nil), time.Hour)
	// The service gets no output of this entry, as if a snapshot held it.
	h.index++
	stamp := replica.Stamp{Time: time.Now(), RequestWindow: time.Hour}
	_, err := h.replica.Apply(h.index, replica.EncodeLogEntry(stamp, h.takeSent()))
	require.NoError(t, err)
	h.advanceLeaderTime(4)
	require.NoError(t, h.service.HandleReload())
	require.Eventually(t, func() bool {
		h.commit(h.takeSent()...)
		return len(answers) > 0
	}, time.Minute, time.Millisecond)
	received := <-answers
	require.NoError(t, received.err)
	require.True(t, received.IsPending)

	answers = h.submit(id, h.makePut(nil), time.Hour)
	h.commit(h.takeSent()...)
	require.ErrorAs(t, (<-answers).err, new(service.ExpiredError), "a later call has written nothing")
	invalid := service.Request{ID: id, Transactions: []ledger.Transaction{h.makePut(nil)}}
	require.ErrorAs(t, (<-h.refuseRequest(invalid)).err, new(service.ExpiredError))
}

func TestRefusalThatWaitsForTheConsortiumIsNoPrivateStall(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		h.commit(replica.EncodeActivationRecord(replica.Rules{Version: replica.LatestRuleVersion}))
		h.submit("a", h.makeRegistration(), time.Hour)
		h.commit(h.takeSent()...)
		expected := h.service.SampleWrites(companylog.Status{})

		answers := h.refuseRequest(service.Request{
			ID: "a", Transactions: []ledger.Transaction{h.makeRegistration()}, NeedsFinalRefusal: true,
		})
		passTime(time.Second)
		h.commit(h.takeSent()...)
		passTime(time.Minute)
		require.Empty(t, answers)
		require.Equal(t, expected, h.service.SampleWrites(companylog.Status{}))
		h.requireCommit("private")
	})
}
