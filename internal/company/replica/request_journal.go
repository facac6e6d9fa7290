package replica

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"hash/crc32"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// journalEntryBytes of pending rows make one entry of ledger.KindRequestRows.
	journalEntryBytes = 16 << 10
	// rowsPerCopyStep bounds the rows from before its start that the journal copies in one second, because writes wait
	// meanwhile.
	rowsPerCopyStep = 1 << 16
)

// journalKeyspaces is in the order of that copy. The permanent rows come first.
var journalKeyspaces = []byte{
	tableRefusals, tableUndatedRequests, tableDatedRequests, tableExpiry, tableNamedRequests, tableUUIDRequests,
}

// requestJournal is the second copy of the rows of request ids and final refusals, which no transaction's entry
// determines. From ruleVersion6 on, each such row is in the metadata until the private chain has it. A rebuild thus
// needs no more for these rows than for the contracts' rows. See journal/request-journal.md.
//
// It has no deletions and no row in PhaseQueued. A restore that deletes or loses rows resets it to the zero value, so
// that it starts again from the remaining ones.
type requestJournal struct {
	// start precedes the journal's first entry. It is zero while the journal is stopped.
	start ledgerSizes
	// nextKey, unless empty, is where the copy of the stored rows goes on. copySecond is then the Stamp.Time of its last
	// step, in seconds.
	nextKey    []byte
	copySecond int64
	// pendingRows holds the key and the value of each row that the chain lacks, as byte strings.
	pendingRows []byte
	// mustAppendAll makes the running log entry leave no pending row. It is not stored.
	mustAppendAll bool
}

func (j *requestJournal) isStarted() bool { return j.start.private > 0 }

func (j *requestJournal) addRow(key, value []byte) {
	if j.isStarted() {
		j.pendingRows = codec.AppendBytes(codec.AppendBytes(j.pendingRows, key), value)
	}
}

// isCopyDue reports whether a log entry with stamp copies stored rows.
func (j *requestJournal) isCopyDue(stamp stampMilliseconds) bool {
	return len(j.nextKey) > 0 && stamp.time/1000 != j.copySecond
}

// advanceJournal follows a log entry with stamp, or the opening entry of a restore.
func (r *Replica) advanceJournal(stamp stampMilliseconds) (err error) {
	journal := &r.requests.journal
	isStarting := r.rules.Version >= ruleVersion6 && !journal.isStarted()
	if isStarting {
		journal.start = ledgerSizes{r.writer.Chain.GetSize(), r.marked.Checkpoint.Size}
		journal.nextKey = []byte{journalKeyspaces[0]}
	}
	if isStarting || journal.isCopyDue(stamp) {
		journal.copySecond, err = stamp.time/1000, r.copyRowsToJournal()
	}
	r.appendJournalEntries()
	return err
}

// copyRowsToJournal runs one step of the copy.
func (r *Replica) copyRowsToJournal() error {
	journal, rowCount := &r.requests.journal, 0
	for _, keyspace := range journalKeyspaces[bytes.IndexByte(journalKeyspaces, journal.nextKey[0]):] {
		if journal.nextKey[0] != keyspace {
			journal.nextKey = []byte{keyspace}
		}
		rows := r.writer.State.NewIterator(journal.nextKey, []byte{keyspace + 1})
		for rows.Next() {
			if isBelowPurgeLimit(&r.cold.head, rows.Key(), rows.Value()) {
				continue // Other nodes may have purged it.
			}
			if rowCount++; rowCount > rowsPerCopyStep {
				journal.nextKey = bytes.Clone(rows.Key())
				return rows.Close()
			}
			if keyspace == tableRefusals || keyspace == tableExpiry ||
				decodeRequestRow(rows.Key(), rows.Value()).Phase != PhaseQueued {
				journal.addRow(rows.Key(), rows.Value())
			}
			r.unflushed.milliseconds = flushMilliseconds // A replay that has lost these rows could not repeat the step.
		}
		if err := rows.Close(); err != nil {
			return err
		}
	}
	journal.nextKey = nil
	return nil
}

