package lsm

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// maxOpenFileCount limits the file descriptors. Opening a table again reads nothing.
const maxOpenFileCount = 768

// fileSet holds what the files of a tree share.
type fileSet struct {
	blob.Directory
	onRepair func(cause error)
	// onObsolete is called when no version refers to a file any more.
	onObsolete func()
	err        atomic.Pointer[error]
	isClosed   atomic.Bool
	// repairMutex serializes the repairs.
	repairMutex sync.Mutex

	mutex sync.Mutex
	// opened lists the files that have a handle, oldest first.
	opened   []*file
	obsolete []*file
}

// file is a blob that versions refer to. It implements table.Source.
type file struct {
	blob.Descriptor
	set *fileSet
	// versionCount is the number of unreleased versions that hold the file.
	versionCount atomic.Int32

	// handleMutex is held for reading while handle is in use.
	handleMutex sync.RWMutex
	handle      vfs.File
}

func (s *fileSet) getError() error {
	if err := s.err.Load(); err != nil {
		return *err
	}
	return nil
}

func (s *fileSet) setError(err error) error {
	s.err.CompareAndSwap(nil, new(fmt.Errorf("state store %s: %w", s.Path, err)))
	return s.getError()
}

func (f *file) ReadAt(buffer []byte, offset int64) error {
	f.handleMutex.RLock()
	for f.handle == nil {
		f.handleMutex.RUnlock()
		if err := f.openHandle(); err != nil {
			return err
		}
		f.handleMutex.RLock()
	}
	defer f.handleMutex.RUnlock()
	return damage.ReadAt(f.handle, buffer, offset)
}

func (f *file) openHandle() error {
	defer f.set.closeExcessHandles(maxOpenFileCount)
	f.handleMutex.Lock()
	defer f.handleMutex.Unlock()
	if f.handle != nil {
		return nil
	}
	handle, err := f.set.FS.Open(f.set.GetPath(f.Descriptor))
	f.set.mutex.Lock()
	defer f.set.mutex.Unlock()
	if f.set.isClosed.Load() {
		if err == nil {
			_ = handle.Close() // It was only read.
		}
		return ErrClosed
	}
	if err == nil {
		f.handle, f.set.opened = handle, append(f.set.opened, f)
	}
	return damage.ClassifyReadError(err)
}

func (f *file) closeHandle() {
	f.handleMutex.Lock()
	defer f.handleMutex.Unlock()
	if f.handle == nil {
		return
	}
	_ = f.handle.Close() // It was only read.
	f.handle = nil
	f.set.mutex.Lock()
	defer f.set.mutex.Unlock()
	f.set.opened = slices.DeleteFunc(f.set.opened, func(opened *file) bool { return opened == f })
}

func (s *fileSet) closeExcessHandles(maxCount int) {
	s.mutex.Lock()
	excess := slices.Clone(s.opened[:max(0, len(s.opened)-maxCount)])
	s.mutex.Unlock()
	for _, opened := range excess {
		opened.closeHandle()
	}
}

func (s *fileSet) closeHandles() {
	s.isClosed.Store(true)
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	s.closeExcessHandles(0)
}

// Repair restores the file from its parity. Damage that remains becomes the tree's error.
func (f *file) Repair(cause error) error {
	set := f.set
	set.repairMutex.Lock()
	defer set.repairMutex.Unlock()
	if set.isClosed.Load() {
		return ErrClosed
	}
	if err := set.getError(); err != nil {
		return err
	}
	// Another reader may have had the file replaced.
	defer f.closeHandle()
	if set.VerifyFile(f.Descriptor) == nil {
		return nil
	}
	if err := set.Repair(f.Descriptor); err != nil {
		return set.setError(fmt.Errorf("repair %s: %w", f.GetName(), err))
	}
	if set.onRepair != nil {
		set.onRepair(cause)
	}
	return nil
}

// readSequentially passes the whole file to read. If that finds damage, it repairs the file and does so again.
func (f *file) readSequentially(read func(vfs.File) error) error {
	err := f.readOnce(read)
	if !errors.Is(err, damage.ErrDamaged) {
		return err
	}
	if err := f.Repair(err); err != nil {
		return err
	}
	return f.readOnce(read)
}

func (f *file) readOnce(read func(vfs.File) error) error {
	handle, err := f.set.FS.Open(f.set.GetPath(f.Descriptor), vfs.SequentialReadsOption)
	if err != nil {
		return damage.ClassifyReadError(err)
	}
	return errors.Join(read(handle), handle.Close())
}

func (f *file) release() {
	if f.versionCount.Add(-1) == 0 {
		f.markObsolete()
	}
}

func (f *file) markObsolete() {
	f.set.mutex.Lock()
	f.set.obsolete = append(f.set.obsolete, f)
	f.set.mutex.Unlock()
	f.set.onObsolete()
}

func (s *fileSet) removeObsoleteFiles() {
	s.mutex.Lock()
	obsolete := s.obsolete
	s.obsolete = nil
	s.mutex.Unlock()
	for _, removed := range obsolete {
		removed.closeHandle()
		_ = s.FS.Remove(s.GetPath(removed.Descriptor)) // The next Open removes what is left.
	}
}
