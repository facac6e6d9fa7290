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
	// fetchRateFactor is the number of byte quotas that one link is expected to carry. It also limits the rate at which
	// an origin's batches are fetched before a block needs them.
	fetchRateFactor = 2
	// Hedged requests take at most one part in hedgeShareDivisor of the link rate.
	hedgeShareDivisor = 4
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
	// hedgeAt, which is at most retryAt, is when the next holder may be asked in addition.
	hedgeAt time.Duration
}

// batchSource is what a batchFetcher knows about one member as a holder.
type batchSource struct {
	// hasRelayed is set once it has sent another origin's batch.
	hasRelayed bool
	// failureCount grows with its timeouts, and is halved by each batch that it supplies on request.
	failureCount int
	// load is charged the time in which one byte quota covers each batch that it is asked for.
	load rateBudget
}

// batchFetcher requests the batches that their origins have not delivered, from one holder at a time.
type batchFetcher struct {
	*clock
	peers  *peerGroup
	pool   *batchPool
	blocks *blockStore

	missing     []*missingBatch
	byReference map[wire.BatchReference]*missingBatch
	scanAt      time.Duration
	// sources is indexed by member, and prefetchBudgets by stream.
	sources         []batchSource
	prefetchBudgets []rateBudget
	hedgeBudget     rateBudget
}

func newBatchFetcher(peers *peerGroup, pool *batchPool, blocks *blockStore) *batchFetcher {
	return &batchFetcher{
		clock: peers.clock, peers: peers, pool: pool, blocks: blocks,
		byReference: map[wire.BatchReference]*missingBatch{}, scanAt: never,
		sources: make([]batchSource, len(peers.members)), prefetchBudgets: make([]rateBudget, len(pool.streams)),
	}
}

func (f *batchFetcher) isNeeded(reference wire.BatchReference) bool {
	return f.blocks.awaited[reference] != nil || f.pool.isNeeded(reference)
}

func (f *batchFetcher) addMissing(reference wire.BatchReference) {
	if f.byReference[reference] == nil {
		f.byReference[reference] = &missingBatch{reference: reference, neededAt: f.now}
		f.missing = append(f.missing, f.byReference[reference])
		f.scanAt = min(f.scanAt, f.now+pollInterval)
	}
}

// recordRelay notes that member has sent a valid batch of another origin, which the company may hold already.
func (f *batchFetcher) recordRelay(member int, reference wire.BatchReference) {
	source := &f.sources[member]
	if !source.hasRelayed {
		source.hasRelayed, source.failureCount = true, 0
	} else if batch := f.byReference[reference]; batch != nil && batch.asked.contains(member) {
		source.failureCount /= 2
	}
}

// resendRequests repeats the open requests to member, which may have lost them, and lets it be asked for every batch.
// Asking another holder instead would duplicate the transfers that are under way.
func (f *batchFetcher) resendRequests(member *peer) {
	var references []wire.BatchReference
	for _, batch := range f.missing {
		if batch.source == member {
			references = append(references, batch.reference)
		} else {
			batch.asked.remove(member.index)
		}
	}
	f.sendRequests(member, references)
}

func (f *batchFetcher) sendRequests(member *peer, references []wire.BatchReference) {
	for part := range slices.Chunk(references, ledger.MaxBlockBatchCount) {
		f.peers.send(member, wire.KindBatchRequest, wire.EncodeReferences(f.peers.config, part))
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
			delete(f.byReference, batch.reference)
		}
		return !isNeeded
	})
	// A long list is scanned less often, which bounds the share of time that it takes.
	earliestScan := f.now + pollInterval + time.Duration(len(f.missing))*10*time.Microsecond
	requests := make([][]wire.BatchReference, len(f.peers.members))
	f.scanAt = never
	for _, batch := range f.missing {
		if (f.now >= batch.retryAt || f.takeHedge(batch)) && f.assignSource(batch, isProposer) {
			requests[batch.source.index] = append(requests[batch.source.index], batch.reference)
		}
		f.scanAt = min(f.scanAt, max(batch.hedgeAt, earliestScan))
	}
	f.scheduleStep(f.scanAt)
	for member, references := range requests {
		f.sendRequests(f.peers.members[member], references)
	}
}

