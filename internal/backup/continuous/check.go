package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

const (
	// Between two checks, the leader looks up the newest base backup in each probeInterval, and probedObjectCount of its
	// parts, of its segments of each chain and of the log objects after it.
	probeInterval     = 5 * time.Second
	probedObjectCount = 2
)

// findCompleteBase returns the requirements of the newest base backup of timeline, or zero ones if there is none or it
// lacks a file.
func (r *Repository) findCompleteBase(ctx context.Context, timeline Timeline) (requirements, error) {
	if len(timeline.bases) == 0 {
		return requirements{}, nil
	}
	required, err := r.readRequirements(ctx, timeline.bases[len(timeline.bases)-1])
	if err != nil {
		return requirements{}, ignoreCorruption(err)
	}
	if parts, err := r.listParts(ctx); err != nil || !parts.containsFiles(required.files...) {
		return requirements{}, err
	}
	return required, nil
}

// listLogNames returns the names of those of objects that a restore from base reads.
func listLogNames(objects []logObject, base baseBackup) (names []string) {
	for _, object := range objects {
		if object.end.index > base.point.index {
			names = append(names, object.getName())
		}
	}
	return names
}

// selectRandom takes time in proportion to count, since items can hold every segment of a ledger.
func selectRandom[T any](items []T, count int) (selected []T) {
	for isSelected := map[int]bool{}; len(selected) < min(count, len(items)); {
		if index := rand.N(len(items)); !isSelected[index] {
			isSelected[index], selected = true, append(selected, items[index])
		}
	}
	return selected
}

// listCorruptObjects reads a random sample of names, of up to about maxBytes.
func (r *Repository) listCorruptObjects(
	ctx context.Context, names []string, maxBytes int,
) (corruptNames []string, _ error) {
	for _, name := range selectRandom(names, len(names)) {
		data, err := r.objects.ReadObject(ctx, name)
		if ignoreCorruption(err) != nil {
			return nil, err
		} else if err != nil {
			corruptNames = append(corruptNames, name)
		}
		if maxBytes -= len(data); maxBytes <= 0 {
			break
		}
	}
	return corruptNames, nil
}

// probeRepository reports whether it has found an object missing that the last check has found present.
func (u *Uploader) probeRepository(ctx context.Context, state uploaderState) (isMissing bool) {
	ctx, cancel := archive.WithStallTimeout(ctx, requestTimeout)
	defer cancel()
	required := state.required
	if required.base.time.IsZero() {
		return false
	}
	names := slices.Concat([]string{required.base.getName()},
		selectRandom(listPartNames(required.files...), probedObjectCount),
		listLogNames(selectRandom(state.requiredLog, probedObjectCount), required.base))
	for _, name := range names {
		if errors.Is(u.Repository.objects.FindObject(ctx, name), chain.ErrNotArchived) {
			u.updateState(func(s *uploaderState) { s.gapTime = cmp.Or(s.gapTime, time.Now()) })
			return true
		}
	}
	for id, segments := range required.segments {
		for _, segment := range selectRandom(segments, probedObjectCount) {
			if !slices.Contains(state.missingSegments[id], segment) &&
				errors.Is(u.Repository.segments[id].FindSegment(ctx, segment), chain.ErrNotArchived) {
				return true
			}
		}
	}
	return false
}

// replaceMissingSegments uploads those of missing that this node has, and records the others. With shouldRepair, it
// has the node copy these from its peers, for a later call, and replaces a corrupt damaged copy.
func (u *Uploader) replaceMissingSegments(ctx context.Context, missing segmentLists, shouldRepair bool) {
	u.updateState(func(s *uploaderState) { s.missingSegments = missing })
	for _, id := range storage.ChainIDs {
		if len(missing[id]) == 0 {
			continue
		}
		// After an error, the status goes on to report the segments.
		_ = u.Source.UseStorage(ctx, func(ctx context.Context, opened *storage.Storage) error {
			source := opened.GetChain(id)
			localSizes, err := source.ListLocalSegments()
			missing[id] = slices.DeleteFunc(slices.Clone(missing[id]), func(segment chain.Segment) bool {
				if _, isLocal := localSizes[segment.Number]; isLocal {
					// The next probe repeats a failed upload.
					isArchived, _ := u.Repository.uploadSegment(ctx, id, source, segment, shouldRepair)
					return isArchived
				}
				return shouldRepair && source.CheckSegmentExists(ctx, segment.Number) == nil
			})
			return err
		})
	}
	u.updateState(func(s *uploaderState) { s.missingSegments = missing })
}

func (l segmentLists) getMissingError() error {
	for _, id := range storage.ChainIDs {
		if len(l[id]) > 0 {
			return fmt.Errorf("the archive lacks %d of the %s chain's segments, such as segment %d, so a restore needs "+
				"--accept-lost-segments", len(l[id]), id, l[id][0].Number)
		}
	}
	return nil
}
