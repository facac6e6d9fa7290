package operations

import (
	"strings"
	"testing"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/stretchr/testify/require"
)

// deferredRequestsFile is a sandbox of four companies under rule version 2 and version 4 of the rules of apply. While
// the others were down, carrier1 deferred two requests for CSQU3054383, and was then killed:
//
//   - "flushed", a movement with the seal S1, is in the log lane's metadata;
//   - "tail", a handoff to carrier2 with the seal S2 and a linked write of the record "booking", is only in the log.
const deferredRequestsFile = "testdata/consortium-apply-rules-4.zip"

func TestStoredDeferredRequestsCommitAfterTheUpgradeOfTheRules(t *testing.T) {
	t.Parallel()
	testCluster := createFromOldConsortium(t, extractArchive(t, deferredRequestsFile))
	sender, receiver := testCluster.Companies[0], testCluster.Companies[1]
	require.NoError(t, testCluster.Up(newTestContext(t)))
	enactNewAddresses(t, testCluster, testCluster.Companies)
	requestIDs := []string{"flushed", "tail"}
	for _, requestID := range requestIDs {
		require.Contains(t, tryAs(t, testCluster, sender, "request", "get", requestID), "PENDING")
	}
	upgradeRules(t, testCluster, testCluster.Companies, consortium.RuleVersion2)
	for _, requestID := range requestIDs {
		waitUntil(t, "the request "+requestID+" commits", func() bool {
			return strings.HasPrefix(tryAs(t, testCluster, sender, "request", "get", requestID), "COMMITTED")
		})
	}
	require.Regexp(t, `(?s)S1.*S2`, runAs(t, testCluster, sender, "container", "history", "CSQU3054383"))
	require.Contains(t, runAs(t, testCluster, sender, "container", "show", "CSQU3054383"), receiver.Name)
	require.Contains(t, runAs(t, testCluster, sender, "record", "get", "booking"), "shipped")
	runAs(t, testCluster, sender, "audit", "--genesis", testCluster.GetGenesisFile())
}
