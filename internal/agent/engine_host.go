package agent

import (
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// ClockTolerance is how far a block's time may be from a voter's clock.
	ClockTolerance = 10 * time.Second
	// maxCachedProofCount limits the cache of verified certificates, which
	// saves checking the same one in each report of a view change.
	maxCachedProofCount = 32
)

// engineHost implements global.Host.
type engineHost struct {
	keyring        *consortium.Keyring
	blocks         *blockStore
	admission      blockAdmission
	monitor        *proposerMonitor
	getWallTime    func() time.Time
	getTimeFloor   func(wallTime time.Time) int64
	verifiedProofs map[string]uint64
	// futureBlockSlot is the highest slot of a block that was TooNew.
	futureBlockSlot uint64
	// recentRequests holds the blocks that the engine has requested since its last output.
	recentRequests []global.BlockID
}

func (h *engineHost) RequestBlock(id global.BlockID, holder int) bool {
	if !slices.Contains(h.recentRequests, id) {
		h.recentRequests = append(h.recentRequests, id)
	}
	return h.blocks.requestBlock(id, holder)
}

// CompareTime does not count against a block the time that slow links and disks have added to its age,
// up to the time for which the company would wait for its batches.
func (h *engineHost) CompareTime(id global.BlockID) global.Timeliness {
	block, now := h.blocks.findBlock(id), h.getWallTime()
	transferTime := min(h.blocks.now-block.requestedAt, transferTimeoutCount*h.monitor.getTimeout())
	maxAge := ClockTolerance + h.monitor.getExcessDelay() + transferTime
	switch {
	case block.time < h.getTimeFloor(now):
		return global.Backdated
	case block.time < now.Add(-maxAge).UnixMilli():
		return global.TooOld
	case block.time > now.Add(ClockTolerance).UnixMilli():
		h.futureBlockSlot = max(h.futureBlockSlot, id.Slot)
		return global.TooNew
	}
	return global.Timely
}

func (h *engineHost) AdmitBlock(id global.BlockID) bool {
	return h.admission.admitBlock(h.blocks.findBlock(id))
}

// ShouldSkipProposer implements global.ProposerFilter.
func (h *engineHost) ShouldSkipProposer(member int) bool { return h.monitor.shouldSkipProposer(member) }

func (h *engineHost) CheckCertificate(proof []byte) (uint64, error) {
	if slot, found := h.verifiedProofs[string(proof)]; found {
		return slot, nil
	}
	certificate, err := ledger.DecodeCertificate(proof)
	if err == nil {
		err = certificate.Verify(h.keyring)
	}
	if err != nil {
		return 0, err
	}
	if h.verifiedProofs == nil || len(h.verifiedProofs) == maxCachedProofCount {
		h.verifiedProofs = map[string]uint64{}
	}
	h.verifiedProofs[string(proof)] = certificate.Slot
	return certificate.Slot, nil
}

func convertCertificate(certificate ledger.Certificate) global.Certificate {
	return global.Certificate{Slot: certificate.Slot, Proof: ledger.AppendCertificate(nil, certificate)}
}

// takeChangedSlots returns the slots for which an answer to the engine has changed. It needs none up to acceptedSlot.
func (h *engineHost) takeChangedSlots(acceptedSlot uint64) []uint64 {
	slots := slices.Concat(h.blocks.completedSlots, h.admission.takeAdmittedSlots(acceptedSlot))
	h.blocks.completedSlots = h.blocks.completedSlots[:0]
	return slots
}

func (h *engineHost) getHeldBlock(id global.BlockID) (*heldBlock, error) {
	if block := h.blocks.findBlock(id); block != nil {
		return block, nil
	}
	return nil, fmt.Errorf(
		"global engine outputs block %x for slot %d, which its host does not hold",
		id.Digest,
		id.Slot,
	)
}

// takeUnstored returns the blocks among ids that the company log lacks, and marks them as stored.
func (h *engineHost) takeUnstored(ids []global.BlockID) ([]global.Block, error) {
	var blocks []global.Block
	for _, id := range ids {
		block, err := h.getHeldBlock(id)
		if err != nil {
			return nil, err
		}
		if !block.isStored && id.Digest != global.GapDigest {
			block.isStored = true
			blocks = append(blocks, block.Block)
		}
	}
	return blocks, nil
}

// handleReplacement releases the replaced proposer's blocks. Recent requests may be for its successor's.
func (h *engineHost) handleReplacement(replacementCount uint64) {
	h.blocks.releaseUnstored(func(id global.BlockID) bool { return slices.Contains(h.recentRequests, id) })
	h.admission.handleReplacement(replacementCount)
	for _, id := range h.recentRequests {
		h.blocks.completedSlots = append(h.blocks.completedSlots, id.Slot)
	}
}
