package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"

	"github.com/nerova-freight/ledger/internal/company/disclosureindex"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/viewlog"
	"github.com/nerova-freight/ledger/ledger"
)

// The indexes of the shared lane that move to the cold tier. Their positions are shared indexes, and only queries read
// them.
var (
	disclosureSource = cold.Source{
		ID: cold.Disclosures, HasFilter: true,
		StartKey: []byte(disclosureindex.RowPrefix), EndKey: []byte{disclosureindex.Keyspace, 1},
		GetPosition:  func(_, value []byte) uint64 { return disclosureindex.GetPosition(value) },
		GetKeyNumber: func(key []byte) int64 { return int64(binary.BigEndian.Uint64(key[1:])) },
	}
	viewPageSource = cold.Source{
		ID: cold.ViewPages, HasFilter: true,
		StartKey: []byte(viewlog.PageKeyPrefix), EndKey: []byte{viewlog.PageKeyspace, viewlog.PageKeyPrefix[1] + 1},
		GetPosition: func(_, value []byte) uint64 { return viewlog.GetPagePosition(value) },
	}
)

// listSharedSources is given the replica's last skip. The nodes have executed different parts of the skipped entries,
// so each keeps its own rows up to there.
func (e coldExporter) listSharedSources(getSkip func() *Skip) []cold.Source {
	sources := []cold.Source{disclosureSource, viewPageSource}
	sources[0].DeriveRows, sources[1].DeriveRows = e.deriveDisclosureRows, e.deriveViewPages
	for index := range sources {
		source := &sources[index]
		source.GetEnd = func(version *lsm.Version, start uint64) (uint64, error) {
			if start == 0 && version.GetKeyspaceBytes(source.StartKey[0]) == 0 {
				return 0, nil // An index that has never had a row needs no lookup and no repair.
			}
			return e.getFlushedSharedSize(version)
		}
		source.GetFirstPurged = func() uint64 {
			skippedSize, _ := e.storage.Shared.GetSkipped()
			return max(skippedSize, cmp.Or(getSkip(), &Skip{}).Target.Checkpoint.Size)
		}
	}
	return sources
}

// getFlushedSharedSize leaves out the unmarked entries, so that only a rewind of marked ones affects the cold tier.
func (e coldExporter) getFlushedSharedSize(version *lsm.Version) (uint64, error) {
	flushed, marks, err := e.decodeFlush(version.Manifest)
	if err != nil || marks[storage.SharedChain] == nil {
		return 0, err
	}
	return min(marks[storage.SharedChain].GetSize(), flushed.marked.Checkpoint.Size), nil
}

// deriveDisclosureRows omits the entries up to the last skip, for which a reader searches the container's history.
func (e coldExporter) deriveDisclosureRows(
	ctx context.Context, start, end uint64, put func(key, value []byte) error,
) error {
	skippedSize, _ := e.storage.Shared.GetSkipped()
	return e.storage.Shared.Read(ctx, min(max(start, skippedSize), end), end, func(index uint64, data []byte) error {
		entry, err := ledger.DecodeEntry(data)
		if entry.Kind == ledger.KindShared {
			disclosureindex.AddEntry(e.decoder.options.Company, index, &entry,
				func(key, value []byte) { err = cmp.Or(err, put(key, value)) })
		}
		return err
	})
}

// deriveViewPages reads the chain from its start, because a page depends on all earlier records of its log.
func (e coldExporter) deriveViewPages(
	ctx context.Context, start, end uint64, put func(key, value []byte) error,
) error {
	// A page is complete at the end of its slot, which can follow end.
	size, table := e.storage.Shared.GetDurableSize(), e.decoder.options.Genesis.Participants
	if size < end {
		return fmt.Errorf("%w: the node has flushed %d shared entries, expected %d", chain.ErrOutOfRange, size, end)
	}
	return viewlog.DerivePages(ctx, e.storage.Shared.Read, table, size, func(key, value []byte) error {
		if position := viewlog.GetPagePosition(value); position < start || position >= end {
			return nil
		}
		return put(key, value)
	})
}

// rewindSharedIndexes empties the cold part of each index that reaches beyond sharedSize. The replay of the rewind has
// written all remaining rows to the node's own state.
func (c *coldState) rewindSharedIndexes(sharedSize uint64) {
	for _, id := range []cold.IndexID{cold.Disclosures, cold.ViewPages} {
		if c.head.Boundaries[id].End > sharedSize {
			c.head.Boundaries[id] = cold.Boundary{}
		}
	}
}
