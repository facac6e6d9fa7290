package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// MaxReadBytes ends a ReadEntries call once its entries have this size.
const MaxReadBytes = 4 << 20

// ErrNoEntry is wrapped by a read of an index beyond the end of a chain.
var ErrNoEntry = errors.New("no such entry")

var errReadLimit = errors.New("read limit reached")

// ChainReader is the read-only part of a chain.Chain, which documents the methods.
type ChainReader interface {
	Get(ctx context.Context, index uint64) ([]byte, error)
	Read(ctx context.Context, start, end uint64, visit func(index uint64, entry []byte) error) error
	GetRootAt(ctx context.Context, size uint64) (chain.Hash, error)
	ProveInclusion(ctx context.Context, index, size uint64) ([]chain.Hash, error)
	ProveInclusions(ctx context.Context, indexes []uint64, size uint64) ([][]chain.Hash, error)
	ProveRange(ctx context.Context, start, end, size uint64) ([]chain.Hash, error)
}

// GetChain returns the chain of scope, and how many of its first size entries exist. It waits until the
// shared lane has executed and verified those. The chain is valid until the query ends.
func (q *Query) GetChain(scope contract.Scope, size uint64) (reader ChainReader, readableSize uint64, err error) {
	q.unlockLane()
	published := q.getPublication()
	readableSize = min(size, published.GetSize(scope))
	if scope == contract.Private {
		return q.replica.storage.Private, readableSize, q.err
	}
	if readableSize > published.Executed.Size || errors.Is(published.SharedPause, ErrDiverged) {
		q.waitForExecution()
	}
	isVerified := func(progress *Progress) bool { return progress.Verified.Size >= readableSize }
	if q.view == nil && !isVerified(&q.getPublication().Progress) {
		q.waitUntil(time.After(markerTimeout), isVerified)
	}
	return q.replica.storage.Shared, readableSize, q.err
}

// GetAuditChain returns the private or the shared chain with its size, which includes entries without a marker.
func (q *Query) GetAuditChain(isShared bool) (reader ChainReader, size uint64, err error) {
	published := q.getPublication()
	if isShared {
		return q.replica.storage.Shared, published.Executed.Size, q.err
	}
	return q.replica.storage.Private, published.PrivateSize, q.err
}

// GetEntry returns the entry at index in the chain of scope.
func (q *Query) GetEntry(scope contract.Scope, index uint64) (ledger.Entry, error) {
	source, size, err := q.GetChain(scope, index+1)
	if err != nil {
		return ledger.Entry{}, err
	}
	if index >= size {
		return ledger.Entry{}, fmt.Errorf("%w: index %d", ErrNoEntry, index)
	}
	data, err := source.Get(q.ctx, index)
	if err = cmp.Or(err, q.ctx.Err()); err != nil {
		return ledger.Entry{}, err
	}
	entry, err := ledger.DecodeEntry(data)
	if err != nil {
		return ledger.Entry{}, fmt.Errorf("entry %d: %w", index, err)
	}
	return entry, nil
}

// GetEntryFunc returns GetEntry for the chain of scope.
func (q *Query) GetEntryFunc(scope contract.Scope) contract.EntryFunc {
	return func(index uint64) (ledger.Entry, error) { return q.GetEntry(scope, index) }
}

// ReadPrivateEntryWithin is GetEntry for the private chain, with a timeout of its own.
func (q *Query) ReadPrivateEntryWithin(timeout time.Duration, index uint64) (ledger.Entry, error) {
	outer := q.ctx
	ctx, cancel := context.WithTimeout(outer, timeout)
	defer cancel()
	defer func() { q.ctx = outer }()
	q.ctx = ctx
	return q.GetEntry(contract.Private, index)
}

// IsPrivateEntryLocal reports whether the private entry at index can be read without the archive.
func (q *Query) IsPrivateEntryLocal(index uint64) (bool, error) {
	return q.replica.storage.Private.IsLocal(index)
}

// IsSharedEntryLocal reports whether the shared entry at index is known to need neither the archive nor a peer.
func (q *Query) IsSharedEntryLocal(index uint64) bool {
	skippedSize, _ := q.replica.storage.Shared.GetSkipped()
	isLocal, _ := q.replica.storage.Shared.IsLocal(index) // It is false after an error.
	return isLocal && index >= skippedSize
}

// ReadEntries returns up to maxCount entries from index start. It returns
// fewer at the end of the chain or after MaxReadBytes.
func (q *Query) ReadEntries(scope contract.Scope, start uint64, maxCount int) ([]ledger.Entry, error) {
	source, end, err := q.GetChain(scope, start+uint64(maxCount))
	if err != nil || start >= end {
		return nil, err
	}
	entries, byteCount := make([]ledger.Entry, 0, min(end-start, 512)), 0
	err = source.Read(q.ctx, start, end, func(index uint64, data []byte) error {
		entry, err := ledger.DecodeEntry(bytes.Clone(data))
		if err != nil {
			return fmt.Errorf("entry %d: %w", index, err)
		}
		entries = append(entries, entry)
		byteCount += len(data)
		if byteCount >= MaxReadBytes {
			return errReadLimit
		}
		return nil
	})
	if err != nil && !errors.Is(err, errReadLimit) {
		return nil, err
	}
	return entries, nil
}

// AppendLeafSalt appends the salt of the private entry data at index. It opens that entry only.
func (q *Query) AppendLeafSalt(buffer []byte, index uint64, data []byte) []byte {
	return q.replica.options.Secret.AppendLeafSalt(buffer, index, data)
}

// GetAnchorSalt returns the salt of the anchor that opening, an entry of ledger.KindAnchor, describes.
func (q *Query) GetAnchorSalt(opening *ledger.Entry) ledger.Hash {
	return q.replica.options.Secret.DeriveAnchorSalt(opening.Generation, opening.BatchNumber)
}
