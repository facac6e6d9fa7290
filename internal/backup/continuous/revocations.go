package continuous

import (
	"cmp"
	"context"
	"slices"

	"github.com/nerova-freight/ledger/internal/company/revocation"
)

// Summary is what every restore takes from a repository, whatever its source.
type Summary struct {
	// Revocations merges all archived lists. A revocation is permanent, so it also applies to a restore of an earlier
	// time or of another timeline.
	Revocations revocation.List
	// LastGeneration is the highest generation of any object, or 0 if there is none.
	LastGeneration uint64
}

// ReadSummary lists the repository, and reads its newest objects.
func (r *Repository) ReadSummary(ctx context.Context) (Summary, error) {
	contents, err := r.ListContents(ctx)
	if err != nil {
		return Summary{}, err
	}
	return r.readSummary(ctx, contents)
}

func (r *Repository) readSummary(ctx context.Context, contents Contents) (summary Summary, _ error) {
	for _, history := range slices.Concat(contents.Timelines, listFragments(contents.unreachable)) {
		list, err := r.readLastRevocations(ctx, history)
		if err != nil {
			return summary, err
		}
		summary = Summary{summary.Revocations.Merge(list), max(summary.LastGeneration, history.end.getGeneration())}
	}
	return summary, nil
}

// listFragments returns each unbroken sequence among objects as a timeline without a base backup.
func listFragments(objects []logObject) (fragments []Timeline) {
	byEnd := map[point][]logObject{}
	slices.SortFunc(objects, func(a, b logObject) int { return cmp.Compare(a.start.index, b.start.index) })
	for _, object := range objects {
		byEnd[object.end] = append(byEnd[object.start], object)
		delete(byEnd, object.start)
	}
	for end, sequence := range byEnd {
		fragments = append(fragments, Timeline{end: end, objects: sequence})
	}
	return fragments
}

// readLastRevocations returns the list in the last intact object of timeline, or an empty one if there is none.
func (r *Repository) readLastRevocations(ctx context.Context, timeline Timeline) (revocation.List, error) {
	for objects, bases := timeline.objects, timeline.bases; len(objects)+len(bases) > 0; {
		var err error
		lastObject, lastBase := len(objects)-1, len(bases)-1
		if lastBase < 0 || lastObject >= 0 && objects[lastObject].end.index > bases[lastBase].point.index {
			var contents logContents
			if contents, err = r.readLogObject(ctx, objects[lastObject]); err == nil {
				return revocation.DecodeList(contents.revocations)
			}
			objects = objects[:lastObject]
		} else {
			var manifest *baseManifest
			if manifest, err = r.readManifest(ctx, bases[lastBase]); err == nil {
				return revocation.DecodeList(manifest.revocations)
			}
			bases = bases[:lastBase]
		}
		if ignoreCorruption(err) != nil {
			return revocation.List{}, err
		}
	}
	return revocation.List{}, nil
}
