package wal

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/durable/durabletest"
)

// makeTwoBlockEntry returns an entry whose frame spans two pages.
func makeTwoBlockEntry(index uint64) Entry {
	return Entry{Index: index, Term: 1, Data: bytes.Repeat([]byte{byte(index)}, blockBytes)}
}

// commitEntries appends and syncs entries one by one, and trims the log so that segments are recycled.
func commitEntries(log *Log, count int) (err error) {
	for ; count > 0 && err == nil; count-- {
		index := log.GetLastIndex() + 1
		if index > 3 {
			err = log.Trim(Snapshot{Index: index - 3, Term: 1})
		}
		err = errors.Join(err, log.Append([]Entry{makeTwoBlockEntry(index)}), log.Sync(), log.SyncEndMarker(allFrames))
	}
	return err
}

// A node acknowledges all entries that Open returns, without another sync.
func TestLogThatIsOpenedAfterAFailedSyncSurvivesAPowerLoss(t *testing.T) {
	options := Options{SegmentBytes: 6 * blockBytes}
	for _, laterEntryCount := range []int{0, 1} {
		for syncIndex := 0; ; syncIndex++ {
			fs := durabletest.NewFS()
			log, err := Open(fs, "log", options)
			require.NoError(t, err)
			fs.FailSync("", syncIndex)
			if err = commitEntries(log, 10); !fs.ClearFailure() {
				require.NoError(t, err)
				require.Greater(t, syncIndex, 20)
				break
			}
			require.ErrorIs(t, err, durabletest.ErrSyncFailed)
			require.NoError(t, log.Close())

			log, err = Open(fs, "log", options)
			require.NoError(t, err)
			require.NoError(t, commitEntries(log, laterEntryCount))

			rebooted, err := Open(fs.CloneDisk(t), "log", options)
			require.NoError(t, err, "sync %d failed", syncIndex)
			require.Equal(t, log.GetLastIndex(), rebooted.GetLastIndex(), "sync %d failed", syncIndex)
			require.Equal(t, log.GetSyncCount(), rebooted.GetEndMarker(), "sync %d failed", syncIndex)
		}
	}
}

func TestOpenFailsWhileTheLastFrameCannotBeSynced(t *testing.T) {
	fs := durabletest.NewFS()
	log, err := Open(fs, "log", Options{})
	require.NoError(t, err)
	fs.FailSync(segmentSuffix, 1)
	require.ErrorIs(t, commitEntries(log, 2), durabletest.ErrSyncFailed)
	require.NoError(t, log.Close())
	fs.FailSync(segmentSuffix, 0)
	_, err = Open(fs, "log", Options{})
	require.ErrorIs(t, err, durabletest.ErrSyncFailed)
}
