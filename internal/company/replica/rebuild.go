package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/keyindex"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
)

// maxRebuildDirtyBytes bounds the uncommitted rows of each lane during a rebuild.
const maxRebuildDirtyBytes = 128 << 20

// ErrRowsLost is wrapped by the error of a rebuild that lacks rows which the chains do not determine.
var ErrRowsLost = errors.New("no reachable node has an intact copy")

// RebuildState is the storage.RebuildFunc of a node. The result is the state that was flushed, so the node can go on
// with the company log. It fails with ErrRowsLost unless it can prove that.
func (o Options) RebuildState(ctx context.Context, target *storage.Rebuild) error {
	return (&rebuilder{Rebuild: target}).run(ctx, o)
}

// RebuildStateForRestore is RebuildState for a ledger that then starts a new generation. Like a backup, it may lack
// request ids, refusals and retired keys.
func (o Options) RebuildStateForRestore(ctx context.Context, target *storage.Rebuild) error {
	return (&rebuilder{Rebuild: target, acceptsLoss: true}).run(ctx, o)
}

// rebuilder restores the lost keyspaces of one flush. It executes the chains again for the contracts' rows, and
// takes the other rows from the intact blocks of all nodes' tables, and from the requestJournal.
type rebuilder struct {
	*storage.Rebuild
	acceptsLoss bool
	// decoder is a replica that is not open.
	decoder *Replica
	flushed *storedMetadata
	// sources are those with the same history, in the order of their log indexes.
	sources []rowSource
	// journalGapErr is why the running step could not read all of the requestJournal.
	journalGapErr error
}

type rowSource struct {
	storage.SalvageSource
	flushed *storedMetadata
}

// rebuildStep restores the lost ones among its keyspaces.
type rebuildStep struct {
	keyspaces []byte
	run       func(context.Context) error
	// isOptional reports that a new generation can start without these rows.
	isOptional bool
}

// readFlush sets decoder and flushed.
func (b *rebuilder) readFlush(options Options) (err error) {
	b.decoder = &Replica{options: options, id: options.Genesis.ComputeID()}
	b.flushed, err = b.decoder.decodeMetadata(b.GetLane(storage.PrivateChain).GetMetadata())
	return err
}

func (b *rebuilder) run(ctx context.Context, options Options) error {
	if err := b.readFlush(options); err != nil {
		return err
	}
	b.flushed.startRequestCounts(b.Private.GetSize())
	b.flushed.requests.attachStore(newTieredRows(b.Storage, &b.flushed.cold))
	b.selectSources(ctx)
	if slices.Contains(b.Lost.Attachments[:], true) { // They hold the container table and the participant tables.
		b.Lost.Keyspaces = append(b.Lost.Keyspaces, execution.SharedKeyPrefix)
	}
	// The steps that can lack rows precede the slow one. The history index is built again in the background.
	steps := []rebuildStep{
		{[]byte{tableRetiredKeys}, b.salvageRetiredKeys, true},
		{[]byte{tableRefusals}, b.salvageRefusals, true},
		{[]byte{tableExpiry, tableNamedRequests, tableUUIDRequests}, b.salvageVersion1Requests, true},
		{[]byte{tableDatedRequests, tableUndatedRequests}, b.salvageRequests, true},
		{[]byte{tableSpooledBlocks}, b.salvageSpooledBlocks, false},
		{append([]byte{execution.PrivateKeyPrefix}, sharedKeyspaces...), b.replayChains, false},
		{[]byte{keyindex.Keyspace}, func(context.Context) error { return nil }, false},
	}
	for _, keyspace := range b.Lost.Keyspaces {
		if !slices.ContainsFunc(steps, func(step rebuildStep) bool { return slices.Contains(step.keyspaces, keyspace) }) {
			return fmt.Errorf("keyspace %q is unknown", keyspace)
		}
	}
	for _, step := range steps {
		if !slices.ContainsFunc(step.keyspaces, b.isLost) {
			continue
		}
		b.journalGapErr = nil
		err := step.run(ctx)
		if b.acceptsLoss && step.isOptional && errors.Is(err, ErrRowsLost) {
			b.HasLostRows = b.HasLostRows || step.keyspaces[0] != tableRetiredKeys // No request depends on those.
			err = options.checkGapIsPermanent(b.journalGapErr)
		}
		if err != nil {
			return err
		}
	}
	return b.CommitRows(storage.PrivateChain)
}

func (b *rebuilder) isLost(keyspace byte) bool { return slices.Contains(b.Lost.Keyspaces, keyspace) }

// selectSources leaves out a ledger of other generations, and one whose private chain is known to differ.
func (b *rebuilder) selectSources(ctx context.Context) {
	for _, source := range b.Sources {
		flushed, err := b.decoder.decodeMetadata(source.Manifest.Metadata[storage.PrivateChain])
		if err != nil || !slices.Equal(flushed.generationStarts, b.flushed.generationStarts) {
			continue
		}
		mark := source.Manifest.Marks[storage.PrivateChain]
		if root, err := b.Private.GetRootAt(ctx, mark.GetSize()); err != nil || root == mark.GetRoot() {
			b.sources = append(b.sources, rowSource{source, flushed})
		}
	}
	slices.SortStableFunc(b.sources, func(a, b rowSource) int {
		return cmp.Compare(a.flushed.appliedIndex, b.flushed.appliedIndex)
	})
}

func (b *rebuilder) commitIfDue(id storage.ChainID) error {
	if b.GetLane(id).State.GetDirtyBytes() < maxRebuildDirtyBytes {
		return nil
	}
	return b.CommitRows(id)
}

func (b *rebuilder) putRow(key, value []byte) error {
	b.State.Put(key, value)
	return b.commitIfDue(storage.PrivateChain)
}

// copyRows copies the rows of a lost keyspace that isSelected accepts from every source, as far as it is readable.
func (b *rebuilder) copyRows(ctx context.Context, keyspace byte, isSelected func(key, value []byte) bool) error {
	if !b.isLost(keyspace) {
		return nil
	}
	for _, source := range b.sources {
		// The caller checks that it has all rows.
		_ = source.VisitKeyspace(ctx, keyspace, func(fragment lsm.Fragment) error {
			if fragment.Kind != lsm.FragmentRow || !isSelected(fragment.Key, fragment.Value) {
				return ctx.Err()
			}
			return b.putRow(fragment.Key, fragment.Value)
		})
	}
	return cmp.Or(ctx.Err(), b.Err())
}

// selectNumberedRows selects the rows whose keys are a keyspace and a big-endian number in [start, end).
func selectNumberedRows(start, end uint64) func(key, value []byte) bool {
	return func(key, _ []byte) bool {
		number := binary.BigEndian.Uint64(key[1:])
		return start <= number && number < end
	}
}

func (b *rebuilder) salvageRetiredKeys(ctx context.Context) error {
	missing := []rowGap{unboundedGap}
	for _, source := range b.sources {
		var collector gapCollector
		err := source.VisitKeyspace(ctx, tableRetiredKeys, func(fragment lsm.Fragment) error {
			if fragment.Kind == lsm.FragmentRow {
				return b.putRow(fragment.Key, fragment.Value)
			}
			collector.addBoundary(fragment)
			return nil
		})
		if err == nil {
			missing = intersectGaps(missing, collector.gaps)
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("%w of the retired signing keys", ErrRowsLost)
	}
	return nil
}
