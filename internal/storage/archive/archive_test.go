package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
)

const testLocalBytes = 12 << 10

func newDirectoryStore(t *testing.T) Store {
	root := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(root, MarkerFileName), nil, 0o600))
	return DirectoryStore{FS: vfs.Default, Root: root}
}

func newNode(t *testing.T, store Store) (*storagetest.Fixture, *Archiver) {
	return newNodeWithOptions(t, store, storagetest.GetOptions())
}

func newNodeWithOptions(t *testing.T, store Store, options storage.Options) (*storagetest.Fixture, *Archiver) {
	archiver := &Archiver{LocalBytes: testLocalBytes, Logger: slog.New(slog.DiscardHandler)}
	for _, id := range storage.ChainIDs {
		archiver.Archives[id] = New(store, consortium.ID{1}, "carrier1", id, options.Secret)
		archiver.Archives[id].Cache = NewEdgeCache(vfs.NewMem(), "edges", 1<<30)
		options.Archives[id] = archiver.Archives[id]
	}
	fixture := storagetest.New(t, vfs.NewCrashableMem(), options)
	archiver.UseStorage = func(ctx context.Context, use storage.UseFunc) error { return use(ctx, fixture.Storage) }
	return fixture, archiver
}

func getLocalBytes(t *testing.T, fixture *storagetest.Fixture) (totalBytes int64) {
	for _, id := range storage.ChainIDs {
		sizes, err := fixture.Storage.GetChain(id).ListLocalSegments()
		require.NoError(t, err)
		for _, size := range sizes {
			totalBytes += size
		}
	}
	return totalBytes
}

func readAll(t *testing.T, file chain.SegmentFile) []byte {
	data, err := io.ReadAll(chain.NewSegmentReader(t.Context(), file))
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return data
}

// faultyStore counts requests, and can be down or alter what it is given.
type faultyStore struct {
	Store
	isDown, isCorrupting bool
	putCount, readCount  atomic.Int64
}

var errStoreDown = errors.New("store is down")

func (s *faultyStore) Put(ctx context.Context, key string, source io.Reader, size int64, mode PutMode) error {
	data, err := io.ReadAll(source)
	if s.isDown || err != nil {
		return errStoreDown
	}
	s.putCount.Add(1)
	if s.isCorrupting {
		data[len(data)/2] ^= 1
	}
	return s.Store.Put(ctx, key, bytes.NewReader(data), size, mode)
}

func (s *faultyStore) GetVersion(ctx context.Context, key string) (ObjectVersion, error) {
	if s.isDown {
		return ObjectVersion{}, errStoreDown
	}
	s.readCount.Add(1)
	return s.Store.GetVersion(ctx, key)
}

func (s *faultyStore) List(ctx context.Context, keys KeyRange) ([]ObjectInfo, error) {
	if s.isDown {
		return nil, errStoreDown
	}
	return s.Store.List(ctx, keys)
}

func (s *faultyStore) Erase(ctx context.Context, directory, prefix, before string) error {
	if s.isDown {
		return errStoreDown
	}
	return s.Store.Erase(ctx, directory, prefix, before)
}

func (s *faultyStore) ListMissingNames(ctx context.Context, directory string, names []string) ([]string, error) {
	if s.isDown {
		return nil, errStoreDown
	}
	return s.Store.ListMissingNames(ctx, directory, names)
}

func (s *faultyStore) ReadRange(
	ctx context.Context, key string, version ObjectVersion, buffer []byte, offset int64,
) error {
	if s.isDown {
		return errStoreDown
	}
	s.readCount.Add(1)
	return s.Store.ReadRange(ctx, key, version, buffer, offset)
}

