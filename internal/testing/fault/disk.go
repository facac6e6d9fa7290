package fault

import (
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// diskPollInterval is how soon a delayed operation notices that its fault was cleared.
const diskPollInterval = 50 * time.Millisecond

// WrapFS returns a file system on which the injector's disk faults apply.
func (i *Injector) WrapFS(fs vfs.FS) vfs.FS { return &faultFS{fs, i} }

func (i *Injector) waitForDisk() {
	if i.current.Load().DiskDelay == 0 {
		return
	}
	for startTime := time.Now(); ; {
		remaining := i.current.Load().DiskDelay - time.Since(startTime)
		if remaining <= 0 {
			return
		}
		time.Sleep(min(remaining, diskPollInterval))
	}
}

// waitForSync blocks the thread in a system call, as a disk does. Concurrent calls overlap.
func (i *Injector) waitForSync() {
	if delay := i.current.Load().SyncDelay; delay > 0 {
		blockThread(delay)
	}
}

type faultFS struct {
	vfs.FS
	injector *Injector
}

func (f *faultFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &faultFile{file, f.injector}, nil
}

func (f *faultFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.Create(name, category))
}

func (f *faultFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	return f.wrapFile(f.FS.OpenReadWrite(name, category, options...))
}

func (f *faultFS) OpenDir(name string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &faultDirectory{directory, f.injector}, nil
}

func (f *faultFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.ReuseForWrite(oldName, newName, category))
}

func (f *faultFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if f.injector.current.Load().IsDiskFull {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}

func (f *faultFS) Unwrap() vfs.FS { return f.FS }

type faultDirectory struct {
	vfs.File
	injector *Injector
}

func (d *faultDirectory) Sync() error {
	d.injector.waitForSync()
	return d.File.Sync()
}

type faultFile struct {
	vfs.File
	injector *Injector
}

func (f *faultFile) Write(data []byte) (int, error) {
	if f.injector.current.Load().IsDiskFull {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(data)
}

// WriteAt is delayed because the write-ahead log writes with O_DSYNC and calls no Sync.
func (f *faultFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.injector.current.Load().IsDiskFull {
		return 0, syscall.ENOSPC
	}
	f.injector.waitForDisk()
	if f.injector.current.Load().SyncDelay > 0 && f.hasSynchronousWrites() {
		f.injector.waitForSync()
	}
	return f.File.WriteAt(data, offset)
}

// Truncate is not in vfs.File. A chain that cannot call it copies its active segment when it opens.
func (f *faultFile) Truncate(size int64) error { return unix.Ftruncate(int(f.Fd()), size) }

func (f *faultFile) hasSynchronousWrites() bool {
	flags, err := unix.FcntlInt(f.Fd(), unix.F_GETFL, 0)
	return err == nil && flags&unix.O_DSYNC != 0
}

func (f *faultFile) Sync() error {
	f.injector.waitForDisk()
	f.injector.waitForSync()
	return f.File.Sync()
}

func (f *faultFile) SyncData() error {
	f.injector.waitForDisk()
	f.injector.waitForSync()
	return f.File.SyncData()
}
