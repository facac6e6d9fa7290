package continuous

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

func TestLagOfAnOutageOutlastsTheTimeOfAFastClock(t *testing.T) {
	for _, isProgressAhead := range []bool{false, true} {
		runWithCompany(t, func(c *testCompany) {
			node := c.startNode(leader)
			c.commitWrites(2, time.Minute, node)
			node.stop()
			node.store.setInterceptor(failRequest)
			c.commitMisdatedWrite(node, 30*time.Second)
			if isProgressAhead {
				data, err := json.Marshal(progress{
					ArchivedIndex: node.uploader.GetArchivedIndex(), PendingTime: time.Now().Add(30 * time.Second),
				})
				require.NoError(c, err)
				require.NoError(c, durable.WriteBytes(node.fs, "progress", data))
			}
			c.startUploader(node)
			for step := range 4 {
				time.Sleep(10 * time.Second)
				require.InDelta(c, 10*(step+1), node.uploader.GetStatus().Lag.Seconds(), 1, "%t", isProgressAhead)
			}
		})
	}
}

func TestLagOutlastsARestartWithACorrectedClock(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		c.commitWrites(2, time.Minute, node)
		node.store.setInterceptor(failRequest)
		c.commitMisdatedWrite(node, 2*time.Hour)
		time.Sleep(25 * time.Second)
		node.stop()
		var stored progress
		require.NoError(c, json.Unmarshal(c.readFileFrom(node.fs, "progress"), &stored))
		stored.PendingTime = stored.PendingTime.Add(2 * time.Hour)
		data, err := json.Marshal(stored)
		require.NoError(c, err)
		require.NoError(c, durable.WriteBytes(node.fs, "progress", data))

		c.startUploader(node)
		time.Sleep(5 * time.Second)
		require.InDelta(c, 30, node.uploader.GetStatus().Lag.Seconds(), 1)
	})
}
