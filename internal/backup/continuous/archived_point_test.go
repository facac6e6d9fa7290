package continuous

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFollowerUploadsTheEntriesThatTheLeaderLacks(t *testing.T) {
	for _, laterCount := range []int{0, 3} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprint(laterCount, " ", isRestarted), func(t *testing.T) {
				runWithCompany(t, func(c *testCompany) {
					first, replaced := c.startNode(leader), c.newNode(follower, nil)
					c.commitWrites(3, time.Second, first, replaced)
					first.store.setInterceptor(failRequest)
					inOutage := c.commitWrites(5, time.Second, first, replaced)
					first.SetRole(follower, "replaced")
					replaced.TrimLog()
					replaced.SetRole(leader, "replaced")
					c.startUploader(replaced)
					time.Sleep(uploadInterval)
					last := getLast(append(inOutage, c.commitWrites(laterCount, time.Second, first, replaced)...))
					require.Len(c, c.listTimelines(), 2)
					if first.store.setInterceptor(nil); isRestarted {
						first.stop()
						c.startUploader(first)
					}
					time.Sleep(2*pollInterval + uploadInterval)
					require.Len(c, c.listTimelines(), 1)
					c.requireRestoreEndsWith(inOutage[2], Target{Until: inOutage[2].time})
					c.requireRestoreEndsWith(last, Target{})
					require.Equal(c, Status{}, first.uploader.GetStatus())
				})
			})
		}
	}
}

func TestNewBaseBackupIsNoTimelineOfItsOwn(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		c.commitWrites(2, time.Second, node)
		c.commitWrites(1, 0, node)
		_, err := node.uploader.createBase(c.Context(), nil)
		require.NoError(c, err)
		require.Len(c, c.listTimelines(), 1)
	})
}

func TestLeaderPrunesAFullArchiveThatRefusesTheEntriesOfAGap(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		first, replaced := c.startNode(leader), c.newNode(follower, nil)
		c.commitWrites(20, testRetention/10, first, replaced)
		first.stop()
		c.commitWrites(2, time.Second, first, replaced)
		replaced.TrimLog()
		replaced.SetRole(leader, "replaced")
		c.startUploader(replaced)
		time.Sleep(uploadInterval)
		last := getLast(c.commitWrites(2, time.Second, first, replaced))
		replaced.stop()
		maxCount := len(c.listPaths("backup"))
		first.store.setInterceptor(func(_ context.Context, method, _ string, send func() error) error {
			if method == "put" && len(c.listPaths("backup")) >= maxCount {
				return errStoreDown
			}
			return send()
		})
		c.startUploader(first)
		time.Sleep(2 * testRetention)
		require.NoError(c, first.uploader.GetStatus().Err)
		require.Len(c, c.listTimelines(), 1)
		c.requireRestoreEndsWith(last, Target{})
	})
}
