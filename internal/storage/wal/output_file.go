package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// outputFile is a file whose writes are durable when they return.
type outputFile struct {
	// file is nil unless it is open.
	file          vfs.File
	isSynchronous bool
	// fileNumber is set for a segment.
	fileNumber uint64
}

func (f *outputFile) openFile(fileSystem vfs.FS, path string) error {
	if err := f.closeFile(); err != nil {
		return err
	}
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	f.file, f.isSynchronous = file, enableSynchronousWrites(file)
	return nil
}

func (f *outputFile) writeDurably(buffer []byte, offset int64) error {
	if _, err := f.file.WriteAt(buffer, offset); err != nil || f.isSynchronous {
		return err
	}
	return f.file.SyncData()
}

func (f *outputFile) closeFile() error {
	file := f.file
	if file == nil {
		return nil
	}
	f.file = nil
	return file.Close()
}
