package archive

import (
	"context"
	"errors"
	"math/rand/v2"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nerova-freight/ledger/internal/storage/damage"
)

const (
	// A read of more than downloadPartBytes is divided into parts, of which maxParallelPartCount are requested at once.
	// They fill the caller's buffer, so they need no memory of their own. See journal/object-store.md.
	downloadPartBytes    = 2 << 20
	maxParallelPartCount = 8

	// maxReadAttemptCount allows for each node of a large company replacing an object once while it is read.
	maxReadAttemptCount = 8

	// controlObjectCount is how many other objects readObjectRange tries, because some of those can be unreadable too.
	controlObjectCount = 3
	// They are among the first maxListedControlCount, so that a failing read adds one short listing.
	maxListedControlCount = 64
)

// restartIfReplaced repeats read, which must begin with Store.GetVersion, while its object is replaced meanwhile.
func restartIfReplaced(read func() error) error {
	for count := 1; ; count++ {
		if err := read(); !errors.Is(err, ErrObjectReplaced) || count == maxReadAttemptCount {
			return err
		}
	}
}

// readObjectRange is Store.ReadRange for a segment or an object of WriteObject. A store that verifies checksums
// withholds the body of a corrupt object, which looks like a broken connection. That counts as damage only if it
// happens both before and after the store has served another object.
func (a *Archive) readObjectRange(
	ctx context.Context, key string, version ObjectVersion, buffer []byte, offset int64,
) error {
	err := a.readParts(ctx, key, version, buffer, offset)
	if !errors.Is(err, errInterruptedBody) || !a.canReadAnotherObject(ctx, key, buffer) {
		return err
	}
	if err = a.readParts(ctx, key, version, buffer, offset); errors.Is(err, errInterruptedBody) && ctx.Err() == nil {
		return damage.Errorf("%w, although the store serves other objects", err)
	}
	return err
}

// readParts returns the first failure.
func (a *Archive) readParts(ctx context.Context, key string, version ObjectVersion, buffer []byte, offset int64) error {
	// Rounding to the nearest count spares a request for the few bytes that encryption adds to a round size.
	partCount := (len(buffer) + downloadPartBytes/2) / downloadPartBytes
	if partCount <= 1 {
		return a.store.ReadRange(ctx, key, version, buffer, offset)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelPartCount)
	for index := range partCount {
		start, end := len(buffer)*index/partCount, len(buffer)*(index+1)/partCount
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return a.store.ReadRange(ctx, key, version, buffer[start:end], offset+int64(start))
		})
	}
	return group.Wait()
}

// canReadAnotherObject overwrites buffer. It samples the company's directory, since key can be alone in a.prefix.
func (a *Archive) canReadAnotherObject(ctx context.Context, key string, buffer []byte) bool {
	directory := path.Dir(a.prefix)
	objects, err := a.store.List(ctx, KeyRange{Directory: directory, MaxCount: maxListedControlCount})
	objects = slices.DeleteFunc(objects, func(object ObjectInfo) bool { return path.Join(directory, object.Name) == key })
	rand.Shuffle(len(objects), func(i, j int) { objects[i], objects[j] = objects[j], objects[i] })
	isReadable := func(object ObjectInfo) bool {
		otherKey := path.Join(directory, object.Name)
		version, err := a.store.GetVersion(ctx, otherKey)
		length := min(int64(len(buffer)), version.Size, downloadPartBytes)
		return err == nil && length > 0 && a.store.ReadRange(ctx, otherKey, version, buffer[:length], 0) == nil
	}
	return err == nil && slices.ContainsFunc(objects[:min(len(objects), controlObjectCount)], isReadable)
}
