package service_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/virtualtime"
)

// measureLinkUtilization returns the fraction of a slow link's capacity that new requests take. Each of clientCount
// clients sends one put at a time, and repeats it while it is pending. The log commits every message, in order.
func measureLinkUtilization(t *testing.T, clientCount int) (utilization float64) {
	const bytesPerSecond, valueBytes, duration = 300_000, 400_000, 3 * time.Minute
	virtualtime.RunTest(t, func(t *testing.T) {
		h := newHarness(t)
		put := h.makePut(make([]byte, valueBytes))
		answers, sequences := make([]chan answer, clientCount), make([]int, clientCount)
		var queued [][]byte
		for startTime := time.Now(); time.Since(startTime) < duration; queued = queued[1:] {
			for index, received := range answers {
				if received != nil && len(received) == 0 {
					continue
				}
				if received != nil && len((<-received).Outcomes) > 0 {
					sequences[index]++
					utilization += valueBytes / (bytesPerSecond * duration.Seconds())
				}
				answers[index] = h.submit(fmt.Sprint(index, "-", sequences[index]), put, 10*time.Second)
			}
			synctest.Wait()
			queued = append(queued, h.takeSent()...)
			time.Sleep(time.Duration(len(queued[0])) * time.Second / bytesPerSecond) // on the test's fake clock
			h.commit(queued[0])
			synctest.Wait()
		}
		h.service.AbandonRequests()
		time.Sleep(time.Second)
	})
	return utilization
}

func TestCopiesOfPendingRequestsDoNotFillASlowLink(t *testing.T) {
	require.Greater(t, measureLinkUtilization(t, 1), 0.9)
	utilization := measureLinkUtilization(t, 8)
	t.Logf("utilization %.2f", utilization)
	require.Greater(t, utilization, 0.6)
}
