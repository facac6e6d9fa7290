package replica

import (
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
