package node

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nerova-freight/ledger/internal/company/companylog"
)

// The log may already lack the applied entries, and no source may have them intact.
func TestRestoreFlushesTheAppliedEntriesEvenIfNoSourceAnswers(t *testing.T) {
	n := &node{settings: createTestSettings(t, "node1")}
	n.group, n.ctx = errgroup.WithContext(t.Context())
	credentials, err := n.Config.LoadCredentials(n.Logger)
	require.NoError(t, err)
	n.openNetwork(credentials)
	require.NoError(t, n.openLedger())
	t.Cleanup(func() { require.NoError(t, n.close()) })
	require.NoError(t, n.openCompanyLog())

	require.NoError(t, n.pipeline.Apply([]companylog.Entry{{Index: 1}}))
	require.Zero(t, n.pipeline.GetDurableIndex())

	require.ErrorContains(t, n.stateMachine.Restore(t.Context(), 2, nil), "provided a snapshot")
	require.NoError(t, n.group.Wait())
	require.EqualValues(t, 1, n.pipeline.GetDurableIndex())
}
