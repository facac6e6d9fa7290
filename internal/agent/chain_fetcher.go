package agent

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// fetchDelay lets a decision that is merely late arrive before it is fetched.
	fetchDelay = 20 * time.Millisecond
	// maxChunkCount limits the chunks that are requested or wait for an earlier one.
	maxChunkCount      = 24
	maxChunksPerSource = 2
	// A chunk has the size that its source delivers in targetChunkTime beyond the round trip, so that all sources
	// share the work, and slots are applied steadily on any link. It grows by at most maxChunkGrowth at a time.
	minChunkEntryCount = 32
	targetChunkTime    = time.Second
	assumedEntryBytes  = 256
	maxChunkGrowth     = 16
	// maxFetchedCost stops the rebuilding of blocks while so much waits to be woven.
	maxFetchedCost = maxWeavingLimit
	// A chunk goes to other sources after baseFetchTimeout, a round trip and four
	// times the best source's response time. That doubles with each timeout of
	// the same chunk after the first.
	baseFetchTimeout        = 100 * time.Millisecond
	maxFetchTimeoutExponent = 8
	// A source is not asked for a while after it was busy or wrong.
	busySourceDelay  = 50 * time.Millisecond
	falseSourceDelay = time.Minute
	// slowSourceDelay is how long a source that timed out is asked only if no
	// other has failed less often.
	slowSourceDelay = 10 * time.Second
)

// sourceState rates a company as a source of entries.
type sourceState struct {
	// responseTime is that of its last valid response, or 0.
	responseTime       time.Duration
	responseEntryCount uint64
	// failureCount counts its timeouts and refusals since then.
	failureCount                     int
	busyUntil, slowUntil, falseUntil time.Duration
	// chunkEntryCount is 0 until its first valid response.
	chunkEntryCount uint64
}

// getChunkEntryCount starts from deliveryRate, which the link reaches in the other direction.
func (s *sourceState) getChunkEntryCount(deliveryRate float64) uint64 {
	count := s.chunkEntryCount
	if s.responseTime == 0 {
		count = uint64(deliveryRate * targetChunkTime.Seconds() / assumedEntryBytes)
	}
	return min(max(count, minChunkEntryCount), wire.MaxFetchEntryCount)
}

// estimateResponseTime returns 0 until the first valid response. Entries differ in size, so it scales that response
// only up to targetChunkTime.
func (s *sourceState) estimateResponseTime(entryCount uint64) time.Duration {
	scaled := s.responseTime * time.Duration(entryCount/max(1, s.responseEntryCount))
	return max(s.responseTime, min(scaled, targetChunkTime))
}

// adjustChunkSize takes the entries of the response that took responseTime.
func (s *sourceState) adjustChunkSize(entryCount int, status link.Status) {
	s.responseEntryCount = uint64(entryCount)
	// MinRoundTrip follows a longer route only after many samples, but RoundTrip includes the queues of a saturated link.
	roundTrip := status.RoundTrip
	if status.IsSaturated {
		roundTrip = status.MinRoundTrip
	}
	transferTime := max(s.responseTime-roundTrip, targetChunkTime/maxChunkGrowth)
	count := uint64(time.Duration(entryCount) * targetChunkTime / transferTime)
	if transferTime > targetChunkTime || count > s.chunkEntryCount {
		s.chunkEntryCount = count
	}
}

// chunk is a range of entries to fetch.
type chunk struct {
	start, end uint64
	// source is the company that is expected to answer, or nil.
	source *peer
	// requests holds every unanswered request; a late answer still counts.
	requests     []chunkRequest
	requestedAt  time.Duration
	timeoutCount int
	// entries is nil until a response has verified.
	entries [][]byte
	proof   []chain.Hash
}

type chunkRequest struct {
	source *peer
	sentAt time.Duration
}

// chainFetcher copies decided slots that the engine has missed from other companies.
// It trusts only target, which n - 2f companies have signed: what a source says
// about its height merely selects whom to ask.
type chainFetcher struct {
	*clock
	peers     *peerGroup
	weaver    *weaver
	certifier *certifier
	fetchProgress
}

// fetchProgress is reset when a target is reached.
type fetchProgress struct {
	// gapSlot is the first slot known to be missing, since gapAt.
	gapSlot uint64
	gapAt   time.Duration
	// target has slot 0 while nothing is being fetched.
	target ledger.Certificate
	// chunks cover consecutive ranges that end at nextIndex.
	chunks    []*chunk
	nextIndex uint64
	rebuilder blockRebuilder
}

