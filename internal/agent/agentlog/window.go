package agentlog

import (
	"math"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/global"
)

// windowSlot marks the write that NewWindowWrite returns. No block has it.
const windowSlot = math.MaxUint64

// NewWindowWrite returns the write that moves the engine's window to a
// certificate whose slot is not applied yet. Storing it prunes the State up to
// that slot, so a company votes with bounded storage while it catches up. Its
// value is the slot followed by the proof.
func NewWindowWrite(certificate global.Certificate) global.Write {
	return global.Write{Slot: windowSlot, Value: append(codec.AppendUint(nil, certificate.Slot), certificate.Proof...)}
}

// ParseWindowWrite returns the certificate of write, and whether
// NewWindowWrite made it.
func ParseWindowWrite(write global.Write) (global.Certificate, bool) {
	if write.Slot != windowSlot {
		return global.Certificate{}, false
	}
	reader := codec.NewReader(write.Value)
	return global.Certificate{Slot: reader.ReadUint(), Proof: reader.ReadRest()}, true
}
