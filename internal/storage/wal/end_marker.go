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

// The end marker is a file of two blocks, which are overwritten in turn, so that a torn write leaves the previous
// marker. Each starts with a frame header: number is a durable frame, firstLiveNumber is the number of its file or
// zero, highest is the uncertain tail, and firstIndex counts the earlier writes of the marker. A missing or invalid
// marker proves nothing. Version 2 has one block, and sets only number.
//
// A markerPayload follows the header, with its size and checksum in payloadBytes and payloadChecksum. Release 0.4.0
// neither writes nor reads it. Both are repeated at endMarkerCopyOffset, so that a damaged sector loses no marker.
const (
	endMarkerCopyOffset = blockBytes / 2
	endMarkerFileName   = "end-marker"
	endMarkerBlockCount = 2
)

// EndMarker describes the log as of a durable frame.
type EndMarker struct {
	// Number is that of the frame.
	Number uint64
	// RequiredNumber is the last frame that the caller cannot do without. If only later ones are lost, Open reports End
	// as the lost tail. Zero stands for Number.
	RequiredNumber uint64
	End            LogEnd
}

// markerPayload is stored in little endian, without padding.
type markerPayload struct {
	RequiredNumber uint64
	End, LostTail  LogEnd
	// IsAwaited is Options.IsEndMarkerAwaited.
	IsAwaited bool
}

type storedMarker struct {
	frameHeader
	markerPayload
	// hasInvalidBlock reports that the other block is invalid, and may have held a later marker.
	hasInvalidBlock bool
}

type endMarkerWriter struct {
	// mutex guards the other fields, and is acquired before Log.mutex.
	mutex sync.Mutex
	outputFile
	buffer     []byte
	writeCount uint64
}

// SyncEndMarker is SyncDescribedEndMarker for syncCount, or GetSyncCount if that is lower, with every frame required.
func (l *Log) SyncEndMarker(syncCount uint64) error {
	return l.SyncDescribedEndMarker(EndMarker{Number: min(syncCount, l.GetSyncCount())})
}

// SyncDescribedEndMarker durably records marker outside the segments. After it returns, the loss of any frame up to
// marker.Number is distinguishable from a torn write. It delays no frame. A failure stops the log.
func (l *Log) SyncDescribedEndMarker(marker EndMarker) error {
	return l.runWrite(func() error { return l.writeEndMarker(marker) })
}

// GetEndMarker returns the number of the last end marker before Open, or 0 if that is unknown. If it exceeds
// GetSyncCount, the log has lost frames that were durable.
func (l *Log) GetEndMarker() uint64 { return l.endMarkerAtOpen }

// GetRequiredNumber returns the RequiredNumber of that marker. If it exceeds GetSyncCount, GetLostTail does not
// describe the loss.
func (l *Log) GetRequiredNumber() uint64 { return l.requiredNumberAtOpen }

func (l *Log) writeEndMarker(described EndMarker) error {
	syncCount := described.Number
	marker := &l.endMarker
	marker.mutex.Lock()
	defer marker.mutex.Unlock()
	isFirstWrite := marker.file == nil
	if isFirstWrite {
		if err := marker.openFile(l.fs, l.fs.PathJoin(l.directory, endMarkerFileName)); err != nil {
			return err
		}
		marker.buffer = allocateAligned(blockBytes)
	}
	header := frameHeader{version: formatVersion, logID: l.logID, number: syncCount, firstIndex: marker.writeCount}
	payload := markerPayload{
		RequiredNumber: described.RequiredNumber, End: described.End, IsAwaited: l.options.IsEndMarkerAwaited,
	}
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
	copy(marker.buffer[endMarkerCopyOffset:], marker.buffer[:endMarkerCopyOffset])
	offset := int64(marker.writeCount%endMarkerBlockCount) * blockBytes
	marker.writeCount++
	if err := marker.writeDurably(marker.buffer, offset); err != nil || !isFirstWrite {
		return err
	}
	return durable.SyncDirectory(l.fs, l.directory)
}

// readEndMarker returns the last valid marker, or a zero one.
func (r *recovery) readEndMarker() (last storedMarker, err error) {
	path := r.fs.PathJoin(r.directory, endMarkerFileName)
	file, err := r.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return last, nil
	}
	if err != nil {
		return last, err
	}
	data, err := io.ReadAll(io.NewSectionReader(file, 0, endMarkerBlockCount*blockBytes))
	if err := errors.Join(err, file.Close()); err != nil {
		if err = fmt.Errorf("read %s: %w", path, err); isMediumError(err) {
			err = fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
		return last, err
	}
	hasInvalidBlock := false
	for block := range slices.Chunk(data, blockBytes) {
		marker, isValid := decodeEndMarker(block)
		if !isValid && len(block) == blockBytes {
			marker, isValid = decodeEndMarker(block[endMarkerCopyOffset:])
		}
		if !isValid {
			hasInvalidBlock = true
		} else if marker.firstIndex >= r.endMarker.writeCount {
			last, r.endMarker.writeCount = marker, marker.firstIndex+1
		}
	}
	last.hasInvalidBlock = hasInvalidBlock
	return last, nil
}

func decodeEndMarker(block []byte) (marker storedMarker, isValid bool) {
	if marker.frameHeader, isValid = decodeFrameHeader(block); !isValid || marker.payloadBytes == 0 {
		return marker, isValid
	}
	payload := block[marker.getHeaderBytes():]
	payload = payload[:min(marker.payloadBytes, uint64(len(payload)))]
	_, err := binary.Decode(payload, binary.LittleEndian, &marker.markerPayload)
	return marker, err == nil && crc32.Checksum(payload, checksumTable) == marker.payloadChecksum
}
