package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// An offline recovery needs the executed entries, and the other companies may have lost them.
func TestRestoreAcrossASkipNeedsNoOtherCompany(t *testing.T) {
	s := startSkipTestWithSpec(t, cluster.Spec{NodeCount: 1})
	node := s.lagging.Nodes[0]
	s.waitForUpload()
	require.NoError(t, s.Stop(newTestContext(t), node))
	s.certifySnapshot("port2")
	require.NoError(t, s.StartAndWait(newTestContext(t), node))
	s.waitForLogLines(snapshotLoadedMessage, 1, node)
	s.waitForLogLines("has all entries before its snapshot", 1, node)
	s.runAs(s.lagging, "record", "put", "booking", "confirmed")
	s.waitForUpload()

	require.NoError(t, s.Kill(newTestContext(t), s.ListOtherNodes(s.lagging.Nodes)...))
	require.NoError(t, s.Wipe(newTestContext(t), node))
	s.runAs(s.lagging, "backup", "restore", "--config", node.ConfigFile, "--generation", "2", "--from-archive")
	require.NoError(t, s.StartAndWait(newTestContext(t), node))
	s.requireOutput(s.lagging, "confirmed", "record", "get", "booking")
	status := s.runAs(s.lagging, "status")
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NotContains(t, status, "loading a certified snapshot") })
}
