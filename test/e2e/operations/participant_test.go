package operations

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// participantSpec has four voters, followed by one participant.
var participantSpec = cluster.Spec{
	CompanyCount: 4, NodeCount: 1, ParticipantCount: 1,
}

const participantStatusText = "It is a participant"

func getMemberFile(company *cluster.Company) string {
	return company.Files.GetPath(founding.MemberFileName)
}

// enactRowChange has three voters run a governance command, which must not start an epoch.
func (o *outage) enactRowChange(arguments ...string) (position string) {
	o.t.Helper()
	epoch := getEpoch(o.t, o.Cluster, o.Companies[0])
	var result governanceOutput
	for _, company := range o.Companies[:3] {
		result = runJSON[governanceOutput](o.t, o.Cluster,
			slices.Concat([]string{"governance", "--profile", company.ProfileFile, "--wait", "1m"}, arguments)...)
	}
	require.Equal(o.t, "enacted", result.Action)
	require.Equal(o.t, epoch, getEpoch(o.t, o.Cluster, o.Companies[0]))
	return result.Position
}

// handOffWithRemark returns the position of an immediate handoff, whose remark is confidential.
func (o *outage) handOffWithRemark(giver, receiver *cluster.Company, container, remark string) string {
	o.t.Helper()
	return runJSON[governanceOutput](o.t, o.Cluster, "container", "handoff", container, "--to", receiver.Name,
		"--immediate", "--visibility", "parties", "--remark", remark, "--profile", giver.ProfileFile,
		"--timeout", "1m").Position
}

func (o *outage) auditCompany(company *cluster.Company) {
	o.t.Helper()
	o.runAs(company, "audit", "--genesis", o.GetGenesisFile())
}

func TestNewParticipantsStartFromASnapshotAndUseEveryFeature(t *testing.T) {
	t.Parallel()
	spec := participantSpec
	spec.ParticipantCount, spec.RuleVersion = 0, consortium.RuleVersion5
	o := &outage{clustertest.Start(t, spec), t, t.TempDir()}
	ctx, carrier, rival := newTestContext(t), o.Companies[0], o.Companies[1]
	container, _ := o.registerContainer(carrier)
	for _, name := range []string{"forwarder1", "depot1", "trucker1"} {
		added, err := o.CreateCompany(ctx, name)
		require.NoError(t, err)
		require.NoError(t, os.RemoveAll(added.Nodes[0].DataDirectory))
		require.NoError(t, os.Remove(filepath.Join(filepath.Dir(added.Nodes[0].ConfigFile), "node.bootstrapped")))
	}
	startFromSnapshot := func(added *cluster.Company) {
		o.runAs(carrier, "governance", "show", "--output", added.Files.GetPath("common", "contacts.json"))
		clustertest.RunCommand(t, o.Cluster, listBootstrapArguments(added.Nodes[0])...)
		require.NoError(t, o.StartAndWait(ctx, added.Nodes...))
	}
	forwarder, absent, trucker := o.Companies[4], o.Companies[5], o.Companies[6]
	o.enactRowChange("add-company", "--participant", getMemberFile(forwarder), getMemberFile(absent))
	startFromSnapshot(forwarder)
	// This admission follows the last snapshot too closely to open another.
	o.enactRowChange("add-company", "--participant", getMemberFile(trucker))
	startFromSnapshot(trucker)
	o.enactRowChange("set", forwarder.Name, "--roles", "forwarder")
	o.requireOutput(rival, "depot1 (participant)", "governance", "show")
	o.waitForStatusText(trucker, participantStatusText)

	o.runAs(forwarder, "agreement", "grant", "*")
	o.runAs(trucker, "agreement", "grant", "role:forwarder")
	o.requireOutput(trucker, "role:forwarder", "agreement", "list")
	o.handOffWithRemark(carrier, forwarder, container, "first secret")
	position := o.handOffWithRemark(forwarder, trucker, container, "second secret")
	waitForPosition(t, trucker, position)
	waitForPosition(t, rival, position)
	o.requireOutput(forwarder, "first secret", "container", "history", container)
	o.requireOutput(trucker, "second secret", "container", "history", container)
	require.NotContains(t, o.runAs(rival, "container", "history", container), "secret")

	eventTime := time.Now().UTC().Add(time.Second).Format(time.RFC3339)
	rows := "container,operation,event_type,event_time,load\n" + container + ",movement,GTOT," + eventTime + ",laden\n"
	require.NoError(t, os.WriteFile(o.getPath("moves.csv"), []byte(rows), 0o600))
	o.runAs(trucker, "import", o.getPath("moves.csv"), "--column", "load=load")
	require.Contains(t, o.getHTTP(trucker, "/v2/events?equipmentReference="+container).Body, "GTOT")
	o.requireOutput(trucker, container, "container", "list", "--holder", trucker.Name)

	record := runJSON[governanceOutput](t, o.Cluster, "record", "put", "booking/1", "{}", "--profile", trucker.ProfileFile)
	for _, subject := range []string{position, record.Position, "--container=" + container} {
		verifyReceipt(t, o.Cluster, trucker, subject)
	}
	o.requireOutput(trucker, "not_voter", "container", "annul", container)
	o.requireOutput(trucker, "not_voter", "governance", "remove-company", forwarder.Name)
	o.auditCompany(trucker)
	o.auditCompany(rival)
	entries := o.getHTTP(trucker, "/v1/entries?view=shared&page_size=10000").Body
	require.Contains(t, entries, "only voters may call the contract governance")
	require.NotContains(t, entries, "only voters may call the contract commitment")

	// A participant that has written must restore a backup, or it would forget its request ids.
	require.NoError(t, o.Wipe(ctx, forwarder.Nodes...))
	require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(forwarder.Nodes[0].ConfigFile), "node.bootstrapped")))
	clustertest.RunCommand(t, o.Cluster, listBootstrapArguments(forwarder.Nodes[0])...)
	_ = o.Start(ctx, forwarder.Nodes...) // The node may have stopped already.
	waitForLogText(t, "restore the company from a backup", forwarder.Nodes...)
}

