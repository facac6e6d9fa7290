package agent

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// targetBlockWeight ends a block once every origin has had its guaranteed share.
	targetBlockWeight = guaranteedWeight
	// An origin's batches that are proposed before a quorum has acknowledged them are limited to fetchDelayBurst of its
	// byte quota, and to what the link carries in earlyTransferTime, within these bounds. All voters may have to fetch
	// them from the proposer.
	earlyTransferTime = 3 * time.Millisecond
	minEarlyBytes     = 39_000
	maxEarlyBytes     = 256 << 10
	// If such a batch has no quorum after a round trip and acknowledgementTimeout, voters had to fetch it. Its
	// origin's batches wait for their quorum while that happens more than once in lateQuorumCost, beyond a burst.
	acknowledgementTimeout = 75 * time.Millisecond
	lateQuorumCost         = 10 * time.Second
	lateQuorumBurst        = 2 * lateQuorumCost
)

func getEarlyByteLimit(config *consortium.Config) int {
	return int(min(max(float64(config.GetLinkBytesPerSecond())*earlyTransferTime.Seconds(), minEarlyBytes), maxEarlyBytes))
}

// originAllowance limits one origin's batches that are proposed early, before a quorum has acknowledged them.
type originAllowance struct {
	batches   []*pooledBatch
	byteCount int
	byteTime  time.Duration
	// isLate is set from when the first of batches is overdue until all have their quorum.
	isLate     bool
	lateBudget rateBudget
	// refund is what the current late period has taken from lateBudget.
	refund time.Duration
}

func (a *originAllowance) hasRoom(now time.Duration, batch *pooledBatch, byteLimit int) bool {
	return !a.isLate && a.lateBudget.isAvailable(now, lateQuorumBurst) &&
		a.byteCount+batch.reference.BodyBytes <= byteLimit &&
		a.byteTime+batch.cost.byteTime <= fetchDelayBurst
}

func (a *originAllowance) addBatch(batch *pooledBatch) {
	a.batches = append(a.batches, batch)
	a.byteCount += batch.reference.BodyBytes
	a.byteTime += batch.cost.byteTime
}

func (a *originAllowance) removeOldest() {
	a.byteCount -= a.batches[0].reference.BodyBytes
	a.byteTime -= a.batches[0].cost.byteTime
	a.batches = slices.Delete(a.batches, 0, 1)
	a.isLate = a.isLate && len(a.batches) > 0
}

// blockBuilder selects the batches of the company's blocks.
type blockBuilder struct {
	*clock
	peers    *peerGroup
	pool     *batchPool
	sequence *blockSequence
	// allowances holds that of each data stream. A control batch is never early.
	allowances []originAllowance
	// firstStream rotates, so that no stream's large batch is always skipped.
	firstStream int
}

func (b *blockBuilder) hasWaitingBatch() bool {
	for stream, cursors := 0, b.sequence.getCursors(); stream < len(cursors); stream++ {
		if b.pool.findFirstHeld(stream, cursors[stream].number+1) != nil {
			return true
		}
	}
	return false
}

func (b *blockBuilder) isQuorumOverdue(batch *pooledBatch) bool {
	return b.now > batch.arrivedAt+b.peers.latency.roundTrip+b.peers.latency.pacing/2+acknowledgementTimeout
}

// releaseAllowances removes the early batches that have their quorum by now. If more than f members are late or
// silent, an honest origin is late, so the cause is a voter that every quorum needs, and no origin is charged.
func (b *blockBuilder) releaseAllowances() {
	lateCount := 0
	for origin := range b.allowances {
		allowance := &b.allowances[origin]
		for len(allowance.batches) > 0 {
			if entry := b.pool.findEntry(origin, allowance.batches[0].Number); entry != nil && entry.quorumAt == never {
				break
			}
			allowance.removeOldest()
		}
		if len(allowance.batches) > 0 && !allowance.isLate && b.isQuorumOverdue(allowance.batches[0]) {
			allowance.isLate, allowance.refund = true, lateQuorumCost
			allowance.lateBudget.charge(b.now, lateQuorumCost)
		}
		if allowance.isLate {
			lateCount++
		}
	}
	if lateCount == 0 || lateCount+b.countSilentMembers() <= b.peers.config.FaultCount {
		return
	}
	for origin := range b.allowances {
		if allowance := &b.allowances[origin]; allowance.isLate {
			allowance.lateBudget, allowance.refund = allowance.lateBudget-rateBudget(allowance.refund), 0
		}
	}
}

