package operations

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const (
	skipAppliedMessage    = "it is loading a certified snapshot"
	snapshotLoadedMessage = "loaded a certified snapshot"
	skippedContainerCount = 150_000
)

// skipTest has the fewest companies that tolerate one fault. The last falls behind.
type skipTest struct {
	*outage
	lagging *cluster.Company
	sources []*cluster.Company
	sender  *client.Client
	// container is the subject of the lagging company's pending requests.
	container string
	// lastSerialNumber is separate from that of generateContainerNumber, which these tests would exhaust.
	lastSerialNumber int
	admissionCount   int
}

// runSkipTest runs test under each writable rule version.
func runSkipTest(t *testing.T, nodeCount int, test func(*testing.T, *skipTest)) {
	t.Parallel()
	clustertest.RunWritableRuleVersions(t, func(t *testing.T, ruleVersion int) {
		test(t, startSkipTestWithSpec(t, cluster.Spec{NodeCount: nodeCount, RuleVersion: ruleVersion}))
	})
}

func startSkipTestWithSpec(t *testing.T, spec cluster.Spec) *skipTest {
	t.Parallel()
	s := &skipTest{outage: &outage{clustertest.New(t), t, t.TempDir()}}
	spec.CompanyCount, spec.Limits = 4, clustertest.RaisedLimits
	if spec.GlobalEngine == "fastbft" {
		spec.CompanyCount = 5
	}
	require.NoError(t, s.Create(newTestContext(t), spec))
	s.sources, s.lagging = s.Companies[:spec.CompanyCount-1], s.Companies[len(s.Companies)-1]
	require.NoError(t, os.WriteFile(s.getPath("nerova-archive"), nil, 0o600))
	for _, node := range s.lagging.Nodes {
		text, err := os.ReadFile(node.ConfigFile)
		require.NoError(t, err)
		text = append(text, "\n[storage]\nsegment_size = '256KiB'\nmin_skipped_entries = 10000\n"...)
		text = fmt.Appendf(text, "[archive]\nurl = '%s'\n", s.directory)
		require.NoError(t, os.WriteFile(node.ConfigFile, text, 0o600))
	}
	require.NoError(t, s.Up(newTestContext(t)))
	containerCount := 3000
	if spec.ParticipantCount > 0 {
		containerCount = 1 // A participant's quota is lower.
	}
	s.sender, s.container = openClient(t, s.lagging.ProfileFile), registerFleet(t, s.lagging, containerCount)
	return s
}

func (s *skipTest) getRequest(id string) *nerovav1.SubmitResponse {
	response, _ := s.sender.GetRequest(newTestContext(s.t), &nerovav1.GetRequestRequest{RequestId: id})
	return response
}

// killWithPendingRequests kills the lagging company after it has sent two handoffs of one container, each with a linked
// write. The other companies order them.
func (s *skipTest) killWithPendingRequests() {
	nodes, sender := s.lagging.Nodes, openClient(s.t, s.lagging.ProfileFile)
	require.NoError(s.t, s.Pause(s.ListOtherNodes(nodes)...))
	handoff := client.Handoff(&client.Custody{Container: s.container, To: s.sources[0].Name})
	for _, id := range []string{"committed", "rejected"} {
		go func() {
			_, _ = sender.SubmitWithID(s.t.Context(), id, handoff, client.Put(id, []byte("value")))
		}()
		for _, node := range nodes {
			waitUntil(s.t, id+" is pending on "+node.Name, func() bool {
				response := clustertest.RequestHTTP(s.t, node, s.lagging.Profile.Token, "/v1/requests/"+id, "")
				return response.StatusCode == http.StatusAccepted
			})
		}
		// A request is also pending before it is in the log, and a private write can overtake it. Only the log refuses
		// other contents under its id.
		_, err := sender.SubmitWithID(newTestContext(s.t), id, handoff)
		require.Equal(s.t, codes.AlreadyExists, status.Code(err), "%v", err)
	}
	require.NoError(s.t, sender.Close())
	require.NoError(s.t, s.Pause(nodes...))
	require.NoError(s.t, s.Resume(s.ListOtherNodes(nodes)...))
	s.registerContainer(s.sources[0])
	require.NoError(s.t, s.Kill(newTestContext(s.t), nodes...))
}

