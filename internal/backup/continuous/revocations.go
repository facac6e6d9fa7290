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
	// RevocationsErr, unless nil, is why the newest list of some timeline is unreadable. Revocations has an older one.
	RevocationsErr error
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
		if err := r.addLastRevocations(ctx, history, &summary); err != nil {
			return summary, err
		}
		summary.LastGeneration = max(summary.LastGeneration, history.end.getGeneration())
	}
	return summary, nil
}

// listFragments returns each unbroken sequence among objects as a timeline without a base backup.
func listFragments(objects []logObject) (fragments []Timeline) {
	byEnd := map[point][]logObject{}
	slices.SortFunc(objects, compareLogObjects)
	for _, object := range objects {
		sequence := append(byEnd[object.start], object)
		delete(byEnd, object.start)
		byEnd[object.end] = sequence
	}
	for end, sequence := range byEnd {
		fragments = append(fragments, Timeline{end: end, objects: sequence})
	}
	return fragments
}

// addLastRevocations merges the list in the last intact object of timeline into summary.
func (r *Repository) addLastRevocations(ctx context.Context, timeline Timeline, summary *Summary) error {
	objects, bases := slices.Concat(timeline.objects, timeline.markers), timeline.bases
	slices.SortFunc(objects, func(a, b logObject) int { return cmp.Compare(a.end.index, b.end.index) })
	var firstErr error
	for len(objects)+len(bases) > 0 {
		var index uint64
		var encoded []byte
		var err error
		lastObject, lastBase := len(objects)-1, len(bases)-1
		if lastBase < 0 || lastObject >= 0 && objects[lastObject].end.index > bases[lastBase].point.index {
			var contents logContents
			contents, err = r.readLogObject(ctx, objects[lastObject])
			index, encoded, objects = objects[lastObject].end.index, contents.revocations, objects[:lastObject]
		} else {
			var manifest *baseManifest
			if manifest, err = r.readManifest(ctx, bases[lastBase]); err == nil {
				encoded = manifest.revocations
			}
			index, bases = bases[lastBase].point.index, bases[:lastBase]
		}
		if err == nil {
			list, err := revocation.DecodeList(encoded)
			if summary.Revocations = summary.Revocations.Merge(list); err != nil || index == timeline.end.index {
				return err
			}
			break
		} else if ignoreCorruption(err) != nil {
			return err
		}
		firstErr = cmp.Or(firstErr, err)
	}
	summary.RevocationsErr = cmp.Or(summary.RevocationsErr, firstErr)
	return nil
}
