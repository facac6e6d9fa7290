package archive

import (
	"context"
	"io"
	"path"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
)

const revisedWriteCount = 300

// revisingNode has the first segment of its private chain revised.
type revisingNode struct {
	*testing.T
	*storagetest.Fixture
	archiver *Archiver
	archive  *Archive
}

func newRevisingNode(t *testing.T, store Store) revisingNode {
	fixture, archiver := newNode(t, store)
	fixture.WriteAndFlush(revisedWriteCount)
	return revisingNode{t, fixture, archiver, archiver.Archives[storage.PrivateChain]}
}

func (n revisingNode) getSegment() chain.Segment {
	segment, err := n.Storage.Private.GetSegment(0)
	require.NoError(n, err)
	return segment
}

// commitRevision redacts the entry at index on n and on others, and returns the revised segment.
func (n revisingNode) commitRevision(index uint64, others ...revisingNode) chain.Segment {
	redactions := []chain.Redaction{{Start: index, End: index + 1}}
	plan, err := n.Storage.Private.PlanRevision(n.Context(), 0, redactions, io.Discard)
	require.NoError(n, err)
	for _, node := range append(others, n) {
		node.Storage.Private.CommitRevision(plan)
		node.WriteAndFlush(revisedWriteCount)
	}
	return plan.Segment
}

func (n revisingNode) publishRevision(index uint64) chain.Segment {
	revised := n.commitRevision(index)
	require.NoError(n, n.archive.PublishRevision(n.Context(), n.Storage.Private, revised))
	require.NoError(n, n.Storage.Private.CompleteRevision(n.Context(), revised, io.Discard))
	return revised
}

// requireOnlyObject requires that the store has no other object of the segment than that of expected.
func (n revisingNode) requireOnlyObject(expected chain.Segment) {
	n.Helper()
	objects, err := n.archive.ListObjects(n.Context(), KeyRange{})
	require.NoError(n, err)
	var keys []string
	for _, object := range objects {
		if strings.Contains(object.Name, formatSegmentPrefix(expected)) {
			keys = append(keys, path.Join(n.archive.prefix, object.Name))
		}
	}
	require.Equal(n, []string{n.archive.getKey(expected)}, keys)
}

func (n revisingNode) requireRedacted(index uint64) {
	n.Helper()
	_, err := n.Storage.Private.Get(n.Context(), index)
	require.ErrorIs(n, err, chain.ErrRedacted)
	entry, err := n.Storage.Private.Get(n.Context(), index+1)
	require.NoError(n, err)
	require.Equal(n, storagetest.MakeEntry(storage.PrivateChain, int(index+1)), string(entry))
}

func checkErase(t *testing.T, store Store) {
	for _, name := range []string{"a", "b-1", "b-1.tmp", "b-2", "b-3", "c", "nested/b-1"} {
		require.NoError(t, store.Put(t.Context(), "erased/"+name, strings.NewReader("x"), 1, ReplaceExisting))
	}
	require.NoError(t, store.Erase(t.Context(), "erased/absent", "b", ""))
	for _, step := range [][2]string{{"b-2", "a b-2 b-3 c nested/b-1"}, {"", "a c nested/b-1"}} {
		require.NoError(t, store.Erase(t.Context(), "erased", "b-", step[0]))
		objects, err := store.List(t.Context(), KeyRange{Directory: "erased"})
		require.NoError(t, err)
		var names []string
		for _, object := range objects {
			names = append(names, object.Name)
		}
		require.Equal(t, strings.Fields(step[1]), names)
	}
}

func checkVersionsAreErased(t *testing.T, options S3Options) {
	options.Bucket = "versioned"
	store, err := NewS3Store(options)
	require.NoError(t, err)
	require.NoError(t, store.client.MakeBucket(t.Context(), options.Bucket, minio.MakeBucketOptions{}))
	require.NoError(t, store.client.EnableVersioning(t.Context(), options.Bucket))
	node := newRevisingNode(t, store)
	original := node.getSegment()
	countVersions := func() (count int) {
		listing := minio.ListObjectsOptions{Prefix: options.Prefix + "/", Recursive: true, WithVersions: true}
		for version := range store.client.ListObjectsIter(t.Context(), options.Bucket, listing) {
			require.NoError(t, version.Err)
			count++
		}
		return count
	}
	for range 2 {
		require.NoError(t, node.archive.putSegment(t.Context(), node.Storage.Private, original, ReplaceExisting))
	}
	require.NoError(t, store.Delete(t.Context(), node.archive.getKey(original)))
	require.Equal(t, 3, countVersions(), "two versions and a delete marker")
	for _, index := range []uint64{3, 5} {
		node.requireOnlyObject(node.publishRevision(index))
		require.Equal(t, 1, countVersions())
	}
}

