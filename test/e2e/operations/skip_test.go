package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const loadedMessage = "loaded a certified snapshot"

// skipTest has four companies, of which the last falls behind. Each skips to a snapshot that is 10,000 entries ahead.
type skipTest struct {
	*outage
	lagging *cluster.Company
	sources []*cluster.Company
	sender  *client.Client
	// container is the subject of the lagging company's pending requests.
	container string
}

func startSkipTest(t *testing.T, nodeCount int) *skipTest {
	t.Parallel()
	s := &skipTest{outage: &outage{clustertest.New(t), t, t.TempDir()}}
	spec := cluster.Spec{CompanyCount: 4, NodeCount: nodeCount, RuleVersion: consortium.RuleVersion3}
	require.NoError(t, s.Create(newTestContext(t), spec))
	for _, node := range s.ListNodes() {
		text, err := os.ReadFile(node.ConfigFile)
		require.NoError(t, err)
		text = append(text, "\n[storage]\nsegment_size = '256KiB'\nmin_skipped_entries = 10000\n"...)
		require.NoError(t, os.WriteFile(node.ConfigFile, text, 0o600))
	}
	require.NoError(t, s.Up(newTestContext(t)))
	s.sources, s.lagging = s.Companies[:3], s.Companies[3]
	s.sender, s.container = openClient(t, s.lagging.ProfileFile), registerFleet(t, s.lagging, 3000)
	s.waitForLogLines(fmt.Sprint(`"version":`, replica.LatestRuleVersion), 1, s.lagging.Nodes...)
	return s
}

func (s *skipTest) getRequest(id string) *nerovav1.SubmitResponse {
	response, _ := s.sender.GetRequest(newTestContext(s.t), &nerovav1.GetRequestRequest{RequestId: id})
	return response
}

// submitPendingRequests queues two handoffs of one container, each with a linked write, while nothing is ordered.
func (s *skipTest) submitPendingRequests() {
	sender := openClient(s.t, s.lagging.ProfileFile)
	for _, id := range []string{"committed", "rejected"} {
		go func() {
			handoff := client.Handoff(&client.Custody{Container: s.container, To: s.sources[0].Name})
			_, _ = sender.SubmitWithID(s.t.Context(), id, handoff, client.Put(id, []byte("value")))
		}()
		waitUntil(s.t, id+" is pending", func() bool { return s.getRequest(id).GetStatus() == nerovav1.Status_PENDING })
	}
	require.NoError(s.t, sender.Close())
}

func (s *skipTest) waitForHandoff() {
	reader := openClient(s.t, s.sources[0].ProfileFile)
	waitUntil(s.t, "the pending handoff is ordered", func() bool {
		container, _ := reader.GetContainer(newTestContext(s.t), &nerovav1.GetContainerRequest{Container: s.container})
		return container.GetHolder() == s.sources[0].Name
	})
}

func (s *skipTest) requireTrueOutcomes() {
	for id, expected := range map[string]nerovav1.Status{
		"committed": nerovav1.Status_COMMITTED, "rejected": nerovav1.Status_REJECTED,
	} {
		waitUntil(s.t, id+" has its outcome", func() bool { return s.getRequest(id).GetStatus() == expected })
		_, err := s.sender.GetRecord(newTestContext(s.t), &nerovav1.GetRecordRequest{Key: id})
		require.Equal(s.t, expected == nerovav1.Status_COMMITTED, err == nil, "linked write of %s: %v", id, err)
	}
	position := s.getRequest("committed").GetResults()[0].GetPosition()
	require.Contains(s.t, s.runAs(s.sources[1], "container", "history", s.container), position)
	verifyReceipt(s.t, s.Cluster, s.lagging, position)
}

// certifySnapshot adds entries, and then replaces the signing key of company. The first source falsifies the snapshot.
// It returns a container that was registered in those entries.
func (s *skipTest) certifySnapshot(company *cluster.Company) (container string) {
	container = registerFleet(s.t, s.sources[1], 20_000)
	earlier := listSnapshotFiles(s.sources[0].Nodes[0], ".digests")
	s.runAs(company, "company", "rotate-key", "--dir", company.Files.Directory)
	enactChange(s.t, s.Cluster, s.sources, "update-company", company.Files.GetPath(founding.MemberFileName))
	for _, node := range s.sources[0].Nodes {
		waitUntil(s.t, "only the new snapshot is left", func() bool {
			current := listSnapshotFiles(node, ".digests")
			return len(current) == 1 && (len(earlier) == 0 || filepath.Base(current[0]) != filepath.Base(earlier[0]))
		})
		flipSnapshotByte(s.t, node, ".snapshot")
	}
	verifyReceipt(s.t, s.Cluster, s.sources[1], "--container="+container) // Its claims follow those of the snapshot.
	return container
}

