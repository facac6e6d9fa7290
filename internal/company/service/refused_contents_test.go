package service_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

func TestGetRequestDoesNotApplyAFinalRefusalToOtherContents(t *testing.T) {
	for name, isDated := range map[string]bool{"UUIDv7": true, "undated": false} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.commit(replica.EncodeActivationRecord(replica.Rules{Version: replica.LatestRuleVersion}))
			id, expectedAfterWindow := "gate/4711", service.ErrRequestNotFound
			if isDated {
				id, expectedAfterWindow = h.service.NewRequestID(), service.ErrRequestExpired
			}
			refused := service.Request{ID: id, Transactions: []ledger.Transaction{h.makePut([]byte("1"))}}
			refusal := replica.Refusal{
				Key: replica.NewRequestKey(id), Digest: refused.ComputeDigest(), Reason: "unknown reader", IsFinal: true,
			}
			h.commit(refusal.EncodeRecord())
			_, err := h.service.GetRequest(t.Context(), id, service.Consistency{})
			require.ErrorIs(t, err, service.ErrRequestNotFound, "a corrected request can still arrive")
			require.NotErrorIs(t, err, service.ErrInvalid)
			require.ErrorContains(t, err, refusal.Reason)

			corrected := h.submit(id, h.makePut([]byte("2")), time.Hour)
			h.commit(h.takeSent()...)
			require.Len(t, (<-corrected).Outcomes, 1)
			h.advanceLeaderTime(4)
			_, err = h.service.GetRequest(t.Context(), id, service.Consistency{})
			require.ErrorIs(t, err, expectedAfterWindow, "the corrected request has committed")
			require.NotErrorIs(t, err, service.ErrInvalid)
		})
	}
}
