package chain

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// A segment file has version 1, or 2 if it is revised. Each of its blocks then
// has the revision, so a block of a damaged file shows it too. Integers are little-endian.
//
//	header   4 "NVSG", 1 version, the frontier before the first entry
//	         (8 size, 32 for each set bit), 4 CRC-32C of the header
//	blocks   see block.go
//	index    for each block: 4 entry count, 4 length
//	trailer  8 end index, 32 root at the end index, 4 block count,
//	         4 CRC-32C of index and trailer
//
// The active segment has no index or trailer yet. The header makes a segment
// verifiable by itself; the index makes it readable by byte range.
const (
	segmentMagic          = "NVSG"
	segmentVersion        = 1
	revisedSegmentVersion = 2

	segmentPrefixBytes = len(segmentMagic) + 1
	indexRecordBytes   = 8
	trailerBytes       = 8 + hashBytes + 4 + 4

	// maxSegmentBlocks bounds the memory of one segment's index.
	maxSegmentBlocks = 1 << 16
	scanBufferBytes  = 256 << 10
)

// Segment describes a sealed segment by its contents, so the description is the
// same on every node of a company.
type Segment struct {
	// Number counts a chain's segments from 0.
	Number uint64
	// Start and End delimit the entries [Start, End).
	Start, End uint64
	// Root is the root of the chain at size End.
	Root Hash
	// Revision is the earliest one that a copy may have. A chain raises it when it completes a revision.
	Revision Revision
}

// SegmentFile gives random access to the bytes of a segment. It is safe for
// concurrent use.
type SegmentFile interface {
	// ReadAt fills buffer from offset, or returns an error.
	ReadAt(ctx context.Context, buffer []byte, offset int64) error
	// GetSize returns the length in bytes.
	GetSize() int64
	Close() error
}

// localFile is a SegmentFile on the node's disk.
type localFile struct {
	vfs.File
	size int64
}

func (f localFile) GetSize() int64 { return f.size }

func (f localFile) ReadAt(_ context.Context, buffer []byte, offset int64) error {
	return damage.ReadAt(f.File, buffer, offset)
}

// OpenFile opens any local file as a SegmentFile.
func OpenFile(fs vfs.FS, path string) (SegmentFile, error) {
	file, err := openLocalFile(fs, path)
	if err != nil {
		return nil, err
	}
	return file, nil
}

func openLocalFile(fs vfs.FS, path string) (localFile, error) {
	file, err := fs.Open(path)
	if err != nil {
		return localFile{}, err
	}
	info, err := file.Stat()
	if err != nil {
		return localFile{}, errors.Join(err, file.Close())
	}
	return localFile{File: file, size: info.Size()}, nil
}

// ArchiveReadAheadBytes is what a reader of a whole archived segment requests at once, which the archive divides into
// parallel requests. The reader holds that much of both the ciphertext and the plaintext.
const ArchiveReadAheadBytes = 8 << 20

// NewSegmentReader returns a sequential reader of file.
func NewSegmentReader(ctx context.Context, file SegmentFile) io.Reader {
	bufferBytes := min(file.GetSize(), ArchiveReadAheadBytes)
	if _, isLocal := file.(localFile); isLocal {
		bufferBytes = min(bufferBytes, maxReadAheadBytes)
	}
	return bufio.NewReaderSize(io.NewSectionReader(contextReader{ctx: ctx, file: file}, 0, file.GetSize()),
		int(bufferBytes))
}

type contextReader struct {
	ctx  context.Context
	file SegmentFile
}

