package companylog

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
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

// fileSyncCounter stores three little-endian 64-bit words: the format version,
// the history id and the sync count.
type fileSyncCounter struct {
	file   *os.File
	record [24]byte
}

// openDefaultSyncCounter falls back to process memory, with which every restart
// is treated as a reboot.
func openDefaultSyncCounter(options Options) SyncCounter {
	if _, isMemory := vfs.Root(options.FS).(*vfs.MemFS); isMemory {
		return new(MemorySyncCounter)
	}
	file, err := os.OpenFile(GetSyncCounterPath(options.Directory), os.O_RDWR|os.O_CREATE, 0o600)
	if err == nil {
		return &fileSyncCounter{file: file}
	}
	options.Logger.Warn("no sync counter: this node needs its peers to verify its disk after every restart", "error", err)
	return new(MemorySyncCounter)
}

func (c *fileSyncCounter) Load() (historyID, syncCount uint64) {
	if _, err := c.file.ReadAt(c.record[:], 0); err != nil ||
		binary.LittleEndian.Uint64(c.record[:]) != syncCounterVersion {
		return 0, 0
	}
	return binary.LittleEndian.Uint64(c.record[8:]), binary.LittleEndian.Uint64(c.record[16:])
}

func (c *fileSyncCounter) Store(historyID, syncCount uint64) error {
	binary.LittleEndian.PutUint64(c.record[:], syncCounterVersion)
	binary.LittleEndian.PutUint64(c.record[8:], historyID)
	binary.LittleEndian.PutUint64(c.record[16:], syncCount)
	_, err := c.file.WriteAt(c.record[:], 0)
	return err
}