func (s *skipTest) requireTrueOutcomes() {
	for id, expected := range map[string]nerovav1.Status{
		"committed": nerovav1.Status_COMMITTED, "rejected": nerovav1.Status_REJECTED,
	} {
		require.EventuallyWithT(s.t, func(collector *assert.CollectT) {
			response, err := s.sender.GetRequest(newTestContext(s.t), &nerovav1.GetRequestRequest{RequestId: id})
			require.NoError(collector, err)
			require.Equal(collector, expected, response.Status)
		}, clustertest.Timeout/2, 50*time.Millisecond, "outcome of request %q", id)
		_, err := s.sender.GetRecord(newTestContext(s.t), &nerovav1.GetRecordRequest{Key: id})
		require.Equal(s.t, expected == nerovav1.Status_COMMITTED, err == nil, "linked write of %s: %v", id, err)
	}
	position := s.getRequest("committed").GetResults()[0].GetPosition()
	waitForPosition(s.t, s.sources[1], position)
	require.Contains(s.t, s.runAs(s.sources[1], "container", "history", s.container), position)
	verifyReceipt(s.t, s.Cluster, s.lagging, position)
}

// registerSkippedContainers registers skippedContainerCount containers, and returns the last.
func (s *skipTest) registerSkippedContainers() (container string) {
	var registrations []*nerovav1.Transaction
	for range skippedContainerCount {
		s.lastSerialNumber++
		container = fmt.Sprintf("SKPU%06d", s.lastSerialNumber)
		container += string(custody.ComputeCheckDigit(container))
		registrations = append(registrations, client.Register(&client.Custody{Container: container}))
	}
	sender := clustertest.NewClient(s.t, s.sources[1])
	for request := range slices.Chunk(registrations, 5000) {
		clustertest.Commit(s.t, sender, request...)
	}
	return container
}

// certifySnapshot adds entries, and then a non-voting member, which opens a snapshot. The first source corrupts its
// copy. It returns a container that those entries have registered.
func (s *skipTest) certifySnapshot(memberName string) (container string) {
	container = s.registerSkippedContainers()
	earlierFiles := map[*cluster.Node][]string{}
	for _, node := range s.sources[0].Nodes {
		earlierFiles[node] = listSnapshotFiles(node, ".digests")
	}
	founders := s.Companies
	admitCompany(s.t, s.Cluster, s.sources, memberName)
	s.Companies = founders // The new member never starts.
	s.admissionCount++
	if s.admissionCount > 1 {
		// A second admission within ten minutes opens no snapshot, but a new epoch does.
		enactChange(s.t, s.Cluster, s.sources, "set", s.sources[0].Name, "--quota", fmt.Sprint(100_000+s.admissionCount))
	}
	for _, node := range s.sources[0].Nodes {
		waitUntil(s.t, "only the new snapshot is left", func() bool {
			current := listSnapshotFiles(node, ".digests")
			return len(current) == 1 && len(listSnapshotFiles(node, "")) == 3 && !slices.Equal(current, earlierFiles[node])
		})
		flipSnapshotByte(s.t, node, ".snapshot")
	}
	s.waitForSnapshotClaims()
	return container
}

// waitForSnapshotClaims waits for the claims of a later table, which follow those of the sources' snapshots.
func (s *skipTest) waitForSnapshotClaims() {
	for _, node := range s.ListOtherNodes(s.lagging.Nodes) {
		waitUntil(s.t, node.Name+" has a snapshot", func() bool { return len(listSnapshotFiles(node, ".digests")) > 0 })
	}
	container, _ := s.registerContainer(s.sources[1])
	verifyReceipt(s.t, s.Cluster, s.sources[1], "--container="+container)
}

// waitForSnapshotAbove waits until a certified snapshot has replaced each source's snapshots of up to size entries.
func (s *skipTest) waitForSnapshotAbove(size int) {
	isEarlier := func(path string) bool {
		snapshotSize, _ := strconv.Atoi(strings.TrimSuffix(filepath.Base(path), ".digests"))
		return snapshotSize <= size
	}
	for _, node := range s.ListOtherNodes(s.lagging.Nodes) {
		waitUntil(s.t, node.Name+" has only a later snapshot", func() bool {
			paths := listSnapshotFiles(node, ".digests")
			return len(paths) > 0 && !slices.ContainsFunc(paths, isEarlier)
		})
	}
}

