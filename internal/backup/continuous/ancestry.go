package continuous

import (
	"context"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// initialPrivateSize is the number of private entries of an empty ledger.
	initialPrivateSize = 2
	// joinLineageSize is that of the lineage which a bootstrap from a snapshot opens: its opening and a weave entry.
	joinLineageSize = 2
)

// ancestry describes the private chain in a timeline's newest intact base backup. It is zero if there is none.
type ancestry struct {
	lineages    ledger.Lineages
	privateSize uint64
}

func newAncestry(flushed *storage.Manifest) ancestry {
	return ancestry{replica.GetFlushedLineages(flushed), flushed.Marks[storage.PrivateChain].GetSize()}
}

func readFlushedAncestry(opened *storage.Storage) (ancestry, error) {
	snapshot, err := opened.CreateSnapshot()
	if err != nil {
		return ancestry{}, err
	}
	defer snapshot.Close()
	return newAncestry(snapshot.Manifest), nil
}

func (r *Repository) readAncestry(ctx context.Context, bases []baseBackup) (ancestry, error) {
	for _, base := range slices.Backward(bases) {
		if manifest, err := r.readManifest(ctx, base); err == nil {
			return newAncestry(manifest.inventory.Manifest), nil
		} else if ignoreCorruption(err) != nil {
			return ancestry{}, err
		}
	}
	return ancestry{}, nil
}

// getInitialSize returns the number of private entries that the bootstrap has written, and the lineages after those.
// Every bootstrap from the same snapshot writes the same entries, so they identify no ledger.
func (a ancestry) getInitialSize() (size uint64, later ledger.Lineages) {
	later = a.lineages[min(1, len(a.lineages)):]
	if len(later) > 0 && later[0].Start <= initialPrivateSize && replica.IsUndatedLineage(later[0]) {
		size = later[0].Start + joinLineageSize
		if a.privateSize <= size || len(later) > 1 && later[1].Start <= size {
			return size, later[1:]
		}
	}
	return initialPrivateSize, later
}

// isIdentified reports whether a shows which ledger it is of.
func (a ancestry) isIdentified() bool {
	initialSize, _ := a.getInitialSize()
	return a.privateSize > initialSize
}

// getOrigin returns the lineage that was opened on the empty ledger, which every copy and restore of it has. It is zero
// for a ledger that is older than lineages, and thus than every continuous backup.
func (a ancestry) getOrigin() ledger.Lineage {
	if initialSize, later := a.getInitialSize(); len(later) > 0 && later[0].Start <= initialSize {
		return later[0]
	}
	return ledger.Lineage{}
}

func (a ancestry) hasAllEntriesOf(other ancestry) bool {
	return other.privateSize == 0 || a.privateSize >= other.privateSize &&
		a.lineages.FindByIndex(other.privateSize-1).Generation == other.lineages.GetLast().Generation
}

// listRestoresMissingIn returns the lineages that a restore has opened in a, and that other lacks.
func (a ancestry) listRestoresMissingIn(other ancestry) ledger.Lineages {
	return slices.DeleteFunc(slices.Clone(a.lineages), func(lineage ledger.Lineage) bool {
		return !lineage.IsRestore || other.lineages.FindByIndex(lineage.Start) == lineage
	})
}

// isDescendantOf reports whether a has all entries of other, and no restore lies between them.
func (a ancestry) isDescendantOf(other ancestry) bool {
	return a.hasAllEntriesOf(other) && (other.privateSize == 0 || len(a.listRestoresMissingIn(other)) == 0)
}

// canSupersede reports whether t can replace other as the default, and expire it. A ledger that has started empty after
// that of other, as at a second bootstrap, holds none of its writes.
func (t Timeline) canSupersede(other Timeline) bool {
	switch origin, otherOrigin := t.getOrigin(), other.getOrigin(); {
	case !t.isIdentified():
		return false
	case origin == otherOrigin:
		return true
	case origin.Generation == 0:
		return t.end.getGeneration() >= other.end.getGeneration()
	case !other.isIdentified():
		return !origin.IsRestore && !replica.GetOpeningTime(origin).After(other.End)
	default:
		// The ledgers are unrelated. An operator must have returned to that of t, and no evidence may show it as the later.
		wasRestoredLater := slices.ContainsFunc(t.lineages,
			func(lineage ledger.Lineage) bool {
				return lineage.IsRestore && lineage.Generation > otherOrigin.Generation
			})
		return wasRestoredLater && t.end.getGeneration() >= other.end.getGeneration() &&
			(otherOrigin.IsRestore || !origin.IsRestore) && origin.Generation < otherOrigin.Generation &&
			!t.originStoreTime.After(other.originStoreTime)
	}
}

// followsGapAfter reports whether t continues the log of other, after entries that the archive lacks.
func (t Timeline) followsGapAfter(other Timeline) bool {
	return t.end.getGeneration() == other.end.getGeneration() && t.bases[0].point.index > other.end.index &&
		(t.privateSize == 0 || t.isDescendantOf(other.ancestry))
}

