package bft

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
)

var gapDigest = sha256.Sum256(nil)

// Slot is the state of one slot.
type Slot struct {
	number    uint64
	isDecided bool
	// blocks holds the valid blocks that a proposal or a claim names.
	blocks []*heldBlock
	Round
}

// Round is the part of a Slot that belongs to the current view.
type Round struct {
	// Votes holds the KindVote votes, and Commits the KindCommit votes.
	Votes   Tally
	Commits Tally
	// Lock is the proof that was stored with this member's commit vote.
	Lock []byte

	proposal          *heldBlock
	proposerSignature consortium.Signature
	// isRefused limits the verification of invalid proposals to one.
	isRefused bool
	hasVoted  bool
}

type heldBlock struct {
	global.Block
	isStored bool
}

// GetDigest returns the digest of the current view's proposal.
func (s *Slot) GetDigest() consortium.Hash { return s.proposal.Digest }

// GetProposerSignature returns the signature of the current view's proposal.
func (s *Slot) GetProposerSignature() consortium.Signature { return s.proposerSignature }

// HasVoted reports whether this member has voted for the current view's proposal.
func (s *Slot) HasVoted() bool { return s.hasVoted }

// findBlock returns nil unless the slot holds a block with digest. The gap
// block is always held.
func (s *Slot) findBlock(digest consortium.Hash) *heldBlock {
	for _, block := range s.blocks {
		if block.Digest == digest {
			return block
		}
	}
	if digest == gapDigest {
		return s.addBlock(global.Block{Slot: s.number, Digest: gapDigest})
	}
	return nil
}

func (s *Slot) addBlock(block global.Block) *heldBlock {
	held := &heldBlock{Block: block}
	s.blocks = append(s.blocks, held)
	return held
}

// getSlot returns the state of a slot, and creates it if necessary.
func (e *Engine) getSlot(number uint64) *Slot {
	slot := e.slots[number]
	if slot == nil {
		slot = &Slot{number: number}
		e.slots[number] = slot
	}
	return slot
}

// admitSlot returns the slot that a message of from is about, or nil if the
// message is obsolete or too far ahead to be kept.
func (e *Engine) admitSlot(from int, view, number uint64) *Slot {
	switch {
	case !e.admitView(from, view):
		return nil
	case number <= e.certified.Slot:
		return e.slots[number]
	case number > e.getWindowEnd()+e.window:
		if member := &e.members[from]; member.droppedSlot == 0 || number < member.droppedSlot {
			member.droppedSlot = number
		}
		return nil
	}
	return e.getSlot(number)
}

// admitView reports whether a message of from is about the current view.
func (e *Engine) admitView(from int, view uint64) bool {
	if view > e.view {
		e.members[from].hasDroppedView = true
	}
	return view == e.view
}

// holdBlock validates another member's block and adds it to slot.
func (e *Engine) holdBlock(slot *Slot, block global.Block) (*heldBlock, error) {
	if held := slot.findBlock(block.Digest); held != nil {
		return held, nil
	}
	if sha256.Sum256(block.Data) != block.Digest {
		return nil, fmt.Errorf("block of slot %d does not match its digest", block.Slot)
	}
	if err := e.host.CheckBlock(block.Data); err != nil {
		return nil, fmt.Errorf("block of slot %d is invalid: %w", block.Slot, err)
	}
	return slot.addBlock(block), nil
}

// CanPropose implements global.Engine.
func (e *Engine) CanPropose() bool {
	return e.isActive && e.isProposer() && e.getHighestSlot() < e.getWindowEnd()
}

// Propose implements global.Engine.
func (e *Engine) Propose(data []byte) error {
	switch {
	case len(data) == 0:
		return errors.New("proposed block is empty")
	case !e.CanPropose():
		return fmt.Errorf("member %d has no free slot to propose in, in view %d", e.self, e.view)
	}
	slot := e.getSlot(e.getHighestSlot() + 1)
	block := global.NewBlock(slot.number, data)
	held := slot.findBlock(block.Digest)
	if held == nil {
		held = slot.addBlock(block)
	}
	e.proposeBlock(slot, held)
	return nil
}

func (e *Engine) proposeBlock(slot *Slot, block *heldBlock) {
	slot.proposal = block
	e.voteForProposal(slot)
	e.protocol.AdvanceSlot(slot)
}

func (e *Engine) receiveProposal(from int, proposal Proposal) error {
	if from != e.GetProposer(proposal.View) {
		return fmt.Errorf("member %d is not the proposer of view %d", from, proposal.View)
	}
	slot := e.admitSlot(from, proposal.View, proposal.Block.Slot)
	if slot == nil || slot.isRefused {
		return nil
	}
	vote := Vote{
		Kind: KindVote, View: proposal.View, Slot: slot.number, Digest: proposal.Block.Digest,
		Signature: proposal.Signature, ProposerSignature: proposal.Signature,
	}
	if slot.proposal == nil {
		block, err := e.checkProposal(from, slot, proposal)
		if err != nil {
			slot.isRefused = true
			return err
		}
		slot.proposal, slot.proposerSignature = block, proposal.Signature
		e.addVerifiedVote(&slot.Votes, from, vote)
		for member := range e.members {
			e.compareWithProposal(slot, member)
		}
	} else if err := e.addVote(&slot.Votes, from, vote, signatureUnchecked); err != nil {
		return err
	}
	e.advanceSlot(slot)
	return nil
}

