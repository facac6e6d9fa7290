package preparation

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

// delayedSender completes each confirmation after latency.
type delayedSender struct {
	latency   time.Duration
	sentCount atomic.Int64
}

func (s *delayedSender) sendConfirmation() (hasStableReaders bool, err error) {
	s.sentCount.Add(1)
	time.Sleep(s.latency)
	return true, nil
}

func (*delayedSender) handleConfirmation([]*turn, error) {}

// countRequestsWithoutLease starts a request each 10 ms for duration.
func countRequestsWithoutLease(c *epochConfirmations, sender confirmationSender, duration time.Duration) (count int) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if now := time.Now(); !c.useLease(now, sender) {
			c.joinConfirmation(now, sender)
			count++
		}
	}
	return count
}

func TestLeaseHasNoGapsWhileARoundTakesMostOfIt(t *testing.T) {
	for latency := 50 * time.Millisecond; latency <= 1700*time.Millisecond; latency += 150 * time.Millisecond {
		virtualtime.RunTest(t, func(t *testing.T) {
			confirmations, sender := &epochConfirmations{}, &delayedSender{latency: latency}
			require.Positive(t, countRequestsWithoutLease(confirmations, sender, 5*time.Second))
			sender.sentCount.Store(0)
			require.Zero(t, countRequestsWithoutLease(confirmations, sender, 20*time.Second), latency)
			if latency < leaseRenewalAge {
				require.LessOrEqual(t, sender.sentCount.Load(), int64(20*time.Second/leaseRenewalAge)+1, latency)
			}
			time.Sleep(2 * groupkey.KeyLease)
			require.False(t, confirmations.useLease(time.Now(), sender))
		})
	}
}

func TestOutageQueuesFewConfirmationsAndStartsNoLease(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		confirmations, sender, startTime := &epochConfirmations{}, &delayedSender{latency: time.Minute}, time.Now()
		countRequestsWithoutLease(confirmations, sender, 50*time.Second)
		require.EqualValues(t, maxInFlightCount, sender.sentCount.Load())
		require.Equal(t, startTime, confirmations.getWaitStart())
		time.Sleep(15 * time.Second)
		require.False(t, confirmations.useLease(time.Now(), sender), "a lease begins when its batch is sent")
		time.Sleep(time.Minute)
	})
}
