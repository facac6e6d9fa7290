package replica

import (
	"bytes"
	"context"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/storage/cold"
)

// With a cold tier, a rebuild starts at a checkpoint: the export before the last one. The archive has the records,
// request ids and refusals as they were at its end, so the time to restore them does not depend on the ledger's age.

// rewriteRecentRecords restores the rows of records that a node must have locally.
func (b *rebuilder) rewriteRecentRecords(ctx context.Context) error {
	return deriveRecordRows(ctx, b.Private, b.flushed.cold.getPurgeLimit(cold.Records), b.Private.GetSize(), b.putRow)
}

// mayHavePurgedMore reports whether source may lack rows of an index that the rebuilt state must have locally.
func (b *rebuilder) mayHavePurgedMore(source rowSource, id cold.IndexID) bool {
	return source.flushed.cold.getPurgeLimit(id) > b.flushed.cold.getPurgeLimit(id)
}

// stateWithoutRecords drops the rows of records, which rewriteRecentRecords restores.
type stateWithoutRecords struct{ contract.State }

func (s stateWithoutRecords) Put(key, value []byte) {
	if !isRecordKey(key) {
		s.State.Put(key, value)
	}
}

// listPurgedIDs returns the rows of the undated ids that the node lacks, as far as they may be of shared entries from
// sharedSize on. It reads the requestJournal, because an old backup can name tables that the archive has deleted.
func (r *Replica) listPurgedIDs(ctx context.Context, sharedSize uint64) (rowValues, error) {
	purged, private := rowValues{}, r.storage.Private
	if r.cold.getPurgeLimit(cold.RequestIDs) == 0 {
		return purged, nil
	}
	search := weaveSearch{private: private, privateSize: private.GetSize(), rewinds: r.rewinds}
	start, _, err := search.findFirstEntry(ctx, sharedSize+1)
	if err != nil {
		return nil, err
	}
	addRow := func(key, value []byte) error {
		if _, isLocal := r.writer.State.Get(key); !isLocal && key[0] == tableUndatedRequests {
			if delete(purged, string(key)); isBelowPurgeLimit(&r.cold.head, key, value) {
				purged[string(key)] = bytes.Clone(value)
			}
		}
		return nil
	}
	return purged, private.Read(ctx, start, private.GetSize(),
		func(_ uint64, data []byte) error { return visitJournalEntry(data, addRow) })
}
