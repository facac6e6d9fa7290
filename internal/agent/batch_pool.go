package agent

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// An origin keeps at most this much of each sequence signed and unapplied.
	sendWindowBatchCount = 1024
	sendWindowBytes      = 8 << 20
	// A receiver accepts twice that, since it may apply later than the origin.
	poolBatchCount = 2 * sendWindowBatchCount
	poolBytes      = 2 * (sendWindowBytes + ledger.MaxBatchBytes + ledger.MaxEncryptionBytes)
)

// availability is a number of members that have acknowledged a batch.
type availability int

const (
	heldByFew       availability = iota // n - 3f, or f + 1 if that is less
	heldByOneHonest                     // f + 1
	heldByMost                          // n - 2f
	heldByQuorum                        // n - f
	availabilityCount
)

// batchContents is a batch with a valid signature.
type batchContents struct {
	ledger.Batch
	signedDigest ledger.Hash
	// encoded is the body of a wire.KindBatch message. Batch.Body aliases it.
	encoded []byte
	cost    batchCost
	// hasDeadline reports that the outcome of a transaction depends on how old its block is when it is decided.
	hasDeadline bool
	arrivedAt   time.Duration
	// sentTo holds the members that were sent the batch as the company's own, and relayedTo those that were sent it
	// on request, each since their last retransmission.
	sentTo, relayedTo memberSet
	// admittedSlot, unless 0, is the slot of the last block with this batch that the company admitted for a vote,
	// and admittedReplacement the engine's ReplacementCount at that time.
	admittedSlot, admittedReplacement uint64
	// isDisplaced reports that another block was admitted for that slot, and hasMoved that the batch has been
	// admitted for another slot after that.
	isDisplaced, hasMoved bool
}

// pooledBatch is a batch that the company holds, or that a member has acknowledged.
type pooledBatch struct {
	// batchContents is nil unless the company holds the batch.
	*batchContents
	reference wire.BatchReference
	// holders have acknowledged the batch.
	holders memberSet
	// reachedAt holds the time at which holders reached each availability, or never.
	reachedAt [availabilityCount]time.Duration
}

func newPooledBatch(reference wire.BatchReference) *pooledBatch {
	return &pooledBatch{reference: reference, reachedAt: [...]time.Duration{never, never, never, never}}
}

func (b *pooledBatch) isHeld() bool { return b != nil && b.batchContents != nil }

func (b *pooledBatch) hasReached(level availability) bool {
	return b != nil && b.reachedAt[level] != never
}

// poolEntry holds the variants of one batch number. Only a faulty origin signs more than one.
type poolEntry struct {
	variants []*pooledBatch
	// first is the first variant that the company held.
	first *pooledBatch
	// acknowledgers holds the holders of all variants, which have been a quorum since quorumAt.
	acknowledgers memberSet
	quorumAt      time.Duration
}

// A stream is one ledger.Sequence of one origin. The index of a data stream is the origin's member index, and the
// control streams follow those.

func countStreams(config *consortium.Config) int {
	return len(config.Members) * int(ledger.SequenceCount)
}

// getStream returns the index of the stream that has a batch number. origin may also be the index of that stream.
func getStream(memberCount, origin int, number uint64) int {
	return origin%memberCount + memberCount*int(ledger.GetSequence(number))
}

// streamPool holds one stream's unapplied batches.
type streamPool struct {
	entries   map[uint64]*poolEntry
	byteCount int
	// The company holds or has applied each batch up to heldNumber. No entry is above highestNumber.
	appliedNumber, heldNumber, highestNumber uint64
	// deliveredAt is when heldNumber last grew, and pushedAt when the origin itself last sent a new batch.
	deliveredAt, pushedAt time.Duration
	// pushedNumber is the number of that batch. The origin has sent or skipped all lower ones.
	pushedNumber uint64
}

// batchPool holds the batches that wait to be applied, and which members have acknowledged them. The company
// acknowledges each stream's batches in order, and keeps what it has acknowledged until it is applied.
type batchPool struct {
	*clock
	self, memberCount int
	thresholds        [availabilityCount]int
	streams           []streamPool
	// unannounced holds the company's acknowledgements that are not yet sent.
	unannounced []wire.BatchReference
}

func newBatchPool(clock *clock, config *consortium.Config, self int, applied ledger.LastBatchNumbers) *batchPool {
	quorum, faultCount := config.GetQuorum(), config.FaultCount
	p := &batchPool{
		clock: clock, self: self, memberCount: len(config.Members),
		thresholds: [...]int{min(quorum-2*faultCount, faultCount+1), faultCount + 1, quorum - faultCount, quorum},
	}
	for sequence := range ledger.SequenceCount {
		for _, member := range config.Members {
			number := applied.GetNumber(member.Name, sequence)
			p.streams = append(p.streams, streamPool{
				entries: map[uint64]*poolEntry{}, appliedNumber: number, heldNumber: number, highestNumber: number,
			})
		}
	}
	return p
}