func countLogLines(node *cluster.Node, text string) int {
	log, _ := os.ReadFile(node.LogFile)
	return strings.Count(string(log), text)
}

func (s *skipTest) waitForLogLines(text string, lineCount int, nodes ...*cluster.Node) {
	s.t.Helper()
	for _, node := range nodes {
		waitUntil(s.t, fmt.Sprint(node.Name, " logs ", text), func() bool { return countLogLines(node, text) >= lineCount })
	}
}

// requireVotes makes every quorum need the lagging company.
func (s *skipTest) requireVotes() {
	require.NoError(s.t, s.Kill(newTestContext(s.t), s.sources[2].Nodes...))
	container, _ := s.registerContainer(s.lagging)
	verifyReceipt(s.t, s.Cluster, s.lagging, "--container="+container) // It needs the company's claim of its table.
}

// requireWholeLedger stops all other companies, and reads the skipped entries from each node's own copy.
func (s *skipTest) requireWholeLedger(container string) {
	const message = "has all entries before its snapshot"
	require.NoError(s.t, s.Stop(newTestContext(s.t), s.lagging.Nodes...))
	earlierCounts := map[*cluster.Node]int{}
	for _, node := range s.lagging.Nodes {
		earlierCounts[node] = countLogLines(node, message)
	}
	require.NoError(s.t, s.StartAndWait(newTestContext(s.t), s.lagging.Nodes...))
	for _, node := range s.lagging.Nodes {
		s.waitForLogLines(message, earlierCounts[node]+1, node)
	}
	require.NoError(s.t, s.Kill(newTestContext(s.t), s.ListOtherNodes(s.lagging.Nodes)...))
	for _, node := range s.lagging.Nodes {
		require.Contains(s.t, s.runAs(s.lagging, "container", "history", container, "--node", node.Name), "carrier2")
		s.runAs(s.lagging, "audit", "--genesis", s.GetGenesisFile(), "--node", node.Name)
		require.Zero(s.t, countLogLines(node, "has diverged")+countLogLines(node, "but n - f companies certified"))
	}
}

func (s *skipTest) waitForUpload() {
	waitUntil(s.t, "the continuous backup is current", func() bool {
		reported, _ := s.sender.GetStatus(newTestContext(s.t))
		return reported.GetBackup().GetBaseTime() != nil && reported.GetBackup().GetLagSeconds() == 0
	})
}

func TestSkipToASnapshotSurvivesAPowerLossAndKeepsOutcomes(t *testing.T) {
	runSkipTest(t, 3, testSkipWithAPowerLoss)
}

func testSkipWithAPowerLoss(t *testing.T, s *skipTest) {
	nodes := s.lagging.Nodes
	s.killWithPendingRequests()
	sharedWriter := startLoad(t, s.sources[0].ProfileFile, "carrier2")
	container := s.certifySnapshot("port2")

	require.NoError(t, s.Start(newTestContext(t), nodes[:2]...))
	hasSkipped := func(node *cluster.Node) bool {
		return countLogLines(node, "has skipped to a snapshot")+countLogLines(node, skipAppliedMessage) > 0
	}
	require.Eventually(t, func() bool { return slices.ContainsFunc(nodes, hasSkipped) },
		clustertest.Timeout, time.Millisecond)
	require.NoError(t, s.CutPower(newTestContext(t), nodes[:2]...))
	require.NoError(t, s.StartAndWait(newTestContext(t), nodes...))
	writer := startLoad(t, s.lagging.ProfileFile, "")
	waitForLogText(t, snapshotLoadedMessage, nodes...)

	s.requireVotes()
	sharedWriter.verify(nodes...)
	writer.verify(nodes...)
	s.requireTrueOutcomes()
	verifyReceipt(t, s.Cluster, s.lagging, "--container="+container)
	s.runAs(s.lagging, "backup", "create", s.getPath("backup"), "--config", nodes[0].ConfigFile)
	s.runAs(s.lagging, "backup", "verify", s.getPath("backup"), "--config", nodes[0].ConfigFile, "--audit")
	require.NoError(t, s.Wipe(newTestContext(t), nodes[0]))
	require.NoError(t, s.StartAndWait(newTestContext(t), nodes[0]))
	s.requireWholeLedger(container)
}

