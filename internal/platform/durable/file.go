package durable

import (
	"bufio"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/atomicfile"
)

// TemporarySuffix ends the name of a file that WriteFile has not finished.
const TemporarySuffix = ".tmp"

const writeBufferBytes = 256 << 10

// Rename renames within one directory and syncs that directory.
func Rename(fs vfs.FS, oldPath, newPath string) error {
	if err := fs.Rename(oldPath, newPath); err != nil {
		return err
	}
	return SyncDirectory(fs, fs.PathDir(newPath))
}

// CreateFile replaces the file at path with an empty one that supports WriteAt, unlike the result of fs.Create.
func CreateFile(fs vfs.FS, path string) (vfs.File, error) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		err = file.Close()
	}
	if err != nil {
		return nil, err
	}
	return fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
}

// WriteFile atomically replaces the file at path with what write produces. If
// write fails, the file is unchanged. Calls for one path must not overlap.
func WriteFile(fs vfs.FS, path string, write func(io.Writer) error) error {
	file, err := CreatePendingFile(fs, path+TemporarySuffix)
	if err != nil {
		return err
	}
	if err := write(file); err != nil {
		return errors.Join(err, file.Abort())
	}
	if err := file.Commit(path); err != nil {
		return err
	}
	return SyncDirectory(fs, fs.PathDir(path))
}

// WriteBytes is WriteFile for data that is in memory.
func WriteBytes(fs vfs.FS, path string, data []byte) error {
	return WriteFile(fs, path, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}

// RewriteFile makes the file at path durable as it reads, even if an earlier sync of it has failed. Linux then keeps
// the unwritten pages readable but marks them clean, so that only another write stores them. An unreadable page is
// not cached, and is skipped.
func RewriteFile(fs vfs.FS, path string) error {
	info, err := fs.Stat(path)
	if err != nil {
		return err
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	page := make([]byte, pageBytes)
	for offset := int64(0); offset < info.Size() && err == nil; offset += pageBytes {
		if count, _ := file.ReadAt(page, offset); count > 0 {
			_, err = file.WriteAt(page[:count], offset)
		}
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// PendingFile is a buffered file that gets its final name only once it is complete.
type PendingFile struct {
	*bufio.Writer
	fs            vfs.FS
	file          vfs.File
	temporaryPath string
}

// CreatePendingFile creates a file at temporaryPath. The caller calls Commit or Abort.
func CreatePendingFile(fs vfs.FS, temporaryPath string) (*PendingFile, error) {
	file, err := CreateFile(fs, temporaryPath)
	if err != nil {
		return nil, err
	}
	writer := bufio.NewWriterSize(&writebackWriter{file: file}, writeBufferBytes)
	return &PendingFile{Writer: writer, fs: fs, file: file, temporaryPath: temporaryPath}, nil
}

// Commit syncs the file and renames it to path, or removes it if either fails. The new name is
// durable once the caller has synced the directory.
func (f *PendingFile) Commit(path string) error {
	return atomicfile.Commit(f.fs, f.file, f.Flush(), f.temporaryPath, path)
}

// Abort removes the file.
func (f *PendingFile) Abort() error {
	return errors.Join(f.file.Close(), f.fs.Remove(f.temporaryPath))
}

// writebackWriter starts writeback as it goes, so that the final sync does not
// queue the whole file ahead of other writers' syncs.
type writebackWriter struct {
	file   vfs.File
	offset int64
}

func (w *writebackWriter) Write(data []byte) (int, error) {
	// Unlike Write, WriteAt may not modify data.
	count, err := w.file.WriteAt(data, w.offset)
	StartWriteback(w.file, w.offset, int64(count))
	w.offset += int64(count)
	return count, err
}
