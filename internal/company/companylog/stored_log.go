package companylog

import (
	"encoding/binary"
	"fmt"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// storedLog is the write-ahead log with its hard state and commit index. A failed access sets environment.err.
type storedLog struct {
	*environment
	syncs *syncScheduler

	log         *wal.Log
	saved       savedState
	commitIndex uint64
	repair      logRepair
	entryBuffer []wal.Entry
	// appended holds the result of Core.TakeAppendedEntries.
	appended []Entry
}

func (s *storedLog) readEntries(start, end uint64, maxBytes int) ([]local.Entry, error) {
	stored, err := s.log.ReadEntries(start, end, uint64(maxBytes))
	if err != nil {
		s.fail(fmt.Errorf("read entries [%d, %d): %w", start, end, err))
		return nil, err
	}
	entries := make([]local.Entry, len(stored))
	for i, entry := range stored {
		entries[i] = local.Entry{
			Index: entry.Index,
			Term:  entry.Term,
			Kind:  local.EntryKind(entry.Kind),
			Data:  entry.Data,
		}
	}
	return entries, nil
}

// appendEntries replaces the log from the first of entries on.
func (s *storedLog) appendEntries(entries []local.Entry) {
	firstIndex := entries[0].Index
	if firstIndex <= s.commitIndex {
		panic(fmt.Sprintf("engine overwrites index %d at commit index %d", firstIndex, s.commitIndex))
	}
	stored := s.entryBuffer[:0]
	digest := s.getLogPoint(firstIndex - 1).digest
	for _, entry := range entries {
		digest = computeDigest(digest, entry)
		stored = append(stored, convertToStoredEntry(entry, digest))
		if entry.Kind == local.EntryRecord && len(s.appended) < maxAppendedEntries {
			s.appended = append(s.appended, Entry{Index: entry.Index, Data: entry.Data, Digest: digest})
		}
		s.syncs.requestSync(len(entry.Data))
	}
	s.fail(s.log.Append(stored))
	clear(stored)
	s.entryBuffer = stored
	s.syncs.syncedIndex = min(s.syncs.syncedIndex, firstIndex-1)
}

func (s *storedLog) saveState() {
	if !s.repair.isDamaged(s.commitIndex) {
		s.saved.commit = s.getLogPoint(s.commitIndex)
	}
	s.fail(s.log.SetHardState(encodeSavedState(&s.saved)))
	s.syncs.isNeeded = true
}

func (s *storedLog) getTerm(index uint64) uint64 {
	term, err := s.log.GetTerm(index)
	if err != nil {
		s.fail(fmt.Errorf("get term at index %d: %w", index, err))
	}
	return term
}

// hasEntry reports whether the log holds, or was trimmed exactly to, entry.
func (s *storedLog) hasEntry(entry position) bool {
	return s.coversIndex(entry.index) && s.getTerm(entry.index) == entry.term
}

func (s *storedLog) getLogPoint(index uint64) logPoint {
	digest, isEntry := s.log.GetDigest(index)
	if !isEntry {
		if data := s.log.GetSnapshot().Data; len(data) == 8 {
			digest = binary.LittleEndian.Uint64(data)
		}
	}
	return logPoint{position{s.getTerm(index), index}, digest}
}

// coversIndex reports whether index is an entry or the trim point.
func (s *storedLog) coversIndex(index uint64) bool {
	return index+1 >= s.log.GetFirstIndex() && index <= s.log.GetLastIndex()
}

// getLogPosition returns the highest (term, index) in the log. That is its last
// entry unless the engine keeps a suffix from an older term.
func (s *storedLog) getLogPosition() position {
	var highest position
	for index, lastIndex := s.commitIndex, s.log.GetLastIndex(); index <= lastIndex; index++ {
		if term := s.getTerm(index); term >= highest.term {
			highest = position{term, index}
		}
	}
	return highest
}

// trimTo needs no sync of its own: the next one makes the trim durable.
func (s *storedLog) trimTo(point logPoint) {
	if point.index >= s.log.GetFirstIndex() {
		s.fail(s.log.Trim(point.toSnapshot()))
	}
}

// bindLog stores the node's engine and identity in a log that has none, and refuses a log that has others.
func (s *storedLog) bindLog() error {
	if s.saved.engineName != "" && s.saved.engineName != s.options.Engine.Name {
		return fmt.Errorf("the log was written by local engine %q, but the node is configured with %q",
			s.saved.engineName, s.options.Engine.Name)
	}
	if s.saved.identity != (identity.Identity{}) {
		if err := s.options.Identity.Check(s.saved.identity); err != nil {
			return fmt.Errorf("the log belongs to another company or consortium: %w", err)
		}
	}
	s.saved.engineName, s.saved.identity = s.options.Engine.Name, s.options.Identity.WithGeneration(0)
	return nil
}

func (s *storedLog) closeLog() error {
	if s.log == nil {
		return nil
	}
	return s.log.Close()
}
