package snapshot

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// A snapshot's files are named by the size of the shared chain, and one of these.
const (
	snapshotSuffix = ".snapshot"
	digestsSuffix  = ".digests"
)

const (
	// downloadIdleTimeout is how long a superseded snapshot stays after its last read.
	downloadIdleTimeout = 2 * time.Minute
	// maxSnapshotCount bounds the disk space that downloads can hold.
	maxSnapshotCount = 3
)

// Files is the directory in which a node keeps snapshots for other companies. Their reader verifies
// them, so they have no checksums of their own.
type Files struct {
	FS        vfs.FS
	Directory string
	// ReserveBytes of the disk stay free.
	ReserveBytes uint64

	// readTimes holds, by size, when a chunk of each snapshot was last read.
	readTimes sync.Map
	// certifiedSize is that of the last certified snapshot that the Committer has seen.
	certifiedSize atomic.Uint64
	// writeMutex keeps removeSnapshots from deleting a file that is being written.
	writeMutex sync.Mutex
}

func (f *Files) getPath(size uint64, suffix string) string {
	return f.FS.PathJoin(f.Directory, fmt.Sprint(size, suffix))
}

// ReadDigests returns the concatenated digests of the chunks of the snapshot at size.
func (f *Files) ReadDigests(size uint64) ([]byte, error) {
	file, err := f.FS.Open(f.getPath(size, digestsSuffix))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// ReadChunk returns one chunk of the snapshot at size. Only a joining company's read keeps a superseded snapshot.
func (f *Files) ReadChunk(size uint64, chunkIndex uint32, isJoining bool) ([]byte, error) {
	file, err := f.FS.Open(f.getPath(size, snapshotSuffix))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if isJoining {
		f.readTimes.Store(size, time.Now())
	}
	const chunkBytes = commitment.SnapshotChunkBytes
	return io.ReadAll(io.NewSectionReader(file, int64(chunkIndex)*chunkBytes, chunkBytes))
}

func (f *Files) writeSnapshot(capture *sharedlane.Capture, digests []byte) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	if err := durable.CreateDirectory(f.FS, f.Directory); err != nil {
		return err
	}
	if err := f.evictSnapshots(capture.Point.Size); err != nil {
		return err
	}
	if err := f.checkSpace(uint64(len(digests)/sha256.Size) * commitment.SnapshotChunkBytes); err != nil {
		return err
	}
	if err := durable.WriteFile(
		f.FS, f.getPath(capture.Point.Size, snapshotSuffix), capture.WriteSnapshot,
	); err != nil {
		return err
	}
	return durable.WriteBytes(f.FS, f.getPath(capture.Point.Size, digestsSuffix), digests)
}

func (f *Files) checkSpace(byteCount uint64) error {
	names, err := f.FS.List(f.Directory)
	if err != nil {
		return err
	}
	if len(names) >= 2*maxSnapshotCount {
		return fmt.Errorf("%s holds %d snapshots, which is the limit", f.Directory, maxSnapshotCount)
	}
	usage, err := f.FS.GetDiskUsage(f.Directory)
	if err == nil && usage.AvailBytes < 2*byteCount+f.ReserveBytes {
		err = fmt.Errorf("the snapshot has %d MiB, and only %d MiB are free", byteCount>>20, usage.AvailBytes>>20)
	}
	return err
}

// removeSnapshots removes the snapshots below minSize, except those that were read within idleTimeout.
func (f *Files) removeSnapshots(minSize uint64, idleTimeout time.Duration) error {
	if !f.writeMutex.TryLock() {
		return nil
	}
	defer f.writeMutex.Unlock()
	names, err := f.FS.List(f.Directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		size, isValid := parseSnapshotSize(name)
		if isValid && size < minSize && time.Since(f.getReadTime(size)) >= idleTimeout {
			err = errors.Join(err, f.FS.Remove(f.FS.PathJoin(f.Directory, name)))
			f.readTimes.Delete(size)
		}
	}
	return err
}

// chunkHasher computes the digests of the chunks of what is written to it.
type chunkHasher struct {
	hasher    hash.Hash
	byteCount uint64
	digests   []byte
}

func (h *chunkHasher) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		length := min(len(rest), commitment.SnapshotChunkBytes-int(h.byteCount%commitment.SnapshotChunkBytes))
		h.hasher.Write(rest[:length])
		h.byteCount, rest = h.byteCount+uint64(length), rest[length:]
		if h.byteCount%commitment.SnapshotChunkBytes == 0 {
			h.digests = h.hasher.Sum(h.digests)
			h.hasher.Reset()
		}
	}
	return len(data), nil
}

// HashSnapshot returns the claim for a point of commitment.KindSnapshot, and the digests of the snapshot's chunks.
func HashSnapshot(capture *sharedlane.Capture) (claim commitment.Claim, digests []byte, err error) {
	chunks := &chunkHasher{hasher: sha256.New()}
	err = capture.WriteSnapshot(chunks)
	if chunks.byteCount%commitment.SnapshotChunkBytes != 0 {
		chunks.digests = chunks.hasher.Sum(chunks.digests)
	}
	claim = commitment.Claim{Point: capture.Point, Count: chunks.byteCount, Digest: sha256.Sum256(chunks.digests)}
	return claim, chunks.digests, err
}
