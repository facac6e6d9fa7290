package agent

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// fetchDelay lets a decision that is merely late arrive before it is fetched.
	fetchDelay = 20 * time.Millisecond
	// maxChunkCount limits the chunks that are requested or wait for an earlier one.
	maxChunkCount      = 12
	maxChunksPerSource = 2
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
	responseTime time.Duration
	// failureCount counts its timeouts and refusals since then.
	failureCount                     int
	busyUntil, slowUntil, falseUntil time.Duration
}

// chunk is a range of entries to fetch.
type chunk struct {
	start, end uint64
	// source is the company that is expected to answer, or nil.
	source *peer
	// requests holds every unanswered request; a late answer still counts.
	requests     []chunkRequest
	timeoutCount int
	// entries is nil until a response has verified.
	entries [][]byte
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

// fetchMissingSlots advances the fetch. The engine votes on no slot up to windowSlot.
func (f *chainFetcher) fetchMissingSlots(windowSlot uint64) error {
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
	if f.target.Slot == 0 && !f.selectTarget(windowSlot) {
		return nil
	}
	for len(f.chunks) < maxChunkCount && f.nextIndex < f.target.Size {
		end := min(f.nextIndex+wire.MaxFetchEntryCount, f.target.Size)
		f.chunks, f.nextIndex = append(f.chunks, &chunk{start: f.nextIndex, end: end}), end
	}
	for _, next := range f.chunks {
		if next.entries == nil {
			f.requestChunk(next)
		}
	}
	return nil
}

// selectTarget starts a fetch if others have applied a slot that the engine has
// not decided in time, and reports whether it did.
func (f *chainFetcher) selectTarget(windowSlot uint64) bool {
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
	if windowSlot <= decidedSlot && !f.pollDeadline(f.gapAt+fetchDelay+f.peers.latency.getDecisionTime()/4) {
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
func (f *chainFetcher) requestChunk(next *chunk) {
	if next.source != nil {
		sentAt := next.requests[len(next.requests)-1].sentAt
		if next.source.isConnected && !f.pollDeadline(sentAt+f.getFetchTimeout(next)) {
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
	if next.timeoutCount > 0 {
		// Among f + 1 sources one is honest, so Byzantine companies cannot add a second timeout.
		alternateSources := slices.DeleteFunc(
			f.listSources(),
			func(alternate *peer) bool { return alternate == next.source },
		)
		slices.SortStableFunc(
			alternateSources,
			func(a, b *peer) int { return cmp.Compare(a.source.failureCount, b.source.failureCount) },
		)
		for _, alternate := range alternateSources[:min(len(alternateSources), f.peers.config.FaultCount)] {
			f.sendFetchRequest(next, alternate)
		}
	}
	f.sendFetchRequest(next, next.source)
	f.scheduleStep(f.now + f.getFetchTimeout(next))
}

func (f *chainFetcher) sendFetchRequest(next *chunk, source *peer) {
	next.requests = slices.DeleteFunc(
		next.requests,
		func(request chunkRequest) bool { return request.source == source },
	)
	next.requests = append(next.requests, chunkRequest{source, f.now})
	f.peers.send(
		source,
		wire.KindFetchRequest,
		wire.FetchRequest{Start: next.start, End: next.end, TreeSize: f.target.Size}.Encode(),
	)
}

func (f *chainFetcher) getFetchTimeout(requested *chunk) time.Duration {
	var best time.Duration
	for _, other := range f.peers.others {
		if measured := other.source.responseTime; measured > 0 && (best == 0 || measured < best) {
			best = measured
		}
	}
	return (baseFetchTimeout + f.peers.latency.getDecisionTime()/2 + 4*best) << min(
		max(0, requested.timeoutCount-1),
		maxFetchTimeoutExponent,
	)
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
	requestIndex := slices.IndexFunc(
		answered.requests,
		func(request chunkRequest) bool { return request.source == sender },
	)
	if requestIndex < 0 {
		return nil
	}
	sentAt := answered.requests[requestIndex].sentAt
	answered.requests = slices.Delete(answered.requests, requestIndex, requestIndex+1)
	if answered.source == sender {
		answered.source = nil
	}
	if len(response.Entries) == 0 {
		sender.source.busyUntil = f.now + busySourceDelay
		sender.source.failureCount++
		return nil
	}
	if err := checkResponse(response, answered.end, f.target.Checkpoint); err != nil {
		sender.source.falseUntil = f.now + falseSourceDelay
		return err
	}
	sender.source.responseTime, sender.source.failureCount = max(1, f.now-sentAt), 0
	if end := answered.start + uint64(len(response.Entries)); end < answered.end {
		f.chunks = slices.Insert(f.chunks, position+1, &chunk{start: end, end: answered.end})
	}
	*answered = chunk{start: answered.start, entries: response.Entries}
	return nil
}

// checkResponse returns nil if response holds all entries up to end, or as many
// as fit, and they are in the tree of target.
func checkResponse(response wire.FetchResponse, end uint64, target ledger.Checkpoint) error {
	byteCount := 0
	for _, entry := range response.Entries {
		byteCount += len(entry)
	}
	if count, expected := uint64(
		len(response.Entries),
	), end-response.Start; count > expected ||
		count < expected && byteCount < wire.FullFetchBytes {
		return fmt.Errorf("fetch response has %d entries, expected %d", count, expected)
	}
	return chain.VerifyRange(response.Start, response.Entries, response.Proof, target.Size, target.Root)
}

// rebuildBlocks passes the verified chunks to the weaver, in order.
func (f *chainFetcher) rebuildBlocks() error {
	for len(f.chunks) > 0 && f.chunks[0].entries != nil && f.weaver.queueCost < maxFetchedCost {
		for offset, entry := range f.chunks[0].entries {
			block, err := f.rebuilder.addEntry(entry)
			if err != nil {
				return fmt.Errorf("certified shared entry %d: %w", f.chunks[0].start+uint64(offset), err)
			}
			if block != nil && f.rebuilder.slot > f.weaver.decidedSlot {
				// Apply reads the digest only to find a stored block.
				f.weaver.addDecision(
					decision{
						Weave:   agentlog.Weave{Block: global.Block{Slot: f.rebuilder.slot, Data: block.Encode()}},
						fetched: block,
					},
				)
			}
		}
		f.chunks = slices.Delete(f.chunks, 0, 1)
	}
	return nil
}
