package cold_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/cold/coldtest"
	"github.com/nerova-freight/ledger/internal/storage/damage"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

// fixture is a node whose row at each position has the key getKey(position), and that position as its value.
type fixture struct {
	testing.TB
	*cold.Maintainer
	options cold.Options
	objects coldtest.ObjectStore
	// size is the number of positions.
	size   uint64
	getKey func(position uint64) []byte
}

func makeKey(number uint64) []byte { return fmt.Appendf(nil, "booking/%09d", number) }

// newFixture gives the rows the even keys. Its cold tier is enabled.
func newFixture(t testing.TB, fs vfs.FS) *fixture {
	tree, err := lsm.Open(fs, "state", lsm.Options{TableBytes: 16 << 10, DisableBackgroundWork: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, tree.Close()) })
	f := &fixture{TB: t, getKey: func(position uint64) []byte { return makeKey(2 * position) }}
	f.options = cold.Options{Objects: &f.objects, FS: vfs.Default, Directory: t.TempDir() + "/cache", CacheBytes: 1 << 30}
	f.Maintainer = &cold.Maintainer{Store: cold.NewStore(f.options), Tree: tree, Sources: []cold.Source{{
		StartKey: []byte("b"), EndKey: []byte("c"), HasFilter: true,
		GetPosition: func(_, value []byte) uint64 { return binary.BigEndian.Uint64(value) },
		GetEnd:      func(*lsm.Version, uint64) (uint64, error) { return f.size, nil },
	}}}
	f.commitHead(f.ExportRows(t.Context(), time.Now()))
	return f
}

func (f *fixture) commitHead(head *cold.Head, err error) {
	require.NoError(f, err)
	f.Store.SetHead(head)
	f.Store.SetDurableHead(head)
}

// addRows requires ascending keys.
func (f *fixture) addRows(rowCount uint64) {
	require.NoError(f, f.Tree.Commit(&lsm.Batch{Rows: func(yield func(table.Row, error) bool) {
		for end := f.size + rowCount; f.size < end; f.size++ {
			yield(table.Row{Key: f.getKey(f.size), Value: binary.BigEndian.AppendUint64(nil, f.size)}, nil)
		}
	}}))
}

func (f *fixture) exportRows() { f.commitHead(f.ExportRows(f.Context(), time.Now())) }

// addColdRows leaves no local row.
func (f *fixture) addColdRows(rowCount uint64) {
	f.addRows(rowCount)
	f.exportRows()
	f.exportRows()
	require.NoError(f, f.UpdateDisk(f.Context()))
	require.Zero(f, f.GetLocalBytes())
}

// restartNode empties the caches in memory.
func (f *fixture) restartNode() {
	head := f.Store.GetHead()
	f.Store.Close()
	f.Store = cold.NewStore(f.options)
	f.commitHead(head, nil)
	f.objects.RequestCount.Store(0)
}

func (f *fixture) readValue(ctx context.Context, key []byte) ([]byte, error) {
	reader, err := f.Store.OpenReader(ctx, f.Store.GetHead(), cold.Records, 0)
	if err != nil {
		return nil, err
	}
	value, _, err := reader.ReadValue(ctx, key)
	return value, err
}

func (f *fixture) requireRowAfterRestart(position uint64, expectedRequestCount int) {
	f.Helper()
	f.restartNode()
	value, err := f.readValue(f.Context(), f.getKey(position))
	require.NoError(f, err)
	require.Equal(f, binary.BigEndian.AppendUint64(nil, position), value)
	require.EqualValues(f, expectedRequestCount, f.objects.RequestCount.Load())
}

// listCachedSummaries returns the size of each file by its path.
func (f *fixture) listCachedSummaries() (sizes map[string]int64, totalBytes int64) {
	names, err := vfs.Default.List(f.options.Directory)
	require.NoError(f, err)
	sizes = map[string]int64{}
	for _, name := range names {
		if path := f.options.Directory + "/" + name; strings.HasSuffix(name, ".table") {
			info, err := vfs.Default.Stat(path)
			require.NoError(f, err)
			sizes[path], totalBytes = info.Size(), totalBytes+info.Size()
		}
	}
	return sizes, totalBytes
}

func (f *fixture) listObjects() []cold.ObjectInfo {
	objects, err := f.objects.ListObjects(f.Context())
	require.NoError(f, err)
	return objects
}

