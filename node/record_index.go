package node

import (
	"context"
	"errors"
	"time"

	"github.com/nerova-freight/ledger/internal/company/pipeline"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage"
)

const (
	// backfillEntriesPerSecond is the rate at which the backlog of entries that apply has not indexed shrinks. The first
	// request for a history has the rest indexed at once.
	backfillEntriesPerSecond = 16_000
	// indexStepsPerSecond divides that work into steps that occupy a processor only briefly.
	indexStepsPerSecond = 10
	indexRetryInterval  = time.Minute
)

// indexRecordHistories extends the index of record histories until the node stops.
func (n *node) indexRecordHistories() error {
	backfillTime := time.Now()
	if n.replica.GetDurableIndex() > 0 {
		backfillTime = backfillTime.Add(pipeline.StartupPeriod)
	}
	extendIndex := func(ctx context.Context, opened *storage.Storage) error {
		entryCount := uint64(backfillEntriesPerSecond / indexStepsPerSecond)
		if n.Config.Storage.IndexHistoryOnDemand || time.Now().Before(backfillTime) {
			entryCount = 0
		}
		return opened.RecordIndex.ExtendBy(ctx, entryCount)
	}
	for timing.WaitForTick(n.ctx, time.Second/indexStepsPerSecond) {
		if err := n.stateMachine.UseStorage(n.ctx, extendIndex); err != nil && !errors.Is(err, context.Canceled) {
			n.Logger.Warn("indexing the history of records failed, and will be retried", "error", err)
			timing.Sleep(n.ctx, indexRetryInterval)
		}
	}
	return nil
}
