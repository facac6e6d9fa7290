package companylog

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const syncCounterVersion = 1

// SyncCounter records the number of completed syncs of a verified log, in
// storage that outlives the process but is not restored with the data directory.
type SyncCounter interface {
	// Load returns the stored values, or zeros if there are none.
	Load() (historyID, syncCount uint64)
	// Store replaces the stored values.
	Store(historyID, syncCount uint64) error
}

// MemorySyncCounter is a SyncCounter for tests and simulation. Passing the same
// one to the next Open models a process restart, and a new one a reboot.
type MemorySyncCounter struct{ historyID, syncCount uint64 }

// Load implements SyncCounter.
func (c *MemorySyncCounter) Load() (historyID, syncCount uint64) { return c.historyID, c.syncCount }

// Store implements SyncCounter.
func (c *MemorySyncCounter) Store(historyID, syncCount uint64) error {
	c.historyID, c.syncCount = historyID, syncCount
	return nil
}

// GetSyncCounterPath returns the file of the default sync counter for the log
// in directory, which need not exist.
func GetSyncCounterPath(directory string) string {
	if absolute, err := filepath.Abs(directory); err == nil {
		directory = absolute
	}
	digest := sha256.Sum256([]byte(directory))
	return fmt.Sprintf("/dev/shm/nerova-%d-%x.sync", os.Getuid(), digest[:12])
}

// RemoveSyncCounter deletes the default sync counter of a stopped node, as a
// reboot does. A missing file is not an error.
func RemoveSyncCounter(directory string) error {
	if err := os.Remove(GetSyncCounterPath(directory)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// fileSyncCounter maps a file into memory, so that a store costs no system call. The file has three 64-bit words in
// the machine's byte order: the format version, the history id and the sync count.
type fileSyncCounter struct {
	mapping []byte
	words   *[3]atomic.Uint64
}

func openFileSyncCounter(path string) (*fileSyncCounter, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var contents [24]byte
	if _, err = file.ReadAt(contents[:], 0); errors.Is(err, io.EOF) {
		// Unlike Truncate, this allocates the page, so a store cannot fault on a full file system.
		_, err = file.WriteAt(make([]byte, len(contents)), 0)
	}
	if err != nil {
		return nil, err
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, len(contents), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return &fileSyncCounter{mapping, (*[3]atomic.Uint64)(unsafe.Pointer(&mapping[0]))}, nil
}

// openDefaultSyncCounter falls back to process memory, with which every restart
// is treated as a reboot.
func openDefaultSyncCounter(options Options) SyncCounter {
	if _, isMemory := vfs.Root(options.FS).(*vfs.MemFS); isMemory {
		return new(MemorySyncCounter)
	}
	counter, err := openFileSyncCounter(GetSyncCounterPath(options.Directory))
	if err == nil {
		return counter
	}
	// A counter that misses this run's syncs would let an earlier copy of the log pass as current.
	err = errors.Join(err, RemoveSyncCounter(options.Directory))
	options.Logger.Warn(
		"no sync counter: this node needs its peers to verify its disk after every restart",
		"error",
		err,
	)
	return new(MemorySyncCounter)
}

func (c *fileSyncCounter) Load() (historyID, syncCount uint64) {
	if c.words[0].Load() != syncCounterVersion {
		return 0, 0
	}
	return c.words[1].Load(), c.words[2].Load()
}

// Store writes the count before a new history id and after a cleared one, so that a process which is killed in
// between leaves no count that is too low for its history.
func (c *fileSyncCounter) Store(historyID, syncCount uint64) error {
	if c.words[1].Load() != historyID {
		c.words[1].Store(0)
	}
	c.words[2].Store(syncCount)
	c.words[1].Store(historyID)
	c.words[0].Store(syncCounterVersion)
	return nil
}

func (c *fileSyncCounter) Close() error { return unix.Munmap(c.mapping) }