func (r *Replica) appendJournalEntries() {
	journal := &r.requests.journal
	rows := journal.pendingRows
	for len(rows) >= journalEntryBytes || len(rows) > 0 && journal.mustAppendAll {
		reader := codec.NewReader(rows)
		for len(rows)-reader.Len() < journalEntryBytes && reader.Len() > 0 {
			reader.ReadBytes()
			reader.ReadBytes()
		}
		entryRows := rows[:len(rows)-reader.Len()]
		r.appendPrivateEntry(&ledger.Entry{Kind: ledger.KindRequestRows, RequestRows: entryRows})
		r.mixNumbers(uint64(crc32.ChecksumIEEE(entryRows))) // No outcome depends on some of these rows.
		rows = reader.GetUnread()
	}
	if journal.mustAppendAll = false; len(rows) < len(journal.pendingRows) {
		journal.pendingRows = append(make([]byte, 0, 2*journalEntryBytes), rows...)
	}
}

// copyJournalRows restores the unexpired rows of a keyspace from the journal, as far as the private chain is readable.
// It returns the rows that the journal may lack.
func (b *rebuilder) copyJournalRows(ctx context.Context, keyspace byte) ([]rowGap, error) {
	expiry := b.State.GetTree().GetManifest().GetExpiry(keyspace)
	return b.copySelectedJournalRows(ctx, keyspace, func(_, value []byte) bool { return !expiry.CoversValue(value) })
}

func (b *rebuilder) copySelectedJournalRows(
	ctx context.Context, keyspace byte, isSelected func(key, value []byte) bool,
) ([]rowGap, error) {
	journal := &b.flushed.requests.journal
	if !journal.isStarted() {
		return []rowGap{unboundedGap}, nil
	}
	putRow := func(key, value []byte) error {
		if key[0] != keyspace || !isSelected(key, value) {
			return nil
		}
		return b.putRow(key, value)
	}
	start := max(journal.start.private, b.flushed.cold.getFirstNeededJournalIndex())
	gapErr, err := visitReadableEntries(ctx, b.Private, start,
		func(_ uint64, data []byte) error { return visitJournalEntry(data, putRow) })
	if err = cmp.Or(err, visitJournalRows(journal.pendingRows, putRow)); gapErr != nil {
		b.journalGapErr = cmp.Or(ignoreMissingEntries(b.journalGapErr), gapErr)
		return []rowGap{unboundedGap}, err
	}
	if len(journal.nextKey) > 0 &&
		bytes.IndexByte(journalKeyspaces, journal.nextKey[0]) <= bytes.IndexByte(journalKeyspaces, keyspace) {
		return []rowGap{{lastKey: unboundedGap.lastKey, end: journal.start}}, err
	}
	return nil, err
}

// visitJournalEntry visits the rows of an encoded private entry, if it belongs to the journal.
func visitJournalEntry(data []byte, visit func(key, value []byte) error) error {
	if ledger.EntryKind(data[0]) != ledger.KindRequestRows {
		return nil
	}
	entry, err := ledger.DecodeEntry(data)
	return cmp.Or(err, visitJournalRows(entry.RequestRows, visit))
}

func visitJournalRows(rows []byte, visit func(key, value []byte) error) (err error) {
	for reader := codec.NewReader(rows); reader.Len() > 0 && err == nil; {
		key, value := reader.ReadBytes(), reader.ReadBytes()
		if reader.Err() != nil || len(key) == 0 {
			return fmt.Errorf("%w: row of the request journal", codec.ErrMalformed)
		}
		err = visit(key, value)
	}
	return err
}

func appendRequestJournal(buffer []byte, journal *requestJournal) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, journal.start.private), journal.start.shared)
	if buffer = codec.AppendBytes(buffer, journal.nextKey); len(journal.nextKey) > 0 {
		buffer = codec.AppendInt(buffer, journal.copySecond)
	}
	return codec.AppendBytes(buffer, journal.pendingRows)
}

func readRequestJournal(reader *codec.Reader) (journal requestJournal) {
	journal.start = ledgerSizes{reader.ReadUint(), reader.ReadUint()}
	if journal.nextKey = bytes.Clone(reader.ReadBytes()); len(journal.nextKey) > 0 {
		journal.copySecond = reader.ReadInt()
	}
	journal.pendingRows = bytes.Clone(reader.ReadBytes())
	return journal
}
