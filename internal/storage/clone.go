package storage

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// Clone copies the closed storage in source to directory, and verifies the copy.
// It does not write to source.
func Clone(ctx context.Context, fs vfs.FS, source, directory string, options Options) error {
	from, to := layout{fs: fs, directory: source}, layout{fs: fs, directory: directory}
	name := currentName
	if isReady, _ := from.exists(readyName); isReady { // An Install was interrupted.
		name = readyName
	}
	if err := durable.CreateDirectory(fs, directory); err != nil {
		return err
	}
	exists, err := vfs.Clone(fs, fs, from.getPath(name), to.getPath(currentName), vfs.CloneSync)
	if err == nil && !exists {
		err = fmt.Errorf("%s holds no complete copy of a ledger", source)
	}
	if err != nil {
		return err
	}
	opened, err := openDirectory(to, currentName, options)
	if err != nil {
		return err
	}
	return errors.Join(opened.verifyState(ctx), verifyChain(ctx, opened.Private), verifyChain(ctx, opened.Shared),
		opened.Close(), durable.SyncDirectory(fs, directory))
}

// verifyState reads every row, so that every table's checksums are checked.
func (s *Storage) verifyState(ctx context.Context) error {
	rows := s.State.NewIterator(nil, nil)
	for rows.Next() && ctx.Err() == nil {
	}
	return errors.Join(wrapStateError(rows.Close()), ctx.Err())
}

// verifyChain verifies the local sealed segments and the last archived one.
func verifyChain(ctx context.Context, source *chain.Chain) error {
	sizes, err := source.ListLocalSegments()
	if err != nil {
		return err
	}
	end := source.GetDurableSegmentCount()
	firstLocal := slices.Min(append(slices.Collect(maps.Keys(sizes)), end))
	for number := max(firstLocal, 1) - 1; number < end; number++ {
		segment, err := source.GetSegment(number)
		if err != nil {
			return err
		}
		file, err := source.OpenSegment(ctx, segment)
		if err != nil {
			return err
		}
		if err := errors.Join(source.VerifySegment(chain.NewSegmentReader(ctx, file), segment), file.Close()); err != nil {
			return fmt.Errorf("segment %d: %w", number, err)
		}
	}
	return nil
}