// supersedes reports whether the company has gone on from other to t. Lineages, log positions and successions decide
// that. A clock can only make it ambiguous, except between restores of which the later has no higher generation. A
// succession has no time, so it counts only if the store had received t within target.
func (t Timeline) supersedes(other Timeline, target Target) bool {
	switch {
	case !t.canSupersede(other):
		return false
	case t.passesCorruptObjectAfter(other):
		return true
	case len(t.listRestoresMissingIn(other.ancestry)) == 0:
		return t.followsGapAfter(other)
	case other.succeeds(t):
		return false
	case t.succeeds(other) && t.end.getGeneration() >= other.end.getGeneration() && target.includesTime(t.firstStoreTime):
		return true
	case other.privateSize > 0 && len(other.listRestoresMissingIn(t.ancestry)) == 0:
		return t.startsAfter(other)
	case t.lastStoreTime.Before(other.firstStoreTime) && !t.succeeds(other):
		return false
	case t.end.getGeneration() < other.end.getGeneration():
		// The restore did not know of other. Pruning advances t.Start, so the time of the restore itself must be later.
		return t.Start.After(other.End) && t.isRestoredAfter(other) && t.firstStoreTime.After(other.lastStoreTime)
	case t.end.getGeneration() > other.end.getGeneration() || other.privateSize == 0:
		return t.startsAfter(other)
	}
	return t.Start.After(other.End)
}

// startsAfter reports whether t, which has a restore that other lacks, does not overlap other. If a slow clock has
// dated t.Start, the time of that restore and the store's times must both show it. The latter never suffice, because in
// a copy of an archive they give only the order of copying.
func (t Timeline) startsAfter(other Timeline) bool {
	return t.Start.After(other.End) || t.isRestoredAfter(other) && !other.lastStoreTime.After(t.firstStoreTime)
}

// isRestoredAfter reports whether the nodes' clocks date the last restore of t that other lacks after other.End.
func (t Timeline) isRestoredAfter(other Timeline) bool {
	return replica.GetOpeningTime(t.listRestoresMissingIn(other.ancestry).GetLast()).After(other.End)
}

// spansEndOf reports whether other ends within a corrupt object of t, which may be all that separates them.
func (t Timeline) spansEndOf(other Timeline) bool {
	return slices.ContainsFunc(other.corruptSuccessors, func(object logObject) bool { return t.hasPoint[object.end] })
}

// passesCorruptObjectAfter reports whether a restore of t beyond the end of other fails, and names that object.
func (t Timeline) passesCorruptObjectAfter(other Timeline) bool {
	return t.spansEndOf(other) && t.bases[len(t.bases)-1].point.index < other.end.index
}

// isPrefixOf reports whether t is only the part of other up to a base backup within a corrupt object.
func (t Timeline) isPrefixOf(other Timeline) bool {
	return other.spansEndOf(t) && t.bases[len(t.bases)-1].point == t.end && other.isDescendantOf(t.ancestry)
}

// getDivergenceTime returns when the company went on from other to t, or an earlier time. That precedes t.Start.
func (t Timeline) getDivergenceTime(other Timeline) time.Time {
	for _, lineage := range slices.Concat(t.listRestoresMissingIn(other.ancestry), t.lineages) {
		if other.lineages.FindByIndex(lineage.Start) != lineage {
			return t.getOpeningTime(lineage, other)
		}
	}
	return time.Time{}
}

// getOpeningTime returns when t has opened lineage, which other lacks. It returns the zero time if a fast clock has
// dated that lineage but not the first base backup, or an earlier lineage whose time it has inherited.
func (t Timeline) getOpeningTime(lineage ledger.Lineage, other Timeline) time.Time {
	openingTime, previous := replica.GetOpeningTime(lineage), t.lineages.FindByIndex(max(lineage.Start, 1)-1)
	baseTime := getEarlierTime(t.Start, t.firstStoreTime)
	switch {
	case openingTime.Sub(other.End) > maxClockSkew && replica.MayHaveInheritedTime(lineage, previous):
		return time.Time{}
	case openingTime.Sub(baseTime) <= maxClockSkew:
		return getEarlierTime(openingTime, t.firstStoreTime)
	case openingTime.After(t.bases[0].time):
		return time.Time{}
	}
	return baseTime.Add(openingTime.Sub(t.bases[0].time)) // The fast clock has measured that interval.
}

// isRestoreOf reports whether a restore may have made t replace other, whose nodes may still run. If both have restores
// of their own, either a higher generation or a later time suffices.
func (t Timeline) isRestoreOf(other Timeline) bool {
	restores, otherRestores := t.listRestoresMissingIn(other.ancestry), other.listRestoresMissingIn(t.ancestry)
	return t.getOrigin() == other.getOrigin() && len(restores) > 0 &&
		(len(otherRestores) == 0 || restores.GetLast().Generation > otherRestores.GetLast().Generation ||
			t.end.getGeneration() > other.end.getGeneration())
}
