package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// A node keeps its own snapshot as a pin: hard links to the state's immutable files, and the rows that were unflushed
// at the point. It produces each chunk on request. See journal/pinned-snapshots.md.

// servedPin is an open pinned snapshot.
type servedPin struct {
	*sharedlane.PinnedSnapshot
	chunks chunkList
}

// computeClaim hashes the snapshot of capture, and keeps it if it is served. The claim is valid despite storeErr.
func (f *Files) computeClaim(
	ctx context.Context, capture *sharedlane.Capture, pace *pacer,
) (claim commitment.Claim, storeErr, err error) {
	// The pin comes first, so that a restart during the hashing does not lose the snapshot.
	if capture.IsServed && !f.HasDigests(capture.Point.Size) {
		storeErr = f.pinSnapshot(capture)
	}
	chunks, err := hashSnapshot(ctx, capture, pace)
	if err == nil && storeErr == nil && capture.IsServed {
		storeErr = f.completeSnapshot(capture, chunks)
	}
	return chunks.getClaim(capture.Point), storeErr, err
}

// pinSnapshot replaces the snapshot at the point of capture by a pin, which is not offered until it has its chunks.
func (f *Files) pinSnapshot(capture *sharedlane.Capture) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	if err := durable.CreateDirectory(f.FS, f.Directory); err != nil {
		return err
	}
	if err := f.evictSnapshots(capture.Point.Size); err != nil {
		return err
	}
	if err := f.checkSpace(uint64(capture.View.GetUnflushedBytes())); err != nil {
		return err
	}
	path := f.getPath(capture.Point.Size, pinSuffix)
	if err := capture.Pin(path + durable.TemporarySuffix); err != nil {
		return errors.Join(err, f.FS.RemoveAll(path+durable.TemporarySuffix))
	}
	return durable.Rename(f.FS, path+durable.TemporarySuffix, path)
}

// completeSnapshot offers the snapshot of capture, whose chunks are chunks. A node that replays the point has that
// snapshot already, and replaces it only if it differs.
func (f *Files) completeSnapshot(capture *sharedlane.Capture, chunks *chunkList) error {
	if digests, err := f.ReadDigests(capture.Point.Size); err == nil {
		if bytes.Equal(digests, chunks.digests) {
			return nil
		}
		if err := f.pinSnapshot(capture); err != nil {
			return err
		}
	}
	return f.writeChunkList(capture.Point.Size, chunks)
}

// writeChunkList does nothing if the pin at size was superseded and removed while it was hashed.
func (f *Files) writeChunkList(size uint64, chunks *chunkList) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	if !f.hasFile(size, pinSuffix) {
		return nil
	}
	if err := durable.WriteBytes(f.FS, f.getPath(size, startsSuffix), chunks.encodeStarts()); err != nil {
		return err
	}
	return durable.WriteBytes(f.FS, f.getPath(size, digestsSuffix), chunks.digests)
}

// completePins hashes the pins whose hashing a restart has interrupted.
func (f *Files) completePins(ctx context.Context, pace *pacer) error {
	namesBySize, err := f.listNames()
	for size := range namesBySize {
		if f.hasFile(size, pinSuffix) && !f.HasDigests(size) {
			err = errors.Join(err, f.completePin(ctx, size, pace))
		}
	}
	return err
}

func (f *Files) completePin(ctx context.Context, size uint64, pace *pacer) error {
	pinned, err := f.openUnhashedPin(size)
	if pinned == nil {
		return err
	}
	chunks, err := hashSnapshot(ctx, pinned, pace)
	if err = errors.Join(err, pinned.Close()); err == nil {
		return f.writeChunkList(size, chunks)
	} else if !f.hasFile(size, pinSuffix) {
		return nil // It was superseded meanwhile.
	}
	return err
}

// openUnhashedPin returns nil if the pin has been removed.
func (f *Files) openUnhashedPin(size uint64) (*sharedlane.PinnedSnapshot, error) {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	if !f.hasFile(size, pinSuffix) {
		return nil, nil
	}
	return sharedlane.OpenPinnedSnapshot(f.FS, f.getPath(size, pinSuffix))
}

func (f *Files) readPinnedChunk(size uint64, chunkIndex int) ([]byte, error) {
	f.pinMutex.RLock()
	for f.pins[size] == nil {
		f.pinMutex.RUnlock()
		if err := f.openPin(size); err != nil {
			return nil, fmt.Errorf("open the snapshot at size %d: %w", size, err)
		}
		f.pinMutex.RLock()
	}
	defer f.pinMutex.RUnlock()
	return f.pins[size].chunks.readChunk(f.pins[size], chunkIndex)
}

func (f *Files) openPin(size uint64) (err error) {
	f.pinMutex.Lock()
	defer f.pinMutex.Unlock()
	if f.pins[size] != nil {
		return nil
	}
	opened := &servedPin{}
	if opened.chunks.digests, err = f.ReadDigests(size); err != nil {
		return err
	}
	starts, err := f.readFile(size, startsSuffix)
	if err != nil {
		return err
	}
	if opened.chunks.starts, err = decodeChunkStarts(starts); err != nil {
		return err
	}
	if opened.PinnedSnapshot, err = sharedlane.OpenPinnedSnapshot(f.FS, f.getPath(size, pinSuffix)); err != nil {
		return err
	}
	if f.pins == nil {
		f.pins = map[uint64]*servedPin{}
	}
	f.pins[size] = opened
	return nil
}

// closePin needs pinMutex.
func (f *Files) closePin(size uint64) error {
	opened := f.pins[size]
	if opened == nil {
		return nil
	}
	delete(f.pins, size)
	return opened.Close()
}

// Close closes the files that ReadChunk has opened.
func (f *Files) Close() (err error) {
	f.pinMutex.Lock()
	defer f.pinMutex.Unlock()
	for size := range f.pins {
		err = errors.Join(err, f.closePin(size))
	}
	return err
}
