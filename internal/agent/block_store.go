package agent

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// MaxBlockBytes limits the sum of getBatchSize over a valid block, apart from ledger.GetEncryptionAllowance. It
	// leaves room for the largest batch.
	MaxBlockBytes = ledger.MaxBatchBytes + 512<<10
	// minBatchSize and minTransactionSize bound the batches and transactions of a block.
	minBatchSize       = 512
	minTransactionSize = 32
	// retainedSlotCount is how many certified slots keep their blocks, for members that are slightly behind.
	retainedSlotCount = Window / 4
	// maxOfferedOutlineCount limits one member's outlines that wait for their proposals.
	maxOfferedOutlineCount = Window
	// maxAwaitedBatchCount limits the missing batches in the outlines of one member.
	maxAwaitedBatchCount = 2 * ledger.MaxBlockBatchCount
)

func getBlockLimit(config *consortium.Config) int {
	return MaxBlockBytes + ledger.GetEncryptionAllowance(config)
}

// getBatchSize returns what a batch counts for in MaxBlockBytes, which is at least its size.
func getBatchSize(batch *ledger.Batch) int {
	return max(minBatchSize, batchHeaderBytes+batch.GetContentBytes(), minTransactionSize*batch.TransactionCount)
}

// heldBlock is a valid block.
type heldBlock struct {
	global.Block
	time    int64
	batches []*pooledBatch
	// requestedAt is when the company first saw a proposal of the block.
	requestedAt time.Duration
	isStored    bool
}

func newHeldBlock(now time.Duration, slot uint64, blockTime int64, batches []*pooledBatch) *heldBlock {
	block := ledger.Block{Time: blockTime, Batches: make([]ledger.Batch, len(batches))}
	for index, batch := range batches {
		block.Batches[index] = batch.Batch
	}
	return &heldBlock{Block: global.NewBlock(slot, block.Encode()), time: blockTime, batches: batches, requestedAt: now}
}

func (b *heldBlock) encodeOutline(config *consortium.Config) []byte {
	outline := wire.Outline{Block: b.GetID(), Time: b.time, Batches: make([]wire.BatchReference, len(b.batches))}
	for index, batch := range b.batches {
		outline.Batches[index] = batch.reference
	}
	return outline.Encode(config)
}

// missingBlock is a block that the engine has requested.
type missingBlock struct {
	id          global.BlockID
	requestedAt time.Duration
	// holder is the member that the engine named last.
	holder int
	// partials holds at most one block for each member in sources. An outline is verified only by completing it.
	partials []*partialBlock
	sources  memberSet
	// retryAt is when the outline is requested, for the time after requestCount.
	retryAt      time.Duration
	requestCount int
}

// partialBlock is an outline that waits for missingCount of its batches.
type partialBlock struct {
	wire.Outline
	source       *peer
	batches      []*pooledBatch
	missingCount int
}

// batchPosition is an element of a partial block's batches.
type batchPosition struct {
	block *partialBlock
	index int
}

// blockStore holds the blocks of the open slots, and rebuilds them from outlines and batches.
type blockStore struct {
	*clock
	peers *peerGroup
	pool  *batchPool

	held    map[global.BlockID]*heldBlock
	missing []*missingBlock
	// pinned holds the batches of the held blocks, which the pool may lack, with the highest slot that has each.
	pinned map[wire.BatchReference]pinnedBatch
	// awaited holds the missing batches of the partial blocks, and awaitedCounts their number by source.
	awaited       map[wire.BatchReference][]batchPosition
	awaitedCounts []int
	// offered holds, by member index, the outlines that the engine has not requested.
	offered [][]wire.Outline
	// The engine needs no block up to settledSlot.
	settledSlot uint64

	// completedSlots and newlyAwaited collect the work for the engine and the batch fetcher.
	completedSlots []uint64
	newlyAwaited   []wire.BatchReference
}

