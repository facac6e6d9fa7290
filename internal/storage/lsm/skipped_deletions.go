package lsm

import "slices"

// mergedRowsPerSkip is the number of rows that one skipped deletion pays for in a merge of all runs. Such merges thus
// cost at most a constant multiple of the time that scans have lost.
const mergedRowsPerSkip = 4

// RecordSkippedDeletions notes that a scan of version has skipped count deletions in a keyspace. Once scans have
// skipped enough of them, a merge of all its runs drops them.
func (t *Tree) RecordSkippedDeletions(version *Version, keyspaceIndex byte, count int) {
	scanned := &version.keyspaces[keyspaceIndex]
	scanned.runs[len(scanned.runs)-1].skippedCount.Add(int64(count))
	if scanned.isDeletionMergeDue() {
		t.maintainer.wake()
	}
}

// isDeletionMergeDue is false for an expiring keyspace, whose runs must stay short and are dropped whole.
func (k *keyspace) isDeletionMergeDue() bool {
	if len(k.runs) == 0 || k.expiry != 0 {
		return false
	}
	paidRowCount := mergedRowsPerSkip * k.runs[len(k.runs)-1].skippedCount.Load()
	for _, listed := range k.runs {
		for _, counted := range listed.tables {
			if paidRowCount -= int64(counted.RowCount); paidRowCount < 0 {
				return false
			}
		}
	}
	return true
}

// planDeletionMerge returns the merge of all runs, or nil unless that is due, finds them idle and fits in roomBytes.
func (k *keyspace) planDeletionMerge(index byte, isBusy map[*run]bool, roomBytes int64) *merge {
	if !k.isDeletionMergeDue() || slices.ContainsFunc(k.runs, func(listed *run) bool { return isBusy[listed] }) {
		return nil
	}
	planned := &merge{keyspaceIndex: index, inputs: k.runs, rewritesAll: true}
	if planned.estimateWrittenBytes() > roomBytes {
		return nil
	}
	return planned
}
