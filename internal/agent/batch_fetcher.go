package agent

import (
	"cmp"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// baseRequestTimeout is how long an answer may take beyond its round trip and transfer.
	baseRequestTimeout = 30 * time.Millisecond
	// maxRequestBackoffExponent limits the doubling of that timeout.
	maxRequestBackoffExponent = 5
	// basePrefetchDelay lets a batch that no block needs yet arrive from its origin.
	basePrefetchDelay = 15 * time.Millisecond
)

func getFetchTimeout(roundTrip time.Duration, failureCount int) time.Duration {
	return (baseRequestTimeout + roundTrip*3/2) << min(failureCount, maxRequestBackoffExponent)
}

// missingBatch is a batch that the pool or a block needs.
type missingBatch struct {
	reference wire.BatchReference
	neededAt  time.Duration
	// asked holds the members that were asked. The last, source, has until retryAt.
	asked        memberSet
	source       *peer
	retryAt      time.Duration
	requestCount int
}

// batchFetcher requests the batches that their origins have not delivered, from one holder at a time.
type batchFetcher struct {
	*clock
	peers  *peerGroup
	pool   *batchPool
	blocks *blockStore

	missing   []*missingBatch
	isMissing map[wire.BatchReference]bool
	scanAt    time.Duration
	// failureCounts holds, by member index, the timeouts since that member last supplied a batch.
	failureCounts []int
}

func newBatchFetcher(peers *peerGroup, pool *batchPool, blocks *blockStore) *batchFetcher {
	return &batchFetcher{
		clock: peers.clock, peers: peers, pool: pool, blocks: blocks,
		isMissing: map[wire.BatchReference]bool{}, failureCounts: make([]int, len(peers.members)), scanAt: never,
	}
}

func (f *batchFetcher) isNeeded(reference wire.BatchReference) bool {
	return f.blocks.awaited[reference] != nil || f.pool.isNeeded(reference)
}

func (f *batchFetcher) addMissing(reference wire.BatchReference) {
	if !f.isMissing[reference] {
		f.isMissing[reference] = true
		f.missing = append(f.missing, &missingBatch{reference: reference, neededAt: f.now})
		f.scanAt = min(f.scanAt, f.now+pollInterval)
	}
}

// restartRequests lets member, which has reconnected, be asked for every batch at once.
func (f *batchFetcher) restartRequests(member *peer) {
	for _, batch := range f.missing {
		batch.asked.remove(member.index)
		if batch.source == member {
			batch.source, batch.retryAt = nil, 0
			f.scanAt = f.now
		}
	}
}

// requestBatches sends the requests that are due. A proposer needs every batch urgently.
func (f *batchFetcher) requestBatches(isProposer bool) {
	for _, reference := range f.blocks.newlyAwaited {
		f.addMissing(reference)
	}
	f.blocks.newlyAwaited = f.blocks.newlyAwaited[:0]
	if !f.pollDeadline(f.scanAt) {
		return
	}
	f.missing = slices.DeleteFunc(f.missing, func(batch *missingBatch) bool {
		isNeeded := f.isNeeded(batch.reference)
		if !isNeeded {
			delete(f.isMissing, batch.reference)
		}
		return !isNeeded
	})
	// A long list is scanned less often, which bounds the share of time that it takes.
	earliestScan := f.now + pollInterval + time.Duration(len(f.missing))*10*time.Microsecond
	requests := make([][]wire.BatchReference, len(f.peers.members))
	f.scanAt = never
	for _, batch := range f.missing {
		if f.now >= batch.retryAt && f.assignSource(batch, isProposer) {
			requests[batch.source.index] = append(requests[batch.source.index], batch.reference)
		}
		f.scanAt = min(f.scanAt, max(batch.retryAt, earliestScan))
	}
	f.scheduleStep(f.scanAt)
	for member, references := range requests {
		for part := range slices.Chunk(references, ledger.MaxBlockBatchCount) {
			f.peers.send(f.peers.members[member], wire.KindBatchRequest, wire.EncodeReferences(f.peers.config, part))
		}
	}
}

// assignSource reports whether batch is to be requested now, and then sets its source.
func (f *batchFetcher) assignSource(batch *missingBatch, isProposer bool) bool {
	if batch.source != nil {
		f.failureCounts[batch.source.index]++
		batch.source = nil
	}
	source := f.selectSource(batch)
	if source == nil {
		batch.asked = memberSet{}
		return false
	}
	reference, roundTrip := batch.reference, source.roundTrip.peak.value
	// A link carries at least two byte quotas.
	byteQuota := getByteQuota(f.peers.config, reference.Origin)
	transferTime := getAccrualTime(int64(reference.BodyBytes), 2*byteQuota)
	startAt := batch.neededAt + roundTrip/2
	if f.blocks.awaited[reference] == nil {
		startAt = f.getPrefetchTime(batch, isProposer) + transferTime/2
	}
	congestionDelay := f.peers.getCongestionDelay()
	origin := &f.pool.origins[reference.Origin]
	if congestionDelay > 0 && origin.pushedNumber < reference.Number {
		startAt = max(startAt, min(origin.pushedAt+congestionDelay, startAt+2*congestionDelay))
	}
	if f.now < startAt {
		return false
	}
	batch.source = source
	batch.asked.add(source.index)
	// The first f sources may be faulty, which says nothing about the links. Together they get half a transfer time, so
	// that an honest one after them delivers the batch by the time that its origin's byte quota has covered it.
	faultCount := f.peers.config.FaultCount
	if batch.requestCount < faultCount {
		transferTime /= time.Duration(2 * faultCount)
	}
	timeout := getFetchTimeout(roundTrip, max(0, batch.requestCount-faultCount))
	batch.retryAt = f.now + transferTime + congestionDelay + timeout
	batch.requestCount++
	return true
}

// getPrefetchTime returns when a batch that no block needs is unlikely to be on its way from its origin.
func (f *batchFetcher) getPrefetchTime(batch *missingBatch, isProposer bool) time.Duration {
	delay := basePrefetchDelay + f.peers.latency.roundTrip/2
	mostAt := f.pool.findBatch(batch.reference).reachedAt[heldByMost]
	if isProposer {
		mostAt -= delay // Other members may already be timing the proposer.
	}
	return min(mostAt, max(batch.neededAt, f.pool.origins[batch.reference.Origin].deliveredAt)) + delay
}

// selectSource returns the holder with the fewest failures and then the shortest round trip, or nil if all were
// asked. The origin comes last, since it has failed to deliver the batch.
func (f *batchFetcher) selectSource(batch *missingBatch) *peer {
	var holders memberSet
	if pooled := f.pool.findBatch(batch.reference); pooled != nil {
		holders = pooled.holders
	}
	for _, position := range f.blocks.awaited[batch.reference] {
		holders.add(position.block.source.index)
	}
	var best *peer
	for _, candidate := range f.peers.others {
		if !candidate.isConnected || !holders.contains(candidate.index) || batch.asked.contains(candidate.index) {
			continue
		}
		if best == nil || best.index == batch.reference.Origin || candidate.index != batch.reference.Origin && cmp.Or(
			cmp.Compare(f.failureCounts[candidate.index], f.failureCounts[best.index]),
			cmp.Compare(candidate.roundTrip.getUpperEstimate(f.now), best.roundTrip.getUpperEstimate(f.now)),
		) < 0 {
			best = candidate
		}
	}
	return best
}
