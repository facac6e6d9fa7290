package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// FormatVersion is the version of the data directories that this program writes.
const FormatVersion = uint64(1 + len(migrations))

// format is the contents of the format file, whose layout is the same in every version:
//
//	uvarint version, the identity, then the little-endian XXH64 of both
type format struct {
	version uint64
	// owner is zero until the first call of BindIdentity.
	owner identity.Identity
}

const formatChecksumBytes = 8

// readFormat returns version 1 if the file is missing or damaged. That is safe, because migrations can be repeated,
// and the state and the chains check their own versions and owner too.
func (l layout) readFormat() (format, error) {
	file, err := l.fs.Open(l.getPath(formatName))
	var data []byte
	if err == nil {
		data, err = io.ReadAll(file)
		err = errors.Join(err, file.Close())
	}
	if err != nil && !errors.Is(damage.ClassifyReadError(err), ErrDamaged) {
		return format{}, err
	}
	end := len(data) - formatChecksumBytes
	if end < 0 || xxhash.Sum64(data[:end]) != binary.LittleEndian.Uint64(data[end:]) {
		return format{version: 1}, nil
	}
	reader := codec.NewReader(data[:end])
	return format{version: reader.ReadUint(), owner: identity.Read(reader)}, reader.Err()
}

func (l layout) writeFormat(written format) error {
	data := written.owner.Append(codec.AppendUint(nil, written.version))
	return durable.WriteBytes(l.fs, l.getPath(formatName), binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data)))
}

// checkFormat returns the directory's format, unless it is newer or has another owner. A zero owner matches any.
func (l layout) checkFormat(owner identity.Identity) (format, error) {
	stored, err := l.readFormat()
	if err != nil {
		return stored, err
	}
	if stored.version < 1 || stored.version > FormatVersion {
		return stored, fmt.Errorf("%s has format version %d, and this program reads 1 to %d: run a newer release",
			l.directory, stored.version, FormatVersion)
	}
	if stored.owner.Company == "" || owner.Company == "" {
		return stored, nil
	}
	if err := owner.Check(stored.owner); err != nil {
		return stored, fmt.Errorf("%s holds the ledger of another owner: %w", l.directory, err)
	}
	return stored, nil
}

// BindIdentity records the owner of the storage in directory, once the caller has checked its contents. Open then
// refuses any other owner before it changes a file.
func BindIdentity(fs vfs.FS, directory string, owner identity.Identity) error {
	paths := layout{fs: fs, directory: directory}
	stored, err := paths.checkFormat(owner.WithRestoreID(0))
	if err != nil || stored.owner == owner {
		return err
	}
	return paths.writeFormat(format{version: stored.version, owner: owner})
}
