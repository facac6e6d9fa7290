package chain

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// OpenCopyFunc opens one copy of a segment's file. The copy may be damaged, and may have fewer or more entries.
type OpenCopyFunc func() (io.ReadCloser, error)

// readCloser reads through a wrapper, and closes what it wraps.
type readCloser struct {
	io.Reader
	io.Closer
}

// GetLocalCopy returns the copy of a segment that the chain in directory has.
func GetLocalCopy(fs vfs.FS, directory string, number uint64) OpenCopyFunc {
	return func() (io.ReadCloser, error) {
		file, err := openLocalFile(fs, getSegmentPath(fs, directory, number))
		if err != nil {
			return nil, err
		}
		return readCloser{file.newSalvagingReader(), file}, nil
	}
}

// GetBytesCopy returns the copy whose contents are data.
func GetBytesCopy(data []byte) OpenCopyFunc {
	return func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data)), nil }
}

func (f localFile) newSalvagingReader() io.Reader {
	return io.NewSectionReader(damage.SalvagingReader{File: f.File}, 0, f.size)
}

// blockSalvager finds the intact blocks of one copy of the entries [start, end), in ascending order. It opens the
// copy at the first use, and reads no further than it must.
type blockSalvager struct {
	open       OpenCopyFunc
	start, end uint64
	// maxRejectedBytes, unless zero, ends the scan when rejectedBytes exceeds it.
	maxRejectedBytes int
	// acceptsRevision, unless nil, selects the blocks.
	acceptsRevision func(Revision) bool

	// rejectedBytes is the total length of the candidate frames whose checksum did not match.
	rejectedBytes int
	source        io.ReadCloser
	// buffer holds the unconsumed bytes from offset on.
	buffer []byte
	offset int
	// bufferStart is the offset of buffer in the copy.
	bufferStart int64
	// lastStart is the start of the last intact block that has been consumed.
	lastStart uint64
	// err ended the reading.
	err error
}

// peekBytes returns the next byteCount bytes, or nil if the copy ends before.
func (s *blockSalvager) peekBytes(byteCount int) []byte {
	if s.source == nil && s.err == nil {
		s.source, s.err = s.open()
	}
	if missingBytes := s.offset + byteCount - len(s.buffer); missingBytes > 0 && s.err == nil {
		s.buffer = slices.Grow(append(s.buffer[:0], s.buffer[s.offset:]...), max(missingBytes, scanBufferBytes))
		s.bufferStart, s.offset = s.bufferStart+int64(s.offset), 0
		count, err := io.ReadAtLeast(s.source, s.buffer[len(s.buffer):cap(s.buffer)], missingBytes)
		s.buffer, s.err = s.buffer[:len(s.buffer)+count], err
	}
	if s.offset+byteCount > len(s.buffer) {
		return nil
	}
	return s.buffer[s.offset:][:byteCount]
}

// findHeader must precede findFrame.
func (s *blockSalvager) findHeader() (frontier, bool) {
	header := s.peekBytes(getSegmentHeaderBytes(s.start))
	if header == nil {
		return frontier{}, false
	}
	tree, err := decodeSegmentHeader(header, s.start)
	return tree, err == nil
}

// findOwnHeader is findHeader for a copy whose start is not known. It sets start.
func (s *blockSalvager) findOwnHeader() (frontier, bool) {
	if prefix := s.peekBytes(segmentPrefixBytes + 8); prefix != nil {
		s.start = byteOrder.Uint64(prefix[segmentPrefixBytes:])
	}
	return s.findHeader()
}

// peekFrame moves to the next intact block, and returns its encoding or nil. It is valid until the next call.
func (s *blockSalvager) peekFrame() []byte {
	for prefix := s.peekBytes(blockHeaderBytes); prefix != nil; prefix = s.peekBytes(blockHeaderBytes) {
		if s.maxRejectedBytes > 0 && s.rejectedBytes > s.maxRejectedBytes {
			return nil
		}
		header, frame := s.peekValidFrame(prefix)
		if frame != nil && s.start <= header.start && header.start+uint64(header.entryCount) <= s.end &&
			(s.acceptsRevision == nil || s.acceptsRevision(header.revision)) {
			return frame
		}
		s.offset += max(1, len(frame))
	}
	return nil
}

// peekValidFrame returns the intact block that begins with prefix at the current offset, or a nil frame. It checks the
// header before the checksum, which can cover up to maxFrameBytes.
func (s *blockSalvager) peekValidFrame(prefix []byte) (blockHeader, []byte) {
	length := int(byteOrder.Uint32(prefix[4:]))
	header, isValid := decodeBlockHeader(prefix)
	if !isValid || header.entryCount == 0 || header.start >= s.end || length > maxFrameBytes {
		return header, nil
	}
	frame := s.peekBytes(length)
	header, err := checkFrame(frame)
	if err != nil {
		s.rejectedBytes += len(frame)
		return header, nil
	}
	return header, frame
}

// findFrame returns the encoded block that starts at index, or nil. It is valid until the next call.
func (s *blockSalvager) findFrame(index uint64) []byte {
	for frame := s.peekFrame(); frame != nil; frame = s.peekFrame() {
		length, start := len(frame), byteOrder.Uint64(frame[8:])
		if start > index {
			return nil
		}
		s.offset, s.lastStart = s.offset+length, start
		if start == index {
			return frame
		}
	}
	return nil
}

// close returns why the copy could not be read to its end, if so.
func (s *blockSalvager) close() error {
	if s.source != nil {
		_ = s.source.Close() // It was only read.
	}
	if errors.Is(s.err, io.EOF) || errors.Is(s.err, io.ErrUnexpectedEOF) {
		return nil
	}
	return s.err
}