// checkStore holds the tests that both stores pass.
func checkStore(t *testing.T, store Store) {
	t.Run("objects are erased by prefix", func(t *testing.T) { checkErase(t, store) })
	t.Run("objects are listed by range and deleted", func(t *testing.T) {
		for _, key := range []string{"listed/1/a", "listed/1/b", "listed/2/a", "listed/2/b", "listed-other/a"} {
			require.NoError(t, store.Put(t.Context(), key, bytes.NewReader([]byte{1}), 1, ReplaceExisting))
		}
		listNames := func(keys KeyRange) (names []string) {
			objects, err := store.List(t.Context(), keys)
			require.NoError(t, err)
			for _, object := range objects {
				require.NotZero(t, object.ModificationTime)
				names = append(names, object.Name)
			}
			return names
		}
		require.Equal(t, []string{"1/b", "2/a"}, listNames(KeyRange{Directory: "listed", After: "1/a", Before: "2/b"}))
		require.Equal(t, []string{"1/a", "1/b", "2/a"}, listNames(KeyRange{Directory: "listed", MaxCount: 3}))
		require.Empty(t, listNames(KeyRange{Directory: "absent"}))
		missing, err := store.ListMissingNames(t.Context(), "listed/1", []string{"0", "a", "ab", "b", "c"})
		require.NoError(t, err)
		require.Equal(t, []string{"0", "ab", "c"}, missing)
		for _, key := range []string{"listed/1/a", "listed/1/a", "listed/1/b", "listed/2/a"} {
			require.NoError(t, store.Delete(t.Context(), key))
		}
		require.Equal(t, []string{"2/b"}, listNames(KeyRange{Directory: "listed"}))
	})

	t.Run("local size levels off and archived entries are read and proved", func(t *testing.T) {
		counted := &faultyStore{Store: store}
		fixture, archiver := newNode(t, counted)
		for writeCount := 300; writeCount <= 900; writeCount += 300 {
			fixture.WriteAndFlush(writeCount)
			require.NoError(t, archiver.MoveSegments(t.Context()))
			require.LessOrEqual(t, getLocalBytes(t, fixture), int64(testLocalBytes))
			require.Positive(t, getLocalBytes(t, fixture))
		}
		fixture.Crash()
		require.NoError(t, archiver.MoveSegments(t.Context()))
		fixture.RequireWrites(900)
		shared := fixture.Storage.Shared
		proof, err := shared.ProveInclusion(t.Context(), 5, 900)
		require.NoError(t, err)
		require.NoError(t, tlog.CheckRecord(proof, 900, shared.GetRoot(), 5,
			tlog.RecordHash([]byte(storagetest.MakeEntry(storage.SharedChain, 5)))))

		putCount := counted.putCount.Load()
		second, secondArchiver := newNode(t, counted)
		second.WriteAndFlush(600)
		require.NoError(t, secondArchiver.MoveSegments(t.Context()))
		require.Equal(t, putCount, counted.putCount.Load(), "the second node uses the first node's copies")
		second.RequireWrites(600)
	})

	t.Run("encrypted objects are read by range", func(t *testing.T) {
		random := rand.NewChaCha8([32]byte{})
		for _, size := range []int64{1, ageChunkBytes - 1, ageChunkBytes, ageChunkBytes + 1, 5*ageChunkBytes + 77} {
			plaintext := make([]byte, size)
			_, _ = random.Read(plaintext)
			wrapper := keyWrapper{aead: newArchiveCipher([32]byte{1}), objectKey: "ranges/object"}
			encrypted, encryptedSize, err := wrapper.encrypt(bytes.NewReader(plaintext), size)
			require.NoError(t, err)
			require.NoError(t, store.Put(t.Context(), wrapper.objectKey, encrypted, encryptedSize, ReplaceExisting))
			file := &object{archive: &Archive{store: store}, wrapper: wrapper}
			require.NoError(t, file.fetchEdges(t.Context()))
			for range 10 {
				start := rand.New(random).Int64N(size)
				buffer := make([]byte, 1+rand.New(random).Int64N(size-start))
				require.NoError(t, file.ReadAt(t.Context(), buffer, start))
				require.True(t, bytes.HasPrefix(plaintext[start:], buffer))
			}
			require.True(t, bytes.Equal(plaintext, readAll(t, file)))
		}
	})

	t.Run("uploads and reads are conditional", func(t *testing.T) {
		const key = "conditional/object"
		putObject := func(contents string, mode PutMode) error {
			return store.Put(t.Context(), key, strings.NewReader(contents), int64(len(contents)), mode)
		}
		require.NoError(t, putObject("first", KeepExisting))
		first, err := store.GetVersion(t.Context(), key)
		require.NoError(t, err)
		require.ErrorIs(t, putObject("other", KeepExisting), ErrObjectExists)
		buffer := make([]byte, 4)
		require.NoError(t, store.ReadRange(t.Context(), key, first, buffer, 1))
		require.Equal(t, "irst", string(buffer))

		for _, contents := range []string{"x", "later"} { // The first is too short for the range.
			require.NoError(t, putObject(contents, ReplaceExisting))
			err = store.ReadRange(t.Context(), key, first, buffer, 1)
			require.ErrorIs(t, err, ErrObjectReplaced, contents)
			require.NotErrorIs(t, err, chain.ErrDamaged, contents)
		}
		objects, err := store.List(t.Context(), KeyRange{Directory: "conditional"})
		require.NoError(t, err)
		require.Len(t, objects, 1)
	})

	t.Run("an object that is replaced during its download is read again", func(t *testing.T) {
		checkReplacedObjectIsReadAgain(t, store)
	})

	t.Run("a missing object is not archived", func(t *testing.T) {
		_, err := store.GetVersion(t.Context(), "missing/object")
		require.ErrorIs(t, err, chain.ErrNotArchived)
	})
}

