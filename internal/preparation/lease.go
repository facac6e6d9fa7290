package preparation

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/contract/groupkey"
)

const (
	// leaseRenewalAge is the age from which a request without details renews the lease by an empty batch.
	leaseRenewalAge = groupkey.KeyLease / 3
	// A confirmation delays the next for at most overlapDelay. A lease begins when its batch is sent, so consecutive
	// ones would leave gaps once a round takes half of a lease (journal/overload.md).
	overlapDelay = groupkey.KeyLease / 8
	// maxInFlightCount limits the batches that an outage queues.
	maxInFlightCount = int(groupkey.KeyLease / overlapDelay)
)

// confirmationSender sends an empty batch, and returns once the node has applied it.
type confirmationSender interface {
	sendConfirmation() (hasStableReaders bool, err error)
	// handleConfirmation takes the turns that have waited for a confirmation, and its result.
	handleConfirmation(parked []*turn, err error)
}

// epochConfirmations lets concurrent requests share the empty batches that show the consortium's current state.
type epochConfirmations struct {
	mutex sync.Mutex
	// next is the confirmation whose batch has not been sent yet, and last the one sent last unless it failed. Either
	// may be nil.
	next, last *confirmation
	// inFlight holds the confirmations that are sent and not done, oldest first.
	inFlight []*confirmation
	// confirmedTime is the latest sendTime of a confirmation that has succeeded.
	confirmedTime time.Time
	// leaseStart is the latest send time of an applied batch that showed no imminent change of readers or keys.
	leaseStart atomic.Pointer[time.Time]
	// renewalTime is the send time of the last request that is to renew the lease.
	renewalTime atomic.Pointer[time.Time]
	// clockLead is nil until the shared time has stayed behind this node's clock.
	clockLead atomic.Pointer[clockLead]
}

type confirmation struct {
	sendTime time.Time
	// done is closed once err is set.
	done chan struct{}
	err  error
	// waiters is guarded by the mutex of the epochConfirmations.
	waiters []*turn
}

func (c *epochConfirmations) getConfirmedTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.confirmedTime
}

// addWaiter passes parked to handleConfirmation after a confirmation that is sent after since.
func (c *epochConfirmations) addWaiter(since time.Time, parked *turn, sender confirmationSender) {
	c.mutex.Lock()
	isConfirmed := c.confirmedTime.After(since)
	if !isConfirmed {
		joined := c.joinLocked(since, sender)
		joined.waiters = append(joined.waiters, parked)
	}
	c.mutex.Unlock()
	if isConfirmed {
		sender.handleConfirmation([]*turn{parked}, nil)
	}
}

// joinConfirmation returns a confirmation that is sent after since.
func (c *epochConfirmations) joinConfirmation(since time.Time, sender confirmationSender) *confirmation {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.joinLocked(since, sender)
}

func (c *epochConfirmations) joinLocked(since time.Time, sender confirmationSender) *confirmation {
	if c.last != nil && c.last.sendTime.After(since) {
		return c.last
	}
	if c.next == nil {
		c.next = &confirmation{done: make(chan struct{})}
		go c.runConfirmation(c.next, slices.Clone(c.inFlight), sender)
	}
	return c.next
}

// runConfirmation sends next, which follows the confirmations in earlier, and completes it.
func (c *epochConfirmations) runConfirmation(next *confirmation, earlier []*confirmation, sender confirmationSender) {
	if len(earlier) >= maxInFlightCount {
		<-earlier[0].done
	}
	if len(earlier) > 0 {
		previous := earlier[len(earlier)-1]
		select {
		case <-previous.done:
		case <-time.After(time.Until(previous.sendTime.Add(overlapDelay))):
		}
	}
	c.mutex.Lock()
	c.next, c.last, c.inFlight, next.sendTime = nil, next, append(c.inFlight, next), time.Now()
	c.mutex.Unlock()

	hasStableReaders, err := sender.sendConfirmation()

	c.mutex.Lock()
	c.inFlight = slices.DeleteFunc(c.inFlight, func(sent *confirmation) bool { return sent == next })
	if next.err = err; err != nil && c.last == next {
		c.last = nil
	}
	if hasStableReaders {
		c.extendLease(next.sendTime)
	}
	if err == nil {
		c.confirmedTime = getLaterTime(c.confirmedTime, next.sendTime)
	}
	waiters := next.waiters
	next.waiters = nil
	close(next.done)
	c.mutex.Unlock()
	sender.handleConfirmation(waiters, err)
}

// extendLease starts the lease at sendTime, unless it has started later.
func (c *epochConfirmations) extendLease(sendTime time.Time) {
	for {
		start := c.leaseStart.Load()
		if start != nil && !start.Before(sendTime) || c.leaseStart.CompareAndSwap(start, &sendTime) {
			return
		}
	}
}

// selectRenewal reports whether the request that is sent at now is to renew the lease. One in each overlapDelay is.
func (c *epochConfirmations) selectRenewal(now time.Time) bool {
	last := c.renewalTime.Load()
	return (last == nil || now.Sub(*last) >= overlapDelay) && c.renewalTime.CompareAndSwap(last, new(now))
}

// hasLease is useLease for a request whose own batch renews the lease.
func (c *epochConfirmations) hasLease(now time.Time) bool {
	start := c.leaseStart.Load()
	return start != nil && now.Sub(*start) < groupkey.KeyLease
}

// useLease reports whether the lease is valid at now, and renews an old one in the background.
func (c *epochConfirmations) useLease(now time.Time, sender confirmationSender) bool {
	if !c.hasLease(now) {
		return false
	}
	if age := now.Sub(*c.leaseStart.Load()); age > 2*leaseRenewalAge {
		c.joinConfirmation(now.Add(-overlapDelay), sender)
	} else if age > leaseRenewalAge {
		c.joinConfirmation(now.Add(-leaseRenewalAge), sender)
	}
	return true
}

// getWaitStart returns when the oldest confirmation in flight was sent, or else the present. Only the first readers
// during an outage therefore wait.
func (c *epochConfirmations) getWaitStart() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.inFlight) > 0 {
		return c.inFlight[0].sendTime
	}
	return time.Now()
}
