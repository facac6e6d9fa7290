package service_test

import (
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

// passTime moves the test's fake clock, and lets the timer's work finish.
func passTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

// runWithFakeClock gives test a harness, and ends its calls afterwards.
func runWithFakeClock(t *testing.T, test func(*testing.T, *harness)) {
	virtualtime.RunTest(t, func(t *testing.T) {
		h := newHarness(t)
		test(t, h)
		h.service.AbandonRequests()
		passTime(time.Second)
	})
}

// releaseMessages gives the service a receipt for all sent messages, and lets it react.
func (h *harness) releaseMessages(logIndex uint64) {
	synctest.Wait()
	h.mutex.Lock()
	receipt := service.Receipt{MessageIDs: slices.Clone(h.messageIDs), LogIndex: logIndex}
	h.mutex.Unlock()
	h.service.HandleReceipt(receipt)
	passTime(100 * time.Millisecond)
}

func TestOnlyALostRequestIsSentAgain(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		for index, valueBytes := range []int{0, 0, 1_000_000, 0} {
			h.submit(strconv.Itoa(index), h.makePut(make([]byte, valueBytes)), time.Hour)
			passTime(time.Millisecond)
		}
		queued := h.takeSent()
		h.commit(queued[0])
		passTime(time.Minute)
		require.Empty(t, h.takeSent(), "a slow leader's queue gets no copies")
		require.Equal(t, h.messageIDs[1:], slices.Compact(slices.Sorted(slices.Values(h.inquiredIDs))))

		h.releaseMessages(h.index + 2)
		h.commit(queued[3])
		passTime(time.Minute)
		require.Empty(t, h.takeSent(), "the next log entry may have the requests")

		h.commit(queued[1])
		passTime(time.Minute)
		require.Equal(t, queued[2:3], h.takeSent())
	})
}

func TestRefusedRequestIsSentLessAndLessOften(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		h.submit("a", h.makePut(nil), time.Hour)
		for startTime := time.Now(); time.Since(startTime) < 10*time.Second; {
			h.releaseMessages(0)
		}
		require.Len(t, h.takeSent(), 11)
	})
}

func TestRetryJoinsTheCopyOfAnEarlierCall(t *testing.T) {
	for _, firstTimeout := range []time.Duration{time.Second, time.Hour} {
		runWithFakeClock(t, func(t *testing.T, h *harness) {
			h.submit("a", h.makePut(nil), firstTimeout)
			passTime(time.Minute)
			retry := h.submit("a", h.makePut(nil), time.Hour)
			passTime(time.Minute)
			require.Len(t, h.takeSent(), 1)

			h.releaseMessages(0)
			require.Len(t, h.takeSent(), 1, "one copy replaces the dropped one")
			conflict := h.submit("a", h.makePut([]byte("other")), time.Hour)
			require.Len(t, h.takeSent(), 1, "other contents join nothing")
			h.changeLeader("node1")
			h.commit(h.takeSent()...)
			require.Len(t, (<-retry).Outcomes, 1)
			require.ErrorIs(t, (<-conflict).err, service.ErrRequestConflict)
		})
	}
}

func TestRetryJoinsACallThatWaitsForTheConsortium(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		h.submit("a", h.makeRegistration(), time.Hour)
		h.commit(h.takeSent()...)
		h.submit("a", h.makeRegistration(), time.Hour)
		passTime(time.Minute)
		require.Empty(t, h.takeSent())
	})
}

func TestOverloadedNodeAnswersTheRetryOfAnAppliedRequest(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		first := h.submit("a", h.makePut(nil), time.Hour)
		h.commit(h.takeSent()...)
		large := []ledger.Transaction{h.makePut(make([]byte, 1_000_000))}
		var err error
		for count := 0; err == nil; count++ {
			request := service.Request{ID: strconv.Itoa(count), Transactions: large}
			err = h.service.Submit(request, time.Hour, func(service.Response, error) {})
		}
		require.ErrorIs(t, err, service.ErrOverloaded)
		require.Equal(t, <-first, <-h.submit("a", h.makePut(nil), time.Hour))
	})
}

func TestDeferralIsSentAgainOnlyAfterItsReceipt(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, h *harness) {
		h.commit(replica.EncodeActivationRecord(replica.Rules{Version: replica.LatestRuleVersion}))
		request := service.Request{ID: "a", Transactions: []ledger.Transaction{h.makeRegistration()}}
		for range 2 {
			for range 3 {
				require.NoError(t, h.service.DeferRequest(request))
				passTime(time.Minute)
			}
			require.Len(t, h.takeSent(), 1)
			h.releaseMessages(0)
		}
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
	virtualtime.RunTest(t, func(t *testing.T) {
		h := newHarness(t)
		h.changeLeader("node2")
		var answers []chan answer
		for index := range 20 {
			answers = append(answers, h.submit(strconv.Itoa(index), h.makePut(nil), time.Minute))
		}
		first := h.takeSent()
		require.Len(t, first, 2, "an idle follower sends a client's private and shared call at once")
		time.Sleep(time.Millisecond)
		synctest.Wait()
		rest := h.takeSent()
		require.Len(t, rest, 1)
		h.commit(first[0], first[1], rest[0])
		for _, received := range answers {
			require.Len(t, (<-received).Outcomes, 1)
		}
		time.Sleep(time.Second)
	})
}

func TestLargeRetryOfAnAppliedRequestDoesNotWaitForTheLog(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		h := newHarness(t)
		put := h.makePut(make([]byte, 1_000_000))
		first := h.submit("a", put, time.Minute)
		time.Sleep(time.Second)
		h.commit(h.takeSent()...)
		expected := <-first
		require.False(t, expected.IsPending)
		retried := <-h.submit("a", put, time.Minute)
		require.Equal(t, expected, retried)
		h.service.AbandonRequests()
		time.Sleep(time.Second)
	})
}