func (r contextReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	if err := r.file.ReadAt(r.ctx, buffer, offset); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

// segmentHandle is a reference-counted open segment.
type segmentHandle struct {
	file       SegmentFile
	references atomic.Int32
}

func newSegmentHandle(file SegmentFile) *segmentHandle {
	handle := &segmentHandle{file: file}
	return handle.retain()
}

func (h *segmentHandle) retain() *segmentHandle {
	h.references.Add(1)
	return h
}

func (h *segmentHandle) release() {
	if h.references.Add(-1) == 0 {
		_ = h.file.Close() // durability comes from Flush.Commit, which checks its own errors
	}
}

// boundary is the entry index and file offset at which a block starts.
type boundary struct {
	index  uint64
	offset int64
}

// segmentView locates the blocks of one segment. Block i lies between
// boundaries i and i+1.
type segmentView struct {
	number      uint64
	handle      *segmentHandle
	boundaries  []boundary
	minRevision Revision
	// The entries [damagedStart, damagedEnd) count as one block, which Open could not read.
	damagedStart, damagedEnd uint64
}

func (v *segmentView) getStart() uint64 { return v.boundaries[0].index }

func (v *segmentView) getLast() boundary { return v.boundaries[len(v.boundaries)-1] }

// findBlock returns the number of the block that holds index.
func (v *segmentView) findBlock(index uint64) int {
	return sort.Search(len(v.boundaries), func(i int) bool { return v.boundaries[i].index > index }) - 1
}

func encodeSegmentHeader(start *frontier) []byte { return encodeRevisionHeader(start, Revision{}) }

func encodeRevisionHeader(start *frontier, revision Revision) []byte {
	header := start.appendTo(append([]byte(segmentMagic), segmentVersion))
	if revision.Number > 0 {
		header[len(segmentMagic)] = revisedSegmentVersion
	}
	return byteOrder.AppendUint32(header, computeChecksum(header))
}

func getSegmentHeaderBytes(start uint64) int {
	return segmentPrefixBytes + 8 + bits.OnesCount64(start)*hashBytes + 4
}

func decodeSegmentHeader(header []byte, start uint64) (frontier, error) {
	contents := header[:len(header)-4]
	if byteOrder.Uint32(header[len(contents):]) != computeChecksum(contents) ||
		string(header[:len(segmentMagic)]) != segmentMagic {
		return frontier{}, fmt.Errorf("%w: segment header checksum mismatch", ErrDamaged)
	}
	if version := header[len(segmentMagic)]; version != segmentVersion && version != revisedSegmentVersion {
		return frontier{}, fmt.Errorf("segment has format version %d, expected %d or %d",
			version, segmentVersion, revisedSegmentVersion)
	}
	tree, _, ok := decodeFrontier(contents[segmentPrefixBytes:])
	if !ok || tree.size != start {
		return frontier{}, fmt.Errorf("%w: segment starts at index %d, expected %d", ErrDamaged, tree.size, start)
	}
	return tree, nil
}

func readHeader(ctx context.Context, file SegmentFile, start uint64) (frontier, error) {
	header := make([]byte, getSegmentHeaderBytes(start))
	if err := file.ReadAt(ctx, header, 0); err != nil {
		return frontier{}, err
	}
	return decodeSegmentHeader(header, start)
}

// encodeFooter returns the index and the trailer.
func encodeFooter(boundaries []boundary, root Hash) []byte {
	footer := make([]byte, 0, len(boundaries)*indexRecordBytes+trailerBytes)
	for i := 1; i < len(boundaries); i++ {
		footer = byteOrder.AppendUint32(footer, uint32(boundaries[i].index-boundaries[i-1].index))
		footer = byteOrder.AppendUint32(footer, uint32(boundaries[i].offset-boundaries[i-1].offset))
	}
	footer = byteOrder.AppendUint64(footer, boundaries[len(boundaries)-1].index)
	footer = append(footer, root[:]...)
	footer = byteOrder.AppendUint32(footer, uint32(len(boundaries)-1))
	return byteOrder.AppendUint32(footer, computeChecksum(footer))
}

var errMalformedFooter = damage.Errorf("segment index is malformed or belongs to another segment")

// ReadFooterOffset returns where the index of a sealed segment starts. A reader needs all bytes from there on.
func ReadFooterOffset(ctx context.Context, file SegmentFile) (int64, error) {
	if file.GetSize() < trailerBytes {
		return 0, errMalformedFooter
	}
	trailer := make([]byte, trailerBytes)
	if err := file.ReadAt(ctx, trailer, file.GetSize()-trailerBytes); err != nil {
		return 0, err
	}
	blockCount := int64(byteOrder.Uint32(trailer[8+hashBytes:]))
	footerOffset := file.GetSize() - trailerBytes - blockCount*indexRecordBytes
	if blockCount > maxSegmentBlocks || footerOffset < 0 {
		return 0, errMalformedFooter
	}
	return footerOffset, nil
}

// readFooter returns the block boundaries of a sealed segment, after checking
// that file is the segment described.
func readFooter(ctx context.Context, file SegmentFile, segment Segment) ([]boundary, error) {
	footerOffset, err := ReadFooterOffset(ctx, file)
	if err != nil {
		return nil, err
	}
	blockCount := (file.GetSize() - trailerBytes - footerOffset) / indexRecordBytes
	footer := make([]byte, file.GetSize()-footerOffset)
	if err := file.ReadAt(ctx, footer, footerOffset); err != nil {
		return nil, err
	}
	next := boundary{index: segment.Start, offset: int64(getSegmentHeaderBytes(segment.Start))}
	boundaries := append(make([]boundary, 0, blockCount+1), next)
	for record := range slices.Chunk(footer[:blockCount*indexRecordBytes], indexRecordBytes) {
		entryCount, length := byteOrder.Uint32(record), byteOrder.Uint32(record[4:])
		if entryCount == 0 || length > maxFrameBytes {
			return nil, errMalformedFooter
		}
		next = boundary{index: next.index + uint64(entryCount), offset: next.offset + int64(length)}
		boundaries = append(boundaries, next)
	}
	if next != (boundary{index: segment.End, offset: footerOffset}) ||
		!slices.Equal(footer, encodeFooter(boundaries, segment.Root)) {
		return nil, errMalformedFooter
	}
	return boundaries, nil
}

// segmentScanner reads a segment from its first byte.
type segmentScanner struct {
	reader     *bufio.Reader
	tree       frontier
	boundaries []boundary
	// revision is that of every block.
	revision Revision
	digest   revisionHasher
}

// scanSegment checks the header and the blocks of the entries [start, end).
// With a hasher it also decodes the blocks and advances tree over their leaves;
// without one it checks only checksums and indexes. After an error, the scanner has the
// boundaries of the blocks before it.
func scanSegment(source io.Reader, start, end uint64, hasher *treeHasher) (*segmentScanner, error) {
	scanner := &segmentScanner{reader: bufio.NewReaderSize(source, scanBufferBytes), digest: newRevisionHasher()}
	buffer := make([]byte, getSegmentHeaderBytes(start))
	next := boundary{index: start, offset: int64(len(buffer))}
	scanner.boundaries = append(scanner.boundaries, next)
	err := scanner.readFull(buffer)
	if err != nil {
		return scanner, err
	}
	if scanner.tree, err = decodeSegmentHeader(buffer, start); err != nil {
		return scanner, err
	}
	var decoded block
	for next.index < end {
		if buffer, err = scanner.readFrame(buffer); err != nil {
			return scanner, err
		}
		header, err := checkFrame(buffer)
		if err != nil {
			return scanner, fmt.Errorf("offset %d: %w", next.offset, err)
		}
		if header.start != next.index || header.entryCount == 0 || uint64(header.entryCount) > end-next.index ||
			len(scanner.boundaries) > maxSegmentBlocks {
			return scanner, fmt.Errorf("%w: block at offset %d is out of sequence", ErrDamaged, next.offset)
		}
		if next.index > start && header.revision != scanner.revision {
			return scanner, fmt.Errorf("offset %d: %w", next.offset, errOutdatedRevision)
		}
		if scanner.revision = header.revision; hasher != nil {
			if err := decoded.decode(buffer); err != nil {
				return scanner, err
			}
			if err := decoded.replay(&scanner.tree, hasher); err != nil {
				return scanner, err
			}
			scanner.digest.addBlock(&decoded, hasher)
		}
		next = boundary{index: next.index + uint64(header.entryCount), offset: next.offset + int64(len(buffer))}
		scanner.boundaries = append(scanner.boundaries, next)
	}
	return scanner, nil
}

func (s *segmentScanner) readFull(buffer []byte) error {
	_, err := io.ReadFull(s.reader, buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: segment is truncated", ErrDamaged)
	}
	return err
}

func (s *segmentScanner) readFrame(buffer []byte) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], blockHeaderBytes)[:blockHeaderBytes]
	if err := s.readFull(buffer); err != nil {
		return nil, err
	}
	length := int(byteOrder.Uint32(buffer[4:]))
	if length < blockHeaderBytes || length > maxFrameBytes {
		return nil, fmt.Errorf("%w: block length %d is out of range", ErrDamaged, length)
	}
	buffer = slices.Grow(buffer, length-blockHeaderBytes)[:length]
	return buffer, s.readFull(buffer[blockHeaderBytes:])
}