func TestDirectoryStore(t *testing.T) { checkStore(t, newDirectoryStore(t)) }

func TestMissingDirectoryOrUnmountedVolumeIsAnOutage(t *testing.T) {
	for _, root := range []string{t.TempDir(), filepath.Join(t.TempDir(), "missing")} {
		store := DirectoryStore{FS: vfs.Default, Root: root}
		fixture, archiver := newNode(t, store)
		fixture.WriteAndFlush(300)
		localBytes := getLocalBytes(t, fixture)
		require.ErrorContains(t, archiver.MoveSegments(t.Context()), "not available")
		require.Equal(t, localBytes, getLocalBytes(t, fixture))
		require.ErrorContains(t, store.Put(t.Context(), "key", bytes.NewReader(nil), 0, ReplaceExisting), "not available")
		require.NotErrorIs(t, store.ReadRange(t.Context(), "key", ObjectVersion{}, make([]byte, 1), 0), chain.ErrDamaged)
	}
}

func TestPrivateSegmentsNeedTheCompanyKey(t *testing.T) {
	store := newDirectoryStore(t)
	fixture, archiver := newNode(t, store)
	fixture.WriteAndFlush(900)
	require.NoError(t, archiver.MoveSegments(t.Context()))
	segment, err := fixture.Storage.Private.GetSegment(0)
	require.NoError(t, err)
	private := archiver.Archives[storage.PrivateChain]
	key := private.getKey(segment)

	stored := make([]byte, 1000)
	require.NoError(t, store.ReadRange(t.Context(), key, ObjectVersion{}, stored, 0))
	decrypted, err := private.OpenSegment(t.Context(), segment)
	require.NoError(t, err)
	require.NotContains(t, string(stored), string(readAll(t, decrypted)[:16]))

	for _, wrapper := range []keyWrapper{{newArchiveCipher([32]byte{2}), key}, {private.aead, key + "-other"}} {
		file := &object{archive: &Archive{store: store}, wrapper: wrapper}
		require.ErrorIs(t, file.fetchEdges(t.Context()), chain.ErrDamaged)
	}
}

