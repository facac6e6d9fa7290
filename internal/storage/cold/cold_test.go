package cold

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/cold/coldtest"
	"github.com/nerova-freight/ledger/internal/storage/damage"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

// fixture is a catalog with one run, which has the even keys.
type fixture struct {
	*Store
	objects *coldtest.ObjectStore
	catalog *Catalog
	reader  Reader
}

func makeKey(number int) []byte { return fmt.Appendf(nil, "booking/%09d", number) }

func newFixture(t testing.TB, rowCount int) *fixture {
	f := &fixture{objects: &coldtest.ObjectStore{}}
	f.Store = &Store{Objects: f.objects, FS: vfs.Default, Directory: t.TempDir()}
	output := &runWriter{store: f.Store, tableBytes: maxTableBytes, hasFilter: true}
	for index := range rowCount {
		row := &table.Row{Key: makeKey(2 * index), Value: binary.AppendUvarint(nil, uint64(index))}
		require.NoError(t, output.addRow(t.Context(), row))
	}
	require.NoError(t, output.finishTable(t.Context()))
	f.catalog = new(Catalog).ApplyEdit(&Edit{}).ApplyEdit(&Edit{sequence: 1, end: 10, tables: output.tables})
	f.reader = f.NewReader(&f.catalog.Indexes[Records], 10)
	require.NoError(t, f.fetchSummaries(t.Context(), f.catalog))
	f.objects.ReadCount.Store(0)
	return f
}

func (f *fixture) requireRow(t *testing.T, index, expectedRequestCount int) {
	t.Helper()
	f.cachedFrames = nil
	f.objects.ReadCount.Store(0)
	value, _, err := f.reader.ReadValue(t.Context(), makeKey(2*index))
	require.NoError(t, err)
	require.Equal(t, binary.AppendUvarint(nil, uint64(index)), value)
	require.EqualValues(t, expectedRequestCount, f.objects.ReadCount.Load())
}

func TestRowTakesOneRequestAndUnderTwoLocalBytes(t *testing.T) {
	const rowCount = 200_000
	f := newFixture(t, rowCount)
	for index := 0; index < rowCount; index += 997 {
		f.requireRow(t, index, 1)
	}
	info, err := f.FS.Stat(f.getSummaryPath(f.catalog.ListTables()[0]))
	require.NoError(t, err)
	require.Less(t, float64(info.Size())/rowCount, 1.8)
}

func TestFewAbsentKeysNeedTheArchive(t *testing.T) {
	const rowCount = 50_000
	f, passedCount := newFixture(t, rowCount), 0
	for index := range rowCount {
		_, found, err := f.reader.ReadValue(chain.ForbidArchiveAccess(t.Context()), makeKey(2*index+1))
		require.False(t, found)
		if err != nil {
			require.ErrorIs(t, err, chain.ErrNeedsArchive)
			passedCount++
		}
	}
	require.Less(t, passedCount, rowCount/2000)
	require.Zero(t, f.objects.ReadCount.Load())
}

func TestFilterPageOfAnyFillPassesItsKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, keyCount := range []int{2, 3, 100, 1100, 1157, 1158, 3000, maxPageKeyCount, maxPageKeyCount + 1} {
		fractions := []uint64{0, 1<<64 - 1}
		for len(fractions) < keyCount {
			fractions = append(fractions, random.Uint64()>>random.IntN(8))
		}
		page := encodeFilterPage(fractions)
		for _, fraction := range fractions {
			require.True(t, page.mayContain(fraction), "%d keys", keyCount)
		}
	}
	require.False(t, encodeFilterPage(nil).mayContain(1<<64-1))
}

func TestDamagedSummaryIsFetchedAgain(t *testing.T) {
	f := newFixture(t, 5000)
	damaged := f.catalog.ListTables()[0]
	for _, length := range []int64{0, damaged.getSummaryBytes()} {
		require.NoError(t, os.WriteFile(f.getSummaryPath(damaged), make([]byte, length), 0o600))
		f.requireRow(t, 7, 3)
		require.True(t, f.LacksSummaries())
		require.NoError(t, f.fetchSummaries(t.Context(), f.catalog))
		f.requireRow(t, 7, 1)
		require.False(t, f.LacksSummaries())
	}
}

func TestStoreCanNeitherReadNorAlterATable(t *testing.T) {
	f := newFixture(t, 100)
	for _, object := range f.objects.Objects.Range {
		content := object.([]byte)
		require.False(t, bytes.Contains(content, []byte("booking")))
		f.Directory = ""
		for offset := range content {
			content[offset] ^= 1
			f.cachedFrames = nil
			_, _, err := f.reader.ReadValue(t.Context(), makeKey(2))
			require.ErrorIs(t, err, ErrUnavailable)
			require.NotErrorIs(t, err, damage.ErrDamaged)
			content[offset] ^= 1
		}
	}
}