type pinnedBatch struct {
	*pooledBatch
	slot uint64
}

func newBlockStore(peers *peerGroup, pool *batchPool) *blockStore {
	return &blockStore{
		clock: peers.clock, peers: peers, pool: pool,
		held: map[global.BlockID]*heldBlock{}, pinned: map[wire.BatchReference]pinnedBatch{},
		awaited: map[wire.BatchReference][]batchPosition{}, awaitedCounts: make([]int, len(peers.members)),
		offered: make([][]wire.Outline, len(peers.members)),
	}
}

// findBlock returns nil unless the block is held. The gap block always is.
func (s *blockStore) findBlock(id global.BlockID) *heldBlock {
	if id.Digest == global.GapDigest {
		return &heldBlock{Block: global.Block{Slot: id.Slot, Digest: id.Digest}}
	}
	return s.held[id]
}

// findBatch returns nil unless the pool or a block holds the batch.
func (s *blockStore) findBatch(reference wire.BatchReference) *pooledBatch {
	if batch := s.pool.findBatch(reference); batch.isHeld() {
		return batch
	}
	return s.pinned[reference].pooledBatch
}

func (s *blockStore) findMissing(id global.BlockID) *missingBlock {
	if index := slices.IndexFunc(s.missing, func(block *missingBlock) bool { return block.id == id }); index >= 0 {
		return s.missing[index]
	}
	return nil
}

func (s *blockStore) addBlock(block *heldBlock) {
	if s.held[block.GetID()] == nil {
		s.held[block.GetID()] = block
		s.pinBatches(block)
	}
}

func (s *blockStore) pinBatches(block *heldBlock) {
	for _, batch := range block.batches {
		s.pinned[batch.reference] = pinnedBatch{batch, max(block.Slot, s.pinned[batch.reference].slot)}
	}
}

// requestBlock implements global.Host.RequestBlock.
func (s *blockStore) requestBlock(id global.BlockID, holder int) bool {
	if s.held[id] != nil || id.Slot <= s.settledSlot {
		return s.held[id] != nil
	}
	if block := s.findMissing(id); block != nil {
		block.holder = holder
		return false
	}
	block := &missingBlock{id: id, requestedAt: s.now, holder: holder, retryAt: s.now + pollInterval}
	s.missing = append(s.missing, block)
	for member, outlines := range s.offered {
		index := slices.IndexFunc(outlines, func(outline wire.Outline) bool { return outline.Block == id })
		if index >= 0 && s.held[id] == nil {
			s.addOutline(block, s.peers.members[member], outlines[index])
			s.offered[member] = slices.Delete(outlines, index, index+1)
		}
	}
	return s.held[id] != nil
}

func (s *blockStore) receiveOutline(sender *peer, body []byte) error {
	outline, err := wire.DecodeOutline(s.peers.config, body)
	if err != nil || s.held[outline.Block] != nil || outline.Block.Slot <= s.settledSlot {
		return err
	}
	byteCount := 0
	for _, reference := range outline.Batches {
		byteCount += reference.BodyBytes
	}
	if limit := getBlockLimit(s.peers.config); byteCount > limit {
		return fmt.Errorf("outline names %d bytes, limit %d", byteCount, limit)
	}
	if block := s.findMissing(outline.Block); block != nil {
		s.addOutline(block, sender, outline)
		return nil
	}
	offered := s.offered[sender.index]
	s.offered[sender.index] = append(slices.Delete(offered, 0, max(0, len(offered)+1-maxOfferedOutlineCount)), outline)
	return nil
}

