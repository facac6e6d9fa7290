package continuous

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/ledger"
)

// The object of a succession is empty. Its name holds the generation and the point.
const successionNameFormat = successionDirectory + "/%016x-%016x-%016x.succession"

// succession states that a timeline had ended at predecessorEnd before the first base backup of a restore. If that
// timeline still ends there, the two do not overlap, whatever the clocks say, and also in a copy of the archive.
type succession struct {
	// generation is that of the lineage which the restore has opened.
	generation     uint64
	predecessorEnd point
	// storeTime is the store's clock at the upload. Only a listing sets it.
	storeTime time.Time
}

func (s succession) getName() string {
	return fmt.Sprintf(successionNameFormat, s.generation, s.predecessorEnd.index, s.predecessorEnd.tag)
}

func parseSuccessionName(info archive.ObjectInfo) (parsed succession, isValid bool) {
	end := &parsed.predecessorEnd
	_, err := fmt.Sscanf(info.Name, successionNameFormat, &parsed.generation, &end.index, &end.tag)
	parsed.storeTime = info.ModificationTime
	return parsed, err == nil && parsed.getName() == info.Name
}

func (a ancestry) hasRestore(generation uint64) bool {
	return slices.ContainsFunc(a.lineages,
		func(lineage ledger.Lineage) bool { return lineage.IsRestore && lineage.Generation == generation })
}

// storeSuccessions precedes a base backup with the ancestry own. It stores one for each of timelines, if own is of a
// restore that none of them has.
func (r *Repository) storeSuccessions(ctx context.Context, own ancestry, timelines []Timeline) error {
	// A numbered generation can be that of several restores.
	restore := own.listRestoresMissingIn(ancestry{}).GetLast()
	if restore.IsNumbered() ||
		slices.ContainsFunc(timelines, func(t Timeline) bool { return t.hasRestore(restore.Generation) }) {
		return nil
	}
	for _, t := range timelines {
		name := succession{generation: restore.Generation, predecessorEnd: t.end}.getName()
		if err := r.writeObject(ctx, name, nil); err != nil {
			return err
		}
	}
	return nil
}

// succeeds reports whether a succession shows that other had ended before the first base backup of a restore of t.
func (t Timeline) succeeds(other Timeline) bool {
	return slices.ContainsFunc(other.successions, func(listed succession) bool {
		return t.hasRestore(listed.generation) && !other.hasRestore(listed.generation)
	})
}
