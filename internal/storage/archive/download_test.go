package archive

import (
	"context"
	"io"
	"net/http"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// withholdingStore reads from an S3 service that ends each response before its body, if isWithheld selects the key.
type withholdingStore struct {
	Store
	broken     *S3Store
	isWithheld func(key string) bool
}

func newWithholdingStore(t *testing.T) *withholdingStore {
	serveObject := func(writer http.ResponseWriter, request *http.Request) {
		http.ServeContent(writer, request, "", time.Now(), strings.NewReader(strings.Repeat("x", 1<<20)))
	}
	broken := newInMemoryStore(t, serveObject, func(context.Context, io.Reader) readFunc {
		return func([]byte) (int, error) { return 0, io.ErrUnexpectedEOF }
	})
	return &withholdingStore{newDirectoryStore(t), broken, func(string) bool { return false }}
}

func (s *withholdingStore) ReadRange(
	ctx context.Context, key string, version ObjectVersion, buffer []byte, offset int64,
) error {
	if s.isWithheld(key) {
		return s.broken.ReadRange(ctx, key, ObjectVersion{}, buffer, offset)
	}
	return s.Store.ReadRange(ctx, key, version, buffer, offset)
}

func TestWithheldObjectIsDamagedOnlyWhileOthersAreServed(t *testing.T) {
	store := newWithholdingStore(t)
	objects := New(store, consortium.ID{1}, "carrier1", storage.PrivateChain, ledger.NewSecret([32]byte{1}))
	for _, name := range []string{"bases/first", "log/second"} {
		require.NoError(t, objects.WriteObject(t.Context(), name, []byte(name)))
	}
	store.isWithheld = func(key string) bool { return path.Base(key) == "first" }
	_, err := objects.ReadObject(t.Context(), "bases/first")
	require.ErrorIs(t, err, chain.ErrDamaged)

	store.isWithheld = func(string) bool { return true }
	_, err = objects.ReadObject(t.Context(), "bases/first")
	require.Error(t, err)
	require.NotErrorIs(t, err, chain.ErrDamaged)

	readCount := 0
	store.isWithheld = func(string) bool { readCount++; return readCount == 1 }
	data, err := objects.ReadObject(t.Context(), "bases/first")
	require.NoError(t, err)
	require.Equal(t, "bases/first", string(data))
}

func TestWithheldSegmentIsDamaged(t *testing.T) {
	store := newWithholdingStore(t)
	fixture, archiver := newNode(t, store)
	fixture.WriteAndFlush(900)
	require.NoError(t, archiver.MoveSegments(t.Context()))
	segment, err := fixture.Storage.Private.GetSegment(0)
	require.NoError(t, err)
	segments := archiver.Archives[storage.PrivateChain]
	segments.Cache = nil
	store.isWithheld = func(key string) bool { return key == segments.getKey(segment) }
	_, err = segments.OpenSegment(t.Context(), segment)
	require.ErrorIs(t, err, chain.ErrDamaged)

	store.isWithheld = func(string) bool { return true }
	_, err = segments.OpenSegment(t.Context(), segment)
	require.ErrorIs(t, err, chain.ErrArchiveUnavailable)
	require.NotErrorIs(t, err, chain.ErrDamaged)
}