// watchUntil returns the shared entries of request before the registration of container.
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

func TestSkippedEntriesOfTwoAbsencesAreWatchedAndRebuilt(t *testing.T) {
	runSkipTest(t, 1, testTwoSkips)
}

func testTwoSkips(t *testing.T, s *skipTest) {
	node := s.lagging.Nodes[0]
	_, position := s.registerContainer(s.lagging)
	var skippedContainer, lastContainer string
	for index, memberName := range []string{"port2", "port3"} {
		require.NoError(t, s.Stop(newTestContext(t), node))
		skippedContainer = s.certifySnapshot(memberName)
		require.NoError(t, s.StartAndWait(newTestContext(t), node))
		s.waitForLogLines(snapshotLoadedMessage, index+1, node)
		lastContainer, _ = s.registerContainer(s.lagging)
	}
	request := &nerovav1.WatchRequest{View: nerovav1.View_LEDGER, After: position, IncludeRaw: true}
	expected := s.watchUntil(openClient(t, s.sources[1].ProfileFile), request, lastContainer)
	require.Greater(t, len(expected), 2*skippedContainerCount)
	require.True(t, slices.Equal(expected, s.watchUntil(s.sender, request, lastContainer)))
	s.requireStateIsRebuilt(s.lagging, skippedContainer)
	s.requireWholeLedger(skippedContainer)
}

// skipWithoutLastNode leaves the third node stopped, and no company with the snapshot to which the others have skipped.
func (s *skipTest) skipWithoutLastNode(t *testing.T) (container string) {
	nodes := s.lagging.Nodes
	require.NoError(t, s.Stop(newTestContext(t), nodes...))
	container = s.certifySnapshot("port2")
	require.NoError(t, s.StartAndWait(newTestContext(t), nodes[:2]...))
	s.waitForLogLines(snapshotLoadedMessage, 1, nodes[:2]...)
	for _, node := range s.ListNodes() {
		for _, name := range []string{"join-snapshots", "join-snapshots-downloaded"} {
			require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, name)))
		}
	}
	return container
}

func TestReplayOfSkippedEntriesResumesAfterARestart(t *testing.T) {
	runSkipTest(t, 3, testRestartedReplay)
}

func testRestartedReplay(t *testing.T, s *skipTest) {
	container := s.skipWithoutLastNode(t)
	node, nodes := s.lagging.Nodes[2], s.lagging.Nodes[2:]
	require.NoError(t, s.SetBandwidth(newTestContext(t), nodes, s.ListOtherNodes(nodes), 400<<10))
	require.NoError(t, s.Start(newTestContext(t), node))
	s.waitForLogLines("replaying the skipped entries", 1, node)
	require.NoError(t, s.Stop(newTestContext(t), node))
	require.NoError(t, s.Start(newTestContext(t), node))
	s.waitForLogLines("executing the skipped entries", 2, node)
	require.NoError(t, s.SetBandwidth(newTestContext(t), nodes, s.ListOtherNodes(nodes), 0))
	s.waitForLogLines("executed the skipped entries", 1, node)
	text, err := os.ReadFile(node.LogFile)
	require.NoError(t, err)
	starts := regexp.MustCompile(`executing the skipped entries.*?from_size\D+(\d+)`).FindAllSubmatch(text, -1)
	require.NotEqual(t, string(starts[0][1]), string(starts[len(starts)-1][1]))
	startLoad(t, s.lagging.ProfileFile, "carrier2").verify(s.lagging.Nodes...)
	s.requireWholeLedger(container)
}

func TestSkippedEntriesAreExecutedByANodeThatFindsNoSnapshot(t *testing.T) {
	runSkipTest(t, 3, testReplayWithoutASnapshot)
}

