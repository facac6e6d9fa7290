package agentlog

import (
	"bytes"
	"math"
	"slices"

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

// freezeKey distinguishes the write that NewFreezeWrite returns from a window write.
const freezeKey = 1

// NewFreezeWrite returns the write that records whether the company accepts only an offline recovery as the end of its
// epoch. It is a window write of slot 0, which moves no window.
func NewFreezeWrite(isFrozen bool) global.Write {
	write := NewWindowWrite(global.Certificate{Proof: codec.AppendBool(nil, isFrozen)})
	write.Key = freezeKey
	return write
}

// IsFrozen reports whether writes, those of one epoch, include the result of NewFreezeWrite(true).
func IsFrozen(writes []global.Write) bool {
	frozen := NewFreezeWrite(true)
	return slices.ContainsFunc(writes, func(write global.Write) bool {
		return write.Slot == frozen.Slot && write.Key == frozen.Key && bytes.Equal(write.Value, frozen.Value)
	})
}

// excludedVotersKey distinguishes the write that NewExcludedVotersWrite returns from a window write.
const excludedVotersKey = 3

// NewExcludedVotersWrite returns the write that records the members that no plan includes which the company has
// signed in its epoch.
func NewExcludedVotersWrite(names []string) global.Write {
	write := NewWindowWrite(global.Certificate{Proof: codec.AppendList(nil, names, codec.AppendString)})
	write.Key = excludedVotersKey
	return write
}

// GetExcludedVoters returns the names of the NewExcludedVotersWrite in writes, those of one epoch, or nil.
func GetExcludedVoters(writes []global.Write) []string {
	for _, write := range writes {
		if window, isWindow := ParseWindowWrite(write); isWindow && write.Key == excludedVotersKey {
			return codec.ReadList(codec.NewReader(window.Proof), math.MaxInt, (*codec.Reader).ReadString)
		}
	}
	return nil
}

// abandonmentKey distinguishes the write that NewAbandonmentWrite returns from a window write.
const abandonmentKey = 2

// NewAbandonmentWrite returns the write that records that an offline recovery has replaced the company's shared entries
// from index on.
func NewAbandonmentWrite(index uint64) global.Write {
	write := NewWindowWrite(global.Certificate{Proof: codec.AppendUint(nil, index)})
	write.Key = abandonmentKey
	return write
}

// GetAbandonedIndex returns the index of the NewAbandonmentWrite in writes, those of one epoch, or 0.
func GetAbandonedIndex(writes []global.Write) uint64 {
	for _, write := range writes {
		if window, isWindow := ParseWindowWrite(write); isWindow && write.Key == abandonmentKey {
			return codec.NewReader(window.Proof).ReadUint()
		}
	}
	return 0
}
