package cold

import (
	"bytes"
	"context"
	"crypto/cipher"
	"errors"
	"fmt"
	"io"
	"path"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage/chain"
)

const (
	// maxRequestBytes limits one read of a scan or a verification.
	maxRequestBytes = 4 << 20
	// The cache holds up to maxCachedFrameCount frames of up to maxCachedFrameBytes.
	maxCachedFrameCount = 512
	maxCachedFrameBytes = 2 * maxBlockBytes
)

// ErrUnavailable is wrapped by every failed read of a table. It is never damage of the node's own files.
var ErrUnavailable = errors.New("the archived part of an index cannot be read")

// ObjectStore is the part of an archive's store that tables need.
type ObjectStore interface {
	Put(ctx context.Context, key string, source io.Reader, size int64) error
	ReadRange(ctx context.Context, key string, buffer []byte, offset int64) error
}

// Store reads and writes one company's tables. It is safe for concurrent use. The reads of a nil Store fail.
type Store struct {
	Objects ObjectStore
	// Prefix starts the key of each object.
	Prefix string
	Key    [32]byte
	// Directory in FS, unless it is empty, holds the summary of each table. Its files can be deleted at any time,
	// which costs only requests.
	FS        vfs.FS
	Directory string
	// Random supplies the ids of tables, which must never repeat. Nil selects crypto/rand.
	Random io.Reader

	cacheMutex   sync.Mutex
	cachedFrames map[frameID][]byte
	// fetched is the last catalog whose summaries are all known to be in Directory, or nil.
	fetched      atomic.Pointer[Catalog]
	missingBytes atomic.Int64
	// hasMissedSummary reports that a read has lacked a summary since the node last had them all.
	hasMissedSummary atomic.Bool
	openSummaries    [maxOpenFileCount]openSummary
}

type frameID struct {
	tableID [16]byte
	offset  int64
}

// newReadError hides cause from errors.Is, since a missing object would count as damage.
func newReadError(t *Table, cause error) error {
	return fmt.Errorf("%w: %s: %s", ErrUnavailable, t.getName(), cause.Error())
}

// requestRange reads a part of t from the archive.
func (s *Store) requestRange(ctx context.Context, t *Table, offset, length int64) ([]byte, error) {
	if err := chain.CheckArchiveAccess(ctx); err != nil {
		return nil, err
	}
	data := make([]byte, length)
	if err := s.Objects.ReadRange(ctx, path.Join(s.Prefix, t.getName()), data, offset); err != nil {
		return nil, newReadError(t, err)
	}
	return data, nil
}

// decryptFrame overwrites frame.
func decryptFrame(aead cipher.AEAD, t *Table, frame []byte, offset int64) ([]byte, error) {
	plaintext, err := aead.Open(frame[:0], getNonce(offset), frame, nil)
	if err != nil {
		return nil, newReadError(t, fmt.Errorf("decrypt the frame at offset %d: %w", offset, err))
	}
	return plaintext, nil
}

// requestFrame returns the plaintext of a frame from the cache or the archive. The caller must not modify it.
func (s *Store) requestFrame(ctx context.Context, t *Table, offset, length int64) ([]byte, error) {
	id := frameID{t.id, offset}
	s.cacheMutex.Lock()
	frame, isCached := s.cachedFrames[id]
	s.cacheMutex.Unlock()
	if isCached {
		return frame, nil
	}
	frame, err := s.requestRange(ctx, t, offset, length)
	if err == nil {
		frame, err = decryptFrame(s.newCipher(t), t, frame, offset)
	}
	if err == nil && length <= maxCachedFrameBytes {
		s.cacheFrame(id, frame)
	}
	return frame, err
}

// cacheFrame empties a full cache. A frame that is in demand then costs one more request.
func (s *Store) cacheFrame(id frameID, frame []byte) {
	s.cacheMutex.Lock()
	defer s.cacheMutex.Unlock()
	if len(s.cachedFrames)%maxCachedFrameCount == 0 {
		s.cachedFrames = map[frameID][]byte{}
	}
	s.cachedFrames[id] = frame
}

// uploadTable stores content, and reads it back.
func (s *Store) uploadTable(ctx context.Context, t *Table, content []byte) error {
	err := s.Objects.Put(ctx, path.Join(s.Prefix, t.getName()), bytes.NewReader(content), int64(len(content)))
	for offset := 0; offset < len(content) && err == nil; offset += maxRequestBytes {
		expected := content[offset:min(offset+maxRequestBytes, len(content))]
		var stored []byte
		stored, err = s.requestRange(ctx, t, int64(offset), int64(len(expected)))
		if err == nil && !bytes.Equal(stored, expected) {
			err = fmt.Errorf("the archive returns other bytes for %s than were uploaded", t.getName())
		}
	}
	return err
}
