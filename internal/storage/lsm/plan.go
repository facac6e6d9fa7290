package lsm

import (
	"math"
	"slices"
)

const (
	// minMergedRunCount runs of similar size are merged, so a row is rewritten once each time its keyspace grows
	// by that factor.
	minMergedRunCount = 4
	// maxSizeRatio is how much larger than the newer runs of a merge the next older one may be.
	maxSizeRatio = 2
	// minExpiringRunCount keeps a run of an expiring keyspace short enough to be dropped whole.
	minExpiringRunCount = 3
)

// getMinTierBytes returns the size up to which all runs count as equal.
func getMinTierBytes(options Options) int64 { return options.TableBytes / 256 }

// planMerge returns the next merge of runs that are not in isBusy, or nil if none is due. A merge needs room
// for a second copy of its runs, and waits while they exceed roomBytes. The limit of a purge is purgeRoomBytes.
func planMerge(manifest *Manifest, isBusy map[*run]bool, options Options, roomBytes, purgeRoomBytes int64) *merge {
	for index, keyspace := range manifest.keyspaces {
		if planned := keyspace.planDeletionMerge(byte(index), isBusy, roomBytes); planned != nil {
			return planned
		}
		maxBytes := manifest.GetKeyspaceBytes(byte(index))
		if keyspace.expiry != 0 {
			maxBytes = max(maxBytes/minExpiringRunCount, minMergedRunCount*getMinTierBytes(options))
		}
		for start := range keyspace.runs {
			idleRuns := keyspace.runs[start:]
			if end := slices.IndexFunc(idleRuns, func(listed *run) bool { return isBusy[listed] }); end >= 0 {
				idleRuns = idleRuns[:end]
			}
			count := keyspace.countMergedRuns(idleRuns, getMinTierBytes(options), min(maxBytes, roomBytes))
			planned := &merge{
				keyspaceIndex: byte(index), expiry: keyspace.expiry, filter: keyspace.filter,
				inputs: idleRuns[:count], olderRuns: keyspace.runs[start+count:],
			}
			if count > 1 || count == 1 && planned.estimateWrittenBytes() <= purgeRoomBytes {
				return planned
			}
		}
	}
	return nil
}

// CountUnmergedRuns returns the number of runs whose merge is running, or waits for a job or for disk space.
func (t *Tree) CountUnmergedRuns() int {
	version := t.AcquireVersion()
	defer version.Release()
	isCounted := map[*run]bool{}
	for {
		planned := planMerge(version.Manifest, isCounted, t.options, math.MaxInt64, math.MaxInt64)
		if planned == nil {
			return len(isCounted)
		}
		for _, input := range planned.inputs {
			isCounted[input] = true
		}
	}
}

// countMergedRuns returns how many of the first runs are due to be merged into at most maxBytes.
func (k keyspace) countMergedRuns(runs []*run, minTierBytes, maxBytes int64) int {
	var totalBytes int64
	count, largestBytes := 0, minTierBytes
	for _, added := range runs {
		totalBytes += added.contentBytes
		if added.contentBytes > maxSizeRatio*largestBytes && count > 0 || totalBytes > maxBytes {
			break
		}
		largestBytes = max(largestBytes, added.contentBytes)
		count++
	}
	if count >= minMergedRunCount {
		return count
	}
	mustPurge := func(listed *tableFile) bool { return k.expiry.coversBucket(listed.purgeBucket) }
	if len(runs) > 0 && slices.ContainsFunc(runs[0].tables, mustPurge) {
		return 1
	}
	return 0
}
