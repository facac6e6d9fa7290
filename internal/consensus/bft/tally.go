package bft

import (
	"fmt"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
)

// Tally holds each member's first vote of one kind, view and slot. The host
// authenticates senders, so a signature is verified only when a proof or
// evidence needs it, and then once.
type Tally struct {
	entries []tallyEntry
}

type tallyEntry struct {
	Vote
	state signatureState
	// hasConflict limits the verification of conflicting votes to one.
	hasConflict bool
}

type signatureState uint8

const (
	signatureAbsent signatureState = iota
	signatureUnchecked
	signatureValid
	signatureInvalid
)

// getEntry returns nil if member has not voted.
func (t *Tally) getEntry(member int) *tallyEntry {
	if member < 0 || t.entries == nil || t.entries[member].state == signatureAbsent {
		return nil
	}
	return &t.entries[member]
}

// CountVotes returns the number of members that voted for digest.
func (t *Tally) CountVotes(digest consortium.Hash) int {
	count := 0
	for index := range t.entries {
		if entry := &t.entries[index]; entry.isUsableFor(digest) {
			count++
		}
	}
	return count
}

func (t *tallyEntry) isUsableFor(digest consortium.Hash) bool {
	return (t.state == signatureUnchecked || t.state == signatureValid) && t.Digest == digest
}

// addVote records member's first vote. A conflicting vote is an error, and
// yields evidence if both signatures are valid.
func (e *Engine) addVote(tally *Tally, member int, vote Vote, state signatureState) error {
	entry := tally.getEntry(member)
	if entry == nil {
		if tally.entries == nil {
			tally.entries = make([]tallyEntry, len(e.members))
		}
		tally.entries[member] = tallyEntry{Vote: vote, state: state}
		return nil
	}
	if entry.Digest == vote.Digest {
		return nil
	}
	if !entry.hasConflict {
		entry.hasConflict = true
		e.accuseMember(member, entry, vote.Digest, vote.Signature)
	}
	return fmt.Errorf("conflicting votes of kind %d in view %d, slot %d", vote.Kind, vote.View, vote.Slot)
}

// accuseMember outputs evidence, at most once for each member and view, if
// member signed both entry and the same statement with otherDigest.
//
// It never accuses its own member. An engine whose host was deposed can hold a
// signature that will never be durable and that conflicts with its successor's.
// Only evidence could reveal it.
func (e *Engine) accuseMember(
	member int,
	entry *tallyEntry,
	otherDigest consortium.Hash,
	otherSignature consortium.Signature,
) {
	statement := entry.GetStatement(e.getEpoch())
	other := statement
	other.Digest = otherDigest
	if member == e.self || e.members[member].isAccused || !e.verifyEntry(member, entry) ||
		!e.keyring.Verify(member, other, otherSignature) {
		return
	}
	e.members[member].isAccused = true
	e.output.Evidence = append(e.output.Evidence, consortium.Evidence{
		Company:   e.keyring.Config.Members[member].Name,
		Statement: statement, Signature: entry.Signature,
		OtherDigest: otherDigest, OtherSignature: otherSignature,
	})
}

func (e *Engine) verifyEntry(member int, entry *tallyEntry) bool {
	if entry.state == signatureUnchecked {
		entry.state = signatureInvalid
		if e.keyring.Verify(member, entry.GetStatement(e.getEpoch()), entry.Signature) {
			entry.state = signatureValid
		}
	}
	return entry.state == signatureValid
}

// CollectSignatures returns threshold valid signatures of digest, or nil if the
// tally has fewer. It verifies votes as they arrive, so that only the last
// verification delays the result, and never more than it needs.
//
// The encoding is threshold pairs of a member index byte and a signature, in
// ascending member order.
func (e *Engine) CollectSignatures(tally *Tally, digest consortium.Hash, threshold int) []byte {
	validCount := 0
	for _, state := range []signatureState{signatureValid, signatureUnchecked} {
		for member := range tally.entries {
			entry := &tally.entries[member]
			if validCount < threshold && entry.state == state && entry.Digest == digest &&
				e.verifyEntry(member, entry) {
				validCount++
			}
		}
	}
	if validCount < threshold {
		return nil
	}
	signatures := make([]byte, 0, threshold*(1+len(consortium.Signature{})))
	for member := range tally.entries {
		if entry := &tally.entries[member]; validCount > 0 && entry.state == signatureValid && entry.Digest == digest {
			signatures = append(append(signatures, byte(member)), entry.Signature[:]...)
			validCount--
		}
	}
	return signatures
}

// CheckSignatures verifies what CollectSignatures returned for the statement
// that kind and claim describe.
func (e *Engine) CheckSignatures(signatures []byte, kind consortium.StatementKind, claim Claim, threshold int) error {
	statement := consortium.Statement{
		Kind:   kind,
		Epoch:  e.getEpoch(),
		View:   claim.View,
		Slot:   claim.Slot,
		Digest: claim.Digest,
	}
	reader := codec.NewReader(signatures)
	previousMember := -1
	for range threshold {
		member := int(reader.ReadUint8())
		var signature consortium.Signature
		reader.ReadInto(signature[:])
		if err := reader.Err(); err != nil {
			return fmt.Errorf("proof has fewer than %d signatures: %w", threshold, err)
		}
		if member <= previousMember || !e.keyring.Verify(member, statement, signature) {
			return fmt.Errorf("proof has an invalid or repeated signature of member %d", member)
		}
		previousMember = member
	}
	return reader.Finish()
}

// castVote signs vote in the current view, counts it and returns it.
func (e *Engine) castVote(tally *Tally, vote Vote) Vote {
	vote = e.signVote(vote)
	e.addVerifiedVote(tally, e.self, vote)
	return vote
}

func (e *Engine) signVote(vote Vote) Vote {
	vote.View = e.view
	vote.Signature = e.signer.Sign(vote.GetStatement(e.getEpoch()))
	return vote
}

// addVerifiedVote counts a vote that this engine signed or verified earlier.
func (e *Engine) addVerifiedVote(tally *Tally, member int, vote Vote) {
	if err := e.addVote(tally, member, vote, signatureValid); err != nil {
		panic(fmt.Sprintf("bft: member %d is about to sign %v", e.self, err))
	}
}