func (s *blockStore) addOutline(block *missingBlock, source *peer, outline wire.Outline) {
	if block.sources.contains(source.index) || s.awaitedCounts[source.index] > maxAwaitedBatchCount {
		return
	}
	partial := &partialBlock{Outline: outline, source: source, batches: make([]*pooledBatch, len(outline.Batches))}
	block.sources.add(source.index)
	block.partials = append(block.partials, partial)
	// Other members' outlines are needed only if this one is false.
	block.retryAt = max(block.retryAt, s.now+2*getFetchTimeout(s.peers.latency.roundTrip, block.requestCount))
	for index, reference := range outline.Batches {
		partial.batches[index] = s.findBatch(reference)
		if partial.batches[index] == nil {
			partial.missingCount++
			s.awaited[reference] = append(s.awaited[reference], batchPosition{partial, index})
			s.newlyAwaited = append(s.newlyAwaited, reference)
		}
	}
	s.awaitedCounts[source.index] += partial.missingCount
	s.completeBlock(partial)
}

// supplyBatch passes a batch that has arrived to the partial blocks that wait for it.
func (s *blockStore) supplyBatch(batch *pooledBatch) {
	positions := s.awaited[batch.reference]
	delete(s.awaited, batch.reference)
	var completed []*partialBlock
	for _, position := range positions {
		position.block.batches[position.index] = batch
		position.block.missingCount--
		s.awaitedCounts[position.block.source.index]--
		if position.block.missingCount == 0 {
			completed = append(completed, position.block)
		}
	}
	for _, partial := range completed {
		s.completeBlock(partial)
	}
}

// completeBlock verifies a partial block that has all its batches.
func (s *blockStore) completeBlock(partial *partialBlock) {
	missing := s.findMissing(partial.Block)
	if partial.missingCount > 0 || missing == nil {
		return
	}
	block, err := partial.buildBlock(missing.requestedAt, getBlockLimit(s.peers.config))
	if err != nil {
		missing.partials = slices.DeleteFunc(
			missing.partials,
			func(other *partialBlock) bool { return other == partial },
		)
		s.peers.suspend(partial.source, fmt.Errorf("outline of slot %d: %w", partial.Block.Slot, err))
		return
	}
	s.addBlock(block)
	s.removeMissing(func(other *missingBlock) bool { return other == missing })
	s.completedSlots = append(s.completedSlots, block.Slot)
}

// buildBlock checks the size and the digest, but no batch number: apply skips a batch that is not its origin's next.
func (p *partialBlock) buildBlock(requestedAt time.Duration, limitBytes int) (*heldBlock, error) {
	size := 0
	for _, batch := range p.batches {
		size += getBatchSize(&batch.Batch)
	}
	if size > limitBytes {
		return nil, fmt.Errorf("the batches count for %d bytes, limit %d", size, limitBytes)
	}
	block := newHeldBlock(requestedAt, p.Block.Slot, p.Time, p.batches)
	if block.Digest != p.Block.Digest {
		return nil, errors.New("the block does not match its digest")
	}
	return block, nil
}

func (s *blockStore) removeMissing(shouldRemove func(*missingBlock) bool) {
	for _, block := range s.missing {
		if shouldRemove(block) {
			for _, partial := range block.partials {
				s.removePartial(partial)
			}
		}
	}
	s.missing = slices.DeleteFunc(s.missing, shouldRemove)
}

func (s *blockStore) removePartial(partial *partialBlock) {
	s.awaitedCounts[partial.source.index] -= partial.missingCount
	// An outline may repeat a reference, whose positions are all removed at its first occurrence.
	isRemoved := map[wire.BatchReference]bool{}
	for index, reference := range partial.Batches {
		if partial.batches[index] != nil || isRemoved[reference] {
			continue
		}
		isRemoved[reference] = true
		s.awaited[reference] = slices.DeleteFunc(s.awaited[reference], func(position batchPosition) bool {
			return position.block == partial
		})
		if len(s.awaited[reference]) == 0 {
			delete(s.awaited, reference)
		}
	}
}