func (p *batchPool) getStreamIndex(reference wire.BatchReference) int {
	return getStream(p.memberCount, reference.Origin, reference.Number)
}

func (p *batchPool) getStreamPool(origin int, number uint64) *streamPool {
	return &p.streams[getStream(p.memberCount, origin, number)]
}

// collectNumbers returns the result of getNumber for each stream of origin.
func (p *batchPool) collectNumbers(origin int, getNumber func(stream int) uint64) (numbers ledger.BatchNumbers) {
	for sequence := range ledger.SequenceCount {
		numbers[sequence] = getNumber(getStream(p.memberCount, origin, sequence.GetBase()))
	}
	return numbers
}

func (p *batchPool) getAppliedNumbers(origin int) ledger.BatchNumbers {
	return p.collectNumbers(origin, func(stream int) uint64 { return p.streams[stream].appliedNumber })
}

func (p *batchPool) getHeldNumbers(origin int) ledger.BatchNumbers {
	return p.collectNumbers(origin, func(stream int) uint64 { return p.streams[stream].heldNumber })
}

func (p *batchPool) isInWindow(origin int, number uint64) bool {
	appliedNumber := p.getStreamPool(origin, number).appliedNumber
	return number > appliedNumber && number <= appliedNumber+poolBatchCount
}

// findEntry returns nil if nothing is known about the batch number.
func (p *batchPool) findEntry(origin int, number uint64) *poolEntry {
	return p.getStreamPool(origin, number).entries[number]
}

// findFirstHeld returns nil unless the company holds a variant of the batch number.
func (p *batchPool) findFirstHeld(origin int, number uint64) *pooledBatch {
	if entry := p.findEntry(origin, number); entry != nil {
		return entry.first
	}
	return nil
}

// findBatch returns nil unless the batch is held or acknowledged.
func (p *batchPool) findBatch(reference wire.BatchReference) *pooledBatch {
	if entry := p.findEntry(reference.Origin, reference.Number); entry != nil {
		return entry.findVariant(reference)
	}
	return nil
}

func (e *poolEntry) findVariant(reference wire.BatchReference) *pooledBatch {
	for _, variant := range e.variants {
		if variant.reference == reference {
			return variant
		}
	}
	return nil
}

func (e *poolEntry) ensureVariant(reference wire.BatchReference) *pooledBatch {
	variant := e.findVariant(reference)
	if variant == nil {
		variant = newPooledBatch(reference)
		e.variants = append(e.variants, variant)
	}
	return variant
}

func (o *streamPool) ensureEntry(number uint64) *poolEntry {
	entry := o.entries[number]
	if entry == nil {
		entry = &poolEntry{quorumAt: never}
		o.entries[number] = entry
	}
	return entry
}

// isNeeded reports whether the pool lacks a batch that an honest member holds and that may be ordered. A further
// variant is needed only from heldByMost: some member may then count a quorum, so all honest ones must come to.
func (p *batchPool) isNeeded(reference wire.BatchReference) bool {
	batch := p.findBatch(reference)
	return !batch.isHeld() && batch.hasReached(heldByOneHonest) &&
		(batch.hasReached(heldByMost) || p.findFirstHeld(reference.Origin, reference.Number) == nil)
}

// addBatch returns the batch with contents, which it pools if it is a first or needed variant within the limits.
func (p *batchPool) addBatch(reference wire.BatchReference, contents *batchContents) *pooledBatch {
	stream := p.getStreamPool(reference.Origin, reference.Number)
	isFirst := p.isInWindow(reference.Origin, reference.Number) &&
		p.findFirstHeld(reference.Origin, reference.Number) == nil
	// A needed batch is within the limit of an honest member's pool, which bounds their total.
	if !p.isNeeded(reference) && (!isFirst || !stream.makeRoom(reference)) {
		batch := newPooledBatch(reference)
		batch.batchContents = contents
		return batch
	}
	entry := stream.ensureEntry(reference.Number)
	batch := entry.ensureVariant(reference)
	batch.batchContents = contents
	stream.byteCount += reference.BodyBytes
	stream.highestNumber = max(stream.highestNumber, reference.Number)
	if isFirst {
		entry.first = batch
		p.acknowledgeHeldBatches(stream)
	} else if reference.Number <= stream.heldNumber {
		p.acknowledgeEntry(entry)
	}
	return batch
}

