// Package lsm implements the durable part of the state: a log-structured merge tree of immutable tables, with no
// log and no memory table of its own. journal/state-tables.md says why it replaced Pebble.
//
// The rows whose keys have the same first byte form a keyspace. A commit adds one run, a sorted sequence of
// tables, to each keyspace that it writes, and runs of similar size are merged in the background. The filters and
// indexes of the tables are held in memory, up to a budget.
//
// The manifest file names all other files, and replacing it is the only commit point.
package lsm

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/background"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

const (
	// DefaultIndexBytes holds the filters and indexes of about 590 million rows.
	DefaultIndexBytes = 1 << 30

	defaultTableBytes = 128 << 20
	// maxTableRowCount bounds the memory that writing one table takes, at 8 bytes a row.
	maxTableRowCount = 4 << 20

	lockFileName = "lock"
)

// ErrClosed reports a call after Close.
var ErrClosed = errors.New("state store is closed")

// Options configures Open. The zero value is valid.
type Options struct {
	// IndexBytes limits the resident filters and indexes. Memory is allocated on demand.
	IndexBytes int64
	// ScannedKeyspaces are read by range, so their filters take none of IndexBytes, and they get no disk filter.
	ScannedKeyspaces []byte
	// TableBytes is the size at which a table ends. The thresholds of merging are fractions of it.
	TableBytes int64
	// DisableBackgroundWork makes Commit do all merging, so that only calls change the file system. It is off
	// because a large merge then delays a flush. Set it for a simulation or a crash test (journal/design-review.md).
	DisableBackgroundWork bool
	// Budget paces commits, merges and filter rebuilds. If it is nil, they run at full speed.
	Budget *background.Budget
	// ReserveBytes of the disk are not available to merges.
	ReserveBytes int64
	// OnRepair, if set, is called with the damage that a file's parity has repaired.
	OnRepair func(cause error)
	// ManifestCopyPath, unless empty, is a file outside the tree's directory that gets a copy of each manifest.
	ManifestCopyPath string
}

// Tree is an open tree. It is safe for concurrent use.
type Tree struct {
	options Options
	files   *fileSet
	lock    io.Closer
	// current holds one reference to its version.
	current        atomic.Pointer[Version]
	nextFileNumber atomic.Uint64
	// manifestMutex serializes the changes of current.
	manifestMutex sync.Mutex
	maintainer    maintainer

	// writers counts the batches and merges. closeMutex orders its additions before Close.
	closeMutex sync.Mutex
	writers    sync.WaitGroup
	isClosing  atomic.Bool
}

// Open opens the tree in directory, or creates an empty one. It reads only the manifest.
func Open(fs vfs.FS, directory string, options Options) (*Tree, error) {
	if err := durable.CreateDirectory(fs, directory); err != nil {
		return nil, err
	}
	lock, err := fs.Lock(fs.PathJoin(directory, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock %s, which another process may be using: %w", directory, err)
	}
	tree := newTree(fs, directory, options, lock)
	if err := tree.loadManifest(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	tree.startMaintenance()
	return tree, nil
}

func newTree(fs vfs.FS, directory string, options Options, lock io.Closer) *Tree {
	options.IndexBytes = cmp.Or(options.IndexBytes, DefaultIndexBytes)
	options.TableBytes = cmp.Or(options.TableBytes, defaultTableBytes)
	files := &fileSet{Directory: blob.Directory{FS: fs, Path: directory}, onRepair: options.OnRepair}
	return &Tree{options: options, files: files, lock: lock}
}

// loadManifest also removes the files that the manifest does not name.
func (t *Tree) loadManifest() error {
	fs, directory := t.files.FS, t.files.Path
	names, err := t.files.ListFileNames()
	if err != nil {
		return err
	}
	manifest, err := ReadManifest(fs, directory)
	if errors.Is(err, ErrNoManifest) && len(names) == 0 {
		manifest, err = &Manifest{}, WriteManifest(fs, directory, &Manifest{})
	}
	if err != nil {
		return err
	}
	for _, descriptor := range manifest.ListFiles() {
		if !names[descriptor.GetName()] {
			return damage.Errorf("%s is missing", descriptor.GetName())
		}
	}
	if err := t.files.RemoveUnlistedFiles(manifest.ListFiles()); err != nil {
		return err
	}
	for file := range manifest.iterateFiles {
		file.set = t.files
	}
	t.nextFileNumber.Store(manifest.nextFileNumber)
	t.writeManifestCopy(manifest)
	t.current.Store(newVersion(manifest))
	return nil
}

func (t *Tree) writeManifestCopy(manifest *Manifest) {
	if path := t.options.ManifestCopyPath; path != "" {
		writeSpareFile(t.files.FS, path, manifest.encodeCopy())
	}
}

// AcquireVersion returns the committed contents. The caller releases them.
func (t *Tree) AcquireVersion() *Version {
	for {
		if version := t.current.Load(); version.TryRetain() {
			return version
		}
	}
}

// GetManifest describes the committed contents.
func (t *Tree) GetManifest() *Manifest { return t.current.Load().Manifest }

// editManifest stores and installs the manifest that edit makes of a shallow copy of the current one. After a
// failure the disk may hold either manifest, so no file is deleted any more.
func (t *Tree) editManifest(edit func(*Manifest) error) error {
	t.manifestMutex.Lock()
	defer t.manifestMutex.Unlock()
	previous := t.current.Load()
	next := new(*previous.Manifest)
	next.nextFileNumber = t.nextFileNumber.Load()
	err := cmp.Or(t.Err(), edit(next))
	if err == nil {
		err = WriteManifest(t.files.FS, t.files.Path, next)
	}
	if err != nil {
		return t.SetError(err)
	}
	t.writeManifestCopy(next)
	t.current.Store(newVersion(next))
	previous.Release()
	return nil
}

// Err returns the first failed write or unrepaired damage. Once it is set, nothing commits.
func (t *Tree) Err() error { return t.files.getError() }

// SetError records err for Err, unless there is an error already, and returns Err.
func (t *Tree) SetError(err error) error { return t.files.setError(err) }

// addWriter keeps the tree open until the caller calls t.writers.Done.
func (t *Tree) addWriter() error {
	t.closeMutex.Lock()
	defer t.closeMutex.Unlock()
	if t.isClosing.Load() {
		return ErrClosed
	}
	t.writers.Add(1)
	return nil
}

// IsClosed reports whether Close has been called.
func (t *Tree) IsClosed() bool { return t.isClosing.Load() }

// Close waits for running commits, cancels the merges and releases the files. Later reads of a file fail with
// ErrClosed.
func (t *Tree) Close() error {
	t.closeMutex.Lock()
	wasClosing := t.isClosing.Swap(true)
	t.closeMutex.Unlock()
	if wasClosing {
		return nil
	}
	t.maintainer.wake()
	t.writers.Wait()
	t.files.closeHandles()
	return t.lock.Close()
}

// GetBudget returns Options.Budget.
func (t *Tree) GetBudget() *background.Budget { return t.options.Budget }
