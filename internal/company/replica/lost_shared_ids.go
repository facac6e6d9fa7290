package replica

import (
	"cmp"
	"context"
	"errors"

	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

// ErrRangeEnd ends a fetch of ExpireRepeatedWrites that has supplied all required entries.
var ErrRangeEnd = errors.New("the unreadable range has ended")

// restoreListedIDs stores the lost ids in the request lists of the shared chain that no date refuses: the undated ones,
// and those from firstLateTime on, in Unix milliseconds.
func (r *Replica) restoreListedIDs(ctx context.Context, firstLateTime int64, fetch storage.FetchSharedFunc) error {
	return r.visitOwnBatches(ctx, fetch, func(batch *sharedlane.OwnBatch) error {
		events, isRefusalByOrdinal := r.readRequestList(batch)
		for index, event := range events {
			if idTime := event.Key.GetTime(); idTime != 0 && idTime < firstLateTime {
				continue
			}
			if isRefusalByOrdinal[index+1] {
				event.Phase = PhaseRefused
			} else if event.LinkedCount > 0 {
				event.Phase = PhaseExpired // The list does not say whether its linked writes have run.
			}
			if _, isKnown := r.requests.find(event.Key); isKnown {
				continue
			}
			// If the archive cannot be read, the row from the list is the safe choice.
			if isCold, _ := r.requests.rows.hasColdRow(ctx, appendRowKey(nil, event.Key)); !isCold {
				r.requests.store(event.Key, event.RequestState)
			}
		}
		return r.flushLostRowsIfDue()
	})
}

// visitOwnBatches visits the company's marked batches in the shared chain, without their numbers and outcomes.
func (r *Replica) visitOwnBatches(
	ctx context.Context, fetch storage.FetchSharedFunc, visit func(*sharedlane.OwnBatch) error,
) error {
	type locatedBatch struct {
		ledger.Batch
		firstIndex uint64
		list       []byte
	}
	var pending []locatedBatch
	return r.visitSharedEntries(ctx, fetch, func(index uint64, data []byte) error {
		if len(pending) == 0 && !sharedlane.IsSlotHeader(data) || index >= r.marked.Checkpoint.Size {
			return nil
		}
		entry, err := ledger.DecodeEntry(data)
		if entry.Kind == ledger.KindSlotHeader {
			pending, index = nil, index+1
			for _, header := range entry.Batches {
				if header.Origin == r.options.Company && header.TransactionCount > 0 {
					pending = append(pending, locatedBatch{Batch: ledger.Batch{BatchHeader: header}, firstIndex: index})
				}
				index += uint64(header.TransactionCount)
			}
			return err
		}
		batch := &pending[0]
		if err != nil || index < batch.firstIndex {
			return err
		}
		batch.Body = ledger.AppendTransaction(batch.Body, entry.Transaction)
		batch.list = append(batch.list, entry.RequestListPart...)
		if index+1 < batch.firstIndex+uint64(batch.TransactionCount) {
			return nil
		}
		pending = pending[1:]
		// After an unreadable entry the digest differs, so the list decrypts to nothing.
		return visit(&sharedlane.OwnBatch{
			ContentDigest: sharedlane.ComputeContentDigest(&batch.Batch), FirstIndex: batch.firstIndex,
			RequestList: string(batch.list),
		})
	})
}

// visitSharedEntries visits the shared chain from its first stored entry on. It takes each unreadable range from fetch,
// and omits a damaged one that fetch does not supply.
func (r *Replica) visitSharedEntries(
	ctx context.Context, fetch storage.FetchSharedFunc, visit func(index uint64, data []byte) error,
) error {
	shared := r.storage.Shared
	next, size, root := shared.GetFirstStoredIndex(), shared.GetSize(), shared.GetRoot()
	var visitErr error
	var hasOmission bool
	fetchUpTo := func(end uint64) {
		if next < end {
			// The caller reports a failure.
			_ = fetch(ctx, next, size, root, func(index uint64, data []byte) error {
				if next, visitErr = index+1, visit(index, data); next == end {
					return ErrRangeEnd
				}
				return visitErr
			})
			hasOmission = hasOmission || next < end
		}
	}
	gapErr, err := visitReadableEntries(ctx, shared, next, func(index uint64, data []byte) error {
		if fetchUpTo(index); visitErr != nil {
			return visitErr
		}
		next = index + 1
		return visit(index, data)
	})
	if err == nil {
		fetchUpTo(size)
	}
	if err = cmp.Or(err, visitErr, ctx.Err()); err == nil && hasOmission {
		return r.options.checkGapIsPermanent(gapErr)
	}
	return err
}
