package operations

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/proof/recovery"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/clustertest"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// outage is a cluster of companies of one node, with a backup of each.
type outage struct {
	*cluster.Cluster
	t         *testing.T
	directory string
}

func startWithBackups(t *testing.T, globalEngine string) *outage {
	return startSpecWithBackups(t,
		cluster.Spec{CompanyCount: minCompanyCounts[globalEngine], NodeCount: 1, GlobalEngine: globalEngine})
}

func runOutageUnderEachRuleVersion(t *testing.T, test func(*testing.T, *outage)) {
	t.Parallel()
	clustertest.RunWritableRuleVersions(t, func(t *testing.T, ruleVersion int) {
		test(t, startSpecWithBackups(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: ruleVersion}))
	})
}

func startSpecWithBackups(t *testing.T, spec cluster.Spec) *outage {
	t.Parallel()
	o := &outage{clustertest.Start(t, spec), t, t.TempDir()}
	_, position := o.registerContainer(o.Companies[0])
	for _, company := range o.Companies {
		waitForPosition(t, company, position)
		o.runAs(company, "backup", "create", o.getPath(company.Name), "--config", company.Nodes[0].ConfigFile)
	}
	return o
}

func (o *outage) getPath(name string) string { return filepath.Join(o.directory, name) }

func (o *outage) runAs(company *cluster.Company, arguments ...string) string {
	o.t.Helper()
	return runAs(o.t, o.Cluster, company, arguments...)
}

func (o *outage) requireOutput(company *cluster.Company, expected string, arguments ...string) {
	o.t.Helper()
	require.Contains(o.t, tryAs(o.t, o.Cluster, company, arguments...), expected)
}

func (o *outage) registerContainer(company *cluster.Company) (container, position string) {
	o.t.Helper()
	container = generateContainerNumber("TSTU")
	arguments := []string{"container", "register", container, "--profile", company.ProfileFile, "--timeout", "1m"}
	return container, runJSON[governanceOutput](o.t, o.Cluster, arguments...).Position
}

func (o *outage) restoreBackup(company *cluster.Company) {
	node := company.Nodes[0]
	require.NoError(o.t, os.RemoveAll(node.DataDirectory))
	o.runAs(company, "backup", "restore", "--config", node.ConfigFile, "--generation", "2", "--from",
		o.getPath(company.Name))
}

// prepareRecovery performs step 1 on stopped companies, and returns the arguments of step 2.
func (o *outage) prepareRecovery(voters []*cluster.Company) []string {
	arguments := []string{"recovery", "plan", "--output", o.getPath("plan.json")}
	for _, company := range voters {
		o.runAs(company, "recovery", "prepare", "--epoch", "0", "--dir", company.Files.Directory)
		arguments = append(arguments, company.Files.GetPath("recovery-request.json"))
	}
	return arguments
}

func (o *outage) listSignArguments(company *cluster.Company) []string {
	return []string{
		"recovery", "sign", o.getPath("plan.json"), "--dir", company.Files.Directory,
		"--output", o.getPath(company.Name + ".json"),
	}
}

func (o *outage) readPlan() (plan recovery.Plan) {
	document, err := os.ReadFile(o.getPath("plan.json"))
	require.NoError(o.t, err)
	require.NoError(o.t, json.Unmarshal(document, &plan))
	return plan
}

// getRecoveredPrefix returns the start of each shared position after the first recovery.
func (o *outage) getRecoveredPrefix() string {
	return fmt.Sprintf("shared.%d:", cmp.Or(o.readPlan().ID, 2))
}

// planAndSign performs steps 2 and 3, and returns the arguments of step 4. It moves the author of the plan, which is
// the recovering voter with the longest shared chain, to the start of recovering voters.
func (o *outage) planAndSign(voters []*cluster.Company, planArguments []string) []string {
	sizes := map[*cluster.Company]uint64{}
	for _, company := range voters {
		waitUntil(o.t, company.Name+" writes a plan", func() bool {
			return strings.Contains(tryAs(o.t, o.Cluster, company, planArguments...), "The plan ends epoch")
		})
		sizes[company] = o.readPlan().Base.Size
	}
	slices.SortStableFunc(voters, func(a, b *cluster.Company) int { return cmp.Compare(sizes[b], sizes[a]) })
	o.runAs(voters[0], planArguments...)
	arguments := []string{"recovery", "apply", o.getPath("plan.json")}
	for _, company := range voters {
		// A state commitment may have been in progress when the nodes stopped.
		waitUntil(o.t, company.Name+" signs", func() bool {
			signArguments := append(o.listSignArguments(company), "--trust-author")
			return strings.Contains(tryAs(o.t, o.Cluster, company, signArguments...), "If you agree")
		})
		arguments = append(arguments, o.getPath(company.Name+".json"))
	}
	return arguments
}