// The substitute has valid checksums and the expected index, so only authentication can expose it.
func TestArchivedSegmentsThatTheCompanyDidNotUploadAreNotRead(t *testing.T) {
	for _, id := range storage.ChainIDs {
		store := newDirectoryStore(t)
		fixture, archiver := newNode(t, store)
		fixture.WriteAndFlush(900)
		require.NoError(t, archiver.MoveSegments(t.Context()))
		segment, err := fixture.Storage.GetChain(id).GetSegment(0)
		require.NoError(t, err)
		original, err := archiver.Archives[id].OpenSegment(t.Context(), segment)
		require.NoError(t, err)
		substitute := readAll(t, original)
		require.NoError(t, store.Put(t.Context(), archiver.Archives[id].getKey(segment), bytes.NewReader(substitute),
			int64(len(substitute)), ReplaceExisting))

		archiver.Archives[id].Cache = nil // It holds all of a small segment.
		fixture.Reopen()
		_, err = fixture.Storage.GetChain(id).Get(t.Context(), 0)
		require.ErrorIs(t, err, chain.ErrDamaged, "%s chain", id)
	}
}

func TestNothingIsDeletedWithoutAVerifiedCopy(t *testing.T) {
	store := &faultyStore{Store: newDirectoryStore(t), isDown: true}
	fixture, archiver := newNode(t, store)
	fixture.WriteAndFlush(900)
	localBytes := getLocalBytes(t, fixture)

	require.ErrorIs(t, archiver.MoveSegments(t.Context()), errStoreDown)
	store.isDown, store.isCorrupting = false, true
	require.ErrorIs(t, archiver.MoveSegments(t.Context()), chain.ErrDamaged)
	require.Equal(t, localBytes, getLocalBytes(t, fixture))

	store.isCorrupting = false
	require.NoError(t, archiver.MoveSegments(t.Context()))
	fixture.RequireWrites(900)

	store.isDown, archiver.Archives[storage.PrivateChain].Cache = true, nil
	fixture.Reopen()
	_, err := fixture.Storage.Private.Get(t.Context(), 0)
	require.ErrorIs(t, err, errStoreDown)
	require.NotErrorIs(t, err, chain.ErrDamaged)
	fixture.WriteAndFlush(1200)
	require.NoError(t, fixture.Storage.Err())
}

func TestUnflushedOrDamagedSegmentsStayLocal(t *testing.T) {
	store := &faultyStore{Store: newDirectoryStore(t)}
	fixture, archiver := newNode(t, store)
	fixture.Write(900)
	require.NoError(t, archiver.MoveSegments(t.Context()))
	require.Zero(t, store.putCount.Load())
	fixture.WriteAndFlush(900)
	fixture.FlipBit("current/private/0000000000.segment")
	fixture.FlipBit("current/shared/0000000000.segment")
	require.ErrorIs(t, archiver.MoveSegments(t.Context()), chain.ErrDamaged)
	for _, id := range storage.ChainIDs {
		segment, err := fixture.Storage.GetChain(id).GetSegment(0)
		require.NoError(t, err)
		require.ErrorIs(t, archiver.Archives[id].FindSegment(t.Context(), segment), chain.ErrNotArchived)
		require.NoError(t, fixture.Storage.GetChain(id).CheckSegmentExists(t.Context(), 0))
	}
}

func TestSegmentsAfterALostBlockAreArchived(t *testing.T) {
	fixture, archiver := newNode(t, newDirectoryStore(t))
	fixture.WriteAndFlush(900)
	fixture.FlipBit("current/private/0000000000.segment")
	_ = archiver.MoveSegments(t.Context()) // It may report the damaged segment.
	sizes, err := fixture.Storage.Private.ListLocalSegments()
	require.NoError(t, err)
	require.NotContains(t, sizes, uint64(1))
	require.Contains(t, sizes, uint64(0))
}