func TestNodeWhoseArchiveLacksATablePurgesNothing(t *testing.T) {
	f := newFixture(t, 100)
	tree, err := lsm.Open(vfs.NewMem(), "state", lsm.Options{DisableBackgroundWork: true})
	require.NoError(t, err)
	defer tree.Close()
	catalog := f.catalog.ApplyEdit(&Edit{sequence: 2, end: 20})
	maintainer := &Maintainer{
		Store: &Store{Objects: &coldtest.ObjectStore{}, FS: vfs.NewMem(), Directory: "summaries"},
		Tree:  tree, Sources: []Source{{StartKey: []byte("b"), EndKey: []byte("c")}}, Applied: catalog, Durable: catalog,
	}
	require.ErrorIs(t, maintainer.UpdateDisk(t.Context()), ErrUnavailable)
	require.Zero(t, tree.GetManifest().GetPurgeMark('b'))
	maintainer.Store.Objects = f.objects
	require.NoError(t, maintainer.UpdateDisk(t.Context()))
	require.EqualValues(t, 10, tree.GetManifest().GetPurgeMark('b').End)

	_, _, err = (*Store)(nil).NewReader(&catalog.Indexes[Records], 10).ReadValue(t.Context(), makeKey(2))
	require.ErrorContains(t, err, "archive.url is not set")
}

// nearlyFullFS has less free space than a backlog of rows takes.
type nearlyFullFS struct{ vfs.FS }

func (nearlyFullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 64 << 10}, nil
}

func TestBacklogOfAnOutageLeavesANearlyFullDiskWithoutFurtherWrites(t *testing.T) {
	tree, err := lsm.Open(nearlyFullFS{vfs.NewMem()}, "state",
		lsm.Options{TableBytes: 16 << 10, DisableBackgroundWork: true})
	require.NoError(t, err)
	defer tree.Close()
	var end uint64
	maintainer := &Maintainer{
		Store: newFixture(t, 1).Store, Tree: tree, Applied: &Catalog{}, Durable: &Catalog{}, ExportBytes: 4 << 10,
		Sources: []Source{{
			StartKey: []byte("b"), EndKey: []byte("c"), HasFilter: true,
			GetPosition: func(row *table.Row) uint64 { return binary.BigEndian.Uint64(row.Value) },
			GetEnd:      func(*lsm.Version) (uint64, error) { return end, nil },
			ConvertRow:  func(row *table.Row, _ uint64) table.Row { return *row },
		}},
	}
	for _, rowCount := range []uint64{2000, 50_000} {
		require.NoError(t, tree.Commit(&lsm.Batch{Rows: func(yield func(table.Row, error) bool) {
			for ; end < rowCount; end++ {
				yield(table.Row{Key: makeKey(int(end)), Value: binary.BigEndian.AppendUint64(nil, end)}, nil)
			}
		}}))
		for range 5 {
			if err := maintainer.UpdateDisk(t.Context()); err != nil {
				require.ErrorIs(t, err, lsm.ErrNoDiskSpace)
			}
			edit, err := maintainer.BuildEdit(t.Context())
			require.NoError(t, err)
			if edit != nil {
				maintainer.Applied = maintainer.Applied.ApplyEdit(edit)
			}
			if maintainer.NeedsFlush() {
				maintainer.Durable = maintainer.Applied
			}
		}
	}
	require.Zero(t, tree.GetManifest().GetKeyspaceBytes('b'))
	rows, rowCount := maintainer.Store.NewReader(&maintainer.Applied.Indexes[Records], end).NewIterator(nil, nil), 0
	for rows.Next(t.Context()) {
		rowCount++
	}
	require.EqualValues(t, end, rowCount)
}

func BenchmarkAbsentKey(b *testing.B) {
	const rowCount = 1 << 20
	f := newFixture(b, rowCount)
	for index := 0; b.Loop(); index++ {
		if _, found, err := f.reader.ReadValue(b.Context(), makeKey(2*(index%rowCount)+1)); found || err != nil {
			b.Fatal(found, err)
		}
	}
	b.ReportMetric(float64(f.objects.ReadCount.Load())/float64(b.N), "requests/op")
}

// BenchmarkYearOldCatalog encodes and decodes the catalog of the largest company after a year.
func BenchmarkYearOldCatalog(b *testing.B) {
	tables := make([]*Table, 80_000)
	for index := range tables {
		tables[index] = &Table{
			firstKey: makeKey(2 * index), lastKey: makeKey(2*index + 1), rowCount: 5 << 20,
			indexOffset: maxTableBytes, filterOffset: maxTableBytes, filterPageCount: 4500,
		}
	}
	catalog := new(Catalog).ApplyEdit(&Edit{end: 1, tables: tables})
	for b.Loop() {
		encoded := AppendCatalog(nil, catalog)
		catalog = ReadCatalog(codec.NewReader(encoded))
		b.SetBytes(int64(len(encoded)))
	}
}
