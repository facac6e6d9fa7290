package bft

import (
	"fmt"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
)

// A proposal leaves only after the proposer has stored it, and a vote only after the voter has. Announcements let the
// two writes overlap. The proposer announces its block at once, without a signature. A voter then reserves its vote: it
// stores it, and sends it only when the signed proposal arrives. journal/announced-proposals.md has the alternatives.
//
// An announcement binds nobody. If the proposer's write is lost, its successor proposes another block, and the voters
// replace their reserved votes, which have never left. A restarted voter cannot know that, so for it a reserved vote
// counts as sent. Such a vote has no ProposerSignature.

// announceProposal precedes the proposer's vote. It waits for the write of the previous proposal, so that a successor
// finds at most one slot with reserved votes.
func (e *Engine) announceProposal(block global.BlockID) {
	if !e.protocol.NeedsProposerSignature() {
		e.output.Messages = append(e.output.Messages, global.Message{
			To: global.Broadcast, Data: Announcement{View: e.view, Block: block}.Encode(),
			Prerequisite: &global.WriteID{Slot: block.Slot - 1, Key: keyVote}, IsOptional: true,
		})
	}
}

// receiveAnnouncement takes the first one of a slot that has no proposal.
func (e *Engine) receiveAnnouncement(from int, announcement Announcement) error {
	block := announcement.Block
	if from != e.GetProposer(announcement.View) || e.protocol.NeedsProposerSignature() ||
		block.Digest == global.GapDigest {
		return fmt.Errorf("member %d cannot announce block %x in view %d", from, block.Digest, announcement.View)
	}
	if announcement.View != e.view || !e.CanVote(&Slot{number: block.Slot}) {
		return nil
	}
	if slot := e.getSlot(block.Slot); !slot.hasProposal && !slot.isAnnounced {
		slot.isAnnounced, slot.digest, slot.holder = true, block.Digest, from
		e.advanceSlot(slot)
	}
	return nil
}

// reserveVote stores this member's vote for the slot's announced block, if it could vote for a proposal of that block.
func (e *Engine) reserveVote(slot *Slot) {
	if slot.isAnnounced && slot.reservedVote == nil && e.CanVote(slot) &&
		e.isProposalAcceptable(slot, e.requestBlock(slot)) {
		vote := e.signVote(Vote{Kind: KindVote, Slot: slot.number, Digest: slot.digest})
		slot.reservedVote = &vote
		e.storeVote(slot, vote)
	}
}

// sendReservedVote casts the reserved vote, which needs no further write, if it is for the slot's proposal.
func (e *Engine) sendReservedVote(slot *Slot) {
	vote := slot.reservedVote
	if vote == nil || vote.Digest != slot.digest || !e.CanVote(slot) {
		return
	}
	vote.ProposerSignature, slot.hasVoted = slot.proposerSignature, true
	e.addVerifiedVote(&slot.Votes, e.self, *vote)
	e.output.Messages = append(e.output.Messages, global.Message{
		To: global.Broadcast, Data: vote.Encode(), Prerequisite: &global.WriteID{Slot: slot.number, Key: keyVote},
	})
}

// relaysProposal reports whether a KindVote has the proposer's signature.
func (v Vote) relaysProposal() bool { return v.ProposerSignature != consortium.Signature{} }
