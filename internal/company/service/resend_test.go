package service_test

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/knownbug"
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

func TestLargeRequestIsSentAgainOnlyAfterItsTransferTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t)
		h.submit("large", h.makePut(make([]byte, 1_000_000)), time.Minute)
		synctest.Wait()
		require.Len(t, h.takeSent(), 1)
		for _, timeout := range []time.Duration{3 * time.Second, 4 * time.Second} {
			time.Sleep(timeout - time.Second/2) // on the test's fake clock
			require.Empty(t, h.takeSent(), "timeout %s", timeout)
			time.Sleep(time.Second/2 + 100*time.Millisecond)
			require.Len(t, h.takeSent(), 1, "timeout %s", timeout)
		}
		h.service.AbandonRequests()
		time.Sleep(time.Second)
	})
}

func TestResentCopyDoesNotRunAfterItsIDIsForgotten(t *testing.T) {
	h := newHarness(t)
	h.elapsed = 2 * time.Hour // twice the window
	answers := h.submit("named", h.makePut(nil), time.Minute)
	h.changeLeader("node1")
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

func TestResendKeepsTheOrderOfSubmission(t *testing.T) {
	h := newHarness(t)
	var answers []chan answer
	for index, timeout := range []time.Duration{time.Hour, time.Minute, 2 * time.Hour, time.Minute / 2} {
		if index == 2 {
			h.changeLeader("")
		}
		answers = append(answers, h.submit(strconv.Itoa(index), h.makePut(nil), timeout))
	}
	h.takeSent()
	firstIndex := h.service.GetProgress().PrivateSize
	h.changeLeader("node1")
	h.commit(h.takeSent()...)
	for offset, received := range answers {
		require.Equal(t, firstIndex+uint64(offset), (<-received).First.Index)
	}
}

func TestBusyFollowerSendsOneMessageForEachInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t)
		h.changeLeader("node2")
		var answers []chan answer
		for index := range 20 {
			answers = append(answers, h.submit(strconv.Itoa(index), h.makePut(nil), time.Minute))
		}
		first := h.takeSent()
		require.Len(t, first, 1, "an idle follower sends at once")
		time.Sleep(time.Millisecond)
		synctest.Wait()
		rest := h.takeSent()
		require.Len(t, rest, 1)
		h.commit(first[0], rest[0])
		for _, received := range answers {
			require.Len(t, (<-received).Outcomes, 1)
		}
		time.Sleep(time.Second)
	})
}

func TestLargeRetryOfAnAppliedRequestDoesNotWaitForTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t)
		put := h.makePut(make([]byte, 1_000_000))
		first := h.submit("a", put, time.Minute)
		time.Sleep(time.Second)
		h.commit(h.takeSent()...)
		expected := <-first
		require.False(t, expected.IsPending)
		retried := <-h.submit("a", put, time.Minute)
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, retried) })
		h.service.AbandonRequests()
		time.Sleep(time.Second)
	})
}
