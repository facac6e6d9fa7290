package durable

import (
	"bufio"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TemporarySuffix ends the name of a file that WriteFile has not finished.
const TemporarySuffix = ".tmp"

const writeBufferBytes = 1 << 20

// Rename renames within one directory and syncs that directory.
func Rename(fs vfs.FS, oldPath, newPath string) error {
	if err := fs.Rename(oldPath, newPath); err != nil {
		return err
	}
	return SyncDirectory(fs, fs.PathDir(newPath))
}

// WriteFile atomically replaces the file at path with what write produces. If
// write fails, the file is unchanged. Calls for one path must not overlap.
func WriteFile(fs vfs.FS, path string, write func(io.Writer) error) error {
	temporaryPath := path + TemporarySuffix
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := bufio.NewWriterSize(&writebackWriter{file: file}, writeBufferBytes)
	if err = write(writer); err == nil {
		err = writer.Flush()
	}
	if err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, fs.Remove(temporaryPath))
	}
	return Rename(fs, temporaryPath, path)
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
	startWriteback(w.file, w.offset, int64(count))
	w.offset += int64(count)
	return count, err
}
