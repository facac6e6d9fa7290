package replica

import (
	"context"
	"fmt"

	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// FetchFrontierFunc returns the frontier of the first size entries of the recovered shared chain; see chain.ResumeTree.
type FetchFrontierFunc func(ctx context.Context, size uint64) ([]chain.Hash, error)

// discardAbandonedSnapshot restarts the shared chain at size, if the company has joined from a later snapshot.
func (j *rewinder) discardAbandonedSnapshot(
	ctx context.Context, opened *storage.Storage, fetchFrontier FetchFrontierFunc,
) error {
	if skippedSize, _ := opened.Shared.GetSkipped(); j.size >= skippedSize {
		return nil
	}
	frontier, err := fetchFrontier(ctx, j.size)
	if err != nil {
		return fmt.Errorf("replace the abandoned snapshot from which the company joined: %w", err)
	}
	j.isSnapshotAbandoned = true
	return opened.ResetSharedChain(j.size, frontier)
}

// appendPrivateCheckpoint appends all rows of the private contracts to the private chain, in at least one entry. Audits
// and rebuilds start from them, because no ledger has the shared states that the earlier transactions have read.
func (r *Replica) appendPrivateCheckpoint() error {
	rows, rowBytes := execution.SharedReads{}, 0
	appendRows := func() {
		encoded := execution.AppendSharedReads(nil, rows)
		r.appendRewindEntry(&ledger.Entry{Kind: ledger.KindAbandonedState, SharedRows: encoded})
		rows, rowBytes = execution.SharedReads{}, 0
	}
	start, end := []byte{execution.PrivateKeyPrefix}, []byte{execution.PrivateKeyPrefix + 1}
	err := r.requests.rows.visitAllRows(context.Background(), start, end, func(key, value []byte) bool {
		if rowBytes >= abandonedStateTargetBytes {
			appendRows()
		}
		rows[string(key)] = append([]byte{}, value...)
		rowBytes += len(key) + len(value)
		return true
	})
	appendRows()
	return err
}