func (e *Engine) checkProposal(from int, slot *Slot, proposal Proposal) (*heldBlock, error) {
	if !e.keyring.Verify(from, proposal.GetStatement(e.getEpoch()), proposal.Signature) {
		return nil, fmt.Errorf("proposal for slot %d has an invalid signature", slot.number)
	}
	return e.holdBlock(slot, proposal.Block)
}

// compareWithProposal accuses the proposer if member voted for another
// proposal than the one that this engine received.
func (e *Engine) compareWithProposal(slot *Slot, member int) {
	if entry := slot.Votes.getEntry(member); entry != nil && slot.proposal != nil && entry.Digest != slot.proposal.Digest {
		proposer := e.GetProposer(e.view)
		e.accuseMember(proposer, slot.Votes.getEntry(proposer), entry.Digest, entry.ProposerSignature)
	}
}

func (e *Engine) receiveVote(from int, vote Vote) error {
	if vote.Kind == KindEndorsement {
		return e.receiveEndorsement(from, vote)
	}
	if vote.Kind == KindVote && from == e.GetProposer(vote.View) {
		return fmt.Errorf("proposer of view %d sent a vote without a block", vote.View)
	}
	slot := e.admitSlot(from, vote.View, vote.Slot)
	if slot == nil {
		return nil
	}
	tally := &slot.Commits
	if vote.Kind == KindVote {
		tally = &slot.Votes
	}
	isFirst := tally.getEntry(from) == nil
	if err := e.addVote(tally, from, vote, signatureUnchecked); err != nil || !isFirst {
		return err
	}
	if vote.Kind == KindVote {
		e.compareWithProposal(slot, from)
	}
	e.advanceSlot(slot)
	return nil
}

func (e *Engine) advanceSlot(slot *Slot) {
	if slot.proposal == nil {
		return
	}
	if !slot.hasVoted && e.CanVote(slot) && e.isProposalAcceptable(slot) {
		e.voteForProposal(slot)
	}
	e.protocol.AdvanceSlot(slot)
}

// CanVote reports whether this member may cast a vote in slot now.
func (e *Engine) CanVote(slot *Slot) bool {
	return e.isVoter() && e.isActive && slot.number > e.certified.Slot && slot.number <= e.getWindowEnd()
}

// isProposalAcceptable checks a proposal against the view's selection and the
// local clock.
func (e *Engine) isProposalAcceptable(slot *Slot) bool {
	proposal := slot.proposal
	choice, isSelected := e.selection.GetChoice(slot.number)
	switch {
	case isSelected && choice.Digest != proposal.Digest:
		return false
	case isSelected && (choice.IsTimeProved || proposal.Digest == gapDigest):
		return true
	case slot.number <= e.selection.CertifiedSlot || proposal.Digest == gapDigest:
		return false
	case slot.Votes.CountVotes(proposal.Digest) >= e.quorum-e.keyring.Config.FaultCount:
		// n - 2f votes include an honest one, so the local clock is overruled.
		return true
	}
	timeliness := e.host.CompareTime(proposal.Data)
	return timeliness == global.Timely || (isSelected && timeliness == global.TooOld)
}

// voteForProposal casts this member's KindVote; the proposer's is the proposal.
func (e *Engine) voteForProposal(slot *Slot) {
	vote := e.castVote(&slot.Votes, Vote{
		Kind: KindVote, Slot: slot.number, Digest: slot.proposal.Digest, ProposerSignature: slot.proposerSignature,
	})
	if e.isProposer() {
		slot.proposerSignature, vote.ProposerSignature = vote.Signature, vote.Signature
	}
	slot.hasVoted = true
	e.highestSlot = max(e.highestSlot, slot.number)
	if slot.number > e.durableSlot+e.window {
		e.writeCertificate()
	}
	e.storeBlock(slot.proposal)
	e.writeVote(keyVote, vote, nil)
	e.sendVote(global.Broadcast, slot)
}

func (e *Engine) sendVote(to int, slot *Slot) {
	if e.isProposer() {
		e.sendMessage(to, Proposal{View: e.view, Block: slot.proposal.Block, Signature: slot.proposerSignature})
	} else {
		e.sendMessage(to, slot.Votes.getEntry(e.self).Vote)
	}
}

// Commit casts this member's KindCommit for the slot's proposal and stores lock
// with it. The caller checks CanVote and HasVoted, and calls it once in a view.
func (e *Engine) Commit(slot *Slot, lock []byte) {
	vote := e.castVote(&slot.Commits, Vote{Kind: KindCommit, Slot: slot.number, Digest: slot.proposal.Digest})
	slot.Lock = lock
	e.writeVote(keyCommit, vote, lock)
	e.sendMessage(global.Broadcast, vote)
}

// Decide outputs the slot's proposal, unless the slot is decided already.
func (e *Engine) Decide(slot *Slot) {
	if slot.isDecided {
		return
	}
	slot.isDecided = true
	if slot.number > e.certified.Slot {
		e.storeBlock(slot.proposal)
	}
	e.output.Decisions = append(e.output.Decisions, slot.proposal.Block)
}
