// Package storagetest fills a storage with reproducible data, for tests.
package storagetest

import (
	"crypto/sha256"
	"fmt"
	"io"
	"path"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

// Directory is where a Fixture keeps its storage.
const Directory = "ledger"

const keyCount = 500

// GetOptions returns options under which about 70 writes fill a segment.
func GetOptions() storage.Options {
	return storage.Options{
		Secret: ledger.NewSecret([32]byte{1}), BlockBytes: 1 << 10, SegmentBytes: 6 << 10,
		State: state.Options{CacheBytes: 8 << 20, DisableBackgroundWork: true},
	}
}

// Fixture is an open storage in memory. Write number N appends entry N to both
// chains and puts one row.
type Fixture struct {
	FS      *vfs.MemFS
	Options storage.Options
	Storage *storage.Storage
	t       testing.TB
}

// New opens a storage that is closed when the test ends.
func New(t testing.TB, fs *vfs.MemFS, options storage.Options) *Fixture {
	fixture := &Fixture{FS: fs, Options: options, t: t}
	fixture.Reopen()
	t.Cleanup(func() { require.NoError(t, fixture.Storage.Close()) })
	return fixture
}

// Reopen closes the storage if it is open, and opens it again.
func (f *Fixture) Reopen() {
	f.t.Helper()
	if f.Storage != nil {
		require.NoError(f.t, f.Storage.Close())
	}
	opened, err := storage.Open(f.FS, Directory, f.Options)
	require.NoError(f.t, err)
	f.Storage = opened
}

// Crash drops all unsynced data and reopens. FS must be crashable.
func (f *Fixture) Crash() {
	f.t.Helper()
	f.FS = f.FS.CrashClone(vfs.CrashCloneCfg{})
	f.Reopen()
}

// MakeEntry returns the entry at index of a chain.
func MakeEntry(id storage.ChainID, index int) string {
	return fmt.Sprintf("%s entry %d %x", id, index, sha256.Sum256([]byte(strconv.Itoa(index))))
}

func makeKey(index int) []byte { return fmt.Appendf(nil, "key %d", index%keyCount) }

// Write adds writes until there are writeCount.
func (f *Fixture) Write(writeCount int) {
	for index := int(f.Storage.Private.GetSize()); index < writeCount; index++ {
		for _, id := range storage.ChainIDs {
			f.Storage.GetChain(id).Append([]byte(MakeEntry(id, index)))
		}
		f.Storage.GetLane(storage.PrivateChain).State.Put(makeKey(index), []byte(strconv.Itoa(index)))
	}
}

// WriteAndFlush calls Write, and flushes with writeCount as the metadata.
func (f *Fixture) WriteAndFlush(writeCount int) {
	f.t.Helper()
	f.Write(writeCount)
	var flushes []*storage.Flush
	for _, id := range storage.ChainIDs {
		flushes = append(flushes, f.Storage.GetLane(id).BeginFlush([]byte(strconv.Itoa(writeCount))))
	}
	require.NoError(f.t, storage.CommitFlushes(flushes...))
}

// RequireWrites checks that the storage holds exactly writeCount flushed writes.
func (f *Fixture) RequireWrites(writeCount int) {
	f.t.Helper()
	for _, id := range storage.ChainIDs {
		if writeCount > 0 {
			require.Equal(f.t, strconv.Itoa(writeCount), string(f.Storage.GetLane(id).GetMetadata()))
		}
		source := f.Storage.GetChain(id)
		require.EqualValues(f.t, writeCount, source.GetSize())
		require.NoError(f.t, source.Read(f.t.Context(), 0, uint64(writeCount), func(index uint64, entry []byte) error {
			if expected := MakeEntry(id, int(index)); string(entry) != expected {
				return fmt.Errorf("entry is %q, expected %q", entry, expected)
			}
			return nil
		}))
		root, err := source.GetRootAt(f.t.Context(), uint64(writeCount))
		require.NoError(f.t, err)
		require.Equal(f.t, source.GetRoot(), root)
	}
	for index := writeCount - keyCount; index < writeCount; index++ {
		value, found := f.Storage.GetLane(storage.PrivateChain).State.Get(makeKey(index + keyCount))
		require.Equal(f.t, index >= 0, found)
		require.True(f.t, !found || string(value) == strconv.Itoa(index), "row of write %d has value %q", index, value)
	}
	require.NoError(f.t, f.Storage.Err())
}

// FlipBit damages the middle of each file that matches pattern, a path below
// Directory whose last element may hold wildcards.
func (f *Fixture) FlipBit(pattern string) {
	f.t.Helper()
	directory := path.Join(Directory, path.Dir(pattern))
	names, err := f.FS.List(directory)
	require.NoError(f.t, err)
	names = slices.DeleteFunc(names, func(name string) bool {
		isMatch, _ := path.Match(path.Base(pattern), name)
		return !isMatch
	})
	require.NotEmpty(f.t, names)
	for _, name := range names {
		file, err := f.FS.OpenReadWrite(path.Join(directory, name), vfs.WriteCategoryUnspecified)
		require.NoError(f.t, err)
		data, err := io.ReadAll(file)
		require.NoError(f.t, err)
		_, err = file.WriteAt([]byte{data[len(data)/2] ^ 1}, int64(len(data)/2))
		require.NoError(f.t, err)
		require.NoError(f.t, file.Close())
	}
}
