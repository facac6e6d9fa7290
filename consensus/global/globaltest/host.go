package globaltest

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/nerova-freight/ledger/consensus/global"
)

// HoldBlock gives the node's host a block, which other nodes can then fetch.
func (n *Node) HoldBlock(block global.Block) {
	n.cluster.proposed[block.Digest] = block.Data
	if !n.isHolding(block.GetID()) {
		n.blocks[block.GetID()] = false
	}
}

func (n *Node) isHolding(block global.BlockID) bool {
	_, isHeld := n.blocks[block]
	return isHeld
}

func (n *Node) requireHeld(block global.BlockID) {
	if block.Digest != global.GapDigest && !n.isHolding(block) {
		n.cluster.t.Fatalf("member %d uses a block of slot %d that its host does not hold", n.Member, block.Slot)
	}
}

// RequestBlock implements global.Host.
func (n *Node) RequestBlock(block global.BlockID, holder int) bool {
	c := n.cluster
	if block.Digest == global.GapDigest || holder < 0 || holder >= c.options.MemberCount {
		c.t.Fatalf("member %d requests a gap block, or names the holder %d", n.Member, holder)
	}
	return n.isHolding(block) || !c.DelaysBlocks && n.fetchBlock(block) || n.awaitBlock(block)
}

// awaitBlock notes that FetchBlocks must recheck block, and returns false.
func (n *Node) awaitBlock(block global.BlockID) bool {
	if !slices.Contains(n.awaited, block) {
		n.awaited = append(n.awaited, block)
	}
	return false
}

// fetchBlock copies a valid block from a running node, and reports whether there was one.
func (n *Node) fetchBlock(block global.BlockID) bool {
	isServed := slices.ContainsFunc(n.cluster.Nodes, func(holder *Node) bool {
		return holder.Engine != nil && !holder.WithholdsBlocks && holder.isHolding(block)
	})
	if !n.IsFaulty && (!isServed || len(n.cluster.proposed[block.Digest]) != blockBytes) {
		return false
	}
	n.blocks[block] = false
	return true
}

// FetchBlocks completes the requests for blocks that can be served, and ends DefersBlocks. It does not persist
// the result.
func (n *Node) FetchBlocks() {
	if n.Engine == nil {
		return
	}
	awaited := n.awaited
	n.awaited, n.DefersBlocks = nil, false
	for _, block := range awaited {
		if n.isHolding(block) || n.fetchBlock(block) || n.awaitBlock(block) {
			n.Engine.RecheckSlot(block.Slot)
		}
	}
}

// AdmitBlock implements global.Host.
func (n *Node) AdmitBlock(block global.BlockID) bool {
	n.requireHeld(block)
	return !n.DefersBlocks || n.awaitBlock(block)
}

// CompareTime implements global.Host.
func (n *Node) CompareTime(block global.BlockID) global.Timeliness {
	n.requireHeld(block)
	if n.IsFaulty {
		return global.Timely
	}
	return compareTime(n.cluster.proposed[block.Digest], n.cluster.Now+n.ClockOffset)
}

func compareTime(data []byte, now int64) global.Timeliness {
	switch time := int64(binary.BigEndian.Uint64(data)); {
	case time > now+ClockTolerance:
		return global.TooNew
	case time < now-ClockTolerance:
		return global.TooOld
	}
	return global.Timely
}

// CheckCertificate implements global.Host. A proof is its slot number, and is
// valid if that slot can be certified.
func (n *Node) CheckCertificate(proof []byte) (uint64, error) {
	if len(proof) != 8 || binary.BigEndian.Uint64(proof) > n.cluster.GetCertifiableSlot() {
		return 0, errors.New("proof is not a certificate")
	}
	return binary.BigEndian.Uint64(proof), nil
}
