package archive

import (
	"context"
	"errors"
	"math/rand/v2"
	"path"
	"slices"

	"github.com/nerova-freight/ledger/internal/storage/damage"
)

const (
	// controlObjectCount is how many other objects readObjectRange tries, because some of those can be unreadable too.
	controlObjectCount = 3
	// They are among the first maxListedControlCount, so that a failing read adds one short listing.
	maxListedControlCount = 64
)

// readObjectRange is Store.ReadRange for a segment or an object of WriteObject. A store that verifies checksums
// withholds the body of a corrupt object, which looks like a broken connection. That counts as damage only if it
// happens both before and after the store has served another object.
func (a *Archive) readObjectRange(ctx context.Context, key string, buffer []byte, offset int64) error {
	err := a.store.ReadRange(ctx, key, buffer, offset)
	if !errors.Is(err, errInterruptedBody) || !a.canReadAnotherObject(ctx, key, buffer) {
		return err
	}
	if err = a.store.ReadRange(ctx, key, buffer, offset); errors.Is(err, errInterruptedBody) && ctx.Err() == nil {
		return damage.Errorf("%w, although the store serves other objects", err)
	}
	return err
}

// canReadAnotherObject overwrites buffer. It samples the company's directory, since key can be alone in a.prefix.
func (a *Archive) canReadAnotherObject(ctx context.Context, key string, buffer []byte) bool {
	directory := path.Dir(a.prefix)
	objects, err := a.store.List(ctx, KeyRange{Directory: directory, MaxCount: maxListedControlCount})
	objects = slices.DeleteFunc(objects, func(object ObjectInfo) bool { return path.Join(directory, object.Name) == key })
	rand.Shuffle(len(objects), func(i, j int) { objects[i], objects[j] = objects[j], objects[i] })
	isReadable := func(object ObjectInfo) bool {
		otherKey := path.Join(directory, object.Name)
		size, err := a.store.GetSize(ctx, otherKey)
		return err == nil && size > 0 && a.store.ReadRange(ctx, otherKey, buffer[:min(int64(len(buffer)), size)], 0) == nil
	}
	return err == nil && slices.ContainsFunc(objects[:min(len(objects), controlObjectCount)], isReadable)
}