// makeRoom evicts higher batch numbers, which are not acknowledged yet, and reports whether the batch then fits.
func (o *streamPool) makeRoom(reference wire.BatchReference) bool {
	for ; o.byteCount+reference.BodyBytes > poolBytes && o.highestNumber > reference.Number; o.highestNumber-- {
		o.removeEntry(o.highestNumber)
	}
	return o.byteCount+reference.BodyBytes <= poolBytes
}

func (o *streamPool) removeEntry(number uint64) {
	entry := o.entries[number]
	if entry == nil {
		return
	}
	for _, variant := range entry.variants {
		if variant.isHeld() {
			o.byteCount -= variant.reference.BodyBytes
		}
	}
	delete(o.entries, number)
}

func (p *batchPool) acknowledgeHeldBatches(stream *streamPool) {
	for {
		entry := stream.entries[stream.heldNumber+1]
		if entry == nil || entry.first == nil {
			return
		}
		stream.heldNumber++
		stream.deliveredAt = p.now
		p.acknowledgeEntry(entry)
	}
}

func (p *batchPool) acknowledgeEntry(entry *poolEntry) {
	for _, variant := range entry.variants {
		if p.self >= 0 && variant.isHeld() && !variant.holders.contains(p.self) {
			p.addAcknowledgement(p.self, variant.reference)
			p.unannounced = append(p.unannounced, variant.reference)
		}
	}
}

// addAcknowledgement notes that member holds a batch. It reports whether the batch reached an availability while
// the company does not hold it.
func (p *batchPool) addAcknowledgement(member int, reference wire.BatchReference) bool {
	if !p.isInWindow(reference.Origin, reference.Number) {
		return false
	}
	entry := p.getStreamPool(reference.Origin, reference.Number).ensureEntry(reference.Number)
	known := entry.findVariant(reference)
	// Each member can add only one variant, which bounds the memory that it takes.
	if entry.acknowledgers.contains(member) && (known == nil || known.holders.contains(member)) {
		return false
	}
	entry.acknowledgers.add(member)
	if entry.acknowledgers.countMembers() >= p.thresholds[heldByQuorum] {
		entry.quorumAt = min(entry.quorumAt, p.now)
	}
	batch := entry.ensureVariant(reference)
	batch.holders.add(member)
	holderCount := batch.holders.countMembers()
	for level, threshold := range p.thresholds {
		if holderCount == threshold {
			batch.reachedAt[level] = p.now
		}
	}
	return !batch.isHeld() && slices.Contains(p.thresholds[:], holderCount)
}

// removeAcknowledgements forgets the batches of a member that has lost them.
func (p *batchPool) removeAcknowledgements(member int) {
	for index := range p.streams {
		for number, entry := range p.streams[index].entries {
			if entry.acknowledgers.contains(member) {
				p.removeAcknowledgement(entry, member)
			}
			if len(entry.variants) == 0 {
				delete(p.streams[index].entries, number)
			}
		}
	}
}

func (p *batchPool) removeAcknowledgement(entry *poolEntry, member int) {
	entry.acknowledgers.remove(member)
	if entry.acknowledgers.countMembers() < p.thresholds[heldByQuorum] {
		entry.quorumAt = never
	}
	for _, variant := range entry.variants {
		variant.holders.remove(member)
		for level, threshold := range p.thresholds {
			if variant.holders.countMembers() < threshold {
				variant.reachedAt[level] = never
			}
		}
	}
	entry.variants = slices.DeleteFunc(entry.variants, func(variant *pooledBatch) bool {
		return !variant.isHeld() && variant.holders == memberSet{}
	})
}

// listAcknowledged returns all of the company's acknowledgements.
func (p *batchPool) listAcknowledged() []wire.BatchReference {
	var references []wire.BatchReference
	for index := range p.streams {
		for number := p.streams[index].appliedNumber + 1; number <= p.streams[index].heldNumber; number++ {
			for _, variant := range p.findEntry(index, number).variants {
				if variant.isHeld() {
					references = append(references, variant.reference)
				}
			}
		}
	}
	return references
}

// markUnrelayed lets each batch be relayed to member again.
func (p *batchPool) markUnrelayed(member int) {
	for index := range p.streams {
		for _, entry := range p.streams[index].entries {
			for _, variant := range entry.variants {
				if variant.isHeld() {
					variant.relayedTo.remove(member)
				}
			}
		}
	}
}

// markApplied removes the next batch number of a stream of origin.
func (p *batchPool) markApplied(origin int, number uint64) {
	stream := p.getStreamPool(origin, number)
	stream.removeEntry(number)
	stream.appliedNumber = number
	stream.heldNumber = max(stream.heldNumber, number)
	p.acknowledgeHeldBatches(stream)
}
