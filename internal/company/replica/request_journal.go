package replica

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// journalEntryBytes of pending rows make one entry of ledger.KindRequestRows.
	journalEntryBytes = 16 << 10
	// maxJournalStartRowCount bounds the earlier ids of each keyspace that the activation of ruleVersion6 copies, because
	// writes wait meanwhile.
	maxJournalStartRowCount = 1 << 18
)

// requestJournal is the second copy of the rows of request ids and final refusals, which no transaction's entry
// determines. From ruleVersion6 on, each such row is in the metadata until the private chain has it. A rebuild thus
// needs no more for these rows than for the contracts' rows. See journal/request-journal.md.
//
// It has no deletions and no row in PhaseQueued. A restore that deletes or loses rows resets it to the zero value, so
// that it starts again from the remaining ones.
type requestJournal struct {
	// start precedes the journal's first entry. It is zero while the journal is stopped.
	start ledgerSizes
	// partialKeyspaces are those whose rows from before start it may lack.
	partialKeyspaces []byte
	// pendingRows holds the key and the value of each row that the chain lacks, as byte strings.
	pendingRows []byte
}

func (j *requestJournal) isStarted() bool { return j.start.private > 0 }

func (j *requestJournal) addRow(key, value []byte) {
	if j.isStarted() {
		j.pendingRows = codec.AppendBytes(codec.AppendBytes(j.pendingRows, key), value)
	}
}

// advanceJournal follows a log entry or the opening entry of a restore. If it starts the journal, it copies at most
// maxRowCount stored ids of each keyspace.
func (r *Replica) advanceJournal(maxRowCount int) error {
	journal := &r.requests.journal
	if r.rules.Version < ruleVersion6 || journal.isStarted() {
		r.appendJournalEntries()
		return nil
	}
	journal.start = ledgerSizes{r.writer.Chain.GetSize(), r.marked.Checkpoint.Size}
	return cmp.Or(r.copyRowsToJournal(tableRefusals, math.MaxInt),
		r.copyRowsToJournal(tableUndatedRequests, maxRowCount), r.copyRowsToJournal(tableDatedRequests, maxRowCount))
}

func (r *Replica) copyRowsToJournal(keyspace byte, maxRowCount int) error {
	journal, rows := &r.requests.journal, r.writer.State.NewIterator([]byte{keyspace}, []byte{keyspace + 1})
	for rowCount := 0; rows.Next(); rowCount++ {
		if rowCount == maxRowCount {
			journal.partialKeyspaces = append(journal.partialKeyspaces, keyspace)
			break
		}
		if keyspace == tableRefusals || decodeRequestRow(rows.Key(), rows.Value()).Phase != PhaseQueued {
			journal.addRow(rows.Key(), rows.Value())
			r.appendJournalEntries()
			r.unflushed.milliseconds = flushMilliseconds // A replay that has lost these rows could not repeat the copy.
		}
	}
	return rows.Close()
}

func (r *Replica) appendJournalEntries() {
	journal := &r.requests.journal
	rows := journal.pendingRows
	for len(rows) >= journalEntryBytes {
		reader := codec.NewReader(rows)
		for len(rows)-reader.Len() < journalEntryBytes {
			reader.ReadBytes()
			reader.ReadBytes()
		}
		r.appendPrivateEntry(&ledger.Entry{Kind: ledger.KindRequestRows, RequestRows: rows[:len(rows)-reader.Len()]})
		rows = reader.GetUnread()
	}
	if len(rows) < len(journal.pendingRows) {
		journal.pendingRows = append(journal.pendingRows[:0], rows...)
	}
}

// copyJournalRows restores the unexpired rows of a keyspace from the journal, as far as the private chain is readable.
// It returns the rows that the journal may lack.
func (b *rebuilder) copyJournalRows(ctx context.Context, keyspace byte) ([]rowGap, error) {
	journal := &b.flushed.requests.journal
	if !journal.isStarted() {
		return []rowGap{unboundedGap}, nil
	}
	var gaps []rowGap
	if slices.Contains(journal.partialKeyspaces, keyspace) {
		gaps = []rowGap{{lastKey: unboundedGap.lastKey, end: journal.start}}
	}
	expiry := b.State.GetTree().GetManifest().GetExpiry(keyspace)
	var putErr error
	putRows := func(rows []byte) error {
		for reader := codec.NewReader(rows); reader.Len() > 0 && putErr == nil; {
			key, value := reader.ReadBytes(), reader.ReadBytes()
			if reader.Err() != nil || len(key) == 0 {
				putErr = fmt.Errorf("%w: row of the request journal", codec.ErrMalformed)
			} else if key[0] == keyspace && !expiry.CoversValue(value) {
				putErr = b.putRow(key, value)
			}
		}
		return putErr
	}
	// The skipped range doubles, so that an unreadable segment takes few attempts.
	next, size, skipCount := journal.start.private, b.Private.GetSize(), uint64(1)
	for next < size && cmp.Or(putErr, ctx.Err()) == nil {
		err := b.Private.Read(ctx, next, size, func(index uint64, data []byte) error {
			next, skipCount = index+1, 1
			if ledger.EntryKind(data[0]) != ledger.KindRequestRows {
				return nil
			}
			entry, err := ledger.DecodeEntry(data)
			return cmp.Or(err, putRows(entry.RequestRows))
		})
		if err != nil {
			gaps, next, skipCount = []rowGap{unboundedGap}, next+skipCount, 2*skipCount
		}
	}
	return gaps, cmp.Or(putRows(journal.pendingRows), ctx.Err())
}

func appendRequestJournal(buffer []byte, journal *requestJournal) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, journal.start.private), journal.start.shared)
	return codec.AppendBytes(codec.AppendBytes(buffer, journal.partialKeyspaces), journal.pendingRows)
}

func readRequestJournal(reader *codec.Reader) requestJournal {
	return requestJournal{
		start:            ledgerSizes{reader.ReadUint(), reader.ReadUint()},
		partialKeyspaces: bytes.Clone(reader.ReadBytes()), pendingRows: bytes.Clone(reader.ReadBytes()),
	}
}
