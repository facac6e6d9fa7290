package companylog

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// CheckNotBootstrapped returns ErrAlreadyBootstrapped if Bootstrap would. It creates no directory.
func CheckNotBootstrapped(fileSystem vfs.FS, directory string) error {
	if _, err := fileSystem.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	log, err := store{fileSystem, directory}.openEmptyLog()
	if err != nil {
		return err
	}
	return log.Close()
}

// openEmptyLog returns ErrAlreadyBootstrapped unless the directory has never held a log.
func (s store) openEmptyLog() (*wal.Log, error) {
	log, err := s.openLog(wal.Options{})
	if err != nil {
		return nil, err
	}
	if log.GetHardState() != nil || s.hasRetiredLog() {
		return nil, errors.Join(fmt.Errorf("bootstrap %s: %w", s.directory, ErrAlreadyBootstrapped), log.Close())
	}
	return log, nil
}