// VerifySegment reads a whole sealed segment from source and recomputes its
// part of the tree. It returns ErrDamaged unless source holds exactly the
// entries that segment.Root commits to, with a matching index, in
// segment.Revision or a later one, whose digest covers its redacted entries.
func VerifySegment(source io.Reader, segment Segment, salt SaltFunc) error {
	return checkSealedSegment(source, segment, &treeHasher{salt: salt})
}

// checkSealedSegment checks only checksums and indexes if hasher is nil.
func checkSealedSegment(source io.Reader, segment Segment, hasher *treeHasher) error {
	scanner, err := scanSegment(source, segment.Start, segment.End, hasher)
	if err != nil {
		return err
	}
	if hasher != nil && scanner.tree.computeRoot() != segment.Root {
		return fmt.Errorf("%w: the entries of segment %d do not match its root", ErrDamaged, segment.Number)
	}
	if !scanner.revision.IsAtLeast(segment.Revision) {
		return fmt.Errorf("segment %d has revision %d, expected %d: %w",
			segment.Number, scanner.revision.Number, segment.Revision.Number, errOutdatedRevision)
	}
	if hasher != nil && scanner.digest.computeRevision(segment.Root, scanner.revision.Number) != scanner.revision {
		return fmt.Errorf("%w: the redacted entries of segment %d do not match its digest", ErrDamaged, segment.Number)
	}
	expected := encodeFooter(scanner.boundaries, segment.Root)
	footer, err := io.ReadAll(io.LimitReader(scanner.reader, int64(len(expected))+1))
	if err != nil {
		return err
	}
	if !slices.Equal(footer, expected) {
		return fmt.Errorf("%w: the index of segment %d does not match its blocks", ErrDamaged, segment.Number)
	}
	return nil
}
