package rowtable_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/internal/storage/damage"
	"github.com/nerova-freight/ledger/internal/storage/rowtable"
)

const (
	rowBytes = 48
	keyBytes = 5
	// The residentBytes of a table without paged rows, and of one with a single resident chunk.
	unlimitedBytes = 1 << 40
	chunkBytes     = rowBytes << 17
)

var layout = rowtable.Layout{RowBytes: rowBytes, KeyBytes: keyBytes}

func encodeRow(rowIndex int, value uint64) (row [rowBytes]byte) {
	binary.LittleEndian.PutUint64(row[:], uint64(rowIndex)*7919)
	binary.LittleEndian.PutUint64(row[rowBytes-8:], value)
	return row
}

// putRow can be called from any goroutine.
func putRow(table *rowtable.Table, row []byte) {
	if err := table.Put(row); err != nil {
		panic(err)
	}
}

// writeRows appends and overwrites rows both in table and in model, which holds all rows in order.
func writeRows(table *rowtable.Table, model []byte, random *rand.Rand, appendCount, overwriteCount int) []byte {
	for range appendCount {
		row := encodeRow(len(model)/rowBytes, random.Uint64())
		putRow(table, row[:])
		model = append(model, row[:]...)
	}
	for range overwriteCount {
		rowIndex := random.IntN(len(model) / rowBytes)
		row := encodeRow(rowIndex, random.Uint64())
		putRow(table, row[:])
		copy(model[rowIndex*rowBytes:], row[:])
	}
	return model
}

func checkSnapshot(t *testing.T, snapshot *rowtable.Snapshot, expected []byte) {
	t.Helper()
	var rows, row []byte
	var err error
	for pageIndex := range snapshot.GetPageCount() {
		rows, err = snapshot.ReadPage(rows, pageIndex)
		require.NoError(t, err)
	}
	require.True(t, bytes.Equal(expected, rows), "the pages differ from the model")
	for expectedIndex := 0; expectedIndex < snapshot.GetRowCount(); expectedIndex += 3 {
		expectedRow := expected[expectedIndex*rowBytes:][:rowBytes]
		var rowIndex int
		row, rowIndex, err = snapshot.Get(row[:0], expectedRow[:keyBytes])
		if err != nil || rowIndex != expectedIndex || !bytes.Equal(row, expectedRow) {
			t.Fatalf("row %d is %x at index %d (error %v), expected %x", expectedIndex, row, rowIndex, err, expectedRow)
		}
	}
	next := encodeRow(snapshot.GetRowCount(), 0)
	_, rowIndex, err := snapshot.Get(nil, next[:keyBytes])
	require.NoError(t, err)
	require.Equal(t, -1, rowIndex)
}

func TestSnapshotsReleasedInAnyOrderKeepTheirRows(t *testing.T) {
	store := checkStore(t, nil, unlimitedBytes, nil, nil)
	table, random := store.Table, rand.New(rand.NewPCG(1, 1))
	defer store.Close()
	var snapshots [4]*rowtable.Snapshot
	var expected [4][]byte
	var model []byte
	for range 200 {
		model = writeRows(table, model, random, 1+random.IntN(100), random.IntN(1500))
		slot := random.IntN(len(snapshots))
		if snapshots[slot] != nil {
			checkSnapshot(t, snapshots[slot], expected[slot])
			snapshots[slot].Release()
		}
		snapshots[slot], expected[slot] = table.TakeSnapshot(), slices.Clone(model)
	}
	for expectedRow := range slices.Chunk(model, rowBytes) {
		row, _, _ := table.Peek(expectedRow[:keyBytes])
		require.Equal(t, expectedRow, row)
	}
	store.Close()
	_, err := snapshots[0].ReadPage(nil, 0)
	require.ErrorIs(t, err, rowtable.ErrClosed)
}

func TestTreeBuiltDuringWritesProvesEveryPageOfItsSnapshot(t *testing.T) {
	store := checkStore(t, nil, unlimitedBytes, nil, nil)
	table, random := store.Table, rand.New(rand.NewPCG(2, 2))
	defer store.Close()
	var tree *rowtable.Tree
	model := writeRows(table, nil, random, 1, 0)
	for _, appendCount := range []int{63, 1, 0, 4031, 1, 200, 0, 9000, 0, 20_000, 0, 0} {
		snapshot, expected := table.TakeSnapshot(), slices.Clone(model)
		var writer sync.WaitGroup
		writer.Go(func() { model = writeRows(table, model, random, appendCount, 5+appendCount/10) })
		var err error
		tree, err = rowtable.BuildTree(snapshot, tree, tlog.RecordHash)
		writer.Wait()
		require.NoError(t, err)
		pages := slices.Collect(slices.Chunk(expected, rowtable.PageRowCount*rowBytes))
		for index, page := range pages {
			proof := tree.ProvePage(index)
			require.NoError(t, tlog.CheckRecord(proof, int64(len(pages)), tree.GetRoot(), int64(index), tlog.RecordHash(page)))
		}
		snapshot.Release()
	}
}

// memoryFiles holds a store's files by name.
type memoryFiles map[string][]byte

func (m memoryFiles) openFile(name string) (rowtable.File, error) {
	return &memoryFile{content: m[name]}, nil
}

type memoryFile struct {
	content []byte
	// intact, unless nil, is the content after a repair.
	intact   []byte
	isClosed atomic.Bool
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) error {
	runtime.Gosched() // A flush can then move the page during its read.
	if f.isClosed.Load() {
		return errors.New("the file is closed")
	}
	return damage.ReadAt(bytes.NewReader(f.content), buffer, offset)
}

func (f *memoryFile) Repair(error) error {
	if f.intact != nil {
		f.content = f.intact
	}
	return nil
}

