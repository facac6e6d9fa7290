package lsm

import (
	"bytes"
	"encoding/binary"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/table"
)

const (
	testKeyspace  = 'k'
	rowsPerCommit = 500
)

// testTree counts the reads and the created files of a tree in memory.
type testTree struct {
	*Tree
	t                       *testing.T
	fs                      vfs.FS
	readCount, createdCount atomic.Int64
}

func openTestTree(t *testing.T, options Options) *testTree {
	tree := &testTree{t: t}
	tree.fs = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			tree.readCount.Add(1)
		}
		if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, ".blob") {
			tree.createdCount.Add(1)
		}
		return nil
	}))
	tree.open(options)
	t.Cleanup(func() { require.NoError(t, tree.Close()) })
	return tree
}

func (t *testTree) open(options Options) {
	var err error
	t.Tree, err = Open(t.fs, "tables", options)
	require.NoError(t.t, err)
}

func makeAscendingKey(serial uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{testKeyspace}, serial)
}

func makeScatteredKey(serial uint64) []byte { return makeAscendingKey(serial * 0x9e3779b97f4a7c15) }

// commitRows commits the next rowsPerCommit keys, with commitIndex as their value and bucket.
func (t *testTree) commitRows(commitIndex uint64, makeKey func(uint64) []byte, expiry Expiry) {
	var keys [][]byte
	for offset := range uint64(rowsPerCommit) {
		keys = append(keys, makeKey(commitIndex*rowsPerCommit+offset))
	}
	slices.SortFunc(keys, bytes.Compare)
	batch := &Batch{Rows: func(yield func(table.Row, error) bool) {
		for _, key := range keys {
			if !yield(table.Row{Key: key, Value: binary.AppendUvarint(nil, commitIndex)}, nil) {
				return
			}
		}
	}}
	batch.Expiries[testKeyspace] = expiry
	require.NoError(t.t, t.Commit(batch))
	t.FinishMaintenance()
	require.NoError(t.t, t.Err())
}

// measureReads looks up the scattered keys of every step-th serial in [start, end), and returns the mean read count.
func (t *testTree) measureReads(start, end, step uint64, isPresent bool) float64 {
	version := t.AcquireVersion()
	defer version.Release()
	t.readCount.Store(0)
	for serial := start; serial < end; serial += step {
		row, err := version.ReadRow(makeScatteredKey(serial))
		if err != nil || row.IsDeleted == isPresent || isPresent && getBucket(row.Value) != serial/rowsPerCommit {
			t.t.Fatalf("serial %d gives row %v and error %v", serial, row, err)
		}
	}
	return float64(t.readCount.Load()) / float64((end-start)/step)
}

func TestScannedKeyspaceHasNoFilterInMemoryOrOnDisk(t *testing.T) {
	const commitCount = 63
	options := Options{IndexBytes: 8 << 10, TableBytes: 64 << 10}
	tree := openTestTree(t, options)
	for commitIndex := range uint64(commitCount) {
		tree.commitRows(commitIndex, makeScatteredKey, 0)
	}
	hasFilters := func() (inMemory, onDisk bool) {
		tree.FinishMaintenance()
		keyspace := tree.GetManifest().keyspaces[testKeyspace]
		return slices.ContainsFunc(listTables(keyspace.runs), (*tableFile).IsResident), len(keyspace.filter.shards) > 0
	}
	inMemory, onDisk := hasFilters()
	require.True(t, inMemory && onDisk)

	require.NoError(t, tree.Close())
	options.ScannedKeyspaces = []byte{testKeyspace}
	tree.open(options)
	inMemory, onDisk = hasFilters()
	require.False(t, inMemory || onDisk)
	tree.measureReads(0, commitCount*rowsPerCommit, 97, true)
}