func (o *outage) waitForStatusText(company *cluster.Company, expected string) {
	o.t.Helper()
	waitUntil(o.t, "the status of "+company.Name+" has "+expected, func() bool {
		return strings.Contains(tryAs(o.t, o.Cluster, company, "status"), expected)
	})
}

// signAndApplyPlan performs steps 3 and 4.
func (o *outage) signAndApplyPlan(planner *cluster.Company, voters []*cluster.Company) {
	arguments := []string{"recovery", "apply", o.getPath("plan.json")}
	status, err := clustertest.NewClient(o.t, planner).GetStatus(newTestContext(o.t))
	require.NoError(o.t, err)
	for index, company := range voters {
		output := tryAs(o.t, o.Cluster, company, o.listSignArguments(company)...)
		// The nodes may have stopped between a state commitment and its certificate. Only then may a signer refuse.
		if status.CertifiedSize < o.readPlan().Base.Size && strings.Contains(output, "neither a certificate nor") {
			output = tryAs(o.t, o.Cluster, company, append(o.listSignArguments(company), "--trust-author")...)
		}
		require.Contains(o.t, output, "The recovery assumes")
		arguments = append(arguments, o.getPath(company.Name+".json"))
		if index == len(voters)-2 {
			repeated := append(slices.Clone(arguments), arguments[len(arguments)-1])
			o.requireOutput(planner, fmt.Sprintf("%d signatures, expected at least %d", index+1, len(voters)), repeated...)
		}
	}
	o.runAs(planner, arguments...)
	o.runAs(planner, arguments...) // It can be repeated.
}

func TestRecoveryAfterTwoRestoresKeepsEveryEntry(t *testing.T) {
	runOutageUnderEachRuleVersion(t, testRecoveryAfterTwoRestores)
}

func testRecoveryAfterTwoRestores(t *testing.T, o *outage) {
	ctx, voters := newTestContext(t), o.Companies[:3]
	restored, intact, absent := voters[0], voters[2], o.Companies[3]
	container, position := o.registerContainer(restored)
	waitForPosition(t, intact, position)
	o.requireOutput(intact, "can still sign", "recovery", "plan", intact.Files.GetPath(founding.MemberFileName))

	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	o.restoreBackup(voters[0])
	o.restoreBackup(voters[1])
	planArguments := o.prepareRecovery(voters)
	require.NoError(t, o.StartAndWait(ctx, restored.Nodes...))
	o.runAs(restored, planArguments...)
	require.NoError(t, o.StartAndWait(ctx, voters[1].Nodes[0], intact.Nodes[0]))
	o.requireOutput(intact, "make a new plan at "+intact.Name, o.listSignArguments(intact)...)
	o.runAs(intact, planArguments...)
	o.signAndApplyPlan(intact, voters)

	o.requireOutput(restored, "COMMITTED  "+o.getRecoveredPrefix(), "container", "handoff", container, "--to", intact.Name)
	// The company that took no part follows, and every quorum then needs it.
	require.NoError(t, o.StartAndWait(ctx, absent.Nodes...))
	require.NoError(t, o.Kill(ctx, intact.Nodes...))
	startLoad(t, absent.ProfileFile, restored.Name).verify(restored.Nodes...)
	verifyReceipt(t, o.Cluster, absent, position)
	verifyReceipt(t, o.Cluster, restored, "--container="+container)
	o.runAs(restored, "audit", "--genesis", o.GetGenesisFile())
}

