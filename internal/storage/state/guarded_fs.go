package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// A table of pebbleFormat ends with its format version, a little-endian u32, and 8 magic bytes.
const (
	tableFormatVersion = 4
	tableTrailerBytes  = 12
)

// guardedFS closes two gaps in Pebble's handling of power loss and corruption.
type guardedFS struct {
	vfs.FS
}

// Create syncs the directory before it creates a marker file. Pebble creates a manifest and the
// marker that names it under one directory sync, so a power loss could keep only the marker.
func (f guardedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(f.PathBase(path), "marker.") {
		if err := durable.SyncDirectory(f.FS, f.PathDir(path)); err != nil {
			return nil, err
		}
	}
	return f.FS.Create(path, category)
}

// Open checks the format version of a table. No checksum covers it, and Pebble panics if a flipped
// bit turns it into a columnar format.
func (f guardedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, ".sst") {
		return file, err
	}
	if err := checkTableVersion(file); err != nil {
		return nil, errors.Join(fmt.Errorf("table %s: %w", path, err), file.Close())
	}
	return file, nil
}

func (f guardedFS) Unwrap() vfs.FS { return f.FS }

func checkTableVersion(table vfs.File) error {
	info, err := table.Stat()
	if err != nil {
		return err
	}
	var trailer [tableTrailerBytes]byte
	if info.Size() >= tableTrailerBytes {
		if _, err := table.ReadAt(trailer[:], info.Size()-tableTrailerBytes); err != nil {
			return err
		}
	}
	if version := binary.LittleEndian.Uint32(trailer[:]); version != tableFormatVersion {
		return fmt.Errorf("%w: format version is %d, expected %d", ErrDamaged, version, tableFormatVersion)
	}
	return nil
}
