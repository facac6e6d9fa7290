package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// The end marker is a file of three blocks. A write stores two equal blocks, in turn the first two and the last two, so
// that a torn write leaves the previous marker, and a damaged block the current one. Each starts with a frame header:
// number is a durable frame, firstLiveNumber is the number of its file or zero, highest is the uncertain tail, and
// firstIndex counts the earlier writes of the marker. A missing or invalid marker proves nothing.
//
// A markerPayload follows the header, with its size and checksum in payloadBytes and payloadChecksum. That of release
// 0.5.0 ends before CopySlotBytes. Release 0.4.0 writes no payload, and one of the first two blocks.
// Version 2 has one block, and sets only number.
const (
	endMarkerFileName   = "end-marker"
	endMarkerCopyCount  = 2
	endMarkerBlockCount = endMarkerCopyCount + 1
)

// getEndMarkerBlock returns the index of the first block of the write that follows writeCount others.
func getEndMarkerBlock(writeCount uint64) int { return int(writeCount % 2) }

// EndMarker describes the log as of a durable frame.
type EndMarker struct {
	// Number is that of the frame.
	Number uint64
	// End is what Open reports as the lost tail if that frame is missing.
	End LogEnd
	// Summary is returned by GetMarkedSummary after the next Open.
	Summary Summary
	// AllowsCopies lets the caller rely on the FrameCopy of a later frame. Otherwise it promises to rely on no later frame
	// until another marker covers it, and the next Open takes an invalid one for torn.
	AllowsCopies bool
}

// Summary is the part of the hard state that must outlast the loss of its frames. It is opaque to this package.
type Summary [5]uint64

// markerPayload is stored in little endian, without padding.
type markerPayload struct {
	End, LostTail LogEnd
	Summary       Summary
	// IsDescribed reports that End and Summary are those of the frame. Otherwise Summary is that of an earlier one.
	IsDescribed bool
	// IsAwaited reports that no reply depends on a later frame. CopySlotBytes, unless zero, reports that such a reply
	// depends on a copy too. Earlier releases can set neither.
	IsAwaited     bool
	CopySlotBytes uint32
}

type storedMarker struct {
	frameHeader
	markerPayload
	// mayHaveSuccessor reports that all blocks of the next write are invalid, and may have held a later marker.
	mayHaveSuccessor bool
}

func (m *storedMarker) isCertainlyLast() bool { return m.number != 0 && !m.mayHaveSuccessor }

// hasSecondWrites reports that no reply has depended on a later frame alone.
func (m *storedMarker) hasSecondWrites() bool { return m.IsAwaited || m.CopySlotBytes != 0 }

type endMarkerWriter struct {
	// mutex guards the other fields, and is acquired before Log.mutex.
	mutex sync.Mutex
	outputFile
	buffer     []byte
	writeCount uint64
	// summary is that of the last described marker.
	summary Summary
}

// SyncDescribedEndMarker durably records marker outside the segments. After it returns, the loss of any frame up to
// marker.Number is distinguishable from a torn write. It delays no frame. A failure stops the log.
func (l *Log) SyncDescribedEndMarker(marker EndMarker) error {
	payload := markerPayload{End: marker.End, Summary: marker.Summary, IsDescribed: true, IsAwaited: !marker.AllowsCopies}
	if marker.AllowsCopies {
		payload.CopySlotBytes = uint32(l.copySlotBytes)
	}
	return l.runWrite(func() error { return l.writeEndMarker(marker.Number, payload) })
}

// GetEndMarker returns the number of the last end marker before Open, or of a later frame that GetLostTail describes by
// its copy. It is 0 if that is unknown. If it exceeds GetSyncCount, the log has lost frames that were durable.
func (l *Log) GetEndMarker() uint64 { return l.endMarkerAtOpen }

// GetRequiredNumber returns GetEndMarker if that marker has no description, and otherwise 0. If it exceeds
// GetSyncCount, GetLostTail does not describe the loss.
func (l *Log) GetRequiredNumber() uint64 { return l.requiredNumberAtOpen }

// GetMarkedSummary returns the Summary of the last described marker before Open, or zero.
func (l *Log) GetMarkedSummary() Summary { return l.summaryAtOpen }

