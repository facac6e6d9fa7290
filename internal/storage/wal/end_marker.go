package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// The end marker is a file of one block: a frame without records, of which only version, logID and number are set. It
// is overwritten only after the frame with that number is durable, so a crash cannot tear both. A missing or invalid
// marker proves nothing.
const endMarkerFileName = "end-marker"

// SyncEndMarker durably records the current sync count outside the segments, with a second sync. After it returns, the
// loss of any frame so far is distinguishable from a torn write; see GetEndMarker. A failure stops the log, as in Sync.
func (l *Log) SyncEndMarker() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.mutex.Lock()
	syncCount, err := l.syncCount, l.err
	l.mutex.Unlock()
	if err != nil {
		return err
	}
	if err := l.writeEndMarker(syncCount); err != nil {
		return l.recordSyncFailure(err)
	}
	return nil
}

// GetEndMarker returns the sync count at the last SyncEndMarker before Open, or 0 if that is unknown. If it exceeds
// GetSyncCount, the log has lost frames that were durable.
func (l *Log) GetEndMarker() uint64 { return l.endMarkerAtOpen }

func (l *Log) writeEndMarker(syncCount uint64) error {
	marker := &l.writer.endMarker
	isFirstWrite := marker.file == nil
	if isFirstWrite {
		if err := marker.openFile(l.fs, l.fs.PathJoin(l.directory, endMarkerFileName)); err != nil {
			return err
		}
	}
	buffer := l.writer.getBuffer(blockBytes)
	encoded := frame{frameHeader: frameHeader{version: formatVersion, logID: l.writer.logID, number: syncCount}}
	encoded.encode(buffer)
	if err := marker.writeDurably(buffer, 0); err != nil || !isFirstWrite {
		return err
	}
	return durable.SyncDirectory(l.fs, l.directory)
}

// readEndMarker returns a zero header if the marker is missing or invalid.
func (r *recovery) readEndMarker() (frameHeader, error) {
	path := r.fs.PathJoin(r.directory, endMarkerFileName)
	file, err := r.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return frameHeader{}, nil
	}
	if err != nil {
		return frameHeader{}, err
	}
	data, err := io.ReadAll(io.NewSectionReader(damage.SalvagingReader{File: file}, 0, frameHeaderBytes))
	if err := errors.Join(err, file.Close()); err != nil {
		return frameHeader{}, fmt.Errorf("read %s: %w", path, err)
	}
	header, _ := decodeFrameHeader(data)
	return header, nil
}

// checkEndIsReadable keeps unreadable frames from being dropped as a torn write, since the error may pass. If the
// marker exists and is unreadable too, the whole disk may have failed, which is no damage of this log.
func (r *recovery) checkEndIsReadable(marker frameHeader) error {
	switch {
	case r.readErr == nil || marker.logID == r.writer.logID && marker.number != 0 && marker.number <= r.syncCount:
		return nil
	case marker.number == 0:
		if _, err := r.fs.Stat(r.fs.PathJoin(r.directory, endMarkerFileName)); !errors.Is(err, fs.ErrNotExist) {
			return r.readErr
		}
		return fmt.Errorf("%w: no end marker shows that the last frame is readable: %w", ErrDamaged, r.readErr)
	}
	return fmt.Errorf("%w: frame %d is unreadable: %w", ErrDamaged, marker.number, r.readErr)
}