func TestCopyTakesADamagedSegmentButNotTheArchivedOnesAfterIt(t *testing.T) {
	for _, localBytes := range []int64{1, 1 << 30} {
		for number := range uint64(4) {
			store := newDirectoryStore(t)
			source, archiver := newNode(t, store)
			source.WriteAndFlush(900)
			path := fmt.Sprintf("current/private/%010d.segment", number)
			source.FlipBit(path)
			archiver.LocalBytes = localBytes
			require.ErrorIs(t, archiver.MoveSegments(t.Context()), ErrSourceDamaged)
			listRequiredNumbers := func() (numbers []uint64) {
				snapshot, err := source.Storage.CreateSnapshot()
				require.NoError(t, err)
				defer snapshot.Close()
				target, _ := newNode(t, store)
				target.Options.RecentBytes = 1
				incoming, err := storage.BeginIncoming(t.Context(), target.FS, storagetest.Directory, &snapshot.Inventory,
					target.Options)
				require.NoError(t, err)
				for _, segment := range incoming.ListRequiredSegments(storage.PrivateChain) {
					numbers = append(numbers, segment.Number)
				}
				return slices.DeleteFunc(numbers, func(listed uint64) bool {
					return listed == source.Storage.Private.GetDurableSegmentCount()-1
				})
			}
			require.Equal(t, []uint64{number}, listRequiredNumbers())

			source.FlipBit(path) // A repair is followed by the upload.
			require.NoError(t, archiver.MoveSegments(t.Context()))
			require.Empty(t, listRequiredNumbers())
		}
	}
}

func TestSegmentsAreNeverRemovedWithoutAnArchive(t *testing.T) {
	fixture := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
	fixture.WriteAndFlush(300)
	require.ErrorContains(t, fixture.Storage.Shared.RemoveLocalSegment(0), "no archive is configured")
}

func TestCopySkipsOnlySegmentsThatItsOwnArchiveHolds(t *testing.T) {
	store := newDirectoryStore(t)
	source, archiver := newNode(t, store)
	source.WriteAndFlush(900)
	require.NoError(t, archiver.MoveSegments(t.Context()))
	snapshot, err := source.Storage.CreateSnapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	local, err := source.Storage.Private.ListLocalSegments()
	require.NoError(t, err)

	for targetStore, expectedCount := range map[Store]int{store: len(local),
		newDirectoryStore(t): len(snapshot.Segments[storage.PrivateChain])} {
		target, _ := newNode(t, targetStore)
		incoming, err := storage.BeginIncoming(t.Context(), target.FS, storagetest.Directory, &snapshot.Inventory,
			target.Options)
		require.NoError(t, err)
		require.Len(t, incoming.ListRequiredSegments(storage.PrivateChain), expectedCount)
	}
}

func TestCopyTakesOnlyRecentSegmentsAndNeedsNoWorkingArchive(t *testing.T) {
	store := &faultyStore{Store: newDirectoryStore(t)}
	source, archiver := newNode(t, store)
	source.WriteAndFlush(900)
	archiver.LocalBytes *= 5
	require.NoError(t, archiver.MoveSegments(t.Context()))
	snapshot, err := source.Storage.CreateSnapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	local, err := source.Storage.Private.ListLocalSegments()
	require.NoError(t, err)
	require.Greater(t, len(local), 2)

	for isDown, expectedCount := range map[bool]int{false: 1, true: len(local)} {
		target, _ := newNode(t, store)
		store.isDown, target.Options.RecentBytes = isDown, 1
		incoming, err := storage.BeginIncoming(t.Context(), target.FS, storagetest.Directory, &snapshot.Inventory,
			target.Options)
		require.NoError(t, err)
		require.Len(t, incoming.ListRequiredSegments(storage.PrivateChain), expectedCount)
	}
}

const archivedCount, copiedNumber = 4, 1

// createGapAfterACopy leaves only copiedNumber of the first archivedCount private segments on the local disk.
func createGapAfterACopy(t *testing.T, source *storagetest.Fixture, archiver *Archiver) {
	source.WriteAndFlush(900)
	archiver.LocalBytes = 1 << 30 // uploads all segments, and removes none
	require.NoError(t, archiver.MoveSegments(t.Context()))
	private := source.Storage.Private
	for number := range uint64(archivedCount) {
		require.NoError(t, private.RemoveLocalSegment(number))
	}
	copied, err := private.GetSegment(copiedNumber)
	require.NoError(t, err)
	private.RequestLocalCopy(copied.Start, os.ErrDeadlineExceeded)
	require.NoError(t, private.RepairSegment(t.Context(), copiedNumber))
}