func TestRecoveryNeverReusesALostPosition(t *testing.T) {
	o := startWithBackups(t, "fastbft")
	ctx, voters, absent := newTestContext(t), o.Companies[:4], o.Companies[4]
	planner := voters[0]
	lostContainer, lostPosition := o.registerContainer(absent)
	o.runAs(absent, "receipt", "get", lostPosition, "--output", o.getPath("lost-receipt.json"))

	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	for _, company := range voters {
		o.restoreBackup(company)
	}
	planArguments := o.prepareRecovery(voters)
	require.NoError(t, o.StartAndWait(ctx, o.ListOtherNodes(absent.Nodes)...))
	o.runAs(planner, planArguments...)
	o.signAndApplyPlan(planner, voters)

	container, position := o.registerContainer(planner)
	require.True(t, strings.HasPrefix(position, o.getRecoveredPrefix()), position)
	o.requireOutput(planner, position, "container", "show", container, "--json")
	o.requireOutput(planner, position, "container", "history", container)
	o.requireOutput(planner, "since an offline recovery", "entry", "get", lostPosition)
	o.requireOutput(planner, "since an offline recovery", "container", "show", container, "--minimum-position",
		lostPosition)
	o.requireOutput(planner, "since an offline recovery", "container", "retract", container, "--reference",
		lostPosition)
	o.requireOutput(planner, "not registered", "container", "show", lostContainer)
	o.runAs(planner, "receipt", "verify", "--genesis", o.GetGenesisFile(), o.getPath("lost-receipt.json"))
	verifyReceipt(t, o.Cluster, planner, position)

	// The absent company holds the lost entry, so it returns through a restore.
	require.NoError(t, o.StartAndWait(ctx, absent.Nodes...))
	o.waitForStatusText(absent, "an offline recovery has abandoned")
	o.runAs(absent, "record", "put", "booking", "1")
	require.NoError(t, o.Kill(ctx, absent.Nodes...))
	o.restoreBackup(absent)
	o.runAs(absent, "company", "rotate-key", "--dir", absent.Files.Directory)
	require.NoError(t, o.StartAndWait(ctx, absent.Nodes...))
	enactChange(t, o.Cluster, voters, "update-company", absent.Files.GetPath(founding.MemberFileName))
	startLoad(t, absent.ProfileFile, planner.Name).verify(o.ListNodes()...)
}

func TestSignerOfAPlanRefusesAnAbandonedEpoch(t *testing.T) {
	o := startWithBackups(t, "pbft")
	ctx, voters, absent := newTestContext(t), slices.Clone(o.Companies[:3]), o.Companies[3]
	enactChange(t, o.Cluster, voters, "set", absent.Name, "--quota", "5000")
	o.registerContainer(absent)
	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	for _, company := range voters {
		o.restoreBackup(company)
	}
	planArguments := o.prepareRecovery(voters)
	require.NoError(t, o.StartAndWait(ctx, o.ListOtherNodes(absent.Nodes)...))
	applyArguments := o.planAndSign(voters, planArguments)
	planner, lagging := voters[0], voters[2]
	require.NoError(t, o.Kill(ctx, lagging.Nodes...))
	o.runAs(planner, applyArguments...)

	// After its restart, the lagging recovering voter reaches only the company with the abandoned entries.
	recovered := slices.Concat(planner.Nodes, voters[1].Nodes)
	require.NoError(t, o.Partition(ctx, lagging.Nodes, recovered))
	require.NoError(t, o.StartAndWait(ctx, lagging.Nodes[0], absent.Nodes[0]))
	o.waitForStatusText(absent, "an offline recovery has abandoned")
	o.waitForStatusText(lagging, "has signed a plan that ends epoch 0")

	require.NoError(t, o.ClearFaults(ctx, o.ListNodes()...))
	_, position := o.registerContainer(lagging)
	require.True(t, strings.HasPrefix(position, o.getRecoveredPrefix()), position)
}

func TestSevenOfNineCompaniesRecover(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 9, NodeCount: 1}), t, t.TempDir()}
	ctx, voters := newTestContext(t), slices.Clone(o.Companies[:7])
	container, position := o.registerContainer(o.Companies[0])
	for _, company := range o.Companies {
		waitForPosition(t, company, position)
	}
	require.NoError(t, o.Down(ctx))
	planArguments := o.prepareRecovery(voters)
	absentNodes := slices.Concat(o.Companies[7].Nodes, o.Companies[8].Nodes)
	require.NoError(t, o.StartAndWait(ctx, o.ListOtherNodes(absentNodes)...))
	applyArguments := o.planAndSign(voters, planArguments)
	o.runAs(voters[0], applyArguments...)
	require.NoError(t, o.StartAndWait(ctx, absentNodes...))
	o.requireOutput(o.Companies[0], "COMMITTED  "+o.getRecoveredPrefix(), "container", "handoff", container, "--to",
		o.Companies[1].Name, "--timeout", "1m")
	o.registerContainer(o.Companies[8])
	// The command fails unless it reads every write back.
	clustertest.RunCommand(t, o.Cluster, "bench", "--dir", o.Directory, "--rate", "200", "--duration", "1s",
		"--warmup", "0s", "--keys", "100", "--containers", "900", "--request-timeout", "1m")
}