// countSilentMembers returns the number of members that send nothing, and are not late.
func (b *blockBuilder) countSilentMembers() (count int) {
	for _, other := range b.peers.others {
		if b.isSilent(other) && !b.allowances[other.index].isLate {
			count++
		}
	}
	return count
}

func (b *blockBuilder) isSilent(member *peer) bool {
	return !member.isConnected || b.now > member.lastFrameAt+b.peers.getHeartbeatInterval()+baseTimeout
}

// mayBeFetched reports whether a member lacks batch and is not silent.
func (b *blockBuilder) mayBeFetched(batch *pooledBatch) bool {
	return slices.ContainsFunc(b.peers.others, func(other *peer) bool {
		return !batch.holders.contains(other.index) && !b.isSilent(other)
	})
}

// selectBatches gives each stream its guaranteed share, and then spare capacity to the streams in turn. It also
// returns the highest open weight that a stream reaches.
func (b *blockBuilder) selectBatches(openWeightLimit int64) (batches []*pooledBatch, openWeight int64) {
	var blockBytes int
	var blockWeight int64
	cursors := slices.Clone(b.sequence.getCursors())
	// takeNext adds the next batch of a stream whose open weight is below weightLimit, and reports whether it did.
	takeNext := func(offset int, weightLimit int64) bool {
		stream := (b.firstStream + offset) % len(cursors)
		cursor := &cursors[stream]
		// With half of the limit in each block, one is ordered while the last is executed.
		addedWeight := cursor.weight - b.sequence.getCursors()[stream].weight
		maxAddedWeight := max(weightLimit/2, b.sequence.getGuaranteedShare())
		if b.sequence.getOpenWeight(stream, cursor) >= weightLimit || addedWeight >= maxAddedWeight ||
			len(batches) == ledger.MaxBlockBatchCount {
			return false
		}
		batch, isEarly := b.findReadyBatch(stream, cursor)
		if batch == nil || blockBytes+getBatchSize(&batch.Batch) > getBlockLimit(b.peers.config) {
			return false
		}
		if isEarly {
			b.allowances[stream].addBatch(batch)
		}
		cursor.advance(b.now, batch)
		batches = append(batches, batch)
		blockBytes += getBatchSize(&batch.Batch)
		blockWeight += batch.cost.weight
		openWeight = max(openWeight, b.sequence.getOpenWeight(stream, cursor))
		return true
	}
	for offset := 0; offset < len(cursors); {
		if !takeNext(offset, b.sequence.getGuaranteedShare()) {
			offset++
		}
	}
	for previousCount := -1; previousCount < len(batches); {
		previousCount = len(batches)
		for offset := 0; offset < len(cursors) && blockWeight < targetBlockWeight; offset++ {
			takeNext(offset, openWeightLimit)
		}
	}
	b.firstStream++
	return batches, openWeight
}

// findReadyBatch returns the stream's next batch if its quotas and holders allow it. isEarly reports that it has no
// quorum yet.
//
// A batch with a deadline is never early. A block keeps its time once it has votes, so one that is proposed during an
// outage would commit after it with a time from before the deadline.
func (b *blockBuilder) findReadyBatch(stream int, cursor *streamCursor) (_ *pooledBatch, isEarly bool) {
	entry := b.pool.findEntry(stream, cursor.number+1)
	if entry == nil {
		return nil, false
	}
	for _, batch := range entry.variants {
		if !batch.isHeld() || !b.pollDeadline(cursor.getPaidTime(batch)-costQuotaBurst) {
			continue
		}
		if batch.hasReached(heldByQuorum) &&
			(!b.mayBeFetched(batch) || b.pollDeadline(cursor.getFetchedTime(batch, heldByMost, never)-fetchDelayBurst)) {
			return batch, false
		}
		if stream < len(b.allowances) && b.allowances[stream].hasRoom(b.now, batch, getEarlyByteLimit(b.peers.config)) &&
			!b.isQuorumOverdue(batch) && !batch.hasDeadline && !b.peers.isCongested() && !b.peers.areManyCongested() &&
			b.pollDeadline(cursor.getFetchedTime(batch, heldByMost, b.now)-fetchDelayBurst) {
			return batch, true
		}
	}
	return nil, false
}