// takeHedge reports whether batch may be requested again before its timeout. The burst covers f requests.
func (f *batchFetcher) takeHedge(batch *missingBatch) bool {
	config := f.peers.config
	linkTime := hedgeShareDivisor * getAccrualTime(int64(batch.reference.BodyBytes), config.GetLinkBytesPerSecond())
	return batch.source != nil && f.now >= batch.hedgeAt &&
		f.hedgeBudget.take(f.now, linkTime, time.Duration(config.FaultCount-1)*linkTime)
}

// assignSource reports whether batch is to be requested now, and then sets its source.
func (f *batchFetcher) assignSource(batch *missingBatch, isProposer bool) bool {
	if batch.source != nil {
		if failed := &f.sources[batch.source.index]; f.now >= batch.retryAt || !failed.hasRelayed {
			failed.failureCount++
		}
		batch.source, batch.retryAt = nil, 0
	}
	source := f.selectSource(batch)
	if source == nil {
		batch.asked = memberSet{}
		return false
	}
	reference, roundTrip := batch.reference, source.roundTrip.peak.value
	transferTime := f.getTransferTime(reference)
	startAt := batch.neededAt + roundTrip/2
	isPrefetch, budget := f.blocks.awaited[reference] == nil, &f.prefetchBudgets[f.pool.getStreamIndex(reference)]
	if isPrefetch {
		startAt = f.getPrefetchTime(batch, isProposer) + transferTime/2
	}
	congestionDelay := f.peers.getCongestionDelay()
	origin := f.pool.getStreamPool(reference.Origin, reference.Number)
	if congestionDelay > 0 && origin.pushedNumber < reference.Number {
		startAt = max(startAt, min(origin.pushedAt+congestionDelay, startAt+2*congestionDelay))
	}
	if f.now < startAt || isPrefetch && batch.requestCount == 0 && !budget.take(f.now, transferTime, fetchDelayBurst) {
		return false
	}
	f.startRequest(batch, source)
	return true
}

func (f *batchFetcher) getTransferTime(reference wire.BatchReference) time.Duration {
	return getAccrualTime(int64(reference.BodyBytes), fetchRateFactor*getByteQuota(f.peers.config, reference.Origin))
}

// startRequest sets the timeouts of a request. The first f sources may be faulty, which says nothing about the links.
// They are hedged within half a transfer time in all, so that an honest one after them delivers the batch within its
// fetch delay. A first source that has relayed before is not, because the batch would then always arrive f + 1 times.
func (f *batchFetcher) startRequest(batch *missingBatch, member *peer) {
	source, faultCount := &f.sources[member.index], f.peers.config.FaultCount
	transferTime := f.getTransferTime(batch.reference)
	source.load.charge(f.now, fetchRateFactor*transferTime)
	answerAt := f.now + f.peers.getCongestionDelay() +
		getFetchTimeout(member.roundTrip.peak.value, max(0, batch.requestCount-faultCount))
	batch.retryAt = answerAt + (time.Duration(source.load)-f.now)/fetchRateFactor
	batch.source, batch.hedgeAt = member, batch.retryAt
	if batch.requestCount < faultCount && (batch.requestCount > 0 || !source.hasRelayed) {
		batch.hedgeAt = answerAt + transferTime/time.Duration(2*faultCount)
	}
	batch.asked.add(member.index)
	batch.requestCount++
}

// getPrefetchTime returns when a batch that no block needs is unlikely to be on its way from its origin.
func (f *batchFetcher) getPrefetchTime(batch *missingBatch, isProposer bool) time.Duration {
	delay := basePrefetchDelay + f.peers.latency.roundTrip/2
	mostAt := f.pool.findBatch(batch.reference).reachedAt[heldByMost]
	if isProposer {
		mostAt -= delay // Other members may already be timing the proposer.
	}
	stream := f.pool.getStreamPool(batch.reference.Origin, batch.reference.Number)
	return min(mostAt, max(batch.neededAt, stream.deliveredAt)) + delay
}

// estimateResponseTime returns the round trip to source, after the time that its earlier requests take at one byte
// quota. So the batches of f faulty origins are spread over the holders.
func (f *batchFetcher) estimateResponseTime(source *peer) time.Duration {
	return max(0, time.Duration(f.sources[source.index].load)-f.now) + source.roundTrip.getUpperEstimate(f.now)
}

// selectSource returns the holder with the fewest failures and then the shortest response time, or nil if all were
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
			cmp.Compare(f.sources[candidate.index].failureCount, f.sources[best.index].failureCount),
			cmp.Compare(f.estimateResponseTime(candidate), f.estimateResponseTime(best)),
		) < 0 {
			best = candidate
		}
	}
	return best
}
