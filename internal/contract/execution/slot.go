package execution

import (
	"cmp"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/ledger"
)

// stalledSlotMilliseconds is what the steady time gains in a slot that does not advance the shared time.
const stalledSlotMilliseconds = 100

// steadyTimeKey is the key of a row of two zigzag varints: the last slot's shared time and its steady time. The
// steady time follows the shared time, but goes on while clocks catch up with that, and ignores its corrections.
var steadyTimeKey = []byte{RateLimitKeyPrefix}

// Point is a point of the commitment contract.
type Point = commitment.Point

// BeginSlot must precede the shared transactions of each slot. header is its KindSlotHeader entry.
func (e *Executor) BeginSlot(header *ledger.Entry) {
	e.slotCertificates = nil
	e.slot = commitment.Slot{Time: header.Time, SteadyTime: header.Time}
	e.rateLimitOffset, e.clockLag = 0, header.ClockLag
	if !e.keyring.Config.HasRuleVersion(consortium.RuleVersion2) {
		return
	}
	for index := range header.Batches {
		e.slot.HasEmptyBatch = e.slot.HasEmptyBatch || header.Batches[index].TransactionCount == 0
	}
	if row, found := e.buffer.store.Get(steadyTimeKey); found {
		reader := codec.NewReader(row)
		elapsed := max(header.Time-reader.ReadInt(), 0)
		e.slot.SteadyTime = reader.ReadInt() + cmp.Or(elapsed, stalledSlotMilliseconds)
	}
	e.buffer.store.Put(steadyTimeKey, codec.AppendInt(codec.AppendInt(e.scratch, header.Time), e.slot.SteadyTime))
	e.advanceRateLimitTime(header)
}

// measureTimeCorrection replaces the proposed time of a correction that this slot has enacted, which may be hours old,
// with the block's own. Without a lag, the clocks still agree with the false time.
func (e *Executor) measureTimeCorrection(next *consortium.Config) {
	if count := len(next.TimeCorrections); e.clockLag > 0 && count > 0 {
		if correction := &next.TimeCorrections[count-1]; correction.Epoch == next.Epoch {
			correction.Index, correction.To = e.lastIndex, e.slot.Time-e.clockLag
			correction.IsMeasured = true
		}
	}
}

// EndSlot must follow the transactions of each slot, and precede StartEpoch. size is that of the shared chain with
// the slot. It returns the points at which the state is to be hashed as it is now. After an error, the slot's
// entries and state must be discarded.
func (e *Executor) EndSlot(size uint64) (points []Point, err error) {
	if !e.keyring.Config.HasRuleVersion(consortium.RuleVersion2) {
		return nil, nil
	}
	e.slot.Size, e.slot.EndsEpoch = size, e.GetNextConfig() != nil
	e.clockLag = 0
	e.slot.HasNonVotingMembers = len(cmp.Or(e.nextConfig, e.keyring.Config).NonVotingMembers) > 0
	e.slot.ReplacesSigningKey = e.slot.EndsEpoch && replacesSigningKey(e.keyring.Config, e.nextConfig)
	e.UpdateSharedState(commitment.Name, func(state contract.State) { points, err = commitment.EndSlot(state, e.slot) })
	e.slot = commitment.Slot{} // The slot of a recovery has no header, and opens no point.
	return points, cmp.Or(e.unsupportedErr, err)
}

func replacesSigningKey(current, next *consortium.Config) bool {
	hasNewKey := func(member consortium.Member) bool {
		previous := current.GetMember(member.Name)
		return previous != nil && !previous.SigningKey.Equal(member.SigningKey)
	}
	return current.HasRuleVersion(consortium.RuleVersion3) && slices.ContainsFunc(next.Members, hasNewKey)
}