func testReplayWithoutASnapshot(t *testing.T, s *skipTest) {
	container := s.skipWithoutLastNode(t)
	nodes := s.lagging.Nodes
	require.NoError(t, s.Start(newTestContext(t), nodes[2]))
	s.waitForLogLines(skipAppliedMessage, 1, nodes[2])
	require.NoError(t, s.Kill(newTestContext(t), nodes[0])) // Every private write now needs the paused node.
	s.runAs(s.lagging, "record", "put", "booking", "confirmed")
	s.waitForLogLines("executed the skipped entries", 1, nodes[2])
	require.NoError(t, s.StartAndWait(newTestContext(t), nodes[0]))
	startLoad(t, s.lagging.ProfileFile, "carrier2").verify(nodes...)
	s.requireWholeLedger(container)
}

func TestSkipOfARestoredCompanyKeepsTheRequestIDsOfItsLostGeneration(t *testing.T) {
	runSkipTest(t, 1, testSkipOfARestoredCompany)
}

func testSkipOfARestoredCompany(t *testing.T, s *skipTest) {
	node := s.lagging.Nodes[0]
	s.runAs(s.lagging, "backup", "create", s.getPath("backup"), "--config", node.ConfigFile)
	handoff := client.Handoff(&client.Custody{Container: s.container, To: s.sources[0].Name})
	first, err := s.sender.SubmitWithID(newTestContext(t), "lost", handoff)
	require.NoError(t, err)
	restoreAndApprove := func(flags ...string) {
		require.NoError(t, s.Wipe(newTestContext(t), node))
		s.runAs(s.lagging, append([]string{"backup", "restore", "--config", node.ConfigFile}, flags...)...)
		s.runAs(s.lagging, "company", "rotate-key", "--dir", s.lagging.Files.Directory)
		enactChange(t, s.Cluster, s.sources, "update-company", s.lagging.Files.GetPath(founding.MemberFileName))
	}
	restoreAndApprove("--generation", "2", "--from", s.getPath("backup"))
	container := s.certifySnapshot("port2")

	// The base backup of this generation precedes the skip.
	require.NoError(t, s.Pause(s.ListOtherNodes(s.lagging.Nodes)...))
	require.NoError(t, s.StartAndWait(newTestContext(t), node))
	s.waitForUpload()
	require.NoError(t, s.Resume(s.ListOtherNodes(s.lagging.Nodes)...))
	s.waitForLogLines(snapshotLoadedMessage, 1, node)
	retried, err := s.sender.SubmitWithID(newTestContext(t), "lost", handoff)
	require.NoError(t, err)
	require.Equal(t, first.GetResults()[0].GetPosition(), retried.GetResults()[0].GetPosition())
	s.registerContainer(s.lagging)

	s.runAs(s.lagging, "record", "put", "booking", "confirmed")
	s.waitForUpload()
	s.runAs(s.lagging, "backup", "verify", "--from-archive", "--audit", "--config", node.ConfigFile,
		"--work-directory", t.TempDir())
	restoreAndApprove("--generation", "3", "--from-archive")
	require.NoError(t, s.StartAndWait(newTestContext(t), node))
	s.requireOutput(s.lagging, "confirmed", "record", "get", "booking")
	waitUntil(t, "the shared lane has resumed", func() bool {
		_, err := s.sender.GetContainer(newTestContext(t), &nerovav1.GetContainerRequest{Container: container})
		return err == nil
	})
	s.requireVotes()
	s.requireWholeLedger(container)
}

func TestSkipDoesNotHideARollback(t *testing.T) {
	runSkipTest(t, 1, testSkipAfterARollback)
}

func testSkipAfterARollback(t *testing.T, s *skipTest) {
	node := s.lagging.Nodes[0]
	require.NoError(t, s.Stop(newTestContext(t), node))
	require.NoError(t, s.CopyDisk(node))
	require.NoError(t, s.StartAndWait(newTestContext(t), node))
	s.registerContainer(s.lagging)
	require.NoError(t, s.CutPower(newTestContext(t), node))
	s.certifySnapshot("port2")
	require.NoError(t, s.RestoreDisk(newTestContext(t), node))
	require.NoError(t, s.StartAllowingExit(newTestContext(t), node))
	s.waitForLogLines("downloading a certified snapshot", 1, node)
	s.waitForLogLines("were rolled back", 1, node)
}

