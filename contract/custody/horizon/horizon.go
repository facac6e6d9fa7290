// Package horizon expires, from rule version 6 on, the custody rows that describe a single entry, such as its
// corrections. Without it they would grow with the ledger's age. An entry that may have lost such a row is closed, and
// takes no further edit. See journal/bounded-custody-state.md.
package horizon

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody/rowqueue"
)

const (
	// QueuePrefix starts a rowqueue.Queue. An element has the index and the commit time of the entry that created a row,
	// the distance back to the entry that the row describes, and the row's key.
	QueuePrefix = "Q"
	// ClosedKey is the key of rowFormat and the result of LoadClosedIndex.
	ClosedKey = "H"
	rowFormat = 2
)

// LoadClosedIndex returns the last closed entry, or 0. All entries up to it are older than the horizon.
func LoadClosedIndex(state contract.Reader) uint64 {
	value, _ := state.Get([]byte(ClosedKey))
	return codec.NewReader(value[min(1, len(value)):]).ReadUint()
}

// AddRow schedules the deletion of the new row with key, which describes the earlier entry at entryIndex. It deletes a
// few expired rows, and calls afterDelete for each.
func AddRow(ctx *contract.Context, entryIndex uint64, key []byte, afterDelete func(entryIndex uint64, key []byte)) {
	element := codec.AppendInt(codec.AppendUint(nil, ctx.Index), ctx.Time)
	element = append(codec.AppendUint(element, ctx.Index-entryIndex), key...)
	rowqueue.Queue{State: ctx.State, Prefix: QueuePrefix}.Push(element, func(oldest *codec.Reader) bool {
		createdIndex, createdTime := oldest.ReadUint(), oldest.ReadInt()
		describedIndex, oldestKey := createdIndex-oldest.ReadUint(), oldest.ReadRest()
		contract.FailOnCorruptState(oldest.Finish())
		if ctx.Time-ctx.Config.GetCorrectedTime(createdIndex, createdTime) <= ctx.Config.GetEditHorizon().Milliseconds() {
			return false
		}
		if describedIndex > LoadClosedIndex(ctx.State) {
			ctx.State.Put([]byte(ClosedKey), codec.AppendUint([]byte{rowFormat}, describedIndex))
		}
		ctx.State.Delete(oldestKey)
		afterDelete(describedIndex, oldestKey)
		return true
	})
}
