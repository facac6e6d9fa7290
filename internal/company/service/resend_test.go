package service_test

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALostRequestIsSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t)
		advanceTime := func(duration time.Duration) {
			time.Sleep(duration) // on the test's fake clock
			synctest.Wait()
		}
		for index := range 8 {
			h.submit(strconv.Itoa(index), h.makePut(nil), time.Minute)
			advanceTime(time.Millisecond)
		}
		queued := h.takeSent()
		for _, record := range queued[:5] {
			advanceTime(time.Second)
			h.commit(record)
		}
		require.Empty(t, h.takeSent(), "a slow leader's queue gets no copies")

		h.commit(queued[6])
		advanceTime(time.Second)
		require.Equal(t, queued[5:6], h.takeSent(), "a request that a later one has overtaken")

		h.commit(queued[5])
		advanceTime(time.Second)
		require.Empty(t, h.takeSent(), "the first copy of a resent request overtakes nothing")
		advanceTime(2 * time.Second)
		require.Equal(t, queued[7:], h.takeSent(), "a request after which the log has shown none")
		h.service.AbandonRequests()
		advanceTime(time.Second)
	})
}

func TestResentCopyDoesNotRunAfterItsIDIsForgotten(t *testing.T) {
	h := newHarness(t)
	h.elapsed = 2 * time.Hour // twice the window
	answers := h.submit("named", h.makePut(nil), time.Minute)
	h.service.HandleLeaderChange()
	copies := h.takeSent()
	require.Len(t, copies, 2)
	size := h.commit(copies[0]).Progress.PrivateSize
	require.Len(t, (<-answers).Outcomes, 1, "an idle time above the window drops no new request")
	h.commit()
	require.Equal(t, size, h.commit(copies[1]).Progress.PrivateSize)

	answers = h.submit("named", h.makePut(nil), time.Minute)
	h.commit(h.takeSent()...)
	require.Equal(t, size, (<-answers).First.Index, "a new call may use a forgotten id")
}