func TestRecoveryChecksEachKeyBeforeItDependsOnIt(t *testing.T) {
	o := startWithBackups(t, "pbft")
	voters, restored, absent := o.Companies[:3], o.Companies[0], o.Companies[3]
	require.NoError(t, o.Kill(newTestContext(t), o.ListNodes()...))

	// The company holds a recovery key, but not that of the epoch.
	require.NoError(t, os.RemoveAll(absent.Files.GetPath("recovery-keys")))
	_, err := absent.Files.AddRecoveryKey()
	require.NoError(t, err)
	o.requireOutput(absent, "so it keeps its signing keys", "recovery", "prepare", "--epoch", "0", "--dir",
		absent.Files.Directory)

	planArguments := o.prepareRecovery(voters)
	require.NoError(t, os.RemoveAll(restored.Nodes[0].DataDirectory))
	o.runAs(restored, "backup", "restore", "--config", restored.Nodes[0].ConfigFile, "--generation", "3", "--from",
		o.getPath(restored.Name))
	require.NoError(t, o.StartAndWait(newTestContext(t), o.ListOtherNodes(absent.Nodes)...))
	o.runAs(restored, planArguments...)
	o.requireOutput(restored, "cannot use the plan's signing key", o.listSignArguments(restored)...)
}

func (o *outage) replaceAuthority(company *cluster.Company) {
	for _, step := range []string{"prepare", "activate", "retire"} {
		o.runAs(company, "company", "rotate-ca", step, "--dir", company.Files.Directory)
	}
}

func TestRecoveringVotersFollowARecoveryThatReplacesEveryAuthority(t *testing.T) {
	o := startWithBackups(t, "pbft")
	require.NoError(t, o.Kill(newTestContext(t), o.ListNodes()...))
	voters := slices.Clone(o.Companies[:3])
	for _, company := range voters {
		o.replaceAuthority(company)
	}
	planArguments := o.prepareRecovery(voters)
	require.NoError(t, o.StartAndWait(newTestContext(t), o.ListNodes()[:3]...))
	applyArguments := o.planAndSign(voters, planArguments)
	o.runAs(voters[0], applyArguments...)
	o.registerContainer(voters[1])
}

func TestRecoveryRefusesAReplacedAuthority(t *testing.T) {
	o := startWithBackups(t, "pbft")
	approvers, owner := o.Companies[:3], o.Companies[3]
	stranger, _ := consortiumtest.NewMember("stranger")
	position := enactChange(t, o.Cluster, approvers, "update-company",
		writeEditedMember(t, owner, func(member *consortium.Member) { member.CACertificates = stranger.CACertificates }))
	author := approvers[0]
	waitForPosition(t, author, position)
	require.EqualValues(t, 1, getEpoch(t, o.Cluster, author))
	require.NoError(t, o.Kill(newTestContext(t), o.ListNodes()...))
	arguments := []string{"recovery", "plan", "--output", o.getPath("plan.json")}
	for _, company := range []*cluster.Company{author, approvers[1], owner} {
		o.runAs(company, "recovery", "prepare", "--epoch", "1", "--dir", company.Files.Directory)
		arguments = append(arguments, company.Files.GetPath("recovery-request.json"))
	}
	require.NoError(t, o.StartAndWait(newTestContext(t), author.Nodes...))
	waitUntil(t, "the plan is refused", func() bool {
		return strings.Contains(tryAs(t, o.Cluster, author, arguments...), "ca_certificates of "+owner.Name+" was replaced")
	})
	require.NoFileExists(t, o.getPath("plan.json"))

	o.replaceAuthority(owner)
	o.runAs(owner, "recovery", "prepare", "--epoch", "1", "--dir", owner.Files.Directory)
	o.requireOutput(author, "The plan ends epoch 1", arguments...)
}

