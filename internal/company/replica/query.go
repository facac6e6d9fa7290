package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

// MaxReadBytes ends a ReadEntries call once its entries have this size.
const MaxReadBytes = 4 << 20

// ErrNoEntry is wrapped by a read of an index beyond the end of a chain.
var ErrNoEntry = errors.New("no such entry")

var errReadLimit = errors.New("read limit reached")

// Query reads a replica while Apply goes on. Each state read and each scan
// sees the replica between two log entries, and a later one never sees an
// earlier state. Returned data belongs to the caller.
type Query struct {
	replica *Replica
	ctx     context.Context
	err     error
	// holdsStateLock is set during GroupReads.
	holdsStateLock bool
}

// Query calls read, and returns its error or the first storage error of its
// reads. read must not wait for a client or call Query, since it delays Reload.
func (r *Replica) Query(ctx context.Context, read func(*Query) error) error {
	r.storageMutex.RLock()
	defer r.storageMutex.RUnlock()
	if r.storage == nil {
		return ErrClosed
	}
	query := &Query{replica: r, ctx: ctx}
	err := read(query)
	if query.err != nil {
		return fmt.Errorf("%w: %w", ErrFailed, query.err)
	}
	return err
}

// IsApplying reports whether a state read would wait now. It is only a hint.
func (r *Replica) IsApplying() bool {
	if !r.stateMutex.TryRLock() {
		return true
	}
	r.stateMutex.RUnlock()
	return false
}

// readState runs read between two log entries.
func (q *Query) readState(read func()) {
	r := q.replica
	if !q.holdsStateLock {
		r.stateMutex.RLock()
		defer r.stateMutex.RUnlock()
	}
	read()
	q.err = cmp.Or(q.err, r.err, r.storage.State.Err())
}

// GroupReads runs read between two log entries. A busy Apply admits readers once
// for each entry, so n separate state reads can wait for n entries, and a group
// waits for one. Apply waits for read, which must be brief and read no chain.
func (q *Query) GroupReads(read func()) {
	q.readState(func() {
		defer func(previous bool) { q.holdsStateLock = previous }(q.holdsStateLock)
		q.holdsStateLock = true
		read()
	})
}

// GetProgress returns a progress that covers every earlier read of the query.
func (q *Query) GetProgress() (progress Progress) {
	q.readState(func() { progress = q.replica.getProgress() })
	return progress
}

// FindRequest returns what the replica remembers of a request id.
func (q *Query) FindRequest(key RequestKey) (state RequestState, found bool) {
	q.readState(func() { state, found = q.replica.findRequest(key) })
	return state, found
}

// GetState returns the state of the contract called name.
func (q *Query) GetState(name string) contract.Reader {
	return q.replica.options.Contracts.NewReader((*queryReader)(q), name)
}

type queryReader Query

func (q *queryReader) Get(key []byte) (value []byte, found bool) {
	(*Query)(q).readState(func() {
		value, found = q.replica.storage.State.Get(key)
		value = bytes.Clone(value)
	})
	return value, found
}

// GetScan returns the scanner of the state of the contract called name. Its
// keys and values are valid only during a visit.
func (q *Query) GetScan(name string) contract.ScanFunc {
	prefix := q.replica.options.Contracts.GetKeyPrefix(name)
	return func(start, end []byte, visit func(key, value []byte) bool) error {
		upperBound := slices.Concat(prefix, end)
		if end == nil {
			upperBound[len(prefix)-1]++
		}
		return q.scan(slices.Concat(prefix, start), upperBound, func(key, value []byte) bool {
			return q.ctx.Err() == nil && visit(key[len(prefix):], value)
		})
	}
}

func (q *Query) scan(start, end []byte, visit func(key, value []byte) bool) error {
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	var iterator *state.Iterator
	q.readState(func() { iterator = q.replica.storage.State.NewIterator(start, end) })
	for iterator.Next() && visit(iterator.Key(), iterator.Value()) {
	}
	return cmp.Or(iterator.Close(), q.ctx.Err())
}

// GetStorage returns the storage, for proofs and checkpoints. It is valid until
// the query ends. The state must be read through GetState only.
func (q *Query) GetStorage() *storage.Storage { return q.replica.storage }

// GetEntry returns the entry at index in the chain of scope.
func (q *Query) GetEntry(scope contract.Scope, index uint64) (ledger.Entry, error) {
	entries, err := q.ReadEntries(scope, index, 1)
	if err != nil {
		return ledger.Entry{}, err
	}
	if len(entries) == 0 {
		return ledger.Entry{}, fmt.Errorf("%w: index %d", ErrNoEntry, index)
	}
	return entries[0], nil
}

// ReadEntries returns up to maxCount entries from index start. It returns
// fewer at the end of the chain or after MaxReadBytes.
func (q *Query) ReadEntries(scope contract.Scope, start uint64, maxCount int) ([]ledger.Entry, error) {
	progress := q.GetProgress()
	size := progress.GetSize(scope)
	if start >= size || q.err != nil {
		return nil, q.err
	}
	var entries []ledger.Entry
	byteCount := 0
	err := q.replica.getChain(scope).Read(q.ctx, start, min(size, start+uint64(maxCount)), func(index uint64, data []byte) error {
		entry, err := ledger.DecodeEntry(bytes.Clone(data))
		if err != nil {
			return fmt.Errorf("entry %d: %w", index, err)
		}
		if entries, byteCount = append(entries, entry), byteCount+len(data); byteCount >= MaxReadBytes {
			return errReadLimit
		}
		return nil
	})
	if err != nil && !errors.Is(err, errReadLimit) {
		return nil, err
	}
	return entries, nil
}
