package continuous

import (
	"context"
	"slices"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// segmentLists holds sealed segments, by storage.ChainID.
type segmentLists [len(storage.ChainIDs)][]chain.Segment

// requirements lists the objects that a restore from base needs, apart from the log after it. The check, the status and
// pruning all take them from here.
type requirements struct {
	base     baseBackup
	files    []storedFile
	segments segmentLists
}

func (r *Repository) listRequirements(base baseBackup, manifest *baseManifest) requirements {
	required := requirements{base: base, files: r.listFiles(manifest)}
	for id, sealed := range manifest.inventory.Segments {
		for _, segment := range sealed {
			required.segments[id] = append(required.segments[id], segment.Segment)
		}
	}
	return required
}

func (r *Repository) readRequirements(ctx context.Context, base baseBackup) (requirements, error) {
	manifest, err := r.readManifest(ctx, base)
	if err != nil {
		return requirements{}, err
	}
	return r.listRequirements(base, manifest), nil
}

func (q requirements) getFileBytes() (byteCount int64) {
	for _, file := range q.files {
		byteCount += file.size
	}
	return byteCount
}

// omitsAnyOf reports whether a restore from q.base does without one of segments, which it then rebuilds from the log.
func (q requirements) omitsAnyOf(segments segmentLists) bool {
	for id := range segments {
		isOmitted := func(segment chain.Segment) bool { return segment.Number >= uint64(len(q.segments[id])) }
		if slices.ContainsFunc(segments[id], isOmitted) {
			return true
		}
	}
	return false
}

// listSegmentsAfter returns the segments of q that earlier omits.
func (q requirements) listSegmentsAfter(earlier requirements) (later segmentLists) {
	for id, segments := range q.segments {
		later[id] = segments[min(len(earlier.segments[id]), len(segments)):]
	}
	return later
}

// selectCheckedSegments returns the segments of q for the next check: those of cursors, and those that were missing.
func (q requirements) selectCheckedSegments(
	cursors *[len(storage.ChainIDs)]chain.ArchiveCursor, missing segmentLists,
) (selected segmentLists) {
	for id, segments := range q.segments {
		numbers := cursors[id].SelectNumbers(uint64(len(segments)))
		for _, segment := range missing[id] {
			if segment.Number < uint64(len(segments)) {
				numbers = append(numbers, segment.Number)
			}
		}
		slices.Sort(numbers)
		for _, number := range slices.Compact(numbers) {
			selected[id] = append(selected[id], segments[number])
		}
	}
	return selected
}

func (r *Repository) listMissingSegments(ctx context.Context, lists segmentLists) (missing segmentLists, err error) {
	for id, segments := range lists {
		if err == nil {
			missing[id], err = r.segments[id].ListMissingSegments(ctx, segments)
		}
	}
	return missing, err
}

// lacksRebuildableSegment reports whether the archive lacks a segment of required that a restore from earlier
// would rebuild.
func (r *Repository) lacksRebuildableSegment(ctx context.Context, required, earlier requirements) (bool, error) {
	missing, err := r.listMissingSegments(ctx, required.listSegmentsAfter(earlier))
	return earlier.omitsAnyOf(missing), err
}
