package damage

import (
	"cmp"
	"errors"
	"io"
)

// diskSectorBytes is the unit in which a disk becomes unreadable.
const diskSectorBytes = 4 << 10

// SalvagingReader reads what is left of a file. It returns zeros for unreadable sectors and beyond the end of the
// file, so the caller must check what it reads.
type SalvagingReader struct {
	File io.ReaderAt
	// SectorBytes is the unit in which File becomes unreadable. Zero selects that of a disk.
	SectorBytes int64
}

// ReadAt implements io.ReaderAt. It fails only for an error that is no damage.
func (r SalvagingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	err := ReadAt(r.File, buffer, offset)
	if errors.Is(err, ErrDamaged) {
		err = r.readSectors(buffer, offset)
	}
	if err != nil {
		return 0, err
	}
	return len(buffer), nil
}

func (r SalvagingReader) readSectors(buffer []byte, offset int64) error {
	sectorBytes := cmp.Or(r.SectorBytes, diskSectorBytes)
	for len(buffer) > 0 {
		sector := buffer[:min(len(buffer), int(sectorBytes-offset%sectorBytes))]
		clear(sector)
		if err := ReadAt(r.File, sector, offset); err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
		buffer, offset = buffer[len(sector):], offset+int64(len(sector))
	}
	return nil
}