func TestParticipantKeepsItsContainersThroughEveryChange(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, participantSpec), t, t.TempDir()}
	carrier, participant := o.Companies[0], o.Companies[4]
	container, _ := o.registerContainer(carrier)
	o.handOffWithRemark(carrier, participant, container, "first secret")
	writer := startLoad(t, participant.ProfileFile, carrier.Name)
	for _, kind := range []string{"signing", "encryption", "recovery"} {
		o.runAs(participant, "company", "rotate-key", "--dir", participant.Files.Directory, "--kind", kind)
		waitForPosition(t, participant, o.enactRowChange("update-company", getMemberFile(participant)))
		writer.waitForProgress()
	}
	o.requireOutput(o.Companies[3], "already has this change", "governance", "update-company", getMemberFile(participant))

	enactChange(t, o.Cluster, o.Companies[:3], "promote", participant.Name)
	// With one founder down, the quorum of 4 needs the new voter.
	require.NoError(t, o.Kill(newTestContext(t), o.Companies[3].Nodes...))
	writer.waitForProgress()
	enactChange(t, o.Cluster, append(o.Companies[:3:3], participant), "demote", participant.Name)
	o.waitForStatusText(participant, participantStatusText)
	writer.verify(carrier.Nodes[0], participant.Nodes[0])

	o.enactRowChange("remove-company", participant.Name)
	o.waitForStatusText(participant, "is not a member")
	o.runAs(participant, "record", "put", "booking/1", "{}")
	o.requireOutput(carrier, "--same-company", "governance", "add-company", "--participant", getMemberFile(participant))
	o.enactRowChange("add-company", "--participant", "--same-company", getMemberFile(participant))
	o.waitForStatusText(participant, participantStatusText)
	o.handOffWithRemark(participant, carrier, container, "second secret")
	waitForPosition(t, participant, o.handOffWithRemark(carrier, participant, container, "third secret"))
	require.Equal(t, 3, strings.Count(o.runAs(participant, "container", "history", container), "secret"))
	o.auditCompany(participant)
}

func TestCorrectionReachesAParticipantThatReceivedItsEntry(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, participantSpec), t, t.TempDir()}
	carrier, participant := o.Companies[0], o.Companies[4]
	container, _ := o.registerContainer(carrier)
	commit := func(arguments ...string) string {
		return runJSON[governanceOutput](t, o.Cluster,
			slices.Concat([]string{"container"}, arguments, []string{container, "--profile", carrier.ProfileFile})...).Position
	}
	remark := commit("remark", "--remark", "dent")
	commit("disclose", "--reference", remark, "--to", participant.Name)
	waitForPosition(t, participant, commit("correct", "--reference", remark, "--remark", "hole"))
	require.Contains(t, o.runAs(participant, "container", "history", container), "hole")
}

func TestHoldOfARemovedHolderIsUndecryptableAfterItsReturn(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, participantSpec), t, t.TempDir()}
	customs, participant := o.Companies[3], o.Companies[4]
	container, _ := o.registerContainer(participant)
	waitForPosition(t, customs, o.enactRowChange("remove-company", participant.Name))
	hold := runJSON[governanceOutput](t, o.Cluster,
		"container", "hold", container, "--remark", "inspection", "--profile", customs.ProfileFile)
	clustertest.WaitForDisclosures(t, clustertest.NewClient(t, customs), hold.Position)
	waitForPosition(t, participant,
		o.enactRowChange("add-company", "--participant", "--same-company", getMemberFile(participant)))
	require.Contains(t, o.runAs(participant, "container", "show", container), "[undecryptable]")
	require.Contains(t, o.runAs(participant, "container", "history", container), "[undecryptable]")
}

