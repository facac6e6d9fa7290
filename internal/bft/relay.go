package bft

import (
	"fmt"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
)

// This file holds the relay of votes through the proposer. It only saves
// transmissions: each vote still goes to every member, so a proposer that relays
// nothing delays a step by no more than the host defers a vote.

// sendOwnVote sends this member's KindVote or KindCommit. The proposer relays all but its own.
func (e *Engine) sendOwnVote(to int, vote Vote) {
	message := global.Message{To: to, Data: vote.Encode()}
	if to == global.Broadcast && !e.isProposer() {
		message.Timing = global.Deferrable
	}
	e.output.Messages = append(e.output.Messages, message)
}

// relayVotes broadcasts the votes of kind once they lack only the proposer's own
// for a quorum. That one may not be durable yet, so it is never part of a Relay.
func (e *Engine) relayVotes(slot *Slot, kind consortium.StatementKind) {
	tally := slot.getTally(kind)
	if !e.isProposer() || slot.proposal == nil || tally.isRelayed || e.shouldRelay == nil || !e.shouldRelay() {
		return
	}
	if signatures := e.collectSignaturesExcept(tally, slot.GetDigest(), e.quorum-1, e.self); signatures != nil {
		tally.isRelayed = true
		relay := Relay{Kind: kind, Claim: Claim{Slot: slot.number, View: e.view, Digest: slot.GetDigest()}, Signatures: signatures}
		e.output.Messages = append(e.output.Messages, global.Message{To: global.Broadcast, Data: relay.Encode(), Timing: global.Immediate})
	}
}

// receiveRelay counts the relayed votes for the proposal that this member holds.
// It verifies a signature only if that adds a valid one to the tally.
func (e *Engine) receiveRelay(from int, relay Relay) error {
	if from != e.GetProposer(relay.View) {
		return fmt.Errorf("member %d is not the proposer of view %d", from, relay.View)
	}
	slot := e.slots[relay.Slot]
	if relay.View != e.view || slot == nil || slot.proposal == nil || slot.GetDigest() != relay.Digest {
		return nil
	}
	tally := slot.getTally(relay.Kind)
	err := readSignatures(relay.Signatures, e.quorum-1, func(member int, signature consortium.Signature) bool {
		if member >= len(e.members) || member == from {
			return false
		}
		entry := tally.getEntry(member)
		if member == e.self || entry != nil && (entry.state == signatureValid || entry.Digest != relay.Digest) {
			return true
		}
		vote := Vote{Kind: relay.Kind, View: relay.View, Slot: relay.Slot, Digest: relay.Digest, Signature: signature}
		if !e.keyring.Verify(member, vote.GetStatement(e.getEpoch()), signature) {
			return false
		}
		if entry == nil {
			e.addVerifiedVote(tally, member, vote)
		} else {
			entry.Signature, entry.state = signature, signatureValid
		}
		return true
	})
	e.advanceSlot(slot)
	if err != nil {
		return fmt.Errorf("relay for slot %d: %w", relay.Slot, err)
	}
	return nil
}
