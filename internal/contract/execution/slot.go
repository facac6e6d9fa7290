package execution

import (
	"cmp"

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

// BeginSlot must precede the shared transactions of each slot. header is its KindSlotHeader entry. A replay
// passes it with its Batches, and calls ChargeTransaction. The first execution passes none, and calls TakeBatch.
func (e *Executor) BeginSlot(header *ledger.Entry) {
	e.slot = commitment.Slot{Time: header.Time, SteadyTime: header.Time}
	e.slotCertificates, e.rateLimitOffset = nil, 0
	if !e.keyring.Config.HasRuleVersion(consortium.RuleVersion2) {
		return
	}
	if row, found := e.buffer.store.Get(steadyTimeKey); found {
		reader := codec.NewReader(row)
		elapsed := max(header.Time-reader.ReadInt(), 0)
		e.slot.SteadyTime = reader.ReadInt() + cmp.Or(elapsed, stalledSlotMilliseconds)
	}
	e.buffer.store.Put(steadyTimeKey, codec.AppendInt(codec.AppendInt(e.scratch, header.Time), e.slot.SteadyTime))
	e.advanceRateLimitTime(header)
	for _, batchHeader := range header.Batches {
		e.TakeBatch(&ledger.Batch{BatchHeader: batchHeader})
	}
}

// EndSlot must follow the transactions of each slot, and precede StartEpoch. size is that of the shared chain with
// the slot. It returns the points at which the state is to be hashed as it is now. After an error, the slot's
// entries and state must be discarded.
func (e *Executor) EndSlot(size uint64) (points []Point, err error) {
	if !e.keyring.Config.HasRuleVersion(consortium.RuleVersion2) {
		return nil, nil
	}
	e.slot.Size, e.slot.EndsEpoch = size, e.nextConfig != nil
	e.slot.HasNonVotingMembers = len(cmp.Or(e.nextConfig, e.keyring.Config).NonVotingMembers) > 0
	e.slot.DiscardsFutureRows = e.keyring.Config.HasRuleVersion(consortium.RuleVersion3)
	e.slot.HasParticipantRows = (*host)(e).GetNextParticipants() != nil
	if config := e.keyring.Config; len(config.Recoveries) > 0 && config.HasRuleVersion(consortium.RuleVersion5) {
		e.slot.RecoveryIndex = config.Recoveries[len(config.Recoveries)-1].Index
	}
	e.applyChangedParticipants()
	e.UpdateSharedState(commitment.Name, func(state contract.State) { points = commitment.EndSlot(state, e.slot) })
	e.slot = commitment.Slot{} // The slot of a recovery has no header, and opens no point.
	return points, e.unsupportedErr
}