// fetchMissingSlots advances the fetch. The engine votes on no slot up to windowSlot. isNextBlockKnown
// reports that the first undecided slot lacks only batches or votes, which are cheaper to await than its entries.
func (f *chainFetcher) fetchMissingSlots(windowSlot uint64, isNextBlockKnown bool) error {
	if f.target.Slot != 0 && !f.target.IsRecovery && f.certifier.isClosed() {
		f.fetchProgress = fetchProgress{}
	}
	if err := f.rebuildBlocks(); err != nil {
		return err
	}
	if f.target.Slot != 0 && (f.weaver.decidedSlot >= f.target.Slot || f.weaver.isEnding) {
		resumeIndex := uint64(0)
		if f.rebuilder.slot == f.target.Slot && f.rebuilder.block == nil {
			resumeIndex = f.target.Size
		}
		f.fetchProgress = fetchProgress{nextIndex: resumeIndex}
	}
	if f.target.Slot == 0 && !f.selectTarget(windowSlot, isNextBlockKnown) {
		return nil
	}
	if f.nextIndex < f.target.Size {
		f.chunks = append(f.chunks, &chunk{start: f.nextIndex, end: f.target.Size})
		f.nextIndex = f.target.Size
	}
	for position := 0; position < min(len(f.chunks), maxChunkCount); position++ {
		if f.chunks[position].entries == nil {
			f.requestChunk(position)
		}
	}
	return nil
}

// selectTarget starts a fetch if others have applied a slot that the engine has
// not decided in time, and reports whether it did.
func (f *chainFetcher) selectTarget(windowSlot uint64, isNextBlockKnown bool) bool {
	decidedSlot := f.weaver.decidedSlot
	threshold := len(f.peers.members) - 2*f.peers.config.FaultCount
	target := f.certifier.getHighest()
	if _, isBuffered := f.weaver.early[decidedSlot+1]; isBuffered || f.weaver.isEnding {
		return false
	}
	if _, found := f.certifier.findCandidate(
		decidedSlot,
		math.MaxUint64,
		threshold,
	); !found &&
		target.Slot <= decidedSlot {
		return false
	}
	if f.gapSlot != decidedSlot+1 {
		f.gapSlot, f.gapAt = decidedSlot+1, f.now
	}
	var delay time.Duration
	if windowSlot <= decidedSlot {
		delay = fetchDelay + f.peers.latency.getDecisionTime()/4
	}
	if isNextBlockKnown {
		delay += f.peers.getCongestionDelay()
	}
	if !f.pollDeadline(f.gapAt + delay) {
		return false
	}
	if signed, found := f.certifier.buildCertificate(
		max(decidedSlot, target.Slot),
		math.MaxUint64,
		threshold,
		f.certifier.rejectShare,
	); found {
		target = signed
	}
	if target.Slot <= decidedSlot {
		return false
	}
	f.target, f.nextIndex = target, max(f.nextIndex, f.weaver.applied.Size)
	return true
}

// requestChunk asks the best available source, unless one is still expected to answer.
func (f *chainFetcher) requestChunk(position int) {
	next := f.chunks[position]
	if next.source != nil {
		// A participant's request can wait behind those of hundreds, and repeating it lengthens the queues of all. So
		// only the chunk that delays the others times out, unless they occupy the sources that it needs.
		first := f.chunks[0]
		canTimeOut := f.peers.self >= 0 || position == 0 || first.source == nil && first.entries == nil
		if next.source.isConnected && (!canTimeOut || !f.pollDeadline(next.requestedAt+f.getFetchTimeout(next))) {
			return
		}
		next.source.source.slowUntil = f.now + slowSourceDelay
		next.source.source.failureCount++
		next.timeoutCount++
		next.source = nil
	}
	next.source = f.selectSource()
	if next.source == nil {
		return
	}
	f.splitChunk(position, next.source.source.getChunkEntryCount(f.peers.getLinkStatus(next.source.name).DeliveryRate))
	if next.timeoutCount > 0 {
		alternateSources := slices.DeleteFunc(
			f.listSources(),
			func(alternate *peer) bool { return alternate == next.source },
		)
		slices.SortStableFunc(
			alternateSources,
			func(a, b *peer) int { return cmp.Compare(a.source.failureCount, b.source.failureCount) },
		)
		for _, alternate := range alternateSources[:min(len(alternateSources), f.countAlternateSources(next))] {
			f.sendFetchRequest(next, alternate)
		}
	}
	f.sendFetchRequest(next, next.source)
	f.scheduleStep(f.now + f.getFetchTimeout(next))
}

