package archive

import (
	"bufio"
	"context"
	"errors"
	"io"

	"filippo.io/age"

	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// OpenCopy implements chain.Archive. A chunk that fails to decrypt reads as zeros.
func (a *Archive) OpenCopy(ctx context.Context, segment chain.Segment) (io.ReadCloser, error) {
	return useStoredRevision(ctx, a, segment, a.openObjectCopy)
}

func (a *Archive) openObjectCopy(ctx context.Context, segment chain.Segment) (io.ReadCloser, error) {
	file, err := a.openStoredSegment(ctx, segment)
	if errors.Is(err, chain.ErrDamaged) && !errors.Is(err, chain.ErrNotArchived) {
		return a.openLeadingChunks(ctx, a.getKey(segment))
	}
	if err != nil {
		return nil, err
	}
	plaintext := readAtFunc(func(buffer []byte, offset int64) error { return file.ReadAt(ctx, buffer, offset) })
	salvaged := damage.SalvagingReader{File: plaintext, SectorBytes: ageChunkBytes}
	return io.NopCloser(newWindowedReader(salvaged, file.GetSize())), nil
}

// openLeadingChunks reads an object up to its first damaged chunk. Unlike a read by range, it does not need the last.
func (a *Archive) openLeadingChunks(ctx context.Context, key string) (io.ReadCloser, error) {
	version, err := a.store.GetVersion(ctx, key)
	if err != nil {
		return nil, err
	}
	encrypted := readAtFunc(func(buffer []byte, offset int64) error {
		return a.readObjectRange(ctx, key, version, buffer, offset)
	})
	plaintext, err := age.Decrypt(newWindowedReader(encrypted, version.Size), keyWrapper{aead: a.aead, objectKey: key})
	if err != nil {
		return nil, damage.Errorf("decrypt the archived object: %w", err)
	}
	return io.NopCloser(plaintext), nil
}

func newWindowedReader(source io.ReaderAt, size int64) io.Reader {
	return bufio.NewReaderSize(io.NewSectionReader(source, 0, size), int(min(size, chain.ArchiveReadAheadBytes)))
}

// readAtFunc is an io.ReaderAt that fills buffer or fails.
type readAtFunc func(buffer []byte, offset int64) error

func (read readAtFunc) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := read(buffer, offset); err != nil {
		return 0, err
	}
	return len(buffer), nil
}
