package bft

import (
	"errors"
	"fmt"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
)

// Slot is the state of one slot.
type Slot struct {
	number    uint64
	isDecided bool
	Round
}

// Round is the part of a Slot that belongs to the current view.
type Round struct {
	// Votes holds the KindVote votes, and Commits the KindCommit votes.
	Votes   Tally
	Commits Tally
	// Lock is the proof that was stored with this member's commit vote.
	Lock []byte

	// isAnnounced makes digest that of the announced block, until hasProposal holds.
	isAnnounced bool
	// reservedVote is the stored vote for that block, or nil.
	reservedVote *Vote

	hasProposal       bool
	digest            consortium.Hash
	proposerSignature consortium.Signature
	// holder is the last member that was seen to vote for the proposal.
	holder int
	// isRefused limits the verification of invalid proposals to one.
	isRefused bool
	hasVoted  bool
}

// GetDigest returns the digest of the current view's proposal.
func (s *Slot) GetDigest() consortium.Hash { return s.digest }

// GetProposerSignature returns the signature of the current view's proposal.
func (s *Slot) GetProposerSignature() consortium.Signature { return s.proposerSignature }

// HasVoted reports whether this member has voted for the current view's proposal.
func (s *Slot) HasVoted() bool { return s.hasVoted }

func (s *Slot) getBlockID() global.BlockID { return global.BlockID{Slot: s.number, Digest: s.digest} }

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

// requestBlock reports whether the host holds the slot's proposal.
func (e *Engine) requestBlock(slot *Slot) bool {
	return slot.digest == global.GapDigest || e.host.RequestBlock(slot.getBlockID(), slot.holder)
}

// CanPropose implements global.Engine.
func (e *Engine) CanPropose() bool {
	return e.isActive && e.isProposer() && e.getHighestSlot() < e.getWindowEnd()
}

// Propose implements global.Engine.
func (e *Engine) Propose(digest consortium.Hash) error {
	switch {
	case digest == global.GapDigest:
		return errors.New("proposed block is empty")
	case !e.CanPropose():
		return fmt.Errorf("member %d has no free slot to propose in, in view %d", e.self, e.view)
	}
	slot := e.getSlot(e.getHighestSlot() + 1)
	e.announceProposal(global.BlockID{Slot: slot.number, Digest: digest})
	e.proposeBlock(slot, digest)
	return nil
}

func (e *Engine) proposeBlock(slot *Slot, digest consortium.Hash) {
	slot.hasProposal, slot.digest = true, digest
	slot.holder = e.self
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
	if slot.hasProposal {
		isFirst := slot.Votes.getEntry(from) == nil // as after the restore of a reserved vote
		err := e.addVote(&slot.Votes, from, proposal.convertToVote(), signatureUnchecked)
		if isFirst {
			e.advanceSlot(slot)
		}
		return err
	}
	err := e.adoptProposal(from, slot, proposal)
	slot.isRefused = err != nil
	return err
}

func (p Proposal) convertToVote() Vote {
	return Vote{
		Kind: KindVote, View: p.View, Slot: p.Block.Slot, Digest: p.Block.Digest,
		Signature: p.Signature, ProposerSignature: p.Signature,
	}
}

// adoptProposal verifies the slot's first proposal, which from has made or voted for.
func (e *Engine) adoptProposal(from int, slot *Slot, proposal Proposal) error {
	proposer := e.GetProposer(e.view)
	if !e.keyring.Verify(proposer, proposal.GetStatement(e.getEpoch()), proposal.Signature) {
		return fmt.Errorf("proposal for slot %d has an invalid signature", slot.number)
	}
	slot.hasProposal, slot.digest = true, proposal.Block.Digest
	slot.proposerSignature, slot.holder = proposal.Signature, from
	e.addVerifiedVote(&slot.Votes, proposer, proposal.convertToVote())
	for member := range e.members {
		e.compareWithProposal(slot, member)
	}
	e.sendReservedVote(slot)
	e.advanceSlot(slot)
	return nil
}

// compareWithProposal accuses the proposer if member voted for another
// proposal than the one that this engine received.
func (e *Engine) compareWithProposal(slot *Slot, member int) {
	proposer := e.GetProposer(e.view)
	entry, proposal := slot.Votes.getEntry(member), slot.Votes.getEntry(proposer)
	if entry != nil && proposal != nil && entry.Digest != proposal.Digest && entry.relaysProposal() {
		e.accuseMember(proposer, proposal, entry.Digest, entry.ProposerSignature)
	}
}

