package bft

import (
	"crypto/sha256"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
)

// MemberClaim is a claim together with the member that reported it.
type MemberClaim struct {
	Member int
	Claim
}

// Choice is the value that a new view must propose in one slot. The zero Choice
// means that no value can have been decided.
type Choice struct {
	Digest consortium.Hash
	// IsTimeProved is true if an honest member provably voted for the block, so
	// that it needs no check. Otherwise the block must be held and not be TooNew.
	IsTimeProved bool
}

func (c Choice) needsCheck() bool { return !c.IsTimeProved && c.Digest != global.GapDigest }

// Selection constrains the proposals of one view. Slots up to CertifiedSlot get
// none, the next slots get Choices in order, and later slots are free.
type Selection struct {
	CertifiedSlot uint64
	Choices       []Choice
}

// GetChoice returns the choice for slot, if it has one.
func (s *Selection) GetChoice(slot uint64) (Choice, bool) {
	if slot <= s.CertifiedSlot || slot > s.getLastSlot() {
		return Choice{}, false
	}
	return s.Choices[slot-s.CertifiedSlot-1], true
}

func (s *Selection) getLastSlot() uint64 { return s.CertifiedSlot + uint64(len(s.Choices)) }

// ComputeDigest returns the SHA-256 of the encoded selection.
func (s *Selection) ComputeDigest() consortium.Hash { return sha256.Sum256(AppendSelection(nil, s)) }

// AppendSelection appends the certified slot and the list of (digest, boolean).
func AppendSelection(buffer []byte, selection *Selection) []byte {
	buffer = codec.AppendUint(buffer, selection.CertifiedSlot)
	return codec.AppendList(buffer, selection.Choices, func(buffer []byte, choice Choice) []byte {
		return codec.AppendBool(append(buffer, choice.Digest[:]...), choice.IsTimeProved)
	})
}

// ReadSelection reads what AppendSelection wrote.
func ReadSelection(reader *codec.Reader) *Selection {
	return &Selection{
		CertifiedSlot: reader.ReadUint(),
		Choices: codec.ReadList(reader, global.MaxWindow, func(reader *codec.Reader) Choice {
			var choice Choice
			reader.ReadInto(choice.Digest[:])
			choice.IsTimeProved = reader.ReadBool()
			return choice
		}),
	}
}

// computeSelection applies the protocol's rule to each slot above
// certifiedSlot, and fills the slots between choices with gap blocks. The
// reports are verified, and none is above certifiedSlot. It returns nil if
// they do not suffice.
func (e *Engine) computeSelection(certifiedSlot uint64, reports []Report) *Selection {
	if len(reports) < e.quorum {
		return nil
	}
	var reporters []int
	claimsBySlot := make([][]MemberClaim, e.window)
	for _, report := range reports {
		reporters = append(reporters, report.Member)
		for _, claim := range report.Claims {
			if claim.Slot > certifiedSlot {
				index := claim.Slot - certifiedSlot - 1
				claimsBySlot[index] = append(claimsBySlot[index], MemberClaim{Member: report.Member, Claim: claim})
			}
		}
	}
	selection := &Selection{CertifiedSlot: certifiedSlot}
	for index, claims := range claimsBySlot {
		if len(claims) == 0 {
			continue
		}
		choice, isComplete := e.protocol.Select(claims, reporters)
		if !isComplete {
			return nil
		}
		if choice != (Choice{}) {
			for len(selection.Choices) < index {
				selection.Choices = append(selection.Choices, Choice{Digest: global.GapDigest})
			}
			selection.Choices = append(selection.Choices, choice)
		}
	}
	return selection
}
