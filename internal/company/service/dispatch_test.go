package service_test

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/replica"
)

func TestBusyFollowerGathersSmallRequestsUntilItCanCompressThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t)
		h.changeLeader("node2")
		var answers []chan answer
		submitPuts := func(count int) {
			for range count {
				put := h.makePut(make([]byte, 8<<10))
				answers = append(answers, h.submit(strconv.Itoa(len(answers)), put, time.Minute))
				time.Sleep(500 * time.Microsecond)
			}
			synctest.Wait()
		}
		submitPuts(4)
		sent := h.takeSent()
		require.Len(t, sent, 4, "a follower with little in flight does not wait")

		submitPuts(5)
		gathered := h.takeSent()
		require.Len(t, gathered, 1)
		require.True(t, replica.IsCompressedRecord(gathered[0]))
		require.Contains(t, string(gathered[0]), replica.FrameMarker)

		time.Sleep(4 * time.Millisecond)
		h.commit(append(append(sent, gathered...), h.takeSent()...)...)
		for _, received := range answers {
			require.Len(t, (<-received).Outcomes, 1)
		}
		time.Sleep(time.Second)
	})
}
