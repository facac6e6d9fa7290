package custody

import (
	"math"

	"github.com/nerova-freight/ledger/consortium"
)

// Each offline recovery with an ID raises the base of all later container versions by a random amount, so that none
// equals a lost version. See journal/recovery-ids.md.
const (
	minVersionJump   = 1 << 28
	versionJumpRange = 1 << 36
	// maxVersionBase keeps a version within the 48 bits of its row. It allows for over 2,000 recoveries.
	maxVersionBase = 1 << 47
)

// computeVersionBase returns a multiple of SkipDistance that is below each version given from the entry at index on.
func computeVersionBase(config *consortium.Config, index uint64) (base uint64) {
	for _, recovery := range config.Recoveries {
		if recovery.ID != 0 && recovery.Index <= index {
			base += minVersionJump + recovery.ID*SkipDistance%versionJumpRange
		}
	}
	return min(base, maxVersionBase)
}

// advanceVersion adds 1 to the container's version, after a jump if this is its first change since a recovery.
func (e *execution) advanceVersion() {
	container := &e.container
	switch base := computeVersionBase(e.Config, math.MaxUint64); {
	case container.Version == 0:
		container.Version = base
	case container.Version < base:
		// The remainder preserves the distance of the skip links. Only a first registration gets base + 1.
		container.Version = base + SkipDistance + container.Version%SkipDistance
	}
	container.Version++
}

// HasMoved reports whether Version has changed since the first registration.
func (c *Container) HasMoved(config *consortium.Config) bool {
	return c.Version > computeVersionBase(config, c.HolderIndex)+1
}

// CountVersionChanges returns the number of changes that lead from one version of a container to another, negated if
// toVersion is the earlier one. Across a recovery, the result is correct only modulo SkipDistance.
func CountVersionChanges(fromVersion, toVersion uint64) int64 {
	difference := int64(toVersion - fromVersion)
	if max(difference, -difference) >= minVersionJump/2 {
		return difference % SkipDistance
	}
	return difference
}
