package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/seeds"
)

const (
	testDirectory = "node/wal"
	// smallFrameBytes is the size of a frame with one data block.
	smallFrameBytes = 2 * blockBytes
	allFrames       = math.MaxUint64
)

var testOptions = Options{SegmentBytes: 8 * smallFrameBytes, MaxFreeBytes: 32 * smallFrameBytes}

// logContents is the reference model of a log.
type logContents struct {
	hardState []byte
	snapshot  Snapshot
	entries   []Entry
}

func (c logContents) getLastIndex() uint64 {
	return c.snapshot.Index + uint64(len(c.entries))
}

func (c logContents) isEqual(other logContents) bool {
	return bytes.Equal(c.hardState, other.hardState) && c.snapshot.Index == other.snapshot.Index &&
		c.snapshot.Term == other.snapshot.Term && bytes.Equal(c.snapshot.Data, other.snapshot.Data) &&
		slices.EqualFunc(c.entries, other.entries, func(a, b Entry) bool {
			return a.Index == b.Index && a.Term == b.Term && a.Kind == b.Kind && a.Digest == b.Digest &&
				bytes.Equal(a.Data, b.Data)
		})
}

func readContents(t testing.TB, log *Log) logContents {
	t.Helper()
	entries, err := log.ReadEntries(log.GetFirstIndex(), log.GetLastIndex()+1, math.MaxUint64)
	require.NoError(t, err)
	for _, entry := range entries {
		term, err := log.GetTerm(entry.Index)
		require.NoError(t, err)
		require.Equal(t, entry.Term, term)
		kind, err := log.GetKind(entry.Index)
		require.NoError(t, err)
		require.Equal(t, entry.Kind, kind)
	}
	return logContents{log.GetHardState(), log.GetSnapshot(), entries}
}

func openLog(t testing.TB, fs vfs.FS, directory string, options Options) *Log {
	t.Helper()
	log, err := Open(fs, directory, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	return log
}

func generateData(random *rand.Rand) []byte {
	data := make([]byte, random.IntN([]int{1, 100, 100, 3 * blockBytes, 10 * blockBytes}[random.IntN(5)]))
	for i := range data {
		data[i] = byte(random.Uint32())
	}
	return data
}

// applyRandomChange applies one change to log and returns the model with the same change.
func applyRandomChange(t testing.TB, random *rand.Rand, log *Log, model logContents) logContents {
	t.Helper()
	count := random.IntN(len(model.entries) + 1)
	index := model.snapshot.Index + uint64(count)
	switch choice := random.IntN(40); {
	case choice == 0:
		model.snapshot = Snapshot{random.Uint64N(model.getLastIndex() + 10), random.Uint64(), generateData(random)}
		model.entries = nil
		require.NoError(t, log.Reset(model.snapshot))
	case choice < 3:
		model.entries = model.entries[:count]
		require.NoError(t, log.Truncate(index))
	case choice < 8:
		model.snapshot, model.entries = Snapshot{index, random.Uint64(), generateData(random)}, model.entries[count:]
		require.NoError(t, log.Trim(model.snapshot))
	case choice < 14:
		model.hardState = generateData(random)
		require.NoError(t, log.SetHardState(model.hardState))
	default:
		if choice < 17 {
			model.entries = model.entries[:count]
		}
		entries := make([]Entry, 1+random.IntN(3))
		for i := range entries {
			entries[i] = Entry{
				Index: model.getLastIndex() + 1 + uint64(i), Term: random.Uint64(), Kind: uint8(random.Uint32()),
				Digest: uint64(i), Data: generateData(random),
			}
		}
		model.entries = slices.Concat(model.entries, entries)
		require.NoError(t, log.Append(entries))
	}
	return model
}

func createEntry(index uint64, dataBytes int) Entry {
	return Entry{Index: index, Term: 1, Data: bytes.Repeat([]byte{byte(index)}, dataBytes)}
}

// appendAndSync appends entryCount entries, each in a frame of its own.
func appendAndSync(t testing.TB, log *Log, entryCount, dataBytes int) {
	t.Helper()
	for range entryCount {
		require.NoError(t, log.Append([]Entry{createEntry(log.GetLastIndex()+1, dataBytes)}))
		require.NoError(t, log.Sync())
	}
}

func TestRandomChangesMatchModel(t *testing.T) {
	for seed := range seeds.ScaleCount(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			fs, directory := vfs.FS(vfs.NewMem()), testDirectory
			if seed < 2 {
				fs, directory = vfs.Default, t.TempDir()
			}
			options := testOptions
			options.CacheBytes = int64(seed%2) * 5 * blockBytes
			random := rand.New(rand.NewPCG(seed, 0))
			log := openLog(t, fs, directory, options)
			var model, synced logContents
			for step := range 400 {
				model = applyRandomChange(t, random, log, model)
				if random.IntN(2) == 0 {
					require.NoError(t, log.Sync())
					synced = model
				}
				if random.IntN(20) == 0 {
					syncCount := log.GetSyncCount()
					require.NoError(t, log.Close())
					log, model = openLog(t, fs, directory, options), synced
					require.Equal(t, syncCount, log.GetSyncCount())
				}
				require.True(t, model.isEqual(readContents(t, log)), "step %d", step)
			}
		})
	}
}

