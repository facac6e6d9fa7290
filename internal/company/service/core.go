package service

import (
	"cmp"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

// checkInterval is the resolution of timeouts.
const checkInterval = 50 * time.Millisecond

// Core holds the unanswered writes of one node. It is passive: after each event, its driver sends
// TakeDispatch, delivers TakeAnswers, and arranges a Tick at GetDeadline.
type Core struct {
	View
	nodeName      string
	requestWindow time.Duration
	progress      *replica.Progress
	// certifiedSize is the highest argument of HandleCertified.
	certifiedSize   uint64
	noticeReceivers []noticeReceiver

	// calls is in the order of submission. Tick removes the answered ones.
	calls      []*Call
	callsByKey map[replica.RequestKey][]*Call
	// uncertified holds the applied shared calls that await a certificate.
	uncertified []*Call
	backlogs    [contract.Shared + 1]admission.Backlog
	dispatcher  dispatcher
	deliveries  deliveryTable
	checkTime   time.Time
	answers     []Answer
}

// NewCore returns a Core that is unavailable until HandleReload and HandleStatus.
func NewCore(nodeName string, baseMessageID uint64, now time.Time) *Core {
	return &Core{
		View:     View{changeTime: now, statusErr: errStarting},
		nodeName: nodeName, callsByKey: map[replica.RequestKey][]*Call{},
		backlogs: [...]admission.Backlog{
			contract.Private: {Scope: contract.Private}, contract.Shared: {Scope: contract.Shared},
		},
		deliveries: deliveryTable{
			lastMessageID: baseMessageID, abandoned: map[replica.RequestKey]sentRequest{},
			deferrals: map[deferralKey]*delivery{},
		},
	}
}

// Submit returns a refusal, or takes call and answers it exactly once, after timeout at the latest.
func (c *Core) Submit(now time.Time, call *Call, timeout time.Duration) error {
	if err := cmp.Or(c.CheckAvailable(), c.CheckLeader(now, leaderlessTimeout)); err != nil {
		return err
	}
	if err := c.chargeCall(now, call); err != nil {
		return err
	}
	if c.isIdle() {
		c.checkTime = now.Add(checkInterval)
	}
	call.startTime, call.deadline, call.isRepeated = now, now.Add(timeout), c.IsAwaited(call.key)
	c.calls = append(c.calls, call)
	c.callsByKey[call.key] = append(c.callsByKey[call.key], call)
	if !call.isRepeated || !c.joinLoggedCall(now, call) {
		c.dispatcher.queueCall(call)
	}
	return nil
}

// IsAwaited reports whether a client of this node waits for the request id, or a retry could join its copy.
func (c *Core) IsAwaited(key replica.RequestKey) bool {
	return len(c.callsByKey[key]) > 0 || c.deliveries.abandoned[key].delivery != nil
}

// HandleReload reports that the replica was opened at progress, and may have skipped log entries.
func (c *Core) HandleReload(progress *replica.Progress) {
	c.progress = progress
	for _, call := range c.calls {
		call.mayHaveRun = call.mayHaveRun || call.copyCount > 0 || call.isLogged()
	}
	c.answerCertifiedCalls()
	c.restartDeliveries(true)
}

// GetDeadline returns when Tick and TakeDispatch are due, which may be in the past.
func (c *Core) GetDeadline() (deadline time.Time, hasDeadline bool) {
	if dueTime, hasDispatch := c.getDispatchTime(); hasDispatch && dueTime.Before(c.checkTime) {
		return dueTime, true
	}
	return c.checkTime, !c.isIdle()
}

func (c *Core) isIdle() bool { return len(c.calls)+len(c.deliveries.open) == 0 }

// Tick answers the calls whose timeout has passed, and sends the dropped ones again.
func (c *Core) Tick(now time.Time) {
	if now.Before(c.checkTime) {
		return
	}
	c.checkTime = now.Add(checkInterval)
	c.abandonCalls(func(call *Call) bool { return !call.deadline.After(now) })
	c.checkDeliveries(now)
	c.measureBacklogs(now)
}

// AbandonCalls answers every unanswered call as pending.
func (c *Core) AbandonCalls() {
	c.abandonCalls(func(*Call) bool { return true })
	c.restartDeliveries(false)
}

func (c *Core) abandonCalls(isSelected func(*Call) bool) {
	for _, call := range c.calls {
		if !call.isAnswered && isSelected(call) {
			if call.delivery != nil && !call.delivery.isOffer {
				call.delivery.isRetained = true
				c.deliveries.abandoned[call.key] = call.sentRequest
			}
			c.addAnswer(Answer{call: call, response: Response{IsPending: true}})
		}
	}
	c.calls = slices.DeleteFunc(c.calls, isAnswered)
}

func isAnswered(call *Call) bool { return call.isAnswered }
