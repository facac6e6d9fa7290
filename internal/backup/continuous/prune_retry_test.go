package continuous

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailedDeletionIsRepeatedBeforeTheNextCheck(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		node.store.setInterceptor(func(_ context.Context, method, _ string, send func() error) error {
			if method == "delete" {
				return errStoreDown
			}
			return send()
		})
		for node.uploader.GetStatus().Err == nil {
			c.commitWrites(1, time.Second, node)
		}
		node.store.setInterceptor(nil)
		time.Sleep(2 * probeInterval)
		require.NoError(c, node.uploader.GetStatus().Err)
	})
}
