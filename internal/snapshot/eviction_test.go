package snapshot_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewestSnapshotReplacesOneThatIsNeitherCertifiedNorDownloaded(t *testing.T) {
	lane, files := newLaneWithFiles(t)
	var sizes []uint64
	writeSnapshot := func() (stored []bool) {
		sizes = append(sizes, lane.endEpoch(uint64(len(sizes))).Size)
		lane.storeSnapshot(files)
		for _, size := range sizes {
			stored = append(stored, files.HasDigests(size))
		}
		return stored
	}
	writeSnapshot()
	files.SetCertifiedSize(sizes[0])
	writeSnapshot()
	_, err := files.ReadChunk(sizes[1], 0, true)
	require.NoError(t, err)
	require.Equal(t, []bool{true, true, true}, writeSnapshot())
	require.Equal(t, []bool{true, true, false, true}, writeSnapshot())
	require.Equal(t, []bool{true, true, false, false, true}, writeSnapshot())
}