func TestNewKeyCostsAtMostOneReadAtAnySize(t *testing.T) {
	// A false positive, of about 0.2% for each run, costs up to two more.
	const falsePositiveReads = 0.08
	for indexBytes, expectedReads := range map[int64]float64{DefaultIndexBytes: 0, 8 << 10: 1} {
		options := Options{IndexBytes: indexBytes, TableBytes: 64 << 10}
		tree := openTestTree(t, options)
		for commitCount := uint64(1); commitCount < 192; commitCount++ {
			tree.commitRows(commitCount-1, makeScatteredKey, 0)
			require.LessOrEqual(t, tree.measureReads(1<<40, 1<<40+2000, 1, false), expectedReads+falsePositiveReads)
			presentReads := tree.measureReads(0, commitCount*rowsPerCommit, commitCount, true)
			require.LessOrEqual(t, presentReads, 1+2*expectedReads+2*falsePositiveReads)
		}
		require.LessOrEqual(t, len(tree.GetManifest().listRuns()), 12)

		require.NoError(t, tree.Close())
		tree.open(options)
		tree.measureReads(0, 191*rowsPerCommit, 1, true)
		names, err := tree.files.ListFileNames()
		require.NoError(t, err)
		require.Len(t, names, len(tree.GetManifest().ListFiles()))
	}
}

func TestExpiredTablesAreDroppedWhole(t *testing.T) {
	const windowCommitCount = 30
	for maxWriteCount, makeKey := range map[int64]func(uint64) []byte{1: makeAscendingKey, 2: makeScatteredKey} {
		tree := openTestTree(t, Options{TableBytes: 64 << 10})
		var windowBytes int64
		for commitIndex := range uint64(10 * windowCommitCount) {
			tree.commitRows(commitIndex, makeKey, NewExpiry(commitIndex-min(commitIndex, windowCommitCount)))
			storedBytes := tree.GetManifest().GetKeyspaceBytes(testKeyspace)
			if commitIndex <= windowCommitCount {
				windowBytes = storedBytes
			}
			require.LessOrEqual(t, storedBytes, windowBytes*3/2)
		}
		require.LessOrEqual(t, tree.createdCount.Load(), maxWriteCount*10*windowCommitCount)

		tree.readCount.Store(0)
		tree.createdCount.Store(0)
		batch := &Batch{Rows: func(func(table.Row, error) bool) {}}
		batch.Expiries[testKeyspace] = NewExpiry(10 * windowCommitCount)
		require.NoError(t, tree.Commit(batch))
		tree.FinishMaintenance()
		require.Empty(t, tree.GetManifest().ListFiles())
		require.Zero(t, tree.readCount.Load()+tree.createdCount.Load())
	}
}

func TestRetainedVersionOutlivesTheMergeOfItsTables(t *testing.T) {
	tree := openTestTree(t, Options{})
	tree.commitRows(0, makeScatteredKey, 0)
	version := tree.AcquireVersion()
	for commitIndex := range uint64(minMergedRunCount) {
		tree.commitRows(commitIndex+1, makeScatteredKey, 0)
	}
	require.NotContains(t, tree.GetManifest().ListFiles(), version.ListFiles()[0])
	require.NoError(t, tree.files.VerifyFile(version.ListFiles()[0]))
	version.Release()
	tree.FinishMaintenance()
	require.ErrorIs(t, tree.files.VerifyFile(version.ListFiles()[0]), os.ErrNotExist)
}

// limitedFS reports a chosen amount of free space.
type limitedFS struct {
	vfs.FS
	freeBytes atomic.Uint64
}

func (f *limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.freeBytes.Load()}, nil
}

func TestMergesAndFilterRebuildsWaitForFreeSpace(t *testing.T) {
	const commitCount = 2 * minMergedRunCount
	tree := openTestTree(t, Options{})
	require.NoError(t, tree.Close())
	disk := &limitedFS{FS: tree.fs}
	tree.fs = disk
	tree.open(Options{IndexBytes: 1})
	for commitIndex := range uint64(commitCount) {
		tree.commitRows(commitIndex, makeScatteredKey, 0)
	}
	require.EqualValues(t, commitCount, tree.createdCount.Load())
	require.Equal(t, commitCount, tree.CountUnmergedRuns())
	disk.freeBytes.Store(1 << 30)
	tree.FinishMaintenance()
	require.Len(t, tree.GetManifest().listRuns(), 1)
	require.Zero(t, tree.CountUnmergedRuns())
	tree.measureReads(0, commitCount*rowsPerCommit, 1, true)
}