func countLogLines(node *cluster.Node, text string) int {
	log, _ := os.ReadFile(node.LogFile)
	return strings.Count(string(log), text)
}

func (s *skipTest) waitForLogLines(text string, count int, nodes ...*cluster.Node) {
	s.t.Helper()
	for _, node := range nodes {
		waitUntil(s.t, fmt.Sprint(node.Name, " logs ", text), func() bool { return countLogLines(node, text) >= count })
	}
}

// requireWholeLedger stops all other companies, and reads the skipped entries from each node's own disk.
func (s *skipTest) requireWholeLedger(container string) {
	const message = "has all entries before its snapshot"
	ctx := newTestContext(s.t)
	require.NoError(s.t, s.Stop(ctx, s.lagging.Nodes...))
	var expectedCounts []int
	for _, node := range s.lagging.Nodes {
		gaps, _ := filepath.Glob(filepath.Join(s.lagging.Nodes[0].DataDirectory, "history*"))
		expectedCounts = append(expectedCounts, countLogLines(node, message)+len(gaps))
	}
	require.NoError(s.t, s.StartAndWait(ctx, s.lagging.Nodes...))
	for index, node := range s.lagging.Nodes {
		s.waitForLogLines(message, expectedCounts[index], node)
	}
	require.NoError(s.t, s.Kill(ctx, s.ListOtherNodes(s.lagging.Nodes)...))
	for _, node := range s.lagging.Nodes {
		require.Contains(s.t, s.runAs(s.lagging, "container", "history", container, "--node", node.Name), "carrier2")
		s.runAs(s.lagging, "audit", "--genesis", s.GetGenesisFile(), "--node", node.Name)
	}
}

func TestOfflineCompanySkipsToASnapshotAndLearnsItsOutcomes(t *testing.T) {
	s := startSkipTest(t, 3)
	ctx, nodes := newTestContext(t), s.lagging.Nodes
	require.NoError(t, s.Pause(s.ListOtherNodes(nodes)...))
	s.submitPendingRequests()
	require.NoError(t, s.Pause(nodes...))
	require.NoError(t, s.Resume(s.ListOtherNodes(nodes)...))
	s.waitForHandoff()
	require.NoError(t, s.Kill(ctx, nodes...))
	writer := startLoad(t, s.sources[0].ProfileFile, "carrier2")
	container := s.certifySnapshot(s.sources[2])

	// The power fails between the commit of the skip and the flush of the snapshot.
	require.NoError(t, s.Start(ctx, nodes[:2]...))
	hasSkipped := func(node *cluster.Node) bool { return countLogLines(node, "has skipped to a snapshot") > 0 }
	require.Eventually(t, func() bool { return slices.ContainsFunc(nodes, hasSkipped) },
		clustertest.Timeout, time.Millisecond)
	require.NoError(t, s.CutPower(ctx, nodes[:2]...))
	require.NoError(t, s.StartAndWait(ctx, nodes...))
	s.waitForLogLines(loadedMessage, 1, nodes...)

	require.NoError(t, s.Kill(ctx, s.sources[2].Nodes...)) // Every quorum now needs the lagging company.
	writer.verify(nodes...)
	startLoad(t, s.lagging.ProfileFile, "").verify(s.sources[0].Nodes...)
	s.requireTrueOutcomes()
	verifyReceipt(t, s.Cluster, s.lagging, "--container="+container)
	s.requireWholeLedger(container)
}

// watchUntil returns the entries of request before the registration of container.
func (s *skipTest) watchUntil(reader *client.Client, request *nerovav1.WatchRequest, container string) []string {
	var entries []string
	for entry, err := range reader.Watch(newTestContext(s.t), request) {
		require.NoError(s.t, err)
		if entry.GetTransaction().GetRegister().GetContainer() == container {
			break
		}
		if strings.HasPrefix(entry.GetPosition(), "shared") {
			entries = append(entries, fmt.Sprintf("%s %x", entry.GetPosition(), entry.GetRaw()))
		}
	}
	return entries
}

func TestWatchReturnsEachSkippedEntryOnceAndInOrder(t *testing.T) {
	s := startSkipTest(t, 1)
	ctx, node := newTestContext(t), s.lagging.Nodes[0]
	_, position := s.registerContainer(s.lagging)
	require.NoError(t, s.Stop(ctx, node))
	s.certifySnapshot(s.sources[2])
	require.NoError(t, s.StartAndWait(ctx, node))
	s.waitForLogLines(loadedMessage, 1, node)
	container, _ := s.registerContainer(s.lagging)
	source := openClient(t, s.sources[1].ProfileFile)
	request := &nerovav1.WatchRequest{View: nerovav1.View_SHARED, After: position, IncludeRaw: true}
	expected := s.watchUntil(source, request, container)
	require.Greater(t, len(expected), 20_000)
	// The second position is in the gap.
	for offset, after := range map[int]string{0: position, 10_001: strings.Fields(expected[10_000])[0]} {
		for _, view := range []nerovav1.View{nerovav1.View_LEDGER, nerovav1.View_SHARED} {
			actual := s.watchUntil(s.sender, &nerovav1.WatchRequest{View: view, After: after, IncludeRaw: true}, container)
			require.True(t, slices.Equal(expected[offset:], actual), "%v after %s has %d entries, expected %d",
				view, after, len(actual), len(expected)-offset)
		}
	}
}

