package service

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
)

// A request is sent again only after a new term, a new connection, a reload, or a Receipt that proves its loss. The log
// acknowledges nearly every message, by reporting its requests. The node asks the leader about the others.

const (
	// A message is asked about after half of its age, within these bounds.
	minInquiryInterval = 200 * time.Millisecond
	maxInquiryInterval = 2 * time.Second
	// The least time between two copies of a dropped request doubles from checkInterval, this many times.
	maxBackoffShift = 5
)

// Receipt is the leader's statement that it no longer holds some messages. Each of their requests is in the log at
// LogIndex or before, or was dropped.
type Receipt struct {
	MessageIDs []uint64
	LogIndex   uint64
}

// delivery is the state of one message to the current leader.
type delivery struct {
	messageID             uint64
	sendTime, inquiryTime time.Time
	// callCount is the number of calls that wait for it.
	callCount int
	// isRetained keeps it without such a call, because deliveryTable.abandoned or deferrals refers to it.
	isRetained bool
	// isOffer reports that it stands for no copy, so that no other call may join it.
	isOffer bool
	// dropCount is the highest one among its calls.
	dropCount  int
	hasReceipt bool
	logIndex   uint64
	// isSettled reports that each of its requests that the log has not reported is due to be sent again.
	isSettled bool
}

// sentRequest describes the copies of a request that are on their way to the log.
type sentRequest struct {
	digest replica.RequestDigest
	// delivery has the newest copy. It is nil once the log has reported the request.
	delivery *delivery
	// copyCount is the number of copies that may still run.
	copyCount int
}

// deliveryTable holds the messages whose fate is unknown.
type deliveryTable struct {
	lastMessageID uint64
	// open is in the order of sending.
	open []*delivery
	// abandoned holds the requests whose calls were answered as pending, so that a retry needs no further copy.
	abandoned map[replica.RequestKey]sentRequest
	deferrals map[deferralKey]*delivery
}

func (t *deliveryTable) startDelivery(now time.Time) *delivery {
	t.lastMessageID++
	started := &delivery{messageID: t.lastMessageID, sendTime: now, inquiryTime: now.Add(minInquiryInterval)}
	t.open = append(t.open, started)
	return started
}

// joinDelivery makes call wait for an equal request that is on its way to the log, and reports whether there is one.
func (c *Core) joinDelivery(call *Call) bool {
	carrier := c.deliveries.abandoned[call.key]
	for _, sibling := range c.callsByKey[call.key] {
		if sibling.delivery != nil && !sibling.delivery.isOffer && sibling.digest == call.digest {
			carrier = sibling.sentRequest
			break
		}
	}
	if carrier.delivery == nil || carrier.digest != call.digest {
		return false
	}
	c.dispatcher.setDelivery(call, carrier.delivery)
	call.copyCount = max(call.copyCount+1, carrier.copyCount)
	return true
}

// joinLoggedCall gives call the state of an equal one that waits for the consortium, and reports whether there is one.
func (c *Core) joinLoggedCall(now time.Time, call *Call) bool {
	for _, sibling := range c.callsByKey[call.key] {
		// After a reload, the state of a call is outdated until the log has reported it again.
		if sibling.isLogged() && !sibling.isQueued && sibling.delivery == nil && sibling.digest == call.digest {
			c.handleEvent(now, call, sibling.event)
			return true
		}
	}
	return false
}

// HandleReceipt takes the leader's refusal of a message, or its response to Dispatch.Inquiry.
func (c *Core) HandleReceipt(receipt Receipt) {
	for _, id := range receipt.MessageIDs {
		index, isOpen := slices.BinarySearchFunc(c.deliveries.open, id, func(open *delivery, id uint64) int {
			return cmp.Compare(open.messageID, id)
		})
		if isOpen && !c.deliveries.open[index].hasReceipt {
			c.deliveries.open[index].hasReceipt, c.deliveries.open[index].logIndex = true, receipt.LogIndex
		}
	}
}

// checkDeliveries queues the dropped requests, and the inquiries that are due.
func (c *Core) checkDeliveries(now time.Time) {
	table, hasSettled := &c.deliveries, false
	table.open = slices.DeleteFunc(table.open, func(open *delivery) bool {
		switch {
		case open.callCount == 0 && !open.isRetained:
			return true
		case open.hasReceipt:
			backoff := checkInterval << min(open.dropCount, maxBackoffShift)
			open.isSettled = c.progress.AppliedIndex >= open.logIndex && now.Sub(open.sendTime) >= backoff
			hasSettled = hasSettled || open.isSettled
		case !open.inquiryTime.After(now):
			open.inquiryTime = now.Add(min(max(now.Sub(open.sendTime)/2, minInquiryInterval), maxInquiryInterval))
			c.dispatcher.inquiry = append(c.dispatcher.inquiry, open.messageID)
		}
		return open.isSettled
	})
	if !hasSettled {
		return
	}
	maps.DeleteFunc(table.abandoned, func(_ replica.RequestKey, sent sentRequest) bool { return sent.delivery.isSettled })
	maps.DeleteFunc(table.deferrals, func(_ deferralKey, sent *delivery) bool { return sent.isSettled })
	c.resendCalls(func(call *Call) bool {
		if call.delivery == nil || !call.delivery.isSettled {
			return false
		}
		call.dropCount++
		call.copyCount--
		return true
	})
}

// restartDeliveries forgets all messages, and sends the unlogged calls again. includesLogged adds the other calls.
func (c *Core) restartDeliveries(includesLogged bool) {
	c.deliveries.open, c.dispatcher.inquiry = nil, nil
	clear(c.deliveries.abandoned)
	clear(c.deliveries.deferrals)
	c.resendCalls(func(call *Call) bool { return call.delivery != nil || includesLogged })
}