// requestOutlines asks for the outline of each overdue block: first its holder, and then every member.
// nextSlot is the first slot whose block the company has not accepted.
func (s *blockStore) requestOutlines(nextSlot uint64) {
	congestionDelay := s.peers.getCongestionDelay()
	for _, block := range s.missing {
		retryAt := block.retryAt
		if len(block.partials) > 0 && congestionDelay > 0 && block.id.Slot != nextSlot {
			continue // Its batches are late for a known reason.
		}
		if len(block.partials)+block.requestCount > 0 {
			retryAt += congestionDelay
		}
		if !s.pollDeadline(retryAt) {
			continue
		}
		for _, other := range s.peers.others {
			if !block.sources.contains(other.index) && (block.requestCount > 0 || other.index == block.holder) {
				s.peers.send(other, wire.KindOutlineRequest, wire.EncodeBlockID(block.id))
			}
		}
		block.retryAt = s.now + getFetchTimeout(s.peers.latency.roundTrip, block.requestCount)
		block.requestCount++
		s.scheduleStep(block.retryAt)
	}
}

func (s *blockStore) receiveOutlineRequest(sender *peer, body []byte) error {
	id, err := wire.DecodeBlockID(body)
	block := s.held[id]
	if err == nil && block != nil && sender.serving.takeBudget(s.now, len(block.batches)) {
		s.peers.send(sender, wire.KindOutline, block.encodeOutline(s.peers.config))
	}
	return err
}

// isAwaitingAvailableBatches reports whether a block of slot lacks only batches that n - 2f members hold. Such a
// delay is due to the company's own links.
func (s *blockStore) isAwaitingAvailableBatches(slot uint64) bool {
	lacksOnlyAvailable := func(partial *partialBlock) bool {
		for index, reference := range partial.Batches {
			if partial.batches[index] == nil && !s.pool.findBatch(reference).hasReached(heldByMost) {
				return false
			}
		}
		return true
	}
	return slices.ContainsFunc(s.missing, func(block *missingBlock) bool {
		return block.id.Slot == slot && slices.ContainsFunc(block.partials, lacksOnlyAvailable)
	})
}

// markSettled releases what the slots up to slot, which are certified, no longer need.
func (s *blockStore) markSettled(slot uint64) {
	if slot <= s.settledSlot {
		return
	}
	s.settledSlot = slot
	s.removeMissing(func(block *missingBlock) bool { return block.id.Slot <= slot })
	retainedCount := uint64(retainedSlotCount)
	if s.peers.areManyCongested() {
		retainedCount = Window
	}
	for id, block := range s.held {
		if id.Slot+retainedCount > slot {
			continue
		}
		delete(s.held, id)
		for _, batch := range block.batches {
			if s.pinned[batch.reference].slot+retainedCount <= slot {
				delete(s.pinned, batch.reference)
			}
		}
	}
}

// releaseUnstored drops the blocks that the engine has requested but not stored, except those that isKept accepts.
func (s *blockStore) releaseUnstored(isKept func(global.BlockID) bool) {
	s.removeMissing(func(block *missingBlock) bool { return !isKept(block.id) })
	maps.DeleteFunc(s.held, func(id global.BlockID, block *heldBlock) bool { return !block.isStored && !isKept(id) })
	clear(s.pinned)
	for _, id := range slices.SortedFunc(maps.Keys(s.held), compareBlockIDs) {
		s.pinBatches(s.held[id])
	}
}

func compareBlockIDs(a, b global.BlockID) int {
	return cmp.Or(cmp.Compare(a.Slot, b.Slot), slices.Compare(a.Digest[:], b.Digest[:]))
}

// markUnrelayed lets each batch be relayed to member again.
func (s *blockStore) markUnrelayed(member int) {
	for _, batch := range s.pinned {
		batch.relayedTo.remove(member)
	}
	s.pool.markUnrelayed(member)
}

func (s *blockStore) resendOutlineRequests(member int) {
	for _, block := range s.missing {
		if !block.sources.contains(member) {
			s.peers.send(s.peers.members[member], wire.KindOutlineRequest, wire.EncodeBlockID(block.id))
		}
	}
}
