package companylog

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/network/identity"
)

const (
	syncCounterVersion = 1
	maxCounterRecords  = 127
)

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

// GetSyncCounterPath returns the file with the default sync counter for the log in directory, which need not exist.
// Nodes in different containers can have that path in common, so the file has a record for each node.
func GetSyncCounterPath(directory string) string {
	if absolute, err := filepath.Abs(directory); err == nil {
		directory = absolute
	}
	digest := sha256.Sum256([]byte(directory))
	return fmt.Sprintf("/dev/shm/nerova-%d-%x.sync", os.Getuid(), digest[:12])
}

// RemoveSyncCounter deletes the default sync counters for directory, as a reboot
// does. A missing file is not an error.
func RemoveSyncCounter(directory string) error {
	if err := os.Remove(GetSyncCounterPath(directory)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// counterWords are the format version, which is zero before the first store, the history id and the sync count.
type counterWords [3]atomic.Uint64

// counterRecord is one node's part of a counter file.
type counterRecord struct {
	// nodeKey is zero in an unused record.
	nodeKey atomic.Uint64
	words   counterWords
}

// counterFile consists of 64-bit words in the machine's byte order, and fills one page.
type counterFile struct {
	// unnamed is the counter of release 0.5.0 and earlier, which all nodes with one path have overwritten.
	unnamed counterWords
	records [maxCounterRecords]counterRecord
}

// fileSyncCounter maps a counterFile into memory, so that a store costs no system call.
type fileSyncCounter struct {
	*counterWords
	unnamed *counterWords
	mapping []byte
}

func computeNodeKey(node identity.Identity, nodeName string) uint64 {
	return xxhash.Sum64(codec.AppendString(node.WithRestoreID(0).Append(nil), nodeName)) | 1
}

func openFileSyncCounter(path string, nodeKey uint64) (*fileSyncCounter, error) {
	mapping, err := mapCounterFile(path)
	if err != nil {
		return nil, err
	}
	file := (*counterFile)(unsafe.Pointer(&mapping[0]))
	for i := range file.records {
		record := &file.records[i]
		if record.nodeKey.CompareAndSwap(0, nodeKey); record.nodeKey.Load() == nodeKey {
			return &fileSyncCounter{&record.words, &file.unnamed, mapping}, nil
		}
	}
	return nil, errors.Join(fmt.Errorf("%s has the counters of %d other nodes", path, len(file.records)),
		unix.Munmap(mapping))
}

func mapCounterFile(path string) ([]byte, error) {
	const fileBytes = int(unsafe.Sizeof(counterFile{}))
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// Unlike Truncate, a write allocates the page, so a store cannot fault on a full file system. No node uses that byte.
	if _, err := file.WriteAt([]byte{0}, int64(fileBytes)); err != nil {
		return nil, err
	}
	return unix.Mmap(int(file.Fd()), 0, fileBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// adoptUnnamedCounter takes over the counter of an earlier release, if that follows historyID. One of another history
// may belong to another node, so the log is then unverified, as after a reboot.
func (c *fileSyncCounter) adoptUnnamedCounter(historyID uint64) error {
	unnamedID, syncCount := c.unnamed.Load()
	if c.counterWords[0].Load() != 0 || unnamedID != historyID || historyID == 0 {
		return nil
	}
	return errors.Join(c.Store(historyID, syncCount), c.unnamed.Store(0, 0))
}

// openDefaultSyncCounter falls back to process memory, with which every restart
// is treated as a reboot.
func openDefaultSyncCounter(options Options) SyncCounter {
	if _, isMemory := vfs.Root(options.FS).(*vfs.MemFS); isMemory {
		return new(MemorySyncCounter)
	}
	counter, err := openFileSyncCounter(GetSyncCounterPath(options.Directory),
		computeNodeKey(options.Identity, options.NodeName))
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

func (c *counterWords) Load() (historyID, syncCount uint64) {
	if c[0].Load() != syncCounterVersion {
		return 0, 0
	}
	return c[1].Load(), c[2].Load()
}

// Store writes the count before a new history id and after a cleared one, so that a process which is killed in
// between leaves no count that is too low for its history.
func (c *counterWords) Store(historyID, syncCount uint64) error {
	if c[1].Load() != historyID {
		c[1].Store(0)
	}
	c[2].Store(syncCount)
	c[1].Store(historyID)
	c[0].Store(syncCounterVersion)
	return nil
}

func (c *fileSyncCounter) Close() error { return unix.Munmap(c.mapping) }
