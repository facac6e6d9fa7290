package archive

import (
	"bytes"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

// racingStore calls race once, before its second read.
type racingStore struct {
	Store
	readCount atomic.Int64
	race      func()
}

func (s *racingStore) ReadRange(
	ctx context.Context, key string, version ObjectVersion, buffer []byte, offset int64,
) error {
	if s.readCount.Add(1) == 2 {
		s.race()
	}
	return s.Store.ReadRange(ctx, key, version, buffer, offset)
}

func newObjectArchive(store Store) *Archive {
	return New(store, consortium.ID{2}, "carrier1", storage.PrivateChain, ledger.NewSecret([32]byte{1}))
}

func checkReplacedObjectIsReadAgain(t *testing.T, store Store) {
	expected := bytes.Repeat([]byte("0123456"), 3*downloadPartBytes/7)
	writeObject := func() { assert.NoError(t, newObjectArchive(store).WriteObject(t.Context(), "part", expected)) }
	writeObject()
	racing := &racingStore{Store: store, race: writeObject}
	actual, err := newObjectArchive(racing).ReadObject(t.Context(), "part")
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
	require.Greater(t, racing.readCount.Load(), int64(3))
}

// uploadFirstSegment uploads the first shared segment from a new node, and returns that node's archive.
func uploadFirstSegment(t *testing.T, store Store, mode PutMode) (*Archive, chain.Segment) {
	options := storagetest.GetOptions()
	options.SegmentBytes = 512 << 10 // The edges do not cover it.
	fixture, archiver := newNodeWithOptions(t, store, options)
	fixture.WriteAndFlush(10_000)
	segment, err := fixture.Storage.Shared.GetSegment(0)
	require.NoError(t, err)
	shared := archiver.Archives[storage.SharedChain]
	_, err = shared.uploadSegment(t.Context(), fixture.Storage.Shared, segment, mode)
	require.NoError(t, err)
	return shared, segment
}

func TestSecondUploadOfASegmentKeepsTheFirst(t *testing.T) {
	store := newDirectoryStore(t)
	shared, segment := uploadFirstSegment(t, store, KeepExisting)
	expected, err := store.GetVersion(t.Context(), shared.getKey(segment))
	require.NoError(t, err)
	uploadFirstSegment(t, store, KeepExisting)
	actual, err := store.GetVersion(t.Context(), shared.getKey(segment))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestTwoNodesReplaceOneSegmentAtOnce(t *testing.T) {
	store := &racingStore{Store: newDirectoryStore(t)}
	store.race = func() { uploadFirstSegment(t, store.Store, ReplaceExisting) }
	uploadFirstSegment(t, store, ReplaceExisting)
	require.Greater(t, store.readCount.Load(), int64(2))
}

func TestSegmentThatIsReplacedAfterItsEdgesWereCachedIsNotDamaged(t *testing.T) {
	store := newDirectoryStore(t)
	shared, segment := uploadFirstSegment(t, store, KeepExisting)
	openSegment := func() chain.SegmentFile {
		file, err := shared.OpenSegment(t.Context(), segment)
		require.NoError(t, err)
		return file
	}
	expected := readAll(t, openSegment())

	uploadFirstSegment(t, store, ReplaceExisting)
	_, err := io.ReadAll(chain.NewSegmentReader(t.Context(), openSegment()))
	require.ErrorIs(t, err, chain.ErrArchiveUnavailable)
	require.NotErrorIs(t, err, chain.ErrDamaged)
	require.True(t, bytes.Equal(expected, readAll(t, openSegment())))

	uploadFirstSegment(t, store, ReplaceExisting)
	copied, err := shared.OpenCopy(t.Context(), segment)
	require.NoError(t, err)
	actual, err := io.ReadAll(copied)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "a repair would take the chunks for lost ones")
}

// delayingStore takes one second for each read, and records the most bytes that were requested at once.
type delayingStore struct {
	Store
	mutex                         sync.Mutex
	pendingBytes, maxPendingBytes int
}

func (s *delayingStore) addPendingBytes(byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pendingBytes += byteCount
	s.maxPendingBytes = max(s.maxPendingBytes, s.pendingBytes)
}

func (s *delayingStore) ReadRange(
	ctx context.Context, key string, version ObjectVersion, buffer []byte, offset int64,
) error {
	s.addPendingBytes(len(buffer))
	defer s.addPendingBytes(-len(buffer))
	time.Sleep(time.Second)
	return s.Store.ReadRange(ctx, key, version, buffer, offset)
}

func TestLargeReadsAreParallelAndBounded(t *testing.T) {
	const roundBytes = maxParallelPartCount * downloadPartBytes
	virtualtime.RunTest(t, func(t *testing.T) {
		store := &delayingStore{Store: newDirectoryStore(t)}
		objects, expected := newObjectArchive(store), bytes.Repeat([]byte("0123456"), 2*roundBytes/7)
		require.NoError(t, objects.WriteObject(t.Context(), "part", expected))

		startTime := time.Now()
		actual, err := objects.ReadObject(t.Context(), "part")
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
		require.Equal(t, 2*time.Second, time.Since(startTime))
		require.InEpsilon(t, roundBytes, store.maxPendingBytes, 0.01)

		file := &object{archive: objects, wrapper: keyWrapper{aead: objects.aead, objectKey: objects.prefix + "/part"}}
		require.NoError(t, file.fetchEdges(t.Context()))
		startTime, store.maxPendingBytes = time.Now(), 0
		require.True(t, bytes.Equal(expected, readAll(t, file)))
		require.Equal(t, 2*roundBytes/chain.ArchiveReadAheadBytes*time.Second, time.Since(startTime))
		require.InEpsilon(t, chain.ArchiveReadAheadBytes, store.maxPendingBytes, 0.01)
	})
}
