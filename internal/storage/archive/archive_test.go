package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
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
	return DirectoryStore{FS: vfs.Default, Root: t.TempDir()}
}

func newNode(t *testing.T, store Store) (*storagetest.Fixture, *Archiver) {
	options := storagetest.GetOptions()
	archiver := &Archiver{LocalBytes: testLocalBytes, Logger: slog.New(slog.DiscardHandler)}
	for _, id := range storage.ChainIDs {
		archiver.Archives[id] = New(store, consortium.ID{1}, "carrier1", id, options.Secret)
		options.Archives[id] = archiver.Archives[id]
	}
	fixture := storagetest.New(t, vfs.NewCrashableMem(), options)
	archiver.UseStorage = func(_ context.Context, use func(*storage.Storage) error) error { return use(fixture.Storage) }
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

// faultyStore counts uploads, and can be down or alter what it is given.
type faultyStore struct {
	Store
	isDown, isCorrupting bool
	putCount             atomic.Int64
}

var errStoreDown = errors.New("store is down")

func (s *faultyStore) Put(ctx context.Context, key string, source io.Reader, size int64) error {
	data, err := io.ReadAll(source)
	if s.isDown || err != nil {
		return errStoreDown
	}
	if s.putCount.Add(1); s.isCorrupting {
		data[len(data)/2] ^= 1
	}
	return s.Store.Put(ctx, key, bytes.NewReader(data), size)
}

func (s *faultyStore) Open(ctx context.Context, key string) (chain.SegmentFile, error) {
	if s.isDown {
		return nil, errStoreDown
	}
	return s.Store.Open(ctx, key)
}

// checkStore holds the tests that both stores pass.
func checkStore(t *testing.T, store Store) {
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
		require.NoError(t, tlog.CheckRecord(proof, 900, shared.GetRoot(), 5, tlog.RecordHash([]byte(storagetest.MakeEntry(storage.SharedChain, 5)))))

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
			require.NoError(t, store.Put(t.Context(), wrapper.objectKey, encrypted, encryptedSize))
			object, err := store.Open(t.Context(), wrapper.objectKey)
			require.NoError(t, err)
			file, err := wrapper.decrypt(t.Context(), object)
			require.NoError(t, err)
			for range 10 {
				start := rand.New(random).Int64N(size)
				buffer := make([]byte, 1+rand.New(random).Int64N(size-start))
				require.NoError(t, file.ReadAt(t.Context(), buffer, start))
				require.True(t, bytes.HasPrefix(plaintext[start:], buffer))
			}
			require.True(t, bytes.Equal(plaintext, readAll(t, file)))
		}
	})

	t.Run("a missing object is not archived", func(t *testing.T) {
		_, err := store.Open(t.Context(), "missing/object")
		require.ErrorIs(t, err, chain.ErrNotArchived)
	})
}

func TestDirectoryStore(t *testing.T) { checkStore(t, newDirectoryStore(t)) }

func TestMissingDirectoryIsAnOutage(t *testing.T) {
	store := DirectoryStore{FS: vfs.NewMem(), Root: "unmounted"}
	require.ErrorContains(t, store.Put(t.Context(), "key", bytes.NewReader(nil), 0), "not available")
	_, err := store.Open(t.Context(), "key")
	require.ErrorContains(t, err, "not available")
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

	object, err := store.Open(t.Context(), key)
	require.NoError(t, err)
	decrypted, err := private.OpenSegment(t.Context(), segment)
	require.NoError(t, err)
	require.NotContains(t, string(readAll(t, object)), string(readAll(t, decrypted)[:16]))

	for _, wrapper := range []keyWrapper{{newArchiveCipher([32]byte{2}), key}, {private.aead, key + "-other"}} {
		object, err := store.Open(t.Context(), key)
		require.NoError(t, err)
		_, err = wrapper.decrypt(t.Context(), object)
		require.ErrorIs(t, err, chain.ErrDamaged)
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
		require.NoError(t, store.Put(t.Context(), archiver.Archives[id].getKey(segment), bytes.NewReader(substitute), int64(len(substitute))))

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

	store.isDown = true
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
	fixture.WriteAndFlush(900)
	fixture.FlipBit("current/private/0000000000.segment")
	fixture.FlipBit("current/shared/0000000000.segment")
	require.ErrorIs(t, archiver.MoveSegments(t.Context()), chain.ErrDamaged)
	require.Zero(t, store.putCount.Load())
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
	defer func() { require.NoError(t, snapshot.Close()) }()
	local, err := source.Storage.Private.ListLocalSegments()
	require.NoError(t, err)

	for targetStore, expectedCount := range map[Store]int{store: len(local), newDirectoryStore(t): len(snapshot.Segments[storage.PrivateChain])} {
		target, _ := newNode(t, targetStore)
		incoming, err := storage.BeginIncoming(t.Context(), target.FS, storagetest.Directory, &snapshot.Inventory, target.Options)
		require.NoError(t, err)
		require.Len(t, incoming.ListRequiredSegments(storage.PrivateChain), expectedCount)
	}
}
