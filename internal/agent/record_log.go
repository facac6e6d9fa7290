package agent

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// recordRetryDelay is how long a record may stay unapplied before the agent
	// tests whether it was lost. It doubles for each further barrier.
	recordRetryDelay    = 500 * time.Millisecond
	maxRecordRetryDelay = 30 * time.Second
	// maxUnacceptedBlockBytes limits the blocks in records that are not yet
	// accepted. A view change can store a whole window of blocks at once, which
	// is more than the company log takes.
	maxUnacceptedBlockBytes = 16 << 20
)

// heldMessage is an engine message that waits for the record with the number sequence.
type heldMessage struct {
	global.Message
	epoch    uint64
	sequence uint64
}

type proposedRecord struct {
	writes     []global.Write
	proposedAt time.Duration
	blockBytes int
}

// recordLog numbers the agent's records and holds back the engine's messages
// until the records that they depend on are accepted.
type recordLog struct {
	// nonce changes with each barrier, so events of an earlier one are ignored.
	nonce   uint64
	barrier uint64
	// next collects the contents of the next record.
	next             agentlog.Record
	proposedSequence uint64
	acceptedSequence uint64
	// engineSequence is the last record with engine state.
	engineSequence uint64
	// windowSlot is the slot up to which a window write has pruned stored blocks.
	windowSlot uint64
	// unaccepted describes each record after acceptedSequence.
	unaccepted []proposedRecord
	held       []heldMessage
	retryAt    time.Duration
	retryDelay time.Duration
	// These describe the time from a record's proposal to its acceptance.
	latency        peakEstimate
	averageLatency movingAverage
	lastLatency    time.Duration
	// certificateAt is when the first certificate was added to next.
	certificateAt time.Duration
}

// takeBarrier returns a barrier if the last one is overdue, and nil otherwise.
func (l *recordLog) takeBarrier(now time.Duration) []byte {
	if now < l.retryAt {
		return nil
	}
	l.nonce++
	l.retryDelay = min(max(recordRetryDelay, 2*l.retryDelay), maxRecordRetryDelay)
	l.retryAt = now + l.retryDelay
	return (&agentlog.Record{Nonce: l.nonce}).Encode()
}

// open starts the sequence of records that follows barrier.
func (l *recordLog) open(barrier uint64) { l.barrier, l.retryAt = barrier, never }

// discardNext drops the contents of the next record, which belong to an epoch that has ended.
func (l *recordLog) discardNext() {
	l.next = agentlog.Record{}
	l.engineSequence = min(l.engineSequence, l.proposedSequence)
}

// store adds engine state to the next record.
func (l *recordLog) store(writes []global.Write, blocks []global.Block) {
	if len(writes)+len(blocks) > 0 {
		l.next.Writes, l.next.Blocks = append(l.next.Writes, writes...), append(l.next.Blocks, blocks...)
		l.engineSequence = l.proposedSequence + 1
	}
}

// storeWindow makes durable that the engine's window has moved to a slot that
// is not woven yet. That prunes the blocks up to it, so those that still wait are dropped.
func (l *recordLog) storeWindow(certificate global.Certificate) {
	l.store([]global.Write{agentlog.NewWindowWrite(certificate)}, nil)
	l.windowSlot = certificate.Slot
	l.next.Blocks = slices.DeleteFunc(l.next.Blocks, func(block global.Block) bool { return block.Slot <= l.windowSlot })
}

// storeCertificate records the certificate of a woven slot. The engine's next
// messages may depend on it: they may be for a slot that only the moved window holds.
func (l *recordLog) storeCertificate(now time.Duration, certificate ledger.Certificate) {
	if len(l.next.Certificates) == 0 {
		l.certificateAt = now
	}
	l.next.Certificates = append(l.next.Certificates, certificate)
	l.engineSequence = l.proposedSequence + 1
}

// hold keeps message and returns true if engine state that it depends on is not yet accepted.
func (l *recordLog) hold(epoch uint64, message global.Message) bool {
	sequence := l.engineSequence
	if message.Prerequisite != nil {
		sequence = l.findLastWrite(*message.Prerequisite)
	}
	if sequence <= l.acceptedSequence {
		return false
	}
	l.held = append(l.held, heldMessage{message, epoch, sequence})
	return true
}

