package legacy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// A table of pebbleFormat ends with its format version, a little-endian u32, and 8 magic bytes.
const (
	tableFormatVersion = 4
	tableTrailerBytes  = 12
)

// tableCheckFS closes a gap in Pebble's detection of corruption.
type tableCheckFS struct {
	vfs.FS
}

// Open checks the format version of a table. No checksum covers it, and Pebble panics if a flipped
// bit turns it into a columnar format.
func (f tableCheckFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, ".sst") {
		return file, err
	}
	if err := checkTableVersion(file); err != nil {
		return nil, errors.Join(fmt.Errorf("table %s: %w", path, err), file.Close())
	}
	return file, nil
}

func (f tableCheckFS) Unwrap() vfs.FS { return f.FS }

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
		return damage.Errorf("format version is %d, expected %d", version, tableFormatVersion)
	}
	return nil
}
