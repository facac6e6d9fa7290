package service_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

func TestRefusalAppliesOnlyToAnUnknownRequest(t *testing.T) {
	h := newHarness(t)
	answerRefused := func(id string, transaction ledger.Transaction, refusal error) answer {
		answers := make(chan answer, 1)
		h.service.AnswerRefused(service.Request{ID: id, Transactions: []ledger.Transaction{transaction}}, refusal,
			time.Hour, func(response service.Response, err error) { answers <- answer{response, err} })
		return <-answers
	}
	put := h.makePut([]byte("1"))
	committed := h.submit("committed", put, time.Hour)
	h.submit("queued", h.makeRegistration(), time.Hour)
	h.commit(h.takeSent()...)
	first := <-committed
	for _, refusal := range []error{service.ErrInvalid, service.ErrUnavailable} {
		repeated := answerRefused("committed", put, refusal)
		require.NoError(t, repeated.err)
		require.Equal(t, first.First, repeated.First)
		require.ErrorIs(t, answerRefused("unknown", put, refusal).err, refusal)
		require.ErrorIs(t, answerRefused("committed", h.makePut(nil), refusal).err, refusal)
	}
	require.True(t, answerRefused("queued", h.makeRegistration(), service.ErrInvalid).IsPending)
	require.ErrorIs(t, answerRefused("queued", h.makeRegistration(), service.ErrUnavailable).err, service.ErrUnavailable)

	h.service.Stop("it is stopping")
	require.ErrorIs(t, answerRefused("committed", put, service.ErrInvalid).err, service.ErrUnavailable)
}

func TestLogOrdersAFinalRefusalAndTheCopyOfAnotherNode(t *testing.T) {
	for _, isCopyFirst := range []bool{false, true} {
		runWithFakeClock(t, func(t *testing.T, h *harness) {
			size := h.commit(replica.EncodeActivationRecord(replica.Rules{Version: replica.LatestRuleVersion})).
				Progress.PrivateSize
			request := service.Request{ID: "a", Transactions: []ledger.Transaction{h.makePut(nil)}, NeedsFinalRefusal: true}
			answers := make(chan answer, 1)
			h.service.AnswerRefused(request, service.ErrInvalid, time.Hour,
				func(response service.Response, err error) { answers <- answer{response, err} })
			passTime(time.Minute)
			require.Empty(t, answers)
			otherCopy, _ := replica.EncodeRequest(contract.Private, replica.NewRequestKey("a"), 0, request.Transactions)
			if isCopyFirst {
				h.commit(otherCopy, h.takeSent()[0])
				require.Len(t, (<-answers).Outcomes, 1)
			} else {
				require.Equal(t, size, h.commit(h.takeSent()[0], otherCopy).Progress.PrivateSize)
				require.ErrorIs(t, (<-answers).err, service.ErrInvalid)
			}
		})
	}
}
