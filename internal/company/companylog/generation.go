package companylog

import (
	"fmt"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

const (
	// MaxGeneration keeps the indexes and terms of GetGenerationStart in range.
	MaxGeneration = 10_000

	generationIndexShift = 44
	generationTermShift  = 32
)

// GetGenerationStart returns the trim point at which the log of a restored generation begins. A node with an empty
// state is behind it, and so copies the restored state instead of replaying the log onto the genesis entry.
func GetGenerationStart(generation uint64) wal.Snapshot {
	return wal.Snapshot{Index: generation << generationIndexShift, Term: generation << generationTermShift}
}

// getIndexGeneration returns the generation whose log contains index.
func getIndexGeneration(index uint64) uint64 { return max(1, index>>generationIndexShift) }

// getGeneration returns the generation of the log or else of the state, or 0 if both are empty.
func (c *Core) getGeneration() uint64 {
	switch {
	case c.diskState != diskEmpty:
		return getIndexGeneration(c.commitIndex)
	case c.applies.appliedIndex != 0:
		return getIndexGeneration(c.applies.appliedIndex)
	}
	return 0
}

// hasQuorumWithBaseState reports whether a quorum has the state that precedes the log, as far as the leader knows.
// After BootstrapAt only one founder has it, and no record could be applied if that founder lost its disk.
func (c *Core) hasQuorumWithBaseState() bool {
	minimumIndex := GetGenerationStart(1).Index
	return c.commitIndex < minimumIndex || c.membership.HasQuorum(func(id local.ReplicaID) bool {
		if id == c.saved.replicaID {
			return c.applies.appliedIndex >= minimumIndex
		}
		follower := c.findPeerByID(id)
		return follower != nil && follower.appliedIndex >= minimumIndex
	})
}

// checkStateGeneration refuses a log that would replace the state of another generation.
func (c *Core) checkStateGeneration() error {
	if index := c.applies.appliedIndex; index != 0 && getIndexGeneration(index) != c.getGeneration() {
		return fmt.Errorf("the log is of generation %d, but the ledger beside it is of generation %d",
			c.getGeneration(), getIndexGeneration(index))
	}
	return nil
}