// countAlternateSources returns how many further sources get a chunk that has timed out. Among f + 1 sources one is
// honest, so Byzantine companies cannot add a second timeout. A participant asks one more after each timeout instead.
func (f *chainFetcher) countAlternateSources(next *chunk) int {
	if f.peers.self < 0 {
		return min(next.timeoutCount-1, f.peers.config.FaultCount)
	}
	return f.peers.config.FaultCount
}

// splitChunk limits a chunk to entryCount entries, unless a late answer for all of it can still arrive.
func (f *chainFetcher) splitChunk(position int, entryCount uint64) {
	first := f.chunks[position]
	if first.end-first.start <= entryCount || first.timeoutCount > 0 {
		return
	}
	f.chunks = slices.Insert(f.chunks, position+1, &chunk{start: first.start + entryCount, end: first.end})
	first.end = first.start + entryCount
}

func (f *chainFetcher) sendFetchRequest(next *chunk, source *peer) {
	request := chunkRequest{source: source, sentAt: f.now}
	if earlier, isFound := next.takeRequest(source); isFound {
		request = earlier // The answer can be to either.
	}
	next.requests, next.requestedAt = append(next.requests, request), f.now
	message := wire.FetchRequest{Start: next.start, End: next.end, TreeSize: f.target.Size}
	f.peers.send(source, wire.KindFetchRequest, message.Encode())
}

func (c *chunk) takeRequest(source *peer) (chunkRequest, bool) {
	index := slices.IndexFunc(c.requests, func(request chunkRequest) bool { return request.source == source })
	if index < 0 {
		return chunkRequest{}, false
	}
	request := c.requests[index]
	c.requests = slices.Delete(c.requests, index, index+1)
	return request, true
}

func (f *chainFetcher) getFetchTimeout(requested *chunk) time.Duration {
	var best time.Duration
	for _, other := range f.peers.others {
		expected := other.source.estimateResponseTime(requested.end - requested.start)
		if expected > 0 && (best == 0 || expected < best) {
			best = expected
		}
	}
	if best == 0 {
		byteCount := int64(requested.end-requested.start) * assumedEntryBytes
		rate := max(int64(f.peers.getLinkStatus(requested.source.name).DeliveryRate), minLinkRate)
		best = min(getAccrualTime(byteCount, rate), targetChunkTime) / 4
	}
	timeout := baseFetchTimeout + f.peers.latency.getDecisionTime()/2 + f.peers.getCongestionDelay() + 4*best
	return timeout << min(max(0, requested.timeoutCount-1), maxFetchTimeoutExponent)
}

// listSources returns the connected companies that signed the target or claim to have it.
func (f *chainFetcher) listSources() []*peer {
	return slices.DeleteFunc(slices.Clone(f.peers.others), func(other *peer) bool {
		hasTarget := other.report.epoch > f.peers.config.Epoch || other.report.AppliedSlot >= f.target.Slot ||
			slices.ContainsFunc(
				f.target.Shares,
				func(share ledger.Share) bool { return share.MemberIndex == other.index },
			)
		return !hasTarget || !other.isConnected || f.now < other.source.falseUntil
	})
}

// selectSource returns the source with the fewest failures and then the shortest
// expected wait, or nil if all that qualify are occupied.
func (f *chainFetcher) selectSource() *peer {
	sources, fewestFailures := f.listSources(), math.MaxInt
	for _, candidate := range sources {
		fewestFailures = min(fewestFailures, candidate.source.failureCount)
	}
	var best *peer
	var bestWait time.Duration
	for _, candidate := range sources {
		rating, chunkCount := &candidate.source, 0
		for _, requested := range f.chunks {
			if requested.source == candidate {
				chunkCount++
			}
		}
		if chunkCount == maxChunksPerSource || !f.pollDeadline(rating.busyUntil) ||
			rating.failureCount > fewestFailures && f.now < rating.slowUntil {
			continue
		}
		wait := (rating.responseTime + time.Millisecond) * time.Duration(1+chunkCount)
		if best == nil ||
			cmp.Or(cmp.Compare(rating.failureCount, best.source.failureCount), cmp.Compare(wait, bestWait)) < 0 {
			best, bestWait = candidate, wait
		}
	}
	return best
}

