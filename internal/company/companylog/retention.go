package companylog

import (
	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// Retention keeps the entries after Index for a reader of the committed log, unless they exceed MaxBytes.
type Retention struct {
	Index    uint64
	MaxBytes int64
}

// limitTrimIndex returns how far a log that could be trimmed to index may be trimmed under retention.
func (c *Core) limitTrimIndex(index uint64, retention Retention) uint64 {
	if retention.Index < index && c.log.GetBytesAfter(retention.Index)-c.log.GetBytesAfter(index) <= retention.MaxBytes {
		return retention.Index
	}
	return index
}

// GetCommittedRange returns the trim point and the last index of the committed entries that the log holds.
func (l *Log) GetCommittedRange() (trimIndex, lastIndex uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.core.getCommittedRange()
}

func (c *Core) getCommittedRange() (trimIndex, lastIndex uint64) {
	if c.err != nil || c.diskState == diskEmpty {
		return 0, 0
	}
	trimIndex = c.log.GetFirstIndex() - 1
	return trimIndex, max(trimIndex, c.getApplyEnd()-1)
}

// GetCommittedDigest returns Entry.Digest for an index in GetCommittedRange, and otherwise 0.
func (l *Log) GetCommittedDigest(index uint64) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if trimIndex, lastIndex := l.core.getCommittedRange(); index == 0 || index < trimIndex || index > lastIndex {
		return 0
	}
	return l.core.getLogPoint(index).digest
}

// ReadCommitted returns at least one and about maxBytes of the entries in [start, end), which must be committed.
// It does not block the log while it reads. The error is wal.ErrCompacted if start is trimmed.
func (l *Log) ReadCommitted(start, end, maxBytes uint64) ([]Entry, error) {
	l.mutex.Lock()
	log := l.core.log
	_, lastIndex := l.core.getCommittedRange()
	l.mutex.Unlock()
	if start >= end || end > lastIndex+1 {
		return nil, wal.ErrUnavailable
	}
	return readEntries(log, start, end, maxBytes)
}

func readEntries(log *wal.Log, start, end, maxBytes uint64) ([]Entry, error) {
	stored, err := log.ReadEntries(start, end, maxBytes)
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, len(stored))
	for i, entry := range stored {
		entries[i] = Entry{Index: entry.Index, Digest: entry.Digest}
		if local.EntryKind(entry.Kind) == local.EntryRecord {
			entries[i].Data = entry.Data
		}
	}
	return entries, nil
}
