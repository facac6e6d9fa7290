package lsm

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestConcurrentMergesTogetherLeaveTheReserveFree(t *testing.T) {
	const reserveBytes, runCount = 1 << 20, maxJobCount * minMergedRunCount
	fs := &limitedFS{FS: vfs.NewMem()}
	fs.freeBytes.Store(reserveBytes)
	tree := &testTree{t: t, fs: fs}
	tree.open(Options{DisableBackgroundWork: true, ReserveBytes: reserveBytes})
	defer func() { require.NoError(t, tree.Close()) }()
	for commitIndex := range uint64(runCount) {
		tree.commitRows(commitIndex, makeScatteredKey, 0)
	}
	require.Len(t, tree.GetManifest().listRuns(), runCount, "no merge uses the reserve")

	// Half of the room holds one merge.
	roomBytes := tree.GetManifest().GetKeyspaceBytes(testKeyspace) * 9 / runCount
	fs.freeBytes.Add(uint64(roomBytes))
	var jobs []func()
	for runJob := tree.reserveJob(); runJob != nil; runJob = tree.reserveJob() {
		jobs = append(jobs, runJob)
	}
	for _, runJob := range jobs {
		runJob()
	}
	require.Len(t, jobs, 1)
	tree.FinishMaintenance()
	require.Less(t, len(tree.GetManifest().listRuns()), runCount/2, "the other merges follow")
}
