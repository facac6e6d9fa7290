package service_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestGetRequestReturnsTheRefusalOfAPendingRequestUnderApplyRules5(t *testing.T) {
	h := newHarness(t)
	h.commit(replica.EncodeActivationRecord(replica.Rules{Version: 5}))
	request := service.Request{ID: h.service.NewRequestID(), Transactions: []ledger.Transaction{h.makeRegistration()}}
	require.NoError(t, h.service.DeferRequest(request))
	h.commit(h.takeSent()...)
	response, err := h.service.GetRequest(t.Context(), request.ID, service.Consistency{})
	require.NoError(t, err)
	require.True(t, response.IsPending)

	require.NoError(t, h.service.DiscardDeferredRequest(request, fmt.Errorf("%w: unknown reader", service.ErrInvalid)))
	h.commit(h.takeSent()...)
	_, err = h.service.GetRequest(t.Context(), request.ID, service.Consistency{})
	require.ErrorContains(t, err, "unknown reader")
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.ErrorIs(t, err, service.ErrInvalid) })
}