func (e *Engine) receiveVote(from int, vote Vote) error {
	if vote.Kind == KindEndorsement {
		return e.receiveEndorsement(from, vote)
	}
	if vote.Kind == KindVote && from == e.GetProposer(vote.View) {
		return fmt.Errorf("proposer of view %d sent a vote in place of a proposal", vote.View)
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
	switch {
	case vote.Kind != KindVote:
	case !slot.hasProposal && !e.isProposer() && vote.relaysProposal():
		block := global.BlockID{Slot: vote.Slot, Digest: vote.Digest}
		return e.adoptProposal(from, slot, Proposal{View: vote.View, Block: block, Signature: vote.ProposerSignature})
	case vote.Digest == slot.digest:
		slot.holder = from
	default:
		e.compareWithProposal(slot, from)
	}
	e.advanceSlot(slot)
	return nil
}

func (e *Engine) advanceSlot(slot *Slot) {
	if !slot.hasProposal {
		e.reserveVote(slot)
		return
	}
	isHeld := e.requestBlock(slot)
	if !slot.hasVoted && e.CanVote(slot) && e.isProposalAcceptable(slot, isHeld) {
		e.voteForProposal(slot)
	}
	e.protocol.AdvanceSlot(slot)
}

// CanVote reports whether this member may cast a vote in slot now.
func (e *Engine) CanVote(slot *Slot) bool {
	return e.isVoter() && e.isActive && slot.number > e.certified.Slot && slot.number <= e.getWindowEnd()
}

// isProposalAcceptable checks a proposal against the view's selection and the host's rules.
func (e *Engine) isProposalAcceptable(slot *Slot, isHeld bool) bool {
	block := slot.getBlockID()
	if choice, isSelected := e.selection.GetChoice(slot.number); isSelected {
		return choice.Digest == block.Digest &&
			(!choice.needsCheck() || isHeld && (e.hasHonestVote(slot) || e.host.CompareTime(block) != global.TooNew))
	}
	if !isHeld || slot.number <= e.selection.CertifiedSlot || block.Digest == global.GapDigest {
		return false
	}
	timeliness := e.host.CompareTime(block)
	return timeliness == global.Timely && e.host.AdmitBlock(block) ||
		timeliness != global.Backdated && e.hasHonestVote(slot)
}

// hasHonestVote reports whether the proposal has n - 2f votes, which overrule this member's host.
func (e *Engine) hasHonestVote(slot *Slot) bool {
	return slot.Votes.CountVotes(slot.digest) >= e.quorum-e.keyring.Config.FaultCount
}

// voteForProposal casts this member's KindVote; the proposer's is the proposal.
func (e *Engine) voteForProposal(slot *Slot) {
	vote := e.castVote(&slot.Votes, Vote{
		Kind: KindVote, Slot: slot.number, Digest: slot.digest, ProposerSignature: slot.proposerSignature,
	})
	if e.isProposer() {
		slot.proposerSignature, vote.ProposerSignature = vote.Signature, vote.Signature
	}
	slot.hasVoted = true
	e.storeVote(slot, vote)
	e.sendVote(global.Broadcast, slot)
}

// storeVote outputs the writes of this member's KindVote, and its block.
func (e *Engine) storeVote(slot *Slot, vote Vote) {
	e.highestSlot = max(e.highestSlot, slot.number)
	if slot.number > e.durableSlot+e.window {
		e.writeCertificate()
	}
	if e.requestBlock(slot) {
		e.output.Blocks = append(e.output.Blocks, slot.getBlockID())
	}
	e.writeVote(keyVote, vote, nil)
}

func (e *Engine) sendVote(to int, slot *Slot) {
	if e.isProposer() {
		e.sendMessage(to, Proposal{View: e.view, Block: slot.getBlockID(), Signature: slot.proposerSignature})
	} else {
		e.sendMessage(to, slot.Votes.getEntry(e.self).Vote)
	}
}

// Commit casts this member's KindCommit for the slot's proposal and stores lock
// with it. The caller checks CanVote and HasVoted, and calls it once in a view.
func (e *Engine) Commit(slot *Slot, lock []byte) {
	vote := e.castVote(&slot.Commits, Vote{Kind: KindCommit, Slot: slot.number, Digest: slot.digest})
	slot.Lock = lock
	e.writeVote(keyCommit, vote, lock)
	e.sendMessage(global.Broadcast, vote)
}

// Decide outputs the slot's proposal once the host holds it, unless the slot is decided already.
func (e *Engine) Decide(slot *Slot) {
	if !slot.isDecided && e.requestBlock(slot) {
		slot.isDecided = true
		e.output.Decisions = append(e.output.Decisions, slot.getBlockID())
	}
}