// findLastWrite returns the number of the last record with a write of id, or acceptedSequence if that is higher.
func (l *recordLog) findLastWrite(id global.WriteID) uint64 {
	hasID := func(write global.Write) bool { return write.GetID() == id }
	if slices.ContainsFunc(l.next.Writes, hasID) {
		return l.proposedSequence + 1
	}
	count := len(l.unaccepted)
	for count > 0 && !slices.ContainsFunc(l.unaccepted[count-1].writes, hasID) {
		count--
	}
	return l.acceptedSequence + uint64(count)
}

// isNextAwaited reports whether a held message waits for the next record.
func (l *recordLog) isNextAwaited() bool {
	return slices.ContainsFunc(l.held, func(held heldMessage) bool { return held.sequence > l.proposedSequence })
}

// hasOnlyCertificates reports whether the next record holds certificates and nothing else.
func (l *recordLog) hasOnlyCertificates() bool {
	return len(l.next.Certificates) > 0 && countParts(&l.next) == len(l.next.Certificates)
}

func countParts(record *agentlog.Record) int {
	return len(record.Writes) + len(record.Blocks) + len(record.Weaves) + len(record.Certificates) +
		len(record.Attachments)
}

// takeRecord returns the next record, or nil if there is nothing to write. An
// empty record follows an overdue one: apply rejects it if that one was lost.
func (l *recordLog) takeRecord(now time.Duration, epoch uint64) []byte {
	blockCount, blockBytes := l.countFittingBlocks()
	record, isPartial := l.next, blockCount < len(l.next.Blocks)
	if isPartial {
		// Blocks alone bind the engine to nothing, so they can go ahead of the rest.
		record = agentlog.Record{Blocks: l.next.Blocks[:blockCount]}
	}
	if countParts(&record) == 0 && now < l.retryAt {
		return nil
	}
	l.proposedSequence++
	if isPartial {
		l.next.Blocks = l.next.Blocks[blockCount:]
		l.engineSequence++
		for index := range l.held {
			if l.held[index].sequence == l.proposedSequence {
				l.held[index].sequence++
			}
		}
	} else {
		l.next = agentlog.Record{}
	}
	for index := range record.Weaves {
		weave := &record.Weaves[index]
		weave.IsStored = weave.IsStored && weave.Slot > l.windowSlot
	}
	l.unaccepted = append(l.unaccepted, proposedRecord{record.Writes, now, blockBytes})
	l.retryAt = now + recordRetryDelay
	record.Nonce, record.Barrier = l.nonce, l.barrier
	record.Sequence, record.Epoch = l.proposedSequence, epoch
	return record.Encode()
}

// countFittingBlocks returns how many blocks of the next record fit within
// maxUnacceptedBlockBytes, and their size.
func (l *recordLog) countFittingBlocks() (count, byteCount int) {
	available := maxUnacceptedBlockBytes
	for _, record := range l.unaccepted {
		available -= record.blockBytes
	}
	for ; count < len(l.next.Blocks) && byteCount+len(l.next.Blocks[count].Data) <= available; count++ {
		byteCount += len(l.next.Blocks[count].Data)
	}
	return count, byteCount
}

// accept notes that apply accepted the next record, and returns the messages
// that may now leave.
func (l *recordLog) accept(now time.Duration, sequence uint64) (released []heldMessage) {
	latency := now - l.unaccepted[0].proposedAt
	l.latency.observe(latency)
	l.averageLatency.observe(latency)
	l.lastLatency = latency
	l.acceptedSequence, l.unaccepted = sequence, slices.Delete(l.unaccepted, 0, 1)
	if len(l.unaccepted) == 0 {
		l.retryAt = never
	}
	l.held = slices.DeleteFunc(l.held, func(held heldMessage) bool {
		if held.sequence <= sequence {
			released = append(released, held)
		}
		return held.sequence <= sequence
	})
	return released
}

// getWaitTime returns the age of the oldest record that is not yet accepted.
func (l *recordLog) getWaitTime(now time.Duration) time.Duration {
	if len(l.unaccepted) == 0 {
		return 0
	}
	return now - l.unaccepted[0].proposedAt
}
