package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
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

func (r *recovery) readEndMarker() error {
	path := r.fs.PathJoin(r.directory, endMarkerFileName)
	file, err := r.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	data, err := io.ReadAll(io.NewSectionReader(file, 0, frameHeaderBytes))
	if err := errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if header, isValid := decodeFrameHeader(data); isValid && header.logID == r.writer.logID {
		r.endMarkerAtOpen = header.number
	}
	return nil
}