func (f *memoryFile) Close() { f.isClosed.Store(true) }

// commit writes the new file of flush, and deletes the obsolete ones.
func (m memoryFiles) commit(t testing.TB, store *rowtable.Store, flush *rowtable.Flush) {
	var content bytes.Buffer
	require.NoError(t, flush.WriteFile(&content))
	m[flush.FileNames[len(flush.FileNames)-1]] = content.Bytes()
	maps.DeleteFunc(m, func(name string, _ []byte) bool { return !slices.Contains(flush.FileNames, name) })
	require.NoError(t, store.ConfirmFlush(flush, m.openFile))
}

func checkStore(t *testing.T, files memoryFiles, residentBytes int64, names []string, expected []byte) *rowtable.Store {
	t.Helper()
	store, err := rowtable.OpenStore(layout, residentBytes, names, files.openFile)
	require.NoError(t, err)
	snapshot := store.TakeSnapshot()
	defer snapshot.Release()
	checkSnapshot(t, snapshot, expected)
	return store
}

func TestEachFlushRestoresTheTableFromFewFiles(t *testing.T) {
	files, random := memoryFiles{}, rand.New(rand.NewPCG(3, 3))
	store := checkStore(t, files, 0, nil, nil)
	model := writeRows(store.Table, nil, random, 70_000, 0)
	for round := range 20 {
		model = writeRows(store.Table, model, random, 0, 1)
		flush, expected := store.BeginFlush(), slices.Clone(model)
		model = writeRows(store.Table, model, random, random.IntN(500), random.IntN(12_000))
		files.commit(t, store, flush)
		require.LessOrEqual(t, len(files), 6)
		checkStore(t, files, unlimitedBytes, flush.FileNames, expected).Close()
		if round%7 == 6 {
			store.Close()
			store, model = checkStore(t, files, unlimitedBytes, flush.FileNames, expected), expected
			require.False(t, store.BeginFlush().HasNewFile())
		}
	}
	store.Close()
}

func TestEveryDamagedByteAndTruncationIsReported(t *testing.T) {
	files := memoryFiles{}
	store := checkStore(t, files, 0, nil, nil)
	defer store.Close()
	writeRows(store.Table, nil, rand.New(rand.NewPCG(4, 4)), 3, 0)
	flush := store.BeginFlush()
	files.commit(t, store, flush)
	intact := files[flush.FileNames[0]]
	for offset := range intact {
		flipped := slices.Clone(intact)
		flipped[offset] ^= 0x10
		for _, damaged := range [][]byte{flipped, intact[:offset]} {
			files[flush.FileNames[0]] = damaged
			_, err := rowtable.OpenStore(layout, chunkBytes, flush.FileNames, files.openFile)
			require.ErrorIs(t, err, rowtable.ErrDamaged, "offset %d", offset)
		}
	}
}

func TestDamagedBlockHeaderIsRepairedAndLosesNoRow(t *testing.T) {
	files := memoryFiles{}
	store := checkStore(t, files, 0, nil, nil)
	defer store.Close()
	model := writeRows(store.Table, nil, rand.New(rand.NewPCG(5, 5)), 140_000, 0)
	flush := store.BeginFlush()
	files.commit(t, store, flush)
	intact := files[flush.FileNames[0]]
	// The length, the checksum and the first page of the first, a middle and the last block with rows.
	blockBytes := 8 + int(binary.LittleEndian.Uint32(intact))
	for _, blockIndex := range []int{0, 12, len(intact) / blockBytes} {
		for _, offset := range []int{0, 2, 4, 8, 9} {
			damaged := slices.Clone(intact)
			damaged[blockIndex*blockBytes+offset] ^= 0x08
			loaded, err := rowtable.OpenStore(layout, chunkBytes, flush.FileNames,
				func(string) (rowtable.File, error) { return &memoryFile{content: damaged, intact: intact}, nil })
			require.NoError(t, err)
			checkSnapshot(t, loaded.TakeSnapshot(), model)
			loaded.Close()
		}
	}
}

func TestFilesWithADeltaGiveAnyPagesOfItsSnapshot(t *testing.T) {
	files, random := memoryFiles{}, rand.New(rand.NewPCG(6, 6))
	store := checkStore(t, files, 0, nil, nil)
	defer store.Close()
	model := writeRows(store.Table, nil, random, 70_000, 0)
	var committedNames []string
	checkDelta := func() {
		snapshot, expected := store.TakeSnapshot(), slices.Clone(model)
		defer snapshot.Release()
		delta := store.CaptureDelta(snapshot, committedNames)
		model = writeRows(store.Table, model, random, random.IntN(100), 1000)
		var content bytes.Buffer
		require.NoError(t, delta.WriteFile(&content))
		pinned := maps.Clone(files)
		pinned[delta.GetFileName()] = content.Bytes()
		set, err := rowtable.OpenFileSet(layout, append(slices.Clone(committedNames), delta.GetFileName()), pinned.openFile)
		require.NoError(t, err)
		require.Equal(t, snapshot.GetPageCount(), set.GetPageCount())
		const pageBytes = rowtable.PageRowCount * rowBytes
		for range 20 {
			start := random.IntN(set.GetPageCount())
			end := min(start+1+random.IntN(300), set.GetPageCount())
			rows, err := set.ReadPages(nil, start, end)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected[start*pageBytes:min(end*pageBytes, len(expected))], rows),
				"the pages from %d to %d differ from the model", start, end)
		}
	}
	for range 8 {
		checkDelta()
		model = writeRows(store.Table, model, random, random.IntN(500), random.IntN(12_000))
		flush := store.BeginFlush()
		checkDelta() // The flush has begun, and has not committed.
		files.commit(t, store, flush)
		committedNames = flush.FileNames
	}
}