func TestCompanyWithoutTheEarlierEpochsPlansARecoveryWithANewAuthority(t *testing.T) {
	o := startWithBackups(t, "pbft")
	founders := slices.Clone(o.Companies[:3])
	added := admitCompany(t, o.Cluster, founders, "port2")
	joinFromSnapshot(t, o.Cluster, added)
	o.runAs(added, "backup", "create", o.getPath(added.Name), "--config", added.Nodes[0].ConfigFile)
	epoch := fmt.Sprint(getEpoch(t, o.Cluster, added))
	require.NoError(t, o.Kill(newTestContext(t), o.ListNodes()...))
	o.replaceAuthority(added)
	o.restoreBackup(added) // The backup lacks the entries before the snapshot.
	arguments := []string{"recovery", "plan", "--output", o.getPath("plan.json")}
	for _, company := range append(founders, added) {
		o.runAs(company, "recovery", "prepare", "--epoch", epoch, "--dir", company.Files.Directory)
		arguments = append(arguments, company.Files.GetPath("recovery-request.json"))
	}
	require.NoError(t, o.StartAndWait(newTestContext(t), added.Nodes...))
	waitUntil(t, "the plan is written", func() bool {
		return strings.Contains(tryAs(t, o.Cluster, added, arguments...), "The plan ends epoch "+epoch)
	})
}

// recoverFromBackups stops all nodes, and then restores and recovers the first recovering voterCount companies.
func (o *outage) recoverFromBackups(voterCount int) {
	ctx, voters := newTestContext(o.t), slices.Clone(o.Companies[:voterCount])
	require.NoError(o.t, o.Kill(ctx, o.ListNodes()...))
	for _, company := range voters {
		o.restoreBackup(company)
	}
	o.recoverWithoutRestores(voters)
	o.registerContainer(voters[0])
}

func TestCompaniesThatMissedARecoveryExchangeNoAbandonedEntries(t *testing.T) {
	o := startSpecWithBackups(t, cluster.Spec{CompanyCount: 7, NodeCount: 1, GlobalEngine: "pbft"})
	ctx, holder, intact := newTestContext(t), o.Companies[5], o.Companies[6]
	require.NoError(t, o.Kill(ctx, intact.Nodes...))
	enactChange(t, o.Cluster, o.Companies[:5], "set", holder.Name, "--quota", "5000")
	lostContainer, _ := o.registerContainer(holder)
	o.recoverFromBackups(5)

	require.NoError(t, o.Kill(ctx, o.ListNodes()[:5]...))
	require.NoError(t, o.StartAndWait(ctx, holder.Nodes[0], intact.Nodes[0]))
	knownbug.ExpectFailure(t, func(recorder require.TestingT) {
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
			require.Contains(recorder, tryAs(t, o.Cluster, intact, "container", "show", lostContainer), "not registered")
		}
	})
}

// TestCompanyCatchesUpAfterMostOfItsEpochHasLeft has a company that reaches fewer than 2f members of its own epoch.
func TestCompanyCatchesUpAfterMostOfItsEpochHasLeft(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 7, NodeCount: 1, GlobalEngine: "pbft"}), t, t.TempDir()}
	ctx, lagging := newTestContext(t), o.Companies[6]
	require.NoError(t, o.Kill(ctx, lagging.Nodes...))
	for index := 5; index >= 3; index-- {
		removed := o.Companies[index]
		enactChange(t, o.Cluster, o.Companies[:min(index+1, 5)], "remove-company", removed.Name, "--fault-count", "1")
		require.NoError(t, o.Kill(ctx, removed.Nodes...))
	}
	require.NoError(t, o.StartAndWait(ctx, lagging.Nodes...))
	o.registerContainer(lagging)
}