func TestRowTakesOneRequestAndUnderTwoLocalBytes(t *testing.T) {
	const rowCount = 200_000
	f := newFixture(t, vfs.NewMem())
	f.addColdRows(rowCount)
	for position := uint64(0); position < rowCount; position += 9973 {
		f.requireRowAfterRestart(position, 1)
	}
	_, cachedBytes := f.listCachedSummaries()
	require.Less(t, float64(cachedBytes)/rowCount, 1.8)
}

func TestFewAbsentKeysNeedTheArchive(t *testing.T) {
	const rowCount = 50_000
	f, passedCount := newFixture(t, vfs.NewMem()), 0
	f.addColdRows(rowCount)
	f.restartNode()
	for number := range uint64(rowCount) {
		value, err := f.readValue(cold.ForbidRequests(t.Context()), makeKey(2*number+1))
		if require.Nil(t, value); err != nil {
			require.ErrorIs(t, err, cold.ErrNeedsArchive)
			passedCount++
		}
	}
	require.Less(t, passedCount, rowCount/2000)
	require.Zero(t, f.objects.RequestCount.Load())
}

func TestCacheIsBoundedAndCanBeLost(t *testing.T) {
	f := newFixture(t, vfs.NewMem())
	f.TableBytes, f.options.CacheBytes = 8<<10, 20<<10
	f.restartNode()
	f.addColdRows(100_000)
	sizes, cachedBytes := f.listCachedSummaries()
	require.InDelta(t, f.options.CacheBytes-5<<10, cachedBytes, 5<<10)
	f.requireRowAfterRestart(99_999, 3) // the filter page, the block index and the block
	for _, isTruncated := range []bool{true, false} {
		for path, size := range sizes {
			if isTruncated {
				size = 0
			}
			require.NoError(t, durable.WriteBytes(vfs.Default, path, make([]byte, size)))
		}
		f.requireRowAfterRestart(7, 3)
		require.True(t, f.Store.LacksFilters())
		require.NoError(t, f.UpdateDisk(t.Context()))
		_, err := f.readValue(t.Context(), f.getKey(99_999)) // Its filter is beyond the limit.
		require.NoError(t, err)
		require.False(t, f.Store.LacksFilters())
		f.requireRowAfterRestart(7, 1)
	}
	require.NoError(t, vfs.Default.RemoveAll(f.options.Directory))
	f.requireRowAfterRestart(7, 4)
}

func TestStoreCanNeitherReadNorAlterAnObject(t *testing.T) {
	f := newFixture(t, vfs.NewMem())
	f.addColdRows(100)
	var damagedName string
	f.options.Directory, f.options.OnDamage = "", func(name string, _ error) { damagedName = name }
	for _, object := range f.listObjects() {
		content := f.objects.GetContent(object.Name)
		require.False(t, bytes.Contains(content, []byte("booking")))
		if strings.HasPrefix(object.Name, "000000000002") && strings.HasSuffix(object.Name, ".catalog") {
			continue // It has a successor.
		}
		for offset := range content {
			content[offset] ^= 1
			f.restartNode()
			_, err := f.readValue(t.Context(), makeKey(2))
			require.ErrorIs(t, err, cold.ErrUnavailable)
			require.NotErrorIs(t, err, damage.ErrDamaged)
			require.Equal(t, object.Name, damagedName)
			content[offset] ^= 1
		}
	}
}

func TestNodeWhoseArchiveLacksTheTablesPurgesNothing(t *testing.T) {
	f := newFixture(t, vfs.NewMem())
	f.addRows(100)
	f.exportRows()
	require.NoError(t, f.UpdateDisk(t.Context()))
	require.Positive(t, f.GetLocalBytes(), "the rows of the last export must stay")
	f.exportRows()
	for objects, expected := range map[cold.ObjectStore]string{&coldtest.ObjectStore{}: "missing", nil: "archive.url"} {
		f.options.Objects = objects
		f.restartNode()
		require.ErrorContains(t, f.UpdateDisk(t.Context()), expected)
		require.Positive(t, f.GetLocalBytes())
	}
}

// nearlyFullFS has less free space than a table of the state takes.
type nearlyFullFS struct{ vfs.FS }

func (nearlyFullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 8 << 10}, nil
}

func TestBacklogOfAnOutageLeavesANearlyFullDiskWithoutFurtherWrites(t *testing.T) {
	f := newFixture(t, nearlyFullFS{vfs.NewMem()})
	f.addRows(2000)
	f.exportRows()
	f.addRows(50_000)
	f.exportRows()
	require.ErrorIs(t, f.UpdateDisk(t.Context()), lsm.ErrNoDiskSpace)
	f.exportRows()
	require.NoError(t, f.UpdateDisk(t.Context()))
	require.Zero(t, f.GetLocalBytes())
	f.requireRowAfterRestart(51_999, 1)
}

