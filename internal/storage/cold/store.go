package cold

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage/damage"
)

const (
	// maxRequestBytes limits one read of a scan or a verification.
	maxRequestBytes = 4 << 20
	// The memory cache holds up to 16 MiB of filter pages, and as much of other frames.
	cachedPageCount     = 8192
	cachedBlockCount    = 256
	maxCachedFrameBytes = maxBlockBytes
)

var (
	// ErrUnavailable is wrapped by every failed read of an object. It is never damage of the node's own files.
	ErrUnavailable = errors.New("the archived part of an index cannot be read")
	// ErrNeedsArchive is the result of a read under ForbidRequests that the caches cannot answer.
	ErrNeedsArchive = fmt.Errorf("%w without a request to the archive", ErrUnavailable)

	errNoArchive = errors.New("archive.url is not set on this node")
)

// ObjectStore is the directory of an archive that holds the objects. The error for a missing or truncated object wraps
// damage.ErrDamaged.
type ObjectStore interface {
	// PutObject stores content durably.
	PutObject(ctx context.Context, name string, content []byte) error
	GetSize(ctx context.Context, name string) (int64, error)
	ReadRange(ctx context.Context, name string, buffer []byte, offset int64) error
	ListObjects(ctx context.Context) ([]ObjectInfo, error)
	DeleteObject(ctx context.Context, name string) error
}

// ObjectInfo describes a stored object.
type ObjectInfo struct {
	Name string
	// UploadTime comes from the store's clock.
	UploadTime time.Time
}

// Options configure a Store.
type Options struct {
	// Objects is nil on a node without an archive, whose reads of cold rows fail.
	Objects ObjectStore
	Key     [32]byte
	// Directory in FS, unless it is empty, caches up to CacheBytes of summaries, and the catalog. Its files can be
	// deleted at any time, which costs only requests.
	FS         vfs.FS
	Directory  string
	CacheBytes int64
	// ReserveBytes of the disk are not available to that cache.
	ReserveBytes int64
	// OnDamage, unless nil, is called with the name of an object that is missing or corrupt. It must not block.
	OnDamage func(name string, cause error)
}

// Store reads and writes the objects of one sequence of heads. It is safe for concurrent use.
type Store struct {
	options Options
	files   fileCache
	breaker circuitBreaker
	// head is the newest one that the node has applied, and durableHead that of its last committed flush.
	head, durableHead atomic.Pointer[Head]
	// serving is the catalog whose summaries have been fetched, or else the first one that was loaded. loaded is the
	// last one.
	serving, loaded atomic.Pointer[catalog]
	pages           [cachedPageCount]atomic.Pointer[cachedFrame]
	blocks          [cachedBlockCount]atomic.Pointer[cachedFrame]
}

// NewStore does no I/O.
func NewStore(options Options) *Store {
	store := &Store{options: options}
	store.files.store = store
	store.SetHead(&Head{})
	store.SetDurableHead(&Head{})
	return store
}

// SetHead is called for each head that the node applies.
func (s *Store) SetHead(head *Head) { s.head.Store(head) }

// SetDurableHead is called after each flush.
func (s *Store) SetDurableHead(head *Head) { s.durableHead.Store(head) }

// GetHead returns the last argument of SetHead.
func (s *Store) GetHead() *Head { return s.head.Load() }

// GetDurableHead returns the last argument of SetDurableHead.
func (s *Store) GetDurableHead() *Head { return s.durableHead.Load() }

// Close closes the cached files.
func (s *Store) Close() { s.files.closeFiles() }

// HasArchive reports whether Options.Objects is set.
func (s *Store) HasArchive() bool { return s.options.Objects != nil }

type forbidsRequestsKey struct{}

// ForbidRequests returns a context under which a read uses only the caches.
func ForbidRequests(ctx context.Context) context.Context {
	return context.WithValue(ctx, forbidsRequestsKey{}, true)
}

// ForbidsRequests reports whether ctx stems from ForbidRequests.
func ForbidsRequests(ctx context.Context) bool { return ctx.Value(forbidsRequestsKey{}) != nil }

// readError hides its cause from errors.Is, since a missing object would count as damage of the node's files.
type readError struct {
	name  string
	cause error
}

func (e *readError) Error() string { return fmt.Sprintf("%v: %s: %v", ErrUnavailable, e.name, e.cause) }

func (e *readError) Unwrap() error { return ErrUnavailable }

func isDamagedObject(err error) bool {
	failed, isReadError := errors.AsType[*readError](err)
	return isReadError && errors.Is(failed.cause, damage.ErrDamaged)
}

func (s *Store) newReadError(name string, cause error) error {
	if s.options.OnDamage != nil && errors.Is(cause, damage.ErrDamaged) {
		s.options.OnDamage(name, cause)
	}
	return &readError{name, cause}
}

// requestRange reads a part of an object from the archive.
func (s *Store) requestRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if !s.HasArchive() {
		return nil, s.newReadError(name, errNoArchive)
	}
	if ForbidsRequests(ctx) {
		return nil, ErrNeedsArchive
	}
	data := make([]byte, length)
	if err := s.options.Objects.ReadRange(ctx, name, data, offset); err != nil {
		return nil, s.newReadError(name, err)
	}
	return data, nil
}

