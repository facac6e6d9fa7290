package sharedlane

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/contract/execution"
)

// UndoLog has, for each write of a slot, the store key and the previousRow that it replaced.
type UndoLog []byte

type previousRow struct {
	value []byte
	// isKnown is false if the row was only on the disk. Few contracts write a row that they have not read.
	exists, isKnown bool
}

func (t *writeTracker) recordPreviousRow(key []byte) {
	value, exists, isKnown := t.GetCached(key)
	t.undoLog = codec.AppendBytes(codec.AppendBytes(t.undoLog, key), value)
	t.undoLog = codec.AppendBool(codec.AppendBool(t.undoLog, exists), isKnown)
}

// Get implements contract.Reader.
func (t *writeTracker) Get(key []byte) ([]byte, bool) {
	if row, isReverted := t.reverted[string(key)]; isReverted {
		return row.value, row.exists
	}
	return t.Store.Get(key)
}

// TakeUndoLog returns the log of the writes since its last call. It is empty before EnableWrittenKeyHashes.
func (l *Lane) TakeUndoLog() UndoLog {
	log := l.writes.undoLog
	l.writes.undoLog = nil
	return log
}

// RevertedState is the shared state before the last slots.
type RevertedState struct {
	lane *Lane
	rows map[string]previousRow
}

// RevertSlots returns the state before the lane's last slots, whose logs are given in order. The result is valid
// until the next block.
func (l *Lane) RevertSlots(logs []UndoLog) RevertedState {
	rows := map[string]previousRow{}
	for _, log := range logs {
		for reader := codec.NewReader(log); reader.Len() > 0; {
			key := reader.ReadString()
			row := previousRow{value: reader.ReadBytes(), exists: reader.ReadBool(), isKnown: reader.ReadBool()}
			if _, hasEarlierWrite := rows[key]; !hasEarlierWrite {
				rows[key] = row
			}
		}
	}
	return RevertedState{l, rows}
}

// CollectSharedReads is Lane.CollectSharedReads for this state. isKnown is false if a log lacks one of the rows.
func (s RevertedState) CollectSharedReads(list []byte) (reads execution.SharedReads, isKnown bool) {
	s.lane.writes.reverted = s.rows
	reads = s.lane.CollectSharedReads(list)
	s.lane.writes.reverted = nil
	for key := range reads {
		if row, isReverted := s.rows[key]; isReverted && !row.isKnown {
			return nil, false
		}
	}
	return reads, true
}
