package replica

import (
	"context"

	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/ledger"
)

// hasOnlyTieredRecords reports whether the cold tier and the recent private entries determine the private state.
func (b *rebuilder) hasOnlyTieredRecords() bool {
	return b.flushed.catalog.Indexes[cold.Records].PurgeLimit > 0 && len(b.flushed.rules.Contracts) == 0
}

// rewriteRecentRecords restores the rows that a node must have locally. Its time does not depend on the ledger's age.
func (b *rebuilder) rewriteRecentRecords(ctx context.Context) error {
	start, key := b.flushed.catalog.Indexes[cold.Records].PurgeLimit, []byte(nil)
	if err := b.markPurged(ctx, &recordSource); err != nil {
		return err
	}
	return b.Private.Read(ctx, start, b.Private.GetSize(), func(index uint64, data []byte) error {
		entry, err := ledger.DecodeEntry(data)
		if err == nil {
			err = records.VisitWrittenRows(&entry, index, func(recordKey, row []byte) {
				if row == nil {
					row = encodeTombstone(index)
				}
				key = append(append(key[:0], recordSource.StartKey...), recordKey...)
				b.State.Put(key, row)
			})
		}
		if err != nil {
			return err
		}
		return b.commitIfDue(storage.PrivateChain)
	})
}

// markPurged makes reads use the cold tier for the rows of source that the rebuilt state need not have.
func (b *rebuilder) markPurged(ctx context.Context, source *cold.Source) error {
	return source.PurgeRows(ctx, b.State.GetTree(), b.flushed.catalog)
}

// hasPurgedMore reports whether source may lack request ids that the rebuilt state must have locally.
func (b *rebuilder) hasPurgedMore(source rowSource, keyspace byte) bool {
	return source.Manifest.State.GetPurgeMark(keyspace).End > b.flushed.catalog.Indexes[cold.RequestIDs].PurgeLimit
}

func (b *rebuilder) visitColdRequests(ctx context.Context, visit func(key, value []byte)) error {
	index := &b.flushed.catalog.Indexes[cold.RequestIDs]
	rows := b.Cold.NewReader(index, index.PurgeLimit).NewIterator(nil, nil)
	for rows.Next(ctx) {
		visit(rows.GetRow().Key, rows.GetRow().Value)
	}
	return rows.Err()
}