func TestSkipWithinAnEpochLetsTheCompanyVote(t *testing.T) {
	t.Parallel()
	for _, spec := range []cluster.Spec{
		{NodeCount: 1, GlobalEngine: "pbft", RuleVersion: consortium.RuleVersion5},
		{NodeCount: 1, GlobalEngine: "fastbft", RuleVersion: consortium.RuleVersion5},
		{NodeCount: 1, GlobalEngine: "pbft", RuleVersion: consortium.LatestRuleVersion},
		{NodeCount: 1, GlobalEngine: "fastbft", RuleVersion: consortium.LatestRuleVersion},
	} {
		t.Run(fmt.Sprint(spec.GlobalEngine, "-version", spec.RuleVersion), func(t *testing.T) {
			s := startSkipTestWithSpec(t, spec)
			founders, node := s.Companies, s.lagging.Nodes[0]
			participant, err := s.CreateCompany(newTestContext(t), "depot1")
			require.NoError(t, err)
			s.Companies = founders
			s.killWithPendingRequests()
			container := s.registerSkippedContainers()
			for _, source := range s.sources { // The admission opens a snapshot.
				s.runAs(source, "governance", "add-company", "--participant", getMemberFile(participant))
			}
			s.waitForSnapshotClaims()
			require.NoError(t, s.StartAndWait(newTestContext(t), node))
			s.waitForLogLines(snapshotLoadedMessage, 1, node)
			s.requireVotes()
			require.Zero(t, getEpoch(t, s.Cluster, s.lagging))
			s.requireOutput(s.lagging, "depot1 (participant)", "governance", "show")
			s.requireTrueOutcomes()
			for _, source := range s.sources {
				require.Zero(t, countLogLines(source.Nodes[0], "conflicting statements"))
			}
			s.requireWholeLedger(container)
		})
	}
}

func TestParticipantSkipsToASnapshot(t *testing.T) {
	t.Parallel()
	for _, hasNewEpoch := range []bool{false, true} {
		t.Run(fmt.Sprint("new epoch=", hasNewEpoch), func(t *testing.T) {
			s := startSkipTestWithSpec(t, participantSpec)
			node := s.lagging.Nodes[0]
			s.waitForSnapshotAbove(0)
			s.killWithPendingRequests()
			if hasNewEpoch { // The participant's own epoch then lacks too few entries for a skip.
				enactChange(t, s.Cluster, s.sources[:3], "set", s.sources[0].Name, "--quota", "20000")
			}
			container := s.registerSkippedContainers()
			enactChange(t, s.Cluster, s.sources[:3], "set", s.sources[0].Name, "--quota", "30000") // It opens a snapshot.
			s.waitForSnapshotAbove(skippedContainerCount)
			require.NoError(t, s.StartAndWait(newTestContext(t), node))
			s.waitForLogLines(snapshotLoadedMessage, 1, node)
			s.requireTrueOutcomes()
			s.registerContainer(s.lagging)
			s.requireWholeLedger(container)
		})
	}
}

// skipFixtureFile is a sandbox of four companies under rule version 3. customs1 has skipped twice, and has then lost
// its power. The first skip, over the registration of CSQU3054383, is flushed. The second, over that of MSKU9070323, is
// only in the log.
const skipFixtureFile = "testdata/consortium-skip.zip"

func TestStoredSkipsAreCompleted(t *testing.T) {
	t.Parallel()
	o := &outage{createFromOldConsortium(t, extractArchive(t, skipFixtureFile)), t, t.TempDir()}
	lagging := o.Companies[3]
	require.NoError(t, o.Up(newTestContext(t)))
	waitForLogText(t, snapshotLoadedMessage, lagging.Nodes...)
	enactNewAddresses(t, o.Cluster, o.Companies)
	upgradeRules(t, o.Cluster, o.Companies, consortium.RuleVersion3)
	require.NoError(t, o.Kill(newTestContext(t), o.Companies[2].Nodes...))
	o.runAs(lagging, "container", "register", generateContainerNumber("NEWU"), "--timeout", "1m")
	for _, container := range []string{"CSQU3054383", "MSKU9070323"} {
		require.Contains(t, o.runAs(lagging, "container", "history", container), "carrier2")
	}
	o.auditCompany(lagging)
}
