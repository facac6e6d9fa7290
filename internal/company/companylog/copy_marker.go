package companylog

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// A copied state has the errors of its source, so its agreement with that source proves nothing. A node therefore
// creates a marker file before each Restore, and reports its state as a copy until that state has matched a result with
// verdictMajority. A marker that remains on an independent state, as after a failed Restore, only delays a majority.

const copyMarkerFileName = "unconfirmed-copy"

// copyMarker is an empty file in Options.StateDirectory.
type copyMarker struct {
	fs               vfs.FS
	path             string
	isSet            bool
	isRestoreRunning bool
}

func loadCopyMarker(fileSystem vfs.FS, directory string) copyMarker {
	path := fileSystem.PathJoin(directory, copyMarkerFileName)
	_, err := fileSystem.Stat(path)
	return copyMarker{fs: fileSystem, path: path, isSet: !errors.Is(err, fs.ErrNotExist)}
}

func (m copyMarker) createFile() error { return durable.WriteBytes(m.fs, m.path, nil) }

// clearCopyMarker runs at the end of each step. The removal needs no sync.
func (c *Core) clearCopyMarker() {
	marker := &c.copyMarker
	if !marker.isSet || marker.isRestoreRunning || !c.states.hasMatchedMajority || c.isRestoring() {
		return
	}
	marker.isSet = false
	if err := marker.fs.Remove(marker.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.logger.Warn("could not delete the marker of a copied ledger", "error", err)
	}
}

// addCopyFlag completes a report of this node. A state that an operator has vouched for does not count as a copy.
func (c *Core) addCopyFlag(report stateReport) stateReport {
	report.isCopy = c.copyMarker.isSet && report.index != 0 && !report.isVouched
	return report
}

// hasIndependentMajority reports whether point has a majority of each voter set, and keeps it when the voters that
// report a copy at point are removed from the set. A set of only such voters has no other state that could differ.
func hasIndependentMajority(point statePoint, membership local.Membership, votes []stateVote) bool {
	for _, voters := range [][]local.ReplicaID{membership.Voters, membership.OutgoingVoters} {
		var independentCount, otherCount int
		for _, id := range voters {
			index := slices.IndexFunc(votes, func(vote stateVote) bool { return vote.id == id && vote.statePoint == point })
			if index < 0 {
				otherCount++
			} else if !votes[index].isCopy {
				independentCount++
			}
		}
		if otherCount > 0 && independentCount <= otherCount {
			return false
		}
	}
	return len(membership.Voters) > 0
}