func (f *chainFetcher) receiveResponse(sender *peer, body []byte) error {
	response, err := wire.DecodeFetchResponse(body)
	if err != nil {
		return err
	}
	position := slices.IndexFunc(f.chunks, func(requested *chunk) bool { return requested.start == response.Start })
	if position < 0 || response.TreeSize != f.target.Size {
		return nil
	}
	answered := f.chunks[position]
	request, isRequested := answered.takeRequest(sender)
	if !isRequested {
		return nil
	}
	if answered.source == sender {
		answered.source = nil
	}
	if len(response.Entries) == 0 {
		sender.source.busyUntil = f.now + busySourceDelay
		if f.peers.self < 0 { // A removed participant is refused until its readmission.
			sender.source.busyUntil += min(time.Duration(sender.source.failureCount)*busySourceDelay, slowSourceDelay)
		}
		sender.source.failureCount++
		return nil
	}
	// The response to a participant has a lower limit, and ends at the slot of its removal.
	byteCount, isShort := countEntryBytes(response), answered.start+uint64(len(response.Entries)) < answered.end
	mayBeShort := byteCount >= wire.FullFetchBytes || f.peers.self < 0
	if err := checkResponse(response, answered.end, f.target.Checkpoint, mayBeShort); err != nil {
		sender.source.falseUntil = f.now + falseSourceDelay
		return err
	}
	sender.source.responseTime, sender.source.failureCount = max(1, f.now-request.sentAt), 0
	sender.source.adjustChunkSize(len(response.Entries), f.peers.getLinkStatus(sender.name))
	if isShort && byteCount < wire.FullParticipantFetchBytes {
		sender.source.failureCount, sender.source.slowUntil = 1, f.now+slowSourceDelay
	}
	if end := answered.start + uint64(len(response.Entries)); end < answered.end {
		f.chunks = slices.Insert(f.chunks, position+1, &chunk{start: end, end: answered.end})
	}
	*answered = chunk{start: answered.start, entries: response.Entries, proof: response.Proof}
	return nil
}

func countEntryBytes(response wire.FetchResponse) (byteCount int) {
	for _, entry := range response.Entries {
		byteCount += len(entry)
	}
	return byteCount
}

// checkResponse returns nil if response holds all entries up to end, or fewer if
// mayBeShort, and they are in the tree of target.
func checkResponse(response wire.FetchResponse, end uint64, target ledger.Checkpoint, mayBeShort bool) error {
	count, expected := uint64(len(response.Entries)), end-response.Start
	if count > expected || count < expected && !mayBeShort {
		return fmt.Errorf("fetch response has %d entries, expected %d", count, expected)
	}
	return chain.VerifyRange(response.Start, response.Entries, response.Proof, target.Size, target.Root)
}

// rebuildBlocks passes the verified chunks to the weaver, in order.
func (f *chainFetcher) rebuildBlocks() error {
	for len(f.chunks) > 0 && f.chunks[0].entries != nil && f.weaver.queueCost < maxFetchedCost {
		tree := chain.NewTreeBeforeRange(f.chunks[0].start, f.chunks[0].proof)
		for offset, entry := range f.chunks[0].entries {
			block, err := f.rebuilder.addEntry(entry)
			if err != nil {
				return fmt.Errorf("certified shared entry %d: %w", f.chunks[0].start+uint64(offset), err)
			}
			if block == nil || f.rebuilder.slot <= f.weaver.decidedSlot {
				continue
			}
			weave := agentlog.Weave{Block: global.Block{Slot: f.rebuilder.slot, Data: block.Encode()}}
			// A company that catches up gets no certificate before its target. The root of each chunk's first slot
			// verifies the slots that a node executed before the fetch, or before its restart.
			isFirstSlot := tree.GetSize() == f.chunks[0].start
			if isFirstSlot || callsCustomContract(f.peers.config, block) {
				for _, missing := range f.chunks[0].entries[tree.GetSize()-f.chunks[0].start : offset+1] {
					tree.Append(missing)
				}
				weave.SetCertifiedRoot(tree.GetRoot())
			}
			f.weaver.addDecision(decision{Weave: weave, fetched: block})
		}
		f.chunks = slices.Delete(f.chunks, 0, 1)
	}
	return nil
}

func callsCustomContract(config *consortium.Config, block *ledger.Block) bool {
	isCommitmentCustom := !config.HasRuleVersion(consortium.RuleVersion2)
	for index := range block.Batches {
		for reader := codec.NewReader(block.Batches[index].Body); reader.Len() > 0; {
			name, _ := ledger.ReadTransaction(reader)
			if !consortium.IsBuiltInContract(string(name)) || isCommitmentCustom && string(name) == "commitment" {
				return true
			}
		}
	}
	return false
}
