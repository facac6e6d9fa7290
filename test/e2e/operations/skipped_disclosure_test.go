package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// No snapshot has the key of an automatic disclosure, so the company finds it in the container's history.
func TestCompanyReadsAnAutomaticDisclosureThatItHasSkipped(t *testing.T) {
	s := startSkipTestWithSpec(t, cluster.Spec{NodeCount: 1, RuleVersion: consortium.RuleVersion6})
	require.NoError(t, s.Kill(newTestContext(t), s.lagging.Nodes...))
	sender := clustertest.NewClient(t, s.sources[1])
	remark := clustertest.Commit(t, sender, client.Remark(&client.Custody{Container: s.container, Remark: "dent"}))
	clustertest.WaitForDisclosures(t, sender, remark.Position)
	s.certifySnapshot("insurer1")

	require.NoError(t, s.StartAndWait(newTestContext(t), s.lagging.Nodes...))
	s.waitForLogLines(snapshotLoadedMessage, 1, s.lagging.Nodes...)
	var entry *nerovav1.Entry
	waitUntil(t, "the skipped entry is readable", func() bool {
		entry, _ = s.sender.GetEntry(newTestContext(t), &nerovav1.GetEntryRequest{Position: remark.Position})
		return entry != nil && entry.DetailsAccess != nerovav1.DetailsAccess_UNAVAILABLE
	})
	require.Equal(t, "dent", entry.Transaction.GetRemark().GetRemark())
}