func TestCopySkipsTheGapAfterARequestedCopyButNotADeletedSegment(t *testing.T) {
	store := &faultyStore{Store: newDirectoryStore(t)}
	source, archiver := newNode(t, store)
	createGapAfterACopy(t, source, archiver)
	require.NoError(t, source.FS.Remove(storagetest.Directory+"/current/private/0000000005.segment"))
	store.isDown = true
	source.Reopen()

	snapshot, err := source.Storage.CreateSnapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	_, err = vfs.Clone(source.FS, source.FS, storagetest.Directory+"/current", storagetest.Directory+"/discarded-1")
	require.NoError(t, err)
	discarded, err := storage.ListDiscardedInventories(t.Context(), source.FS, storagetest.Directory, source.Options,
		func(*storage.Manifest) bool { return true }, nil)
	require.NoError(t, err)
	require.Len(t, discarded, 1)
	for _, inventory := range append(discarded, &snapshot.Inventory) {
		target, _ := newNode(t, store)
		incoming, err := storage.BeginIncoming(t.Context(), target.FS, storagetest.Directory, inventory, target.Options)
		require.NoError(t, err)
		require.EqualValues(t, archivedCount, incoming.ListRequiredSegments(storage.PrivateChain)[0].Number)
	}
}

func TestGapAfterARequestedCopyReturnsToADiskWithRoom(t *testing.T) {
	fixture, archiver := newNode(t, newDirectoryStore(t))
	createGapAfterACopy(t, fixture, archiver)
	private := fixture.Storage.Private

	for archiver.FetchRecent(t.Context()) {
	}
	for number := range uint64(archivedCount) {
		segment, err := private.GetSegment(number)
		require.NoError(t, err)
		isLocal, err := private.IsLocal(segment.Start)
		require.NoError(t, err)
		require.True(t, isLocal, number)
	}
}

func TestRecentSegmentsReturnToADiskWithRoom(t *testing.T) {
	store := &faultyStore{Store: newDirectoryStore(t)}
	fixture, archiver := newNode(t, store)
	fixture.WriteAndFlush(900)
	require.NoError(t, archiver.MoveSegments(t.Context()))
	require.False(t, archiver.FetchRecent(t.Context()))

	archiver.LocalBytes *= 8
	for archiver.FetchRecent(t.Context()) {
	}
	require.InDelta(t, archiver.LocalBytes*3/4, getLocalBytes(t, fixture), float64(testLocalBytes))
	fixture.RequireWrites(900)
}

func TestArchivedEntryTakesOneRequest(t *testing.T) {
	const writeCount = 20_000
	store, options := &faultyStore{Store: newDirectoryStore(t)}, storagetest.GetOptions()
	options.SegmentBytes = 512 << 10
	fixture, archiver := newNodeWithOptions(t, store, options)
	fixture.WriteAndFlush(writeCount)
	require.NoError(t, archiver.MoveSegments(t.Context()))
	shared := archiver.Archives[storage.SharedChain]
	countRequests := func(index int) int64 {
		fixture.Reopen()
		store.readCount.Store(0)
		entry, err := fixture.Storage.Shared.Get(t.Context(), uint64(index))
		require.NoError(t, err)
		require.Equal(t, storagetest.MakeEntry(storage.SharedChain, index), string(entry))
		return store.readCount.Load()
	}
	require.EqualValues(t, 1, countRequests(1000))

	// A new node fetches the edges in the background.
	shared.Cache = NewEdgeCache(vfs.NewMem(), "edges", 1<<30)
	for archiver.FetchRecent(t.Context()) {
	}
	for index := 0; index < writeCount; index += 397 {
		require.LessOrEqual(t, countRequests(index), int64(1))
	}

	// Another node's upload replaces the object under a new file key.
	other, otherArchiver := newNodeWithOptions(t, store, options)
	other.WriteAndFlush(writeCount)
	segment, err := other.Storage.Shared.GetSegment(0)
	require.NoError(t, err)
	require.NoError(t, otherArchiver.Archives[storage.SharedChain].putSegment(t.Context(), other.Storage.Shared,
		segment, ReplaceExisting))
	require.Greater(t, countRequests(1000), int64(1))
	require.EqualValues(t, 1, countRequests(1000))
}
