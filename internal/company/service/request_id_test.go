package service_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/api/requestid"
	"github.com/nerova-freight/ledger/internal/company/service"
)

// advanceLeaderTime commits a private write for each hour, which is the request window.
func (h *harness) advanceLeaderTime(hourCount int) {
	for range hourCount {
		h.elapsed = time.Hour
		h.leaderClockOffset += time.Hour
		h.requireCommit(requestid.New(time.Now().Add(h.leaderClockOffset)))
	}
	h.elapsed = 0
}

func (h *harness) requireCommit(id string) {
	answers := h.submit(id, h.makePut(nil), time.Hour)
	h.commit(h.takeSent()...)
	require.NoError(h, (<-answers).err)
}

func TestWrongClockOfAClientOrANodeRefusesNoNewRequest(t *testing.T) {
	h := newHarness(t)
	h.requireCommit(requestid.New(time.Now().Add(30 * 24 * time.Hour)))
	h.advanceLeaderTime(48)
	// The service's own clock is now two days behind.
	h.requireCommit(h.service.NewRequestID())
}

func TestRepetitionIsCalledSafeOnlyIfTheIDCannotBeForgotten(t *testing.T) {
	h := newHarness(t)
	oldID := h.service.NewRequestID()
	h.requireCommit(oldID)
	h.requireCommit("gate-4711")
	h.advanceLeaderTime(4)
	_, err := h.service.GetRequest(t.Context(), oldID, service.Consistency{})
	require.ErrorIs(t, err, service.ErrRequestExpired)
	_, err = h.service.GetRequest(t.Context(), "gate-4711", service.Consistency{})
	require.ErrorContains(t, err, "would then run again")
	require.NotContains(t, err.Error(), "safe")
	_, err = h.service.GetRequest(t.Context(), h.service.NewRequestID(), service.Consistency{})
	require.ErrorContains(t, err, "is safe")
}
