package replica

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// maxIndexingTime is how long a query waits for the index of record histories, which is then built in the background.
const maxIndexingTime = 3 * time.Second

// ErrNotIndexed is wrapped by a read of a record's history while the node is still indexing it.
var ErrNotIndexed = errors.New("the node is still indexing the history of records")

// ListRecordIndexes returns the last maxCount indexes below end of the private entries that may have written the
// record key, in descending order. end is at most the size of the chain, and positive.
func (q *Query) ListRecordIndexes(key string, end uint64, maxCount int) ([]uint64, error) {
	q.unlockLane()
	index := q.replica.storage.RecordIndex
	ctx, cancel := context.WithTimeout(q.ctx, maxIndexingTime)
	defer cancel()
	if err := index.ExtendTo(ctx, end); ctx.Err() != nil && err != nil {
		return nil, fmt.Errorf("%w: %d%% done", ErrNotIndexed, 100*index.GetSize()/end)
	} else if err != nil {
		return nil, err
	}
	return index.ListIndexes(q.ctx, key, end, maxCount)
}
