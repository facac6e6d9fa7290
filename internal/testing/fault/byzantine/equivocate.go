package byzantine

import (
	"maps"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
	"github.com/nerova-freight/ledger/ledger"
)

type slotKey struct{ epoch, view, slot uint64 }

// equivocation holds the second proposal of a slot, which the victims get.
type equivocation struct {
	// originalDigest is that of the first proposal.
	originalDigest consortium.Hash
	proposal       *bft.Proposal
	// outline is the encoded outline of proposal, at its proposer only.
	outline []byte
}

func (i *Interceptor) storeEquivocation(s *scope, key slotKey, value equivocation) {
	if len(i.equivocations) > 4*agent.Window {
		maps.DeleteFunc(i.equivocations, func(old slotKey, _ equivocation) bool {
			return old.epoch != key.epoch || old.view < s.View.View || old.slot <= s.View.CertifiedSlot
		})
	}
	i.equivocations[key] = value
}

// recordAccompliceProposal notes an accomplice's proposal, and reports whether it is the
// second one for its slot.
func (i *Interceptor) recordAccompliceProposal(s *scope, proposal bft.Proposal) bool {
	key := slotKey{s.Keyring.Config.Epoch, proposal.View, proposal.Block.Slot}
	known, found := i.equivocations[key]
	switch {
	case !found:
		i.storeEquivocation(s, key, equivocation{originalDigest: proposal.Block.Digest})
	case known.originalDigest != proposal.Block.Digest:
		i.storeEquivocation(s, key, equivocation{originalDigest: known.originalDigest, proposal: &proposal})
		return true
	}
	return false
}

// makeConflictingProposal returns the messages that propose the same batches at another time.
func (i *Interceptor) makeConflictingProposal(s *scope, original bft.Proposal) []wire.Message {
	key := slotKey{s.Keyring.Config.Epoch, original.View, original.Block.Slot}
	known := i.equivocations[key]
	if known.proposal == nil {
		block, _ := ledger.DecodeBlock(s.GetBlockData(original.Block)) // The agent's own block is valid.
		block.Time++
		outline := wire.NewOutline(s.Keyring.Config, key.slot, block)
		proposal := &bft.Proposal{View: original.View, Block: outline.Block}
		proposal.Signature = s.Signer.Sign(proposal.GetStatement(key.epoch))
		known = equivocation{
			originalDigest: original.Block.Digest, proposal: proposal, outline: outline.Encode(s.Keyring.Config),
		}
		i.storeEquivocation(s, key, known)
	}
	return []wire.Message{
		s.newMessage(wire.KindOutline, known.outline), s.newMessage(wire.KindEngine, known.proposal.Encode()),
	}
}

// equivocate gives a victim a validly signed message that conflicts with message.
func (i *Interceptor) equivocate(s *scope, to int, message wire.Message, decoded bft.Message) []wire.Message {
	if proposal, isProposal := decoded.(bft.Proposal); isProposal && s.isAccomplice(to) {
		return append([]wire.Message{message}, i.makeConflictingProposal(s, proposal)...)
	}
	if !s.isVictim(to) {
		return []wire.Message{message}
	}
	switch decoded := decoded.(type) {
	case bft.Proposal:
		return i.makeConflictingProposal(s, decoded)
	case bft.Vote:
		known := i.equivocations[slotKey{message.Epoch, decoded.View, decoded.Slot}].proposal
		decoded.Digest[0] ^= 1
		if known != nil {
			decoded.Digest, decoded.ProposerSignature = known.Block.Digest, known.Signature
		}
		decoded.Signature = s.Signer.Sign(decoded.GetStatement(message.Epoch))
		if known == nil { // No block has that digest, so the victim may as well see both votes.
			return []wire.Message{s.newMessage(wire.KindEngine, decoded.Encode()), message}
		}
		message.Body = decoded.Encode()
	}
	switch {
	case message.Kind == wire.KindShare:
		message.Body = forgeShare(s, message.Body)
	case message.Kind == wire.KindBatch && to != s.View.Proposer:
		message.Body = forgeBatch(s, message.Body)
	}
	return []wire.Message{message}
}

func forgeShare(s *scope, body []byte) []byte {
	share, _ := wire.DecodeShare(body) // The agent's own share is valid.
	share.Checkpoint.Root[0] ^= 1
	share.Signature = s.Signer.SignText(share.Checkpoint.FormatText(s.Keyring.ID))
	return share.Encode()
}

// forgeBatch replaces the company's own batch with one that has no
// transactions. If that one is applied, the replica queues the original again.
func forgeBatch(s *scope, body []byte) []byte {
	batch, _ := wire.DecodeBatch(body) // The agent sends valid batches only.
	if s.Keyring.Config.FindMember(batch.Origin) != s.Self {
		return body
	}
	batch.Anchor[0] ^= 1
	batch.TransactionCount, batch.RequestList, batch.Body = 0, "", nil
	batch.Signature = s.Signer.Sign(batch.ComputeStatement(s.Keyring.Config))
	return ledger.AppendBatch(nil, batch)
}