func TestArchiveKeepsEachRowOnceAfterTheRetention(t *testing.T) {
	const exportCount, rowCount, retainedSeconds = 70, 500, 10
	f := newFixture(t, vfs.NewMem())
	f.TableBytes = 4 << 10
	f.getKey = func(position uint64) []byte { return makeKey(position%rowCount*exportCount + position/rowCount) }
	countBytes := func() (byteCount int) {
		for _, object := range f.listObjects() {
			byteCount += len(f.objects.GetContent(object.Name))
		}
		return byteCount
	}
	collectGarbage := func(retention time.Duration) {
		_, err := f.CollectGarbage(t.Context(), func(last time.Time) time.Time { return last.Add(-retention) })
		require.NoError(t, err)
	}
	var heads []*cold.Head
	var exportedBytes int
	for range exportCount {
		heads = append(heads, f.Store.GetHead()) // It serves until this second.
		f.objects.Seconds.Add(1)
		f.addRows(rowCount)
		exportedBytes -= countBytes()
		_, err := f.ExportRows(t.Context(), time.Now()) // A deposed leader's upload is never committed.
		require.NoError(t, err)
		exportedBytes += countBytes()
		f.exportRows()
		for head, err := f.MergeRuns(t.Context()); head != nil || err != nil; head, err = f.MergeRuns(t.Context()) {
			f.commitHead(head, err)
		}
		collectGarbage(retainedSeconds * time.Second)
		// The oldest head that a restore can need still has all its rows.
		oldest := heads[max(0, len(heads)-retainedSeconds)]
		reader, err := cold.NewStore(cold.Options{Objects: &f.objects}).OpenReader(t.Context(), oldest, cold.Records, 0)
		require.NoError(t, err)
		rows, readCount := reader.NewIterator(nil, nil), uint64(0)
		for rows.Next(t.Context()) {
			readCount++
		}
		require.NoError(t, rows.Err())
		require.GreaterOrEqual(t, readCount, oldest.Boundaries[cold.Records].PurgeLimit)
	}
	collectGarbage(-time.Second)
	require.Less(t, countBytes(), exportedBytes)
	require.NoError(t, f.UpdateDisk(t.Context()))
	f.requireRowAfterRestart(7, 1)
}

func TestLostCatalogAtTheHorizonDeletesNoTableOfALaterHead(t *testing.T) {
	f := newFixture(t, vfs.NewMem())
	f.addColdRows(100)
	lost := f.listObjects()
	f.objects.Seconds.Add(100)
	f.addRows(100)
	f.exportRows()
	retained := f.Store.GetHead()
	for mergedCount := 0; mergedCount == 0; f.exportRows() {
		head, err := f.MergeRuns(t.Context())
		for ; head != nil || err != nil; head, err = f.MergeRuns(t.Context()) {
			f.commitHead(head, err)
			mergedCount++
		}
		f.addRows(100)
	}
	for _, object := range lost {
		if strings.HasSuffix(object.Name, ".catalog") {
			require.NoError(t, f.objects.DeleteObject(t.Context(), object.Name))
		}
	}
	_, err := f.CollectGarbage(t.Context(), func(last time.Time) time.Time { return last.Add(-time.Minute) })
	require.NoError(t, err)
	f.options.Directory = ""
	f.Store.SetHead(retained)
	f.requireRowAfterRestart(7, 4)
}

// BenchmarkAbsentKey probes the runs of the largest company after a year. Their filters exceed the memory cache.
func BenchmarkAbsentKey(b *testing.B) {
	const runCount, rowCount = 13, 1 << 20
	f := newFixture(b, vfs.NewMem())
	f.getKey = func(position uint64) []byte { return makeKey(2 * (position%rowCount*runCount + position/rowCount)) }
	for range runCount {
		f.addColdRows(rowCount)
	}
	f.restartNode()
	for number := uint64(0); b.Loop(); number += 7919 {
		if value, err := f.readValue(b.Context(), makeKey(2*(number%(runCount*rowCount))+1)); value != nil || err != nil {
			b.Fatal(value, err)
		}
	}
	b.ReportMetric(float64(f.objects.RequestCount.Load())/float64(b.N), "requests/op")
}
