// Package damage tells missing or corrupt data from other storage errors. Only damage starts a repair. A full
// disk, a missing permission, a limit of the process or a newer format is never damage.
package damage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"
)

// ErrDamaged means that stored bytes are missing, unreadable or fail their checks.
var ErrDamaged = errors.New("stored data is damaged")

// errStructureNeedsCleaning is Linux's EUCLEAN, with which ext4 and XFS report corrupt metadata.
const errStructureNeedsCleaning = syscall.Errno(117)

// readErrors are the results of reading a file that is missing, truncated or on an unreadable sector.
var readErrors = []error{
	fs.ErrNotExist, io.EOF, io.ErrUnexpectedEOF, syscall.EIO, syscall.EBADMSG, errStructureNeedsCleaning,
}

// Errorf returns an error that wraps ErrDamaged.
func Errorf(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrDamaged, fmt.Errorf(format, arguments...))
}

// ClassifyReadError wraps err in ErrDamaged if it shows that a local file, which must exist, is damaged.
func ClassifyReadError(err error) error {
	isDamage := slices.ContainsFunc(readErrors, func(target error) bool { return errors.Is(err, target) })
	if !isDamage || errors.Is(err, ErrDamaged) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// ReadAt fills buffer from offset of file, or returns a classified error.
func ReadAt(file io.ReaderAt, buffer []byte, offset int64) error {
	if count, err := file.ReadAt(buffer, offset); count < len(buffer) {
		return ClassifyReadError(fmt.Errorf("read %d bytes at offset %d: %w", len(buffer), offset, err))
	}
	return nil
}
