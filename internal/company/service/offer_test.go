package service_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/api/requestid"
)

// offerLargePut submits a large put and then a small one on a follower, which sends only the offer.
func (h *harness) offerLargePut() (large, small chan answer) {
	h.changeLeader("node2")
	large = h.submit("large", h.makePut(make([]byte, 20_000)), time.Hour)
	small = h.submit("small", h.makePut(nil), time.Hour)
	passTime(time.Second)
	require.Equal(h, [][]byte{nil}, h.takeSent())
	return large, small
}

func TestLaterCallWaitsForTheResponseToAnOffer(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		large, small := h.offerLargePut()
		h.service.HandleOfferResponse(h.messageIDs[0], false)
		passTime(time.Millisecond)
		h.commit(h.takeSent()...)
		require.Less(t, (<-large).First.Index, (<-small).First.Index)
	})
}

func TestKnownRequestIsSentOnlyAfterTheLeaderHasDroppedItsCopy(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		large, small := h.offerLargePut()
		h.service.HandleOfferResponse(h.messageIDs[0], true)
		passTime(time.Minute)
		h.commit(h.takeSent()...)
		require.Len(t, (<-small).Outcomes, 1)
		require.Empty(t, large)

		h.releaseMessages(h.index)
		h.commit(h.takeSent()...)
		require.Len(t, (<-large).Outcomes, 1)
	})
}

func TestLargeRequestWithANewIDIsSentWithoutAnOffer(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		h.changeLeader("node2")
		large := h.submit(requestid.New(time.Now()), h.makePut(make([]byte, 20_000)), time.Hour)
		passTime(time.Millisecond)
		h.commit(h.takeSent()...)
		require.Len(t, (<-large).Outcomes, 1)
	})
}
