package wal

import (
	"errors"
	"fmt"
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
const (
	endMarkerFileName   = "end-marker"
	endMarkerBlockCount = 2
)

type endMarkerWriter struct {
	// mutex guards the other fields, and is acquired before Log.mutex.
	mutex sync.Mutex
	outputFile
	buffer     []byte
	writeCount uint64
}

// SyncEndMarker durably records syncCount, or GetSyncCount if that is lower, outside the segments. After it returns,
// the loss of any frame up to there is distinguishable from a torn write; see GetEndMarker. It delays no frame. A
// failure stops the log.
func (l *Log) SyncEndMarker(syncCount uint64) error {
	return l.runWrite(func() error { return l.writeEndMarker(min(syncCount, l.GetSyncCount())) })
}

// GetEndMarker returns the sync count at the last SyncEndMarker before Open, or 0 if that is unknown. If it exceeds
// GetSyncCount, the log has lost frames that were durable.
func (l *Log) GetEndMarker() uint64 { return l.endMarkerAtOpen }

func (l *Log) writeEndMarker(syncCount uint64) error {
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
	l.mutex.Lock()
	if l.resolvedNumber == 0 || syncCount < l.resolvedNumber {
		header.highest = l.uncertainTail
	}
	if count, _ := findSegment(l.segments, syncCount+1); count > 0 {
		header.firstLiveNumber = l.segments[count-1].fileNumber
	}
	l.mutex.Unlock()
	header.encodeHeader(marker.buffer)
	offset := int64(marker.writeCount%endMarkerBlockCount) * blockBytes
	marker.writeCount++
	if err := marker.writeDurably(marker.buffer, offset); err != nil || !isFirstWrite {
		return err
	}
	return durable.SyncDirectory(l.fs, l.directory)
}

// readEndMarker returns the last valid marker, or a zero header.
func (r *recovery) readEndMarker() (last frameHeader, err error) {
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
		return last, fmt.Errorf("read %s: %w", path, err)
	}
	for block := range slices.Chunk(data, blockBytes) {
		if header, isValid := decodeFrameHeader(block); isValid && header.firstIndex >= r.endMarker.writeCount {
			last, r.endMarker.writeCount = header, header.firstIndex+1
		}
	}
	return last, nil
}