func TestRevisionReplacesAnArchivedSegmentOnlyAfterItIsVerified(t *testing.T) {
	store := &faultyStore{Store: newDirectoryStore(t)}
	leader, follower := newRevisingNode(t, store), newRevisingNode(t, store)
	original := leader.getSegment()
	for _, node := range []revisingNode{leader, follower} {
		require.NoError(t, node.archive.MoveSealedSegments(t.Context(), node.Storage.Private))
		require.True(t, node.archive.Cache.hasEdges(node.archive.getKey(original)))
	}
	revised := leader.commitRevision(3, follower)
	follower.requireRedacted(3)
	isPublished, err := follower.archive.ConfirmRevision(t.Context(), follower.Storage.Private, revised)
	require.NoError(t, err)
	require.False(t, isPublished)

	store.isCorrupting = true
	require.ErrorIs(t, leader.archive.PublishRevision(t.Context(), leader.Storage.Private, revised), chain.ErrDamaged)
	_, err = follower.archive.ConfirmRevision(t.Context(), follower.Storage.Private, revised)
	require.ErrorIs(t, err, chain.ErrDamaged)
	_, err = leader.archive.findObject(t.Context(), original)
	require.NoError(t, err)

	store.isCorrupting = false
	require.NoError(t, leader.archive.PublishRevision(t.Context(), leader.Storage.Private, revised))
	leader.requireOnlyObject(revised)
	putCount := store.putCount.Load()
	isPublished, err = follower.archive.ConfirmRevision(t.Context(), follower.Storage.Private, revised)
	require.NoError(t, err)
	require.True(t, isPublished)
	require.Equal(t, putCount, store.putCount.Load())
	for _, node := range []revisingNode{leader, follower} {
		require.NoError(t, node.Storage.Private.CompleteRevision(t.Context(), revised, io.Discard))
		node.requireRedacted(3)
		require.NoError(t, node.archive.MoveSealedSegments(t.Context(), node.Storage.Private))
		node.requireRedacted(3)
		_, err := node.archive.Cache.fs.Stat(node.archive.Cache.getPath(formatSegmentName(original)))
		require.Error(t, err)
	}
	missing, err := leader.archive.ListMissingSegments(t.Context(), []chain.Segment{revised})
	require.NoError(t, err)
	require.Empty(t, missing)
}

// interceptingStore calls beforePut once.
type interceptingStore struct {
	Store
	beforePut func()
}

func (s *interceptingStore) Put(ctx context.Context, key string, source io.Reader, size int64, mode PutMode) error {
	if beforePut := s.beforePut; beforePut != nil {
		s.beforePut = nil
		beforePut()
	}
	return s.Store.Put(ctx, key, source, size, mode)
}

func TestLateUploadDoesNotRestoreTheOriginal(t *testing.T) {
	for _, isConcurrent := range []bool{false, true} {
		store := &interceptingStore{Store: newDirectoryStore(t)}
		leader, lagging := newRevisingNode(t, store), newRevisingNode(t, store)
		var revised chain.Segment
		if isConcurrent {
			store.beforePut = func() { revised = leader.publishRevision(3) }
		} else {
			revised = leader.publishRevision(3)
			store.beforePut = func() { t.Error("the lagging node uploads the original") }
		}
		require.NoError(t, lagging.archive.CopySegment(t.Context(), lagging.Storage.Private, lagging.getSegment()))
		leader.requireOnlyObject(revised)
		require.Equal(t, revised, lagging.getSegment())
		require.False(t, lagging.Storage.Private.HasLocalSegment(0))
		lagging.requireRedacted(3)
	}
}

func TestLateUploadDoesNotReplaceACorruptRevisionWithTheOriginal(t *testing.T) {
	store := newDirectoryStore(t)
	leader, lagging := newRevisingNode(t, store), newRevisingNode(t, store)
	revised := leader.publishRevision(3)
	require.NoError(t, store.Put(t.Context(), leader.archive.getKey(revised), strings.NewReader("x"), 1, ReplaceExisting))
	require.Error(t, lagging.archive.moveSegment(t.Context(), lagging.Storage.Private, lagging.getSegment()))
	require.True(t, lagging.Storage.Private.HasLocalSegment(0))
	leader.requireOnlyObject(revised)
}

func TestRevisedChainDoesNotReadAnArchivedOriginal(t *testing.T) {
	store := newDirectoryStore(t)
	leader, outdated := newRevisingNode(t, store), newRevisingNode(t, store)
	revised := leader.publishRevision(3)
	require.NoError(t, leader.Storage.Private.RemoveLocalSegment(0))
	require.NoError(t, store.Delete(t.Context(), leader.archive.getKey(revised)))
	require.NoError(t, outdated.archive.CopySegment(t.Context(), outdated.Storage.Private, outdated.getSegment()))
	leader.archive.Cache = nil // It has all of so small an object.
	leader.Reopen()
	_, err := leader.Storage.Private.Get(t.Context(), 3)
	require.ErrorIs(t, err, chain.ErrNotArchived)
	require.ErrorIs(t, leader.Storage.Private.RepairSegment(t.Context(), 0), chain.ErrDamaged)
	missing, err := leader.archive.ListMissingSegments(t.Context(), []chain.Segment{revised})
	require.NoError(t, err)
	require.Equal(t, []chain.Segment{revised}, missing)
}

func TestRestoredChainAdoptsLaterRevisions(t *testing.T) {
	for _, isLocal := range []bool{false, true} {
		store := newDirectoryStore(t)
		leader, restored := newRevisingNode(t, store), newRevisingNode(t, store)
		original := restored.getSegment()
		if !isLocal {
			require.NoError(t, restored.archive.MoveSealedSegments(t.Context(), restored.Storage.Private))
		}
		leader.publishRevision(3)
		revised := leader.publishRevision(5)
		// The checks of a backup take the later revision for the segment that it lists.
		require.NoError(t, restored.archive.FindSegment(t.Context(), original))
		require.NoError(t, restored.archive.VerifyCopy(t.Context(), restored.Storage.Private, original))
		missing, err := restored.archive.ListMissingSegments(t.Context(), []chain.Segment{original})
		require.NoError(t, err)
		require.Empty(t, missing)

		require.NoError(t, restored.archive.AdoptRevisions(t.Context(), restored.Storage.Private))
		restored.Crash()
		require.Equal(t, revised, restored.getSegment())
		require.False(t, restored.Storage.Private.HasLocalSegment(0))
		restored.requireRedacted(3)
		restored.requireRedacted(5)
		leader.requireOnlyObject(restored.publishRevision(7))
	}
}
