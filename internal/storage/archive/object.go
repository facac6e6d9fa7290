package archive

import (
	"context"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

const (
	// headBytes covers what age reads to parse a header.
	headBytes = 4 << 10
	// initialTailBytes covers the last chunk and, in most segments, the block index.
	initialTailBytes = 2 * (ageChunkBytes + ageTagBytes)
)

// objectEdges holds the first and last encrypted bytes of an object, which every read needs. With them, a read takes
// one request. They need no checksum, because decryption authenticates them.
type objectEdges struct {
	version    ObjectVersion
	head, tail []byte
}

func (e *objectEdges) encode() []byte {
	data := codec.AppendBytes(codec.AppendBytes(codec.AppendInt(nil, e.version.Size), e.head), e.tail)
	return codec.AppendString(data, e.version.Tag)
}

func decodeEdges(data []byte) (objectEdges, error) {
	reader := codec.NewReader(data)
	size, head, tail, tag := reader.ReadInt(), reader.ReadBytes(), reader.ReadBytes(), reader.ReadString()
	return objectEdges{version: ObjectVersion{Size: size, Tag: tag}, head: head, tail: tail}, reader.Finish()
}

// object is the plaintext of an encrypted object. It implements chain.SegmentFile, and its reads run in parallel.
// They all read the version that its edges are from.
type object struct {
	archive *Archive
	wrapper keyWrapper
	edges   objectEdges
	size    int64
}

// fetchEdges sends three requests.
func (o *object) fetchEdges(ctx context.Context) (err error) {
	o.edges = objectEdges{}
	o.edges.version, err = o.archive.store.GetVersion(ctx, o.wrapper.objectKey)
	if err != nil {
		return wrapStoreError(err)
	}
	o.edges.head, err = o.readEncrypted(ctx, 0, headBytes)
	if err == nil {
		o.edges.tail, err = o.readEncrypted(ctx, max(0, o.edges.version.Size-initialTailBytes), initialTailBytes)
	}
	if err != nil {
		return err
	}
	return o.decryptEdges(ctx)
}

// decryptEdges authenticates the edges, and sets size.
func (o *object) decryptEdges(ctx context.Context) error {
	return o.usePlaintext(ctx, 0, func(_ io.ReaderAt, size int64) error {
		o.size = size
		return nil
	})
}

// resizeTail makes the tail hold exactly the chunks from the plaintext offset on.
func (o *object) resizeTail(ctx context.Context, offset int64) error {
	firstChunk, lastChunk := offset/ageChunkBytes, (o.size-1)/ageChunkBytes
	tailBytes := o.size - firstChunk*ageChunkBytes + (lastChunk-firstChunk+1)*ageTagBytes
	tail, err := o.readEncrypted(ctx, o.edges.version.Size-tailBytes, tailBytes)
	if err == nil {
		o.edges.tail = tail
	}
	return err
}

// findInEdges returns the encrypted bytes [start, end), if they are in one of the edges.
func (o *object) findInEdges(start, end int64) ([]byte, bool) {
	if end <= int64(len(o.edges.head)) {
		return o.edges.head[start:end], true
	}
	if tailOffset := o.edges.version.Size - int64(len(o.edges.tail)); start >= tailOffset {
		return o.edges.tail[start-tailOffset : end-tailOffset], true
	}
	return nil, false
}

// readEncrypted returns up to length encrypted bytes from offset.
func (o *object) readEncrypted(ctx context.Context, offset, length int64) ([]byte, error) {
	end := min(offset+length, o.edges.version.Size)
	if data, found := o.findInEdges(offset, end); found {
		return data, nil
	}
	data := make([]byte, end-offset)
	return data, wrapStoreError(o.archive.readObjectRange(ctx, o.wrapper.objectKey, o.edges.version, data, offset))
}

// wrapStoreError marks every failure of the store but damage as an outage.
func wrapStoreError(err error) error {
	if err == nil || errors.Is(err, damage.ErrDamaged) {
		return err
	}
	return fmt.Errorf("%w: %w", chain.ErrArchiveUnavailable, err)
}

func (o *object) GetSize() int64 { return o.size }

func (o *object) Close() error { return nil }

func (o *object) ReadAt(ctx context.Context, buffer []byte, offset int64) error {
	chunkCount := (offset+int64(len(buffer))-1)/ageChunkBytes - offset/ageChunkBytes + 1
	return o.usePlaintext(ctx, chunkCount*(ageChunkBytes+ageTagBytes), func(plaintext io.ReaderAt, _ int64) error {
		if count, err := plaintext.ReadAt(buffer, offset); count < len(buffer) {
			return err
		}
		return nil
	})
}

// usePlaintext calls read with a reader that requests windowBytes at once. A failure that is not the store's is damage.
func (o *object) usePlaintext(ctx context.Context, windowBytes int64, read func(io.ReaderAt, int64) error) error {
	source := &windowReader{object: o, ctx: ctx, windowBytes: windowBytes}
	plaintext, size, err := age.DecryptReaderAt(source, o.edges.version.Size, o.wrapper)
	if err == nil {
		err = read(plaintext, size)
	}
	if err != nil && source.err == nil {
		source.err = damage.Errorf("decrypt the archived object: %w", err)
	}
	if errors.Is(source.err, damage.ErrDamaged) || errors.Is(source.err, ErrObjectReplaced) {
		o.archive.Cache.removeEdges(o.wrapper.objectKey)
	}
	return source.err
}

// windowReader serves age's chunk-sized reads from the edges, or from one larger request.
type windowReader struct {
	object      *object
	ctx         context.Context
	windowBytes int64
	window      []byte
	offset      int64
	err         error
}

func (r *windowReader) ReadAt(buffer []byte, offset int64) (int, error) {
	end := min(offset+int64(len(buffer)), r.object.edges.version.Size)
	if offset >= end {
		return 0, io.EOF
	}
	data, found := r.object.findInEdges(offset, end)
	if !found {
		if offset < r.offset || end > r.offset+int64(len(r.window)) {
			r.window, r.err = r.object.readEncrypted(r.ctx, offset, max(end-offset, r.windowBytes))
			r.offset = offset
		}
		data = r.window[offset-r.offset:]
	}
	if r.err != nil {
		return 0, r.err
	}
	count := copy(buffer, data)
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}
