package lsm

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

// FirstPermanentBucket and all later buckets never expire, so a row can use its bucket to store a position.
const FirstPermanentBucket = 1 << 62

const purgePollInterval = 10 * time.Millisecond

// ErrNoDiskSpace ends a purge that would fill the disk. One with a higher End may fit.
var ErrNoDiskSpace = errors.New("the disk lacks the free space to rewrite the state without its archived rows")

// Purge selects rows that are stored elsewhere: those in [StartKey, EndKey), within one keyspace, whose position is
// below End.
type Purge struct {
	StartKey, EndKey []byte
	GetPosition      func(*table.Row) uint64
	End              uint64
	// ExportedEnd is only recorded.
	ExportedEnd uint64
	// MinOutputBytes is a lower bound of the size of the other rows.
	MinOutputBytes int64
}

// PurgeMark describes the last Purge of a keyspace.
type PurgeMark struct {
	End, ExportedEnd uint64
	// PermanentBytes is the result of GetPermanentBytes after it.
	PermanentBytes int64
}

// GetPurgeMark returns the zero value for a keyspace that has never been purged.
func (m *Manifest) GetPurgeMark(keyspace byte) PurgeMark { return m.keyspaces[keyspace].purgeMark }

// GetPermanentBytes returns the size of the tables of a keyspace that no expiry will remove.
func (m *Manifest) GetPermanentBytes(keyspace byte) (byteCount int64) {
	for _, counted := range listTables(m.keyspaces[keyspace].runs) {
		if counted.purgeBucket >= FirstPermanentBucket {
			byteCount += counted.file.ContentBytes
		}
	}
	return byteCount
}

func appendPurgeMark(buffer []byte, mark PurgeMark) []byte {
	return codec.AppendInt(codec.AppendUint(codec.AppendUint(buffer, mark.End), mark.ExportedEnd), mark.PermanentBytes)
}

func readPurgeMark(reader *codec.Reader) PurgeMark {
	return PurgeMark{End: reader.ReadUint(), ExportedEnd: reader.ReadUint(), PermanentBytes: reader.ReadInt()}
}

// overlapsRange is false for a nil Purge.
func (p *Purge) overlapsRange(firstKey, lastKey []byte) bool {
	return p != nil && bytes.Compare(p.StartKey, lastKey) <= 0 && bytes.Compare(firstKey, p.EndKey) < 0
}

// PurgeRows removes each key whose newest row purge selects, and sets the keyspace's mark, in one atomic step. It
// merges all runs, so that no older row of such a key remains. Its calls must not overlap.
func (t *Tree) PurgeRows(ctx context.Context, purge *Purge) error {
	if err := t.addWriter(); err != nil {
		return err
	}
	defer t.writers.Done()
	keyspaceIndex := GetKeyspace(purge.StartKey)
	if purge.End <= t.GetManifest().GetPurgeMark(keyspaceIndex).End {
		return t.runMerge(ctx, &merge{keyspaceIndex: keyspaceIndex, purge: purge})
	}
	if t.getAvailableBytes() < purge.MinOutputBytes {
		return ErrNoDiskSpace
	}
	t.maintainer.waitingPurge.Store(purge)
	version := t.reserveKeyspace(keyspaceIndex)
	for version == nil && timing.Sleep(ctx, purgePollInterval) {
		version = t.reserveKeyspace(keyspaceIndex)
	}
	t.maintainer.waitingPurge.Store(nil)
	if version == nil {
		return ctx.Err()
	}
	keyspace := &version.keyspaces[keyspaceIndex]
	err := t.runMerge(ctx,
		&merge{keyspaceIndex: keyspaceIndex, expiry: keyspace.expiry, inputs: keyspace.runs, purge: purge})
	version.Release()
	t.maintainer.endJob(keyspace.runs)
	t.scheduleMaintenance()
	return err
}

// reserveKeyspace starts a job on all runs of a keyspace, and returns their version, or nil if one is busy.
func (t *Tree) reserveKeyspace(keyspaceIndex byte) *Version {
	maintainer := &t.maintainer
	maintainer.mutex.Lock()
	defer maintainer.mutex.Unlock()
	version := t.AcquireVersion()
	runs := version.keyspaces[keyspaceIndex].runs
	if slices.ContainsFunc(runs, func(listed *run) bool { return maintainer.isBusy[listed] }) {
		version.Release()
		return nil
	}
	maintainer.startJobLocked(runs)
	return version
}

func (p *Purge) setMark(manifest *Manifest) {
	keyspaceIndex := GetKeyspace(p.StartKey)
	mark := &manifest.keyspaces[keyspaceIndex].purgeMark
	*mark = PurgeMark{max(mark.End, p.End), p.ExportedEnd, manifest.GetPermanentBytes(keyspaceIndex)}
}

func (p *Purge) addRowUnlessSelected(output *runWriter, row *table.Row) error {
	if p.overlapsRange(row.Key, row.Key) && p.GetPosition(row) < p.End {
		return nil
	}
	// The size of the output is not known in advance.
	if tree := output.tree; output.rows == nil && tree.getAvailableBytes() < tree.options.TableBytes {
		return ErrNoDiskSpace
	}
	return output.addRow(*row)
}
