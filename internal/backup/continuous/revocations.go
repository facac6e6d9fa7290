package continuous

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/nerova-freight/ledger/internal/company/revocation"
)

// readRevocations merges the newest list of each timeline. A revocation is permanent, so it also applies to a restore
// of an earlier time or of another timeline.
func (r *Repository) readRevocations(ctx context.Context, timelines []Timeline) (merged revocation.List, _ error) {
	for _, timeline := range timelines {
		var list revocation.List
		data, err := r.readLastRevocations(ctx, timeline)
		if len(data) > 0 {
			err = json.Unmarshal(data, &list)
		}
		if err != nil {
			return merged, err
		}
		merged = merged.Merge(list)
	}
	return merged, nil
}

// readLastRevocations returns the encoded list in the last intact object of timeline, or nil if there is none.
func (r *Repository) readLastRevocations(ctx context.Context, timeline Timeline) ([]byte, error) {
	edges := slices.SortedFunc(maps.Values(timeline.nextEdges), func(a, b edge) int {
		return cmp.Compare(b.object.end.index, a.object.end.index)
	})
	bases := slices.Clone(timeline.bases)
	slices.Reverse(bases)
	for len(bases) > 0 {
		var err error
		if len(edges) > 0 && edges[0].object.end.index > bases[0].point.index {
			var contents logContents
			if contents, err = r.readLogObject(ctx, edges[0].object); err == nil {
				return contents.revocations, nil
			}
			edges = edges[1:]
		} else {
			var manifest *baseManifest
			if manifest, err = r.readManifest(ctx, bases[0]); err == nil {
				return manifest.revocations, nil
			}
			bases = bases[1:]
		}
		if ignoreCorruption(err) != nil {
			return nil, err
		}
	}
	return nil, nil
}
