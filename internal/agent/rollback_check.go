package agent

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// allMembersTimeout is how long a rollbackCheck that has heard a quorum waits for the other f members. They may be
	// the only ones that were not rolled back.
	allMembersTimeout     = 2 * time.Second
	rollbackCheckInterval = 10 * time.Millisecond

	lostBatchCause = "other companies hold a batch that this company's log lacks, so it signs nothing: " +
		"the disks of all its nodes were rolled back, or another installation has its signing key"
)

// rollbackCheck decides when a company whose nodes have all restarted may send signatures again. If their disks were
// rolled back, those could contradict signatures that it has forgotten. So it first catches up with the others' chains.
type rollbackCheck struct {
	getCheckedSlot func() uint64
	// createdNumbers holds the last batches in the outbox of the first barrier. No later one has been sent.
	createdNumbers ledger.BatchNumbers
	hasBarrier     bool
	// claimedSlots holds the lowest certified slot that each member has reported, so that the target does not move.
	claimedSlots map[string]uint64
	// timeoutAt ends allMembersTimeout, and certifiedSlot is that of the highest certificate until then. The timeout
	// restarts in each epoch, because the members send no certificate or batch of an epoch before the company is in it.
	timeoutAt     time.Duration
	timeoutEpoch  uint64
	certifiedSlot uint64
	// hasLostBatch reports that more than f members hold an unapplied batch after createdNumbers, or that
	// lostNumber is set.
	hasLostBatch bool
	// lostNumber is batchExchange.lostNumber of any epoch, or the result of participant.findLostNumber.
	lostNumber uint64
	// heldBatches holds each relay's last answer to a participant.
	heldBatches map[string]wire.HeldBatch
	// requestAt is when the members that claim an unknown batch are next asked for it.
	requestAt time.Duration
}

// advanceRollbackCheck sends the withheld signatures once the check has passed.
func (c *Core) advanceRollbackCheck(now time.Duration) {
	if c.rollbackCheck != nil && c.epoch != nil && c.rollbackCheck.isPassed(now, c.epoch) {
		c.rollbackCheck = nil
		for _, other := range c.epoch.group.all {
			other.resend.requestResend()
		}
	}
}

func newRollbackCheck(getCheckedSlot func() uint64) *rollbackCheck {
	if getCheckedSlot == nil {
		return nil
	}
	return &rollbackCheck{
		getCheckedSlot: getCheckedSlot, claimedSlots: map[string]uint64{}, timeoutAt: never,
		heldBatches: map[string]wire.HeldBatch{},
	}
}

func (c *rollbackCheck) observeBarrier(snapshot agentlog.Snapshot) {
	if !c.hasBarrier {
		for _, batch := range snapshot.Outbox {
			c.createdNumbers[batch.GetSequence()] = batch.Number
		}
	}
	c.hasBarrier = true
}

// readReports returns, in ascending order, the claimed slots of the connected members.
func (c *rollbackCheck) readReports(e *epoch) (slots []uint64) {
	for _, other := range e.group.others {
		report := &other.report
		if !report.isKnown {
			continue
		}
		if slot, found := c.claimedSlots[other.name]; !found || report.CertifiedSlot < slot {
			c.claimedSlots[other.name] = report.CertifiedSlot
		}
		slots = append(slots, c.claimedSlots[other.name])
	}
	slices.Sort(slots)
	return slots
}

// searchLostBatch reports whether a member claims to hold a batch that the company's log may lack, and asks it for
// that batch. The member may be honest, and would take the company's batch of that number for an equivocation.
func (c *rollbackCheck) searchLostBatch(now time.Duration, e *epoch) (hasClaim bool) {
	if e.participant != nil {
		c.lostNumber = max(c.lostNumber, e.participant.findLostNumber(c.heldBatches))
	}
	if e.signer == nil {
		c.hasLostBatch = c.lostNumber != 0
		return false
	}
	c.lostNumber = max(c.lostNumber, e.batches.lostNumber)
	c.hasLostBatch = c.lostNumber != 0
	isRequestDue := now >= c.requestAt
	for sequence, appliedNumber := range e.batches.pool.getAppliedNumbers(e.group.self) {
		holderCount := 0
		for _, other := range e.group.others {
			heldNumber := other.report.HeldBatchNumbers[sequence]
			if heldNumber <= appliedNumber || other.report.epoch < e.config.Epoch {
				continue
			}
			if heldNumber > c.createdNumbers[sequence] {
				holderCount++
			}
			claimed := e.findClaimedBatch(other, heldNumber)
			hasClaim = hasClaim || !claimed.isHeld()
			if claimed != nil && !claimed.isHeld() && isRequestDue {
				e.batches.fetcher.sendRequests(other, []wire.BatchReference{claimed.reference})
				c.requestAt = now + heartbeatInterval
			}
		}
		c.hasLostBatch = c.hasLostBatch || holderCount > e.config.FaultCount
	}
	return hasClaim
}

// findClaimedBatch returns the company's batch with number that holder has acknowledged, or nil.
func (e *epoch) findClaimedBatch(holder *peer, number uint64) (claimed *pooledBatch) {
	if entry := e.batches.pool.findEntry(e.group.self, number); entry != nil {
		for _, variant := range entry.variants {
			if variant.holders.contains(holder.index) {
				claimed = variant
			}
		}
	}
	return claimed
}

// isPassed reports whether the company may sign. f dishonest members can delay that by at most allMembersTimeout in
// each epoch.
func (c *rollbackCheck) isPassed(now time.Duration, e *epoch) bool {
	if c.timeoutEpoch != e.config.Epoch {
		c.timeoutEpoch, c.timeoutAt = e.config.Epoch, never
	}
	slots, checkedSlot := c.readReports(e), c.getCheckedSlot()
	hasClaim := c.searchLostBatch(now, e)
	requiredCount := e.config.GetQuorum() - 1
	if e.participant != nil {
		requiredCount++
	}
	// A participant examines heldBatches only with its current row and key.
	hasUnexaminedBatches := e.participant != nil && (e.participant.willRestart() || e.missingKey != nil)
	if len(slots) < requiredCount || c.hasLostBatch || hasUnexaminedBatches {
		return false
	}
	c.timeoutAt = min(c.timeoutAt, now+allMembersTimeout)
	reachedCount, _ := slices.BinarySearch(slots, checkedSlot+1)
	highestSlot := e.certifier.getHighest().Slot
	if now < c.timeoutAt {
		c.certifiedSlot = highestSlot
		return reachedCount == len(e.group.others) && !hasClaim
	}
	appliedSlot := e.weaver.applied.Slot
	if e.weaver.isEnding && highestSlot >= appliedSlot {
		return false // The next epoch starts without a signature of the company.
	}
	// An offline recovery can lower the highest slot. checkedSlot can precede the event that reports the epoch's end.
	return len(slots)-reachedCount <= e.config.FaultCount &&
		min(checkedSlot, appliedSlot) >= min(c.certifiedSlot, highestSlot)
}

// removeSignedMessages drops the messages that can hold a new signature of the company. A retransmission repeats them.
func removeSignedMessages(frames []Frame) (kept []Frame) {
	for _, frame := range frames {
		messages, _ := wire.DecodeFrame(frame.Data) // The Core has encoded it.
		kept = appendFrames(kept, frame.To, frame.Class, slices.DeleteFunc(messages, func(message wire.Message) bool {
			return message.Kind == wire.KindBatch || message.Kind == wire.KindEngine || message.Kind == wire.KindShare
		}))
	}
	return kept
}
