package continuous

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
)

func TestPruningKeepsTheEarlierTimelineThatRebuildsALostSegment(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		writes := c.commitWrites(12, time.Second, node)
		node.stop()
		id := c.listTimelines()[0].ID
		restored := c.startRestoredNode(writes...)
		c.commitWrites(2, time.Second, restored)
		require.NoError(c, restored.replica.UseStorage(func(opened *storage.Storage) error {
			return opened.Private.RemoveLocalSegment(0)
		}))
		c.removeFiles(c.listPaths("private")[0])
		c.commitWrites(30, testRetention/10, restored)
		c.requireRestoreEndsWith(getLast(writes), Target{TimelineID: id})
	})
}