// cachedFrame is an element of a direct-mapped cache.
type cachedFrame struct {
	id        objectID
	offset    int64
	plaintext []byte
}

// readCachedFrame returns a frame from memory, or else from read. The caller must not modify it.
func (s *Store) readCachedFrame(t *Table, offset, length int64, read func() ([]byte, error)) ([]byte, error) {
	slot := &s.blocks[(t.getHash()+uint64(offset))%cachedBlockCount]
	if offset >= t.filterOffset {
		slot = &s.pages[(t.getHash()+uint64(offset)/filterFrameBytes)%cachedPageCount]
	}
	if cached := slot.Load(); cached != nil && cached.id == t.objectID && cached.offset == offset {
		return cached.plaintext, nil
	}
	plaintext, err := read()
	if err == nil && length <= maxCachedFrameBytes {
		slot.Store(&cachedFrame{t.objectID, offset, plaintext})
	}
	return plaintext, err
}

func (s *Store) downloadFrame(ctx context.Context, t *Table, offset, length int64) ([]byte, error) {
	frame, err := s.requestRange(ctx, t.getName(), offset, length)
	if err != nil {
		return nil, err
	}
	return s.decryptFrame(t.objectID, tableSuffix, frame, offset)
}

// requestFrame returns the plaintext of a row block.
func (s *Store) requestFrame(ctx context.Context, t *Table, offset, length int64) ([]byte, error) {
	return s.readCachedFrame(t, offset, length, func() ([]byte, error) { return s.downloadFrame(ctx, t, offset, length) })
}

// readSummaryFrame returns the plaintext of a frame of the summary. It sends a request unless a cache has the frame.
func (s *Store) readSummaryFrame(ctx context.Context, t *Table, offset, length int64) ([]byte, error) {
	return s.readCachedFrame(t, offset, length, func() ([]byte, error) {
		if frame, isCached := s.files.readSummaryFrame(t, offset, length); isCached {
			return frame, nil
		}
		return s.downloadFrame(ctx, t, offset, length)
	})
}

// uploadObject stores content, and reads it back.
func (s *Store) uploadObject(ctx context.Context, name string, content []byte) error {
	err := s.options.Objects.PutObject(ctx, name, content)
	stored := make([]byte, min(len(content), maxRequestBytes))
	for offset := 0; offset < len(content) && err == nil; offset += maxRequestBytes {
		expected := content[offset:min(offset+maxRequestBytes, len(content))]
		err = s.options.Objects.ReadRange(ctx, name, stored[:len(expected)], int64(offset))
		if err == nil && !bytes.Equal(stored[:len(expected)], expected) {
			err = errors.New("the archive returns other bytes than were uploaded")
		}
	}
	if err != nil {
		return fmt.Errorf("upload %s: %s", name, err.Error()) // As in readError, it is not wrapped.
	}
	return nil
}

// uploadCatalog stores a changed clone of the catalog of a head, and returns the head that follows.
func (s *Store) uploadCatalog(ctx context.Context, changed *catalog) (*Head, error) {
	head := changed.head
	head.Sequence++
	head.catalogID = newObjectID(head.Sequence)
	content := s.newCipher(head.catalogID).Seal(nil, getNonce(0), changed.encode(), nil)
	head.catalogBytes = int64(len(content))
	if err := s.uploadObject(ctx, head.getCatalogName(), content); err != nil {
		return nil, err
	}
	return head, nil
}

func (h *Head) getCatalogName() string { return h.catalogID.formatName(catalogSuffix) }

// loadCatalog returns the catalog that head names.
func (s *Store) loadCatalog(ctx context.Context, head *Head) (*catalog, error) {
	if head.catalogBytes == 0 {
		return &catalog{head: head}, nil
	}
	for _, cached := range [...]*catalog{s.serving.Load(), s.loaded.Load()} {
		if cached != nil && *cached.head == *head {
			return cached, nil
		}
	}
	plaintext, isCached := s.files.readCatalog(head)
	if !isCached {
		var err error
		if plaintext, err = s.downloadCatalog(ctx, head.catalogID, head.catalogBytes); err != nil {
			return nil, err
		}
	}
	loaded, err := decodeCatalog(plaintext)
	if err != nil {
		return nil, s.newReadError(head.getCatalogName(), err)
	}
	loaded.head = head
	s.loaded.Store(loaded)
	s.serving.CompareAndSwap(nil, loaded)
	return loaded, nil
}

func (s *Store) downloadCatalog(ctx context.Context, id objectID, byteCount int64) ([]byte, error) {
	content, err := s.requestRange(ctx, id.formatName(catalogSuffix), 0, byteCount)
	if err != nil {
		return nil, err
	}
	return s.decryptFrame(id, catalogSuffix, content, 0)
}

// findCatalog returns a catalog that has the rows which a node may have purged under head, and none that were written
// after it. An earlier one than that of head serves until the summaries of the later one are on the disk.
func (s *Store) findCatalog(ctx context.Context, head *Head) (*catalog, error) {
	serving := s.serving.Load()
	if serving != nil && head.IsCoveredBy(serving.head.ExportID) {
		return serving, nil
	}
	return s.loadCatalog(ctx, head)
}