func TestNodeThatHasMissedASnapshotCopiesALedger(t *testing.T) {
	s := startSkipTest(t, 3)
	ctx, nodes := newTestContext(t), s.lagging.Nodes
	require.NoError(t, s.Stop(ctx, nodes...))
	container := s.certifySnapshot(s.lagging)
	require.NoError(t, s.StartAndWait(ctx, nodes[:2]...))
	s.waitForLogLines(loadedMessage, 1, nodes[:2]...)
	writer := startLoad(t, s.lagging.ProfileFile, "carrier2")
	for _, node := range s.ListNodes() {
		for _, name := range []string{"join-snapshots", "downloaded-snapshot"} {
			require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, name)))
		}
	}
	require.NoError(t, s.Start(ctx, nodes[2]))
	s.waitForLogLines("has all entries before its snapshot", 1, nodes[2])
	require.Zero(t, countLogLines(nodes[2], loadedMessage))
	writer.verify(nodes...)
	s.requireWholeLedger(container)
}

func (s *skipTest) restoreLaggingCompany(generation string) {
	node := s.lagging.Nodes[0]
	require.NoError(s.t, s.Kill(newTestContext(s.t), node))
	require.NoError(s.t, os.RemoveAll(node.DataDirectory))
	s.runAs(s.lagging, "backup", "restore", "--config", node.ConfigFile, "--generation", generation,
		"--from", s.getPath(generation))
}

func TestRestoredCompanySkipsToASnapshotAndFetchesEachGapAgain(t *testing.T) {
	s := startSkipTest(t, 1)
	ctx, node := newTestContext(t), s.lagging.Nodes[0]
	require.NoError(t, s.Pause(s.ListOtherNodes(s.lagging.Nodes)...))
	s.submitPendingRequests()
	var container string
	for index, generation := range []string{"2", "3"} {
		s.runAs(s.lagging, "backup", "create", s.getPath(generation), "--config", node.ConfigFile)
		require.NoError(t, s.Resume(s.ListOtherNodes(s.lagging.Nodes)...))
		for range 3 {
			s.registerContainer(s.lagging)
		}
		s.restoreLaggingCompany(generation)
		container = s.certifySnapshot(s.lagging)

		// This request gets a batch number that the lost generation has used.
		require.NoError(t, s.Pause(s.ListOtherNodes(s.lagging.Nodes)...))
		require.NoError(t, s.StartAndWait(ctx, node))
		registration := client.Register(&client.Custody{Container: generateContainerNumber("TSTU")})
		go func() { _, _ = s.sender.SubmitWithID(ctx, generation, registration) }()
		waitUntil(t, "it is pending", func() bool { return s.getRequest(generation).GetStatus() == nerovav1.Status_PENDING })
		require.NoError(t, s.Resume(s.ListOtherNodes(s.lagging.Nodes)...))
		s.waitForLogLines(loadedMessage, index+1, node)
		waitUntil(t, "it commits", func() bool { return s.getRequest(generation).GetStatus() == nerovav1.Status_COMMITTED })
		s.requireTrueOutcomes()
	}
	require.NoError(t, s.Kill(ctx, s.sources[2].Nodes...))
	startLoad(t, s.lagging.ProfileFile, "carrier2").verify(s.sources[0].Nodes...)
	s.runAs(s.lagging, "backup", "verify", s.getPath("3"), "--config", node.ConfigFile, "--audit")
	s.requireWholeLedger(container)
}

func TestSkipDoesNotHideARollback(t *testing.T) {
	for _, replacesKey := range []bool{false, true} {
		t.Run(fmt.Sprint("replacesKey=", replacesKey), func(t *testing.T) {
			s := startSkipTest(t, 1)
			ctx, node := newTestContext(t), s.lagging.Nodes[0]
			require.NoError(t, s.Stop(ctx, node))
			require.NoError(t, s.CopyDisk(node))
			require.NoError(t, s.StartAndWait(ctx, node))
			if replacesKey {
				s.certifySnapshot(s.lagging)
			}
			s.registerContainer(s.lagging)
			require.NoError(t, s.CutPower(ctx, node))
			s.certifySnapshot(s.sources[2])
			require.NoError(t, s.RestoreDisk(ctx, node))
			require.NoError(t, s.Start(ctx, node))
			s.waitForLogLines(loadedMessage, 1, node)
			s.waitForLogLines("neither answers clients nor signs", 1, node)
		})
	}
}