func TestRecoveryFromBackupsThatPrecedeAnotherRecoveryReusesNoPosition(t *testing.T) {
	o, lostPosition, position := recoverTwiceFromOneBackup(t)
	require.Greater(t, position.Generation, lostPosition.Generation, "clients keep the highest generation")
	lostPosition.Index = position.Index
	o.requireOutput(o.Companies[0], "the last common position is shared:", "entry", "get", lostPosition.String())
	require.Contains(t, o.getHTTP(o.Companies[0], "/v1/entries?after="+lostPosition.String()).Body, "last common position")
	waitForPosition(t, o.Companies[0], position.String())
	o.runAs(o.Companies[0], "receipt", "get", position.String(), "--output", o.getPath("receipt.json"))
	o.requireOutput(o.Companies[0], position.String(), "receipt", "verify", "--genesis", o.GetGenesisFile(),
		o.getPath("receipt.json"))
}

// recoverTwiceFromOneBackup returns the position of the first registration after each recovery.
func recoverTwiceFromOneBackup(t *testing.T) (o *outage, lostPosition, position ledger.Position) {
	o = startSpecWithBackups(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	ctx, voters := newTestContext(t), slices.Clone(o.Companies[:3])
	recoverAndRegister := func(epoch string) ledger.Position {
		planArguments := []string{"recovery", "plan", "--output", o.getPath("plan.json")}
		for _, company := range voters {
			o.runAs(company, "recovery", "prepare", "--epoch", epoch, "--dir", company.Files.Directory)
			planArguments = append(planArguments, company.Files.GetPath("recovery-request.json"))
		}
		require.NoError(t, o.Kill(ctx, o.ListNodes()...))
		require.NoError(t, o.StartAndWait(ctx, o.ListOtherNodes(o.Companies[3].Nodes)...))
		applyArguments := o.planAndSign(voters, planArguments)
		o.runAs(voters[0], applyArguments...)
		_, position := o.registerContainer(voters[0])
		parsed, err := ledger.ParsePosition(position)
		require.NoError(t, err)
		return parsed
	}
	enactChange(t, o.Cluster, voters, "set", voters[0].Name, "--quota", "100000")
	lostPosition = recoverAndRegister("1")
	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	for _, company := range voters {
		require.Contains(t, o.restoreWithoutRecords(company, "3"), "ready to start")
	}
	return o, lostPosition, recoverAndRegister("0")
}

// submitPending returns once the request with the JSON of transactions is in the log of company.
func (o *outage) submitPending(company *cluster.Company, id, transactions string) {
	response := clustertest.RequestHTTP(o.t, company.Nodes[0], company.Profile.Token, "/v1/submit",
		fmt.Sprintf(`{"request_id":%q,"timeout_ms":2000,"transactions":[%s]}`, id, transactions))
	require.Equal(o.t, http.StatusAccepted, response.StatusCode, response.Body)
	waitUntil(o.t, id+" is pending", func() bool {
		return strings.Contains(o.getHTTP(company, "/v1/requests/"+id).Body, "PENDING")
	})
	o.runAs(company, "record", "put", "after-the-request", "1")
}

// recoverWithoutRestores stops all nodes, and then recovers recovering voters, which are the first companies.
func (o *outage) recoverWithoutRestores(voters []*cluster.Company) {
	require.NoError(o.t, o.Kill(newTestContext(o.t), o.ListNodes()...))
	planArguments := o.prepareRecovery(voters)
	require.NoError(o.t, o.StartAndWait(newTestContext(o.t), o.ListNodes()[:len(voters)]...))
	applyArguments := o.planAndSign(voters, planArguments)
	o.runAs(voters[0], applyArguments...)
}

// A registration waits in the outbox, and a remark as a deferred request. No client repeats either.
func TestRequestsThatWerePendingBeforeARecoveryCommitAfterIt(t *testing.T) {
	o := startWithBackups(t, "pbft")
	ctx, sender := newTestContext(t), o.Companies[0]
	container, _ := o.registerContainer(sender)
	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	require.NoError(t, o.StartAndWait(ctx, sender.Nodes...))
	o.submitPending(sender, "queued", fmt.Sprintf(`{"register":{"container":%q}}`, generateContainerNumber("TSTU")))
	o.submitPending(sender, "deferred", fmt.Sprintf(`{"remark":{"container":%q,"remark":"dented door"}}`, container))
	o.recoverWithoutRestores(slices.Clone(o.Companies[:3]))
	for _, id := range []string{"queued", "deferred"} {
		waitUntil(t, id+" has committed", func() bool {
			return strings.Contains(o.getHTTP(sender, "/v1/requests/"+id).Body, "COMMITTED")
		})
	}
}
