package operations

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// lease runs the commands for one container of owner.
type lease struct {
	*cluster.Cluster
	t                            *testing.T
	owner, lessee, port, customs *cluster.Company
	container                    string
	// position follows the last command and its disclosures.
	position string
}

func newLease(t *testing.T, testCluster *cluster.Cluster) *lease {
	companies, container := testCluster.Companies, generateContainerNumber("TSTU")
	l := &lease{testCluster, t, companies[0], companies[1], companies[2], companies[3], container, ""}
	l.commit(l.owner, "container", "register")
	return l
}

// commit runs a write on the container, and returns its position.
func (l *lease) commit(sender *cluster.Company, group, command string, flags ...string) string {
	l.t.Helper()
	arguments := []string{group, command, l.container, "--profile", sender.ProfileFile, "--timeout", "1m"}
	position := runJSON[governanceOutput](l.t, l.Cluster, append(arguments, flags...)...).Position
	l.position = clustertest.WaitForDisclosures(l.t, clustertest.NewClient(l.t, sender), position)
	return position
}

func (l *lease) read(reader *cluster.Company, arguments ...string) string {
	l.t.Helper()
	return runAs(l.t, l.Cluster, reader, append(arguments, "--minimum-position", l.position)...)
}

// requireHistoryReaders requires that of the owner and the lessee, exactly expected have text in the history.
func (l *lease) requireHistoryReaders(text string, expected ...*cluster.Company) {
	l.t.Helper()
	for _, reader := range []*cluster.Company{l.owner, l.lessee} {
		history := l.read(reader, "container", "history", l.container)
		require.Equal(l.t, slices.Contains(expected, reader), strings.Contains(history, text), "%s: %s", reader.Name, history)
	}
}

func (l *lease) requireFleet(expected *cluster.Company) {
	l.t.Helper()
	for _, company := range []*cluster.Company{l.owner, l.lessee} {
		fleet := l.read(company, "container", "list", "--owner", company.Name)
		require.Equal(l.t, company == expected, strings.Contains(fleet, l.container), "%s: %s", company.Name, fleet)
	}
}

func (l *lease) requestHTTP(company *cluster.Company, target, body string) clustertest.HTTPResponse {
	return clustertest.RequestHTTP(l.t, company.Nodes[0], company.Profile.Token, target, body)
}

func TestLesseeReadsItsDeliveryAndTheOwnerDoesNot(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: consortium.RuleVersion6})
	enactChange(t, testCluster, testCluster.Companies[:3], "set", "carrier1", "--prefixes=TSTU")
	l := newLease(t, testCluster)
	owner, lessee, port, depot := l.owner, l.lessee, l.port, l.customs
	l.requireFleet(owner)

	assignment := l.commit(owner, "operator", "assign", "--to", "Carrier2")
	require.Regexp(t, `assignment +from carrier1 to carrier2 until 20.*`+assignment,
		l.read(port, "container", "show", l.container))
	require.Contains(t, l.read(lessee, "operator", "assignments"), l.container)
	require.NotContains(t, l.read(port, "operator", "assignments"), l.container)
	require.Contains(t, tryAs(t, testCluster, port, "operator", "accept", l.container), "no_offer")
	const acceptance = `{"transactions": [{"accept_operator": {"container": %q%s}}]}`
	refused := l.requestHTTP(lessee, "/v1/submit", fmt.Sprintf(acceptance, l.container, `, "remark": "terms"`))
	require.Equal(t, http.StatusBadRequest, refused.StatusCode)
	require.Contains(t, refused.Body, `accept_operator does not take the field \"remark\"`)
	require.Contains(t, l.requestHTTP(lessee, "/v1/submit", fmt.Sprintf(acceptance, l.container, "")).Body,
		`"operator_accepted"`)

	l.commit(owner, "container", "handoff", "--to", lessee.Name, "--remark", "one-way lease")
	l.commit(lessee, "container", "move", "--event-type", "STUF", "--remark", "shipper Bolt")
	l.commit(lessee, "container", "handoff", "--to", port.Name, "--event-type", "DISC", "--remark", "consignee Acme")
	l.commit(port, "container", "handoff", "--to", depot.Name, "--event-type", "GTOT", "--outside-party", "Verhoef")
	delivery := l.commit(depot, "container", "move", "--event-type", "STRP", "--facility", "ACME-DC")
	l.requireHistoryReaders("one-way lease", owner, lessee)
	for _, text := range []string{"shipper Bolt", "consignee Acme", "Verhoef", "ACME-DC"} {
		l.requireHistoryReaders(text, lessee)
	}
	l.requireFleet(lessee)
	require.Regexp(t, `operator +carrier2`, l.read(owner, "container", "show", l.container))
	require.Regexp(t, `carrier2 +operator_accepted .* refers to `+assignment,
		l.read(owner, "container", "history", l.container))
	require.NotContains(t, l.read(lessee, "operator", "assignments"), l.container)
	require.Contains(t, l.read(owner, "entry", "list", "--view", "events", "--owner", owner.Name), "owner carrier2")
	require.Contains(t, tryAs(t, testCluster, owner, "operator", "end", l.container), "not_authorized")
	require.Equal(t, "0", l.requestHTTP(owner, "/v2/events", "").Header.Get("Nerova-Omitted-Count"))

	// A company that joins from a snapshot has the operator, and sends its details there.
	added := admitCompany(t, testCluster, testCluster.Companies[:3], "port2")
	joinFromSnapshot(t, testCluster, added)
	l.commit(added, "container", "remark", "--remark", "door dented")
	l.requireHistoryReaders("door dented", lessee)
	require.Contains(t, l.read(added, "container", "list", "--owner", lessee.Name), l.container)

	l.commit(lessee, "operator", "end")
	l.commit(depot, "container", "correct", "--reference", delivery, "--facility", "ACME-DC2")
	l.commit(depot, "container", "move", "--event-type", "INSP", "--remark", "off-hire survey")
	l.requireHistoryReaders("ACME-DC2", lessee)
	l.requireHistoryReaders("off-hire survey", owner)
	l.requireFleet(owner)
	verifyReceipt(t, testCluster, owner, "--container="+l.container)
}