func TestRestoredParticipantWritesOnlyWithANewKey(t *testing.T) {
	o := startSpecWithBackups(t, participantSpec)
	ctx, participant := newTestContext(t), o.Companies[4]
	node, container := participant.Nodes[0], generateContainerNumber("TSTU")
	register := []string{"container", "register", container, "--request-id", "after-backup", "--timeout", "1m"}
	expected := o.runAs(participant, register...)
	require.NoError(t, o.Wipe(ctx, node))
	id := findRestoreID(t,
		o.runAs(participant, "backup", "restore", "--config", node.ConfigFile, "--from", o.getPath(participant.Name)))
	require.NoError(t, o.StartAndWait(ctx, node))
	o.waitForRestoreState(participant, id, "unapproved")

	o.runAs(participant, "company", "rotate-key", "--dir", participant.Files.Directory)
	o.enactRowChange("update-company", getMemberFile(participant))
	o.waitForRestoreState(participant, id, "approved")
	require.Equal(t, expected, o.runAs(participant, register...))
	require.NoError(t, o.Stop(ctx, node))
	require.NoError(t, o.StartAndWait(ctx, node))
	o.waitForRestoreState(participant, id, "approved")
	o.handOffWithRemark(participant, o.Companies[0], container, "restored")
	o.auditCompany(participant)
}

func TestOfflineRecoveryKeepsParticipants(t *testing.T) {
	o := startSpecWithBackups(t, participantSpec)
	ctx, voters, participant := newTestContext(t), slices.Clone(o.Companies[:3]), o.Companies[4]
	container, position := o.registerContainer(participant)
	waitForPosition(t, voters[2], position)
	// The voters must have every entry of the participant, including a state commitment that is still in progress.
	require.NoError(t, o.Kill(ctx, participant.Nodes[0], o.Companies[3].Nodes[0]))
	o.registerContainer(voters[2])
	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	o.restoreBackup(voters[0])
	o.restoreBackup(voters[1])
	planArguments := o.prepareRecovery(voters)
	require.NoError(t, o.StartAndWait(ctx, voters[0].Nodes[0], voters[1].Nodes[0], voters[2].Nodes[0]))
	applyArguments := o.planAndSign(voters, planArguments)
	o.runAs(voters[0], applyArguments...)

	require.NoError(t, o.StartAndWait(ctx, participant.Nodes...))
	require.Contains(t, o.handOffWithRemark(participant, voters[0], container, "recovered"), "shared.")
	o.auditCompany(participant)
}

func TestUpgradeLetsANonVotingMemberWrite(t *testing.T) {
	t.Parallel()
	spec := cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: consortium.RuleVersion3}
	o := &outage{clustertest.Start(t, spec), t, t.TempDir()}
	ctx, carrier := newTestContext(t), o.Companies[0]
	added, err := o.CreateCompany(ctx, "insurer1")
	require.NoError(t, err)
	o.requireOutput(carrier, "need rule version 4", "governance", "add-company", "--participant", getMemberFile(added))
	enactChange(t, o.Cluster, o.Companies[:3], "add-company", getMemberFile(added), "--non-voting")
	require.NoError(t, o.StartAndWait(ctx, added.Nodes...))
	enactChange(t, o.Cluster, o.Companies[:3], "upgrade-rules")
	o.waitForStatusText(added, participantStatusText)
	o.registerContainer(added)
	o.auditCompany(added)
}

func TestParticipantWithALostEntryRejoinsAfterARecovery(t *testing.T) {
	o := startSpecWithBackups(t, participantSpec)
	ctx, voters, participant := newTestContext(t), slices.Clone(o.Companies[:3]), o.Companies[4]
	lostContainer, position := o.registerContainer(participant)
	waitForPosition(t, participant, position)
	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	for _, voter := range voters {
		o.restoreBackup(voter)
	}
	planArguments := o.prepareRecovery(voters)
	require.NoError(t, o.StartAndWait(ctx, voters[0].Nodes[0], voters[1].Nodes[0], voters[2].Nodes[0]))
	applyArguments := o.planAndSign(voters, planArguments)
	o.runAs(voters[0], applyArguments...)

	require.NoError(t, o.StartAndWait(ctx, participant.Nodes...))
	o.waitForStatusText(participant, "offline recovery")
	require.NoError(t, o.Stop(ctx, participant.Nodes...))
	o.restoreBackup(participant)
	o.runAs(participant, "company", "rotate-key", "--dir", participant.Files.Directory)
	require.NoError(t, o.StartAndWait(ctx, participant.Nodes...))
	waitForPosition(t, participant, o.enactRowChange("update-company", getMemberFile(participant)))
	o.runAs(participant, "container", "register", lostContainer, "--timeout", "1m")
}
