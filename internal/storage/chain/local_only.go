package chain

import (
	"context"
	"errors"
)

// ErrNeedsArchive is returned under ForbidArchiveAccess by a read that would send a request to the archive.
var ErrNeedsArchive = errors.New("the read needs the archive")

// ErrArchiveUnavailable is wrapped by a read whose request to the archive has failed.
var ErrArchiveUnavailable = errors.New("the archive cannot be read")

type forbidsArchiveKey struct{}

// ForbidArchiveAccess returns a context for the reads of a goroutine that must not wait for the archive.
func ForbidArchiveAccess(ctx context.Context) context.Context {
	return context.WithValue(ctx, forbidsArchiveKey{}, true)
}

// CheckArchiveAccess returns ErrNeedsArchive under ForbidArchiveAccess, and otherwise ctx.Err().
func CheckArchiveAccess(ctx context.Context) error {
	if ctx.Value(forbidsArchiveKey{}) != nil {
		return ErrNeedsArchive
	}
	return ctx.Err()
}