func TestHoldAtOneSiteBlocksNoOther(t *testing.T) {
	t.Parallel()
	l := newLease(t,
		clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: consortium.RuleVersion6}))
	requireFailure := func(expected string, sender *cluster.Company, command string, flags ...string) {
		t.Helper()
		require.Contains(t, tryAs(t, l.Cluster, sender, append([]string{"container", command, l.container}, flags...)...),
			expected)
	}
	for site, expected := range map[string]string{
		"port9": "matches no member", "role:beanr": "matches no member", "": "--at is empty", " ": "hold_site is blank",
		"role:": "neither a company name nor role:NAME",
	} {
		requireFailure(expected, l.customs, "hold", "--remark", "scan", "--at", site)
	}
	l.commit(l.customs, "container", "hold", "--remark", "scan", "--at", "Port1")
	require.Regexp(t, `hold +scan, by customs1 .*, only at port1`, l.read(l.owner, "container", "show", l.container))
	require.Contains(t, l.read(l.owner, "container", "history", l.container), "only at port1")
	require.Contains(t, l.read(l.owner, "entry", "list", "--view", "events", "--action", "held"), "only at port1")
	l.commit(l.owner, "container", "move", "--event-type", "LOAD")
	l.commit(l.owner, "container", "handoff", "--to", l.port.Name, "--event-type", "DISC")
	requireFailure("on_hold", l.port, "move", "--event-type", "GTOT")
	l.commit(l.customs, "container", "release")

	enactChange(t, l.Cluster, l.Companies[:3], "set", l.lessee.Name, "--roles=beanr")
	l.commit(l.customs, "container", "hold", "--remark", "scan", "--at", "role:beanr")
	l.commit(l.port, "container", "handoff", "--to", l.lessee.Name, "--event-type", "GTOT")
	requireFailure("at role:beanr", l.lessee, "move", "--event-type", "GTOT")
}

func TestOwnerReadsNothingAfterARecoveryLosesTheAcceptance(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: consortium.RuleVersion6})
	o, voters := &outage{testCluster, t, t.TempDir()}, slices.Clone(testCluster.Companies[:3])
	enactChange(t, testCluster, voters, "set", "carrier1", "--prefixes=TSTU")
	kept, lost := newLease(t, testCluster), newLease(t, testCluster)
	kept.commit(kept.owner, "operator", "assign", "--to", kept.lessee.Name)
	kept.commit(kept.lessee, "operator", "accept")
	kept.commit(kept.owner, "container", "handoff", "--to", kept.port.Name)
	lost.commit(lost.owner, "container", "handoff", "--to", lost.port.Name)
	assignment := lost.commit(lost.owner, "operator", "assign", "--to", lost.lessee.Name)
	for _, company := range voters {
		waitForPosition(t, company, assignment)
		o.runAs(company, "backup", "create", o.getPath(company.Name), "--config", company.Nodes[0].ConfigFile)
	}
	lost.commit(lost.lessee, "operator", "accept")

	require.NoError(t, o.Kill(newTestContext(t), o.ListNodes()...))
	planArguments := []string{"recovery", "plan", "--output", o.getPath("plan.json")}
	for _, company := range voters {
		o.restoreBackup(company)
		o.runAs(company, "recovery", "prepare", "--epoch", "1", "--dir", company.Files.Directory)
		planArguments = append(planArguments, company.Files.GetPath("recovery-request.json"))
	}
	require.NoError(t, o.StartAndWait(newTestContext(t), o.ListOtherNodes(lost.customs.Nodes)...))
	applyArguments := o.planAndSign(voters, planArguments)
	o.runAs(voters[0], applyArguments...)

	for _, l := range []*lease{kept, lost} {
		l.commit(l.port, "container", "move", "--event-type", "GTOT", "--outside-party", "Verhoef")
	}
	kept.requireHistoryReaders("Verhoef", kept.lessee)
	lost.requireHistoryReaders("Verhoef")
	require.Contains(t, lost.read(lost.owner, "container", "show", lost.container), "open at an offline recovery")
	require.Contains(t, lost.read(lost.lessee, "operator", "assignments"), lost.container)
	lost.commit(lost.lessee, "operator", "accept")
	lost.commit(lost.port, "container", "move", "--event-type", "STRP", "--facility", "ACME-DC")
	lost.requireHistoryReaders("ACME-DC", lost.lessee)
}
