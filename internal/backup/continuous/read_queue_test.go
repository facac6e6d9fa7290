package continuous

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *testCompany) requireRestorableIfHealthy(t require.TestingT, node *testNode) {
	status := node.uploader.GetStatus()
	_, _, err := c.restoreLedger(Target{})
	require.True(t, err == nil || status.Err != nil || status.Lag > 0, "the status is healthy, but: %v", err)
}

func TestStatusShowsACorruptLogObjectBeforeTheNextCheck(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		c.commitWrites(3, 2*time.Second, node)
		c.flipBit(getLast(c.listPaths("backup/log")))
		time.Sleep(2 * probeInterval)
		c.requireRestorableIfHealthy(c, node)
	})
}

// A pass over these objects takes two probes, and no check falls within the test.
func TestStatusShowsTheDamageOfEachObjectWithinTwoPasses(t *testing.T) {
	for index, pathCount := 0, 1; index/2 < pathCount; index++ {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runWithCompany(t, func(c *testCompany) {
				node := c.startNode(leader)
				last := getLast(c.commitWrites(10, time.Second, node))
				paths := c.listPathsWithoutMarkers("backup")
				require.Greater(c, len(paths), maxReadObjectCount)
				node.store.setInterceptor(failKeys(".base")) // No new base backup replaces the object.
				if pathCount = len(paths); index%2 == 0 {
					c.flipBit(paths[index/2])
				} else {
					c.removeFiles(paths[index/2])
				}
				time.Sleep(4*probeInterval + time.Second)
				c.requireRestorableIfHealthy(c, node)
				node.store.setInterceptor(nil)
				time.Sleep(maxRetryInterval)
				require.Zero(c, node.uploader.GetStatus().Lag)
				c.requireRestoreEndsWith(last, Target{})
			})
		})
	}
}
