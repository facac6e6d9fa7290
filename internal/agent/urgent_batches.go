package agent

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/ledger"
)

// The byte quota lets a member that an origin has left out fetch its batches in time. One that is down fetches nothing,
// so it does not delay an urgent batch, nor the earlier ones that the origin's sequence puts before it. An origin
// can make every batch urgent, so the waived bytes have a quota too, whose burst is all that a pool holds.

// absenceDelay is how long a member must be silent, beyond the usual timeout, before it counts as down for that.
const absenceDelay = time.Second

// isUrgent reports whether batch has a control transaction, or relays a large batch from before a demotion, behind
// which the relay's own would wait.
func (b *batchContents) isUrgent() bool {
	return b.cost.controlTime > 0 || slices.ContainsFunc(b.Attachments,
		func(attachment ledger.Batch) bool {
			return attachment.GetAttachedBytes() > ledger.MaxParticipantBatchBytes
		})
}

// isByteQuotaWaived reports whether every member holds the batch, or it is urgent and the others are down.
func (b *pooledBatch) isByteQuotaWaived() bool { return b.hasReached(heldByAll) || b.isHeldByRunning }

// waiveByteQuotas sets isHeldByRunning, and has those batches confirmed like any that all members hold.
func (e *epoch) waiveByteQuotas() {
	var running memberSet
	timeout := e.monitor.getDownTimeout() + e.group.getHeartbeatInterval() + absenceDelay
	for index, member := range e.group.members {
		if member == nil || e.now < member.lastFrameAt+timeout {
			running.add(index)
		}
	}
	if count := running.countMembers(); count == len(e.group.members) || count < e.config.GetQuorum() {
		return
	}
	pool := e.batches.pool
	for index := range pool.origins {
		origin, burst := &pool.origins[index], getAccrualTime(poolBytes, getByteQuota(e.config, index))
		for number := origin.appliedNumber + 1; number <= min(origin.urgentNumber, origin.heldNumber); number++ {
			batch := pool.findFirstHeld(index, number)
			if !batch.isByteQuotaWaived() && batch.holders.containsAll(running) &&
				origin.waiverBudget.take(e.now, batch.cost.byteTime, burst) {
				batch.isHeldByRunning = true
				pool.unconfirmed = append(pool.unconfirmed, batch.reference)
			}
		}
	}
}
