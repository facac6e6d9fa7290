package snapshot

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A snapshot's files are named by the size of the shared chain, and one of these.
const (
	// snapshotSuffix is a file with the snapshot's bytes. It is downloaded, or from release 0.5.0 or earlier.
	snapshotSuffix = ".snapshot"
	// pinSuffix is the directory of a sharedlane.PinnedSnapshot, and startsSuffix the starts of its chunks.
	pinSuffix     = ".pin"
	startsSuffix  = ".starts"
	digestsSuffix = ".digests"
)

const (
	// downloadIdleTimeout is how long a superseded snapshot stays after its last read.
	downloadIdleTimeout = 2 * time.Minute
	// maxSnapshotCount bounds the disk space that downloads can hold.
	maxSnapshotCount = 3
)

// Files is the directory in which a node keeps snapshots for other companies. Their reader verifies them.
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

	// pinMutex is held for reading while one of pins is in use.
	pinMutex sync.RWMutex
	// pins holds the pinned snapshots that have been read, by size.
	pins map[uint64]*servedPin
}

func (f *Files) getPath(size uint64, suffix string) string {
	return f.FS.PathJoin(f.Directory, fmt.Sprint(size, suffix))
}

func (f *Files) hasFile(size uint64, suffix string) bool {
	_, err := f.FS.Stat(f.getPath(size, suffix))
	return err == nil
}

func (f *Files) readFile(size uint64, suffix string) ([]byte, error) {
	file, err := f.FS.Open(f.getPath(size, suffix))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// HasDigests reports whether the snapshot at size is offered. A downloaded one may be incomplete.
func (f *Files) HasDigests(size uint64) bool { return f.hasFile(size, digestsSuffix) }

// ReadDigests returns the concatenated digests of the chunks of the snapshot at size.
func (f *Files) ReadDigests(size uint64) ([]byte, error) { return f.readFile(size, digestsSuffix) }

// ReadChunk returns one chunk of the snapshot at size. Only a joining company's read keeps a superseded snapshot.
func (f *Files) ReadChunk(size uint64, chunkIndex uint32, isJoining bool) ([]byte, error) {
	if isJoining && f.HasDigests(size) {
		f.readTimes.Store(size, time.Now())
	}
	file, err := f.FS.Open(f.getPath(size, snapshotSuffix))
	if errors.Is(err, os.ErrNotExist) {
		return f.readPinnedChunk(size, int(chunkIndex))
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, int64(chunkIndex)*chunkBytes, chunkBytes))
}

// listNames returns the names in the directory by the size of their snapshot.
func (f *Files) listNames() (map[uint64][]string, error) {
	names, err := f.FS.List(f.Directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	namesBySize := map[uint64][]string{}
	for _, name := range names {
		digits, _, _ := strings.Cut(name, ".")
		if size, err := strconv.ParseUint(digits, 10, 64); err == nil {
			namesBySize[size] = append(namesBySize[size], name)
		}
	}
	return namesBySize, err
}

// checkSpace returns an error unless a further snapshot can take requiredBytes.
func (f *Files) checkSpace(requiredBytes uint64) error {
	namesBySize, err := f.listNames()
	if err != nil {
		return err
	}
	if len(namesBySize) >= maxSnapshotCount {
		return fmt.Errorf("%s holds %d snapshots, which is the limit", f.Directory, maxSnapshotCount)
	}
	usage, err := f.FS.GetDiskUsage(f.Directory)
	if err == nil && usage.AvailBytes < requiredBytes+f.ReserveBytes {
		err = fmt.Errorf("the snapshot needs %d MiB, and only %d MiB are free", requiredBytes>>20, usage.AvailBytes>>20)
	}
	return err
}

// removeSnapshots removes the snapshots below minSize, except those that were read within idleTimeout.
func (f *Files) removeSnapshots(minSize uint64, idleTimeout time.Duration) error {
	if !f.writeMutex.TryLock() {
		return nil
	}
	defer f.writeMutex.Unlock()
	namesBySize, err := f.listNames()
	for size, names := range namesBySize {
		if size < minSize && time.Since(f.getReadTime(size)) >= idleTimeout {
			err = errors.Join(err, f.removeSnapshot(size, names))
		}
	}
	return err
}

// removeSnapshot removes the snapshot at size, whose files are names. It needs writeMutex.
func (f *Files) removeSnapshot(size uint64, names []string) error {
	f.pinMutex.Lock()
	defer f.pinMutex.Unlock()
	f.readTimes.Delete(size)
	// Without its digests, what a crash leaves of the snapshot is not offered.
	err := errors.Join(f.closePin(size), f.FS.RemoveAll(f.getPath(size, digestsSuffix)))
	for _, name := range names {
		err = errors.Join(err, f.FS.RemoveAll(f.FS.PathJoin(f.Directory, name)))
	}
	return err
}