func TestInvalidArgumentsChangeNothing(t *testing.T) {
	log := openLog(t, vfs.NewMem(), testDirectory, testOptions)
	appendAndSync(t, log, 10, 10)
	require.NoError(t, log.Trim(Snapshot{Index: 4, Term: 1}))
	expected := readContents(t, log)

	require.ErrorIs(t, log.Append([]Entry{{Index: 0}}), ErrCompacted)
	require.ErrorIs(t, log.Append([]Entry{{Index: 4}}), ErrCompacted)
	require.ErrorIs(t, log.Append([]Entry{{Index: 12}}), ErrUnavailable)
	require.ErrorContains(t, log.Append([]Entry{{Index: 6}, {Index: 8}}), "entries[1].Index is 8, expected 7")
	require.ErrorIs(t, log.Truncate(3), ErrCompacted)
	require.ErrorIs(t, log.Trim(Snapshot{Index: 3}), ErrCompacted)
	require.ErrorIs(t, log.Trim(Snapshot{Index: 11}), ErrUnavailable)
	_, err := log.ReadEntries(4, 6, 0)
	require.ErrorIs(t, err, ErrCompacted)
	_, err = log.ReadEntries(5, 12, 0)
	require.ErrorIs(t, err, ErrUnavailable)
	_, err = log.GetTerm(3)
	require.ErrorIs(t, err, ErrCompacted)
	require.Equal(t, expected, readContents(t, log))

	require.NoError(t, log.Close())
	require.ErrorIs(t, log.Sync(), ErrClosed)
}

func TestReadEntriesHonorsMaxBytes(t *testing.T) {
	log := openLog(t, vfs.NewMem(), testDirectory, testOptions)
	appendAndSync(t, log, 20, 100)
	for maxBytes, expectedCount := range map[uint64]int{0: 1, 10 * (100 + recordHeaderBytes): 10, 1 << 20: 20} {
		entries, err := log.ReadEntries(1, 21, maxBytes)
		require.NoError(t, err)
		require.Len(t, entries, expectedCount)
	}
}

func TestDirectoryIsLocked(t *testing.T) {
	fs := vfs.NewMem()
	openLog(t, fs, testDirectory, testOptions)
	_, err := Open(fs, testDirectory, testOptions)
	require.ErrorContains(t, err, "lock write-ahead log")
}

func TestSegmentsAreRecycledAndBounded(t *testing.T) {
	fs := vfs.NewMem()
	log := openLog(t, fs, testDirectory, testOptions)
	for range 30 {
		appendAndSync(t, log, 16, 100)
		require.NoError(t, log.Trim(Snapshot{Index: log.GetLastIndex()}))
	}
	require.LessOrEqual(t, log.writer.lastFileNumber, uint64(4))

	appendAndSync(t, log, 160, 100)
	require.GreaterOrEqual(t, log.GetBytesAfter(0), int64(160*smallFrameBytes))
	require.LessOrEqual(t, log.GetBytesAfter(log.GetLastIndex()), testOptions.SegmentBytes)
	require.NoError(t, log.Trim(Snapshot{Index: log.GetLastIndex()}))
	appendAndSync(t, log, 20, 100)
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	const maxLiveCount, maxFreeCount, lockFileCount = 4, 4, 1
	require.LessOrEqual(t, len(names), maxLiveCount+maxFreeCount+lockFileCount)
}

func TestConcurrentAppendSyncAndRead(t *testing.T) {
	const entryCount = 2000
	directory := t.TempDir()
	log := openLog(t, vfs.Default, directory, testOptions)
	done := make(chan struct{})
	var group sync.WaitGroup
	repeatUntilDone := func(operation func() error) {
		group.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
				}
				if err := operation(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	repeatUntilDone(log.Sync)
	repeatUntilDone(func() error {
		start := log.GetFirstIndex()
		entries, err := log.ReadEntries(start, log.GetLastIndex()+1, math.MaxUint64)
		for i, entry := range entries {
			if expected := createEntry(
				start+uint64(i),
				1000,
			); entry.Index != expected.Index ||
				!bytes.Equal(entry.Data, expected.Data) {
				return fmt.Errorf("entry %d has wrong contents", expected.Index)
			}
		}
		if errors.Is(err, ErrCompacted) {
			return nil
		}
		return err
	})
	for index := uint64(1); index <= entryCount; index++ {
		require.NoError(t, log.Append([]Entry{createEntry(index, 1000)}))
		if index%50 == 0 {
			require.NoError(t, log.Trim(Snapshot{Index: index - 20}))
			require.NoError(t, log.Sync())
		}
	}
	close(done)
	group.Wait()
	expected := readContents(t, log)
	require.NoError(t, log.Close())
	require.Equal(t, expected, readContents(t, openLog(t, vfs.Default, directory, testOptions)))
}