func (l *Log) writeEndMarker(syncCount uint64, payload markerPayload) error {
	marker := &l.endMarker
	marker.mutex.Lock()
	defer marker.mutex.Unlock()
	if payload.CopySlotBytes != 0 {
		if err := l.formatRing(); err != nil {
			return err
		}
	}
	isFirstWrite := marker.file == nil
	if isFirstWrite {
		if err := marker.openFile(l.fs, l.fs.PathJoin(l.directory, endMarkerFileName)); err != nil {
			return err
		}
		marker.buffer = allocateAligned(endMarkerCopyCount * blockBytes)
	}
	header := frameHeader{version: formatVersion, logID: l.logID, number: syncCount, firstIndex: marker.writeCount}
	if payload.IsDescribed {
		marker.summary = payload.Summary
	}
	payload.Summary = marker.summary
	l.mutex.Lock()
	if l.resolvedNumber == 0 || syncCount < l.resolvedNumber {
		header.highest, payload.LostTail = l.uncertainTail, l.lostTail
	}
	if count, _ := findSegment(l.segments, syncCount+1); count > 0 {
		header.firstLiveNumber = l.segments[count-1].fileNumber
	}
	l.mutex.Unlock()
	encoded, err := binary.Append(marker.buffer[frameHeaderBytes:frameHeaderBytes], binary.LittleEndian, payload)
	if err != nil {
		return err
	}
	header.payloadBytes, header.payloadChecksum = uint64(len(encoded)), crc32.Checksum(encoded, checksumTable)
	header.encodeHeader(marker.buffer)
	copy(marker.buffer[blockBytes:], marker.buffer[:blockBytes])
	offset := int64(getEndMarkerBlock(marker.writeCount)) * blockBytes
	marker.writeCount++
	if err := marker.writeDurably(marker.buffer, offset); err != nil || !isFirstWrite {
		return err
	}
	return durable.SyncDirectory(l.fs, l.directory)
}

// readWholeFile returns up to maxBytes of a file that is no segment, or nil if it does not exist.
func (r *recovery) readWholeFile(name string, maxBytes int64) ([]byte, error) {
	path := r.fs.PathJoin(r.directory, name)
	file, err := r.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	data := make([]byte, maxBytes)
	byteCount, err := file.ReadAt(data, 0)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	if err := errors.Join(err, file.Close()); err != nil {
		if err = fmt.Errorf("read %s: %w", path, err); isMediumError(err) {
			err = fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
		return nil, err
	}
	return data[:byteCount], nil
}

// readEndMarker returns the last valid marker, or a zero one.
func (r *recovery) readEndMarker() (last storedMarker, err error) {
	data, err := r.readWholeFile(endMarkerFileName, endMarkerBlockCount*blockBytes)
	if err != nil {
		return last, err
	}
	var isInvalid [endMarkerBlockCount]bool
	for i, block := range slices.Collect(slices.Chunk(data, blockBytes)) {
		marker, isValid := decodeEndMarker(block)
		if isInvalid[i] = !isValid; isValid && marker.firstIndex >= r.endMarker.writeCount {
			last, r.endMarker.writeCount = marker, marker.firstIndex+1
		}
	}
	nextBlocks := isInvalid[getEndMarkerBlock(r.endMarker.writeCount):][:endMarkerCopyCount]
	last.mayHaveSuccessor = !slices.Contains(nextBlocks, false)
	return last, nil
}

func decodeEndMarker(block []byte) (marker storedMarker, isValid bool) {
	if marker.frameHeader, isValid = decodeFrameHeader(block); !isValid || marker.payloadBytes == 0 {
		return marker, isValid
	}
	payload := block[marker.getHeaderBytes():]
	payload = payload[:min(marker.payloadBytes, uint64(len(payload)))]
	padded := slices.Concat(payload, make([]byte, binary.Size(marker.CopySlotBytes)))
	_, err := binary.Decode(padded, binary.LittleEndian, &marker.markerPayload)
	return marker, err == nil && crc32.Checksum(payload, checksumTable) == marker.payloadChecksum
}
