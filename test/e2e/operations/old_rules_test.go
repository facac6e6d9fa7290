package operations

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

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

// upgradeAdvice is part of each refusal of a custody write below rule version 5.
const upgradeAdvice = "governance upgrade-rules"

// upgradeRules makes all but the last of members activate the default rule version, from oldVersion.
func upgradeRules(t *testing.T, testCluster *cluster.Cluster, members []*cluster.Company, oldVersion int) {
	approvers := members[:len(members)-1]
	if oldVersion == consortium.RuleVersion1 {
		arguments := []string{"upgrade-rules"}
		for _, company := range members {
			arguments = append(arguments, company.Files.GetPath(founding.MemberFileName))
		}
		enactChange(t, testCluster, approvers, arguments...)
	}
	enactChange(t, testCluster, approvers, "upgrade-rules")
}

func TestCustodyWritesAreRefusedUntilTheRulesAreUpgraded(t *testing.T) {
	t.Parallel()
	for oldVersion := consortium.RuleVersion1; oldVersion < consortium.RuleVersion5; oldVersion++ {
		t.Run(fmt.Sprint("version", oldVersion), func(t *testing.T) {
			t.Parallel()
			testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: oldVersion})
			ctx, carrier := newTestContext(t), testCluster.Companies[0]
			sender := clustertest.NewClient(t, carrier)
			registration := client.Register(&client.Custody{Container: "CSQU3054383"})
			for _, refused := range []*nerovav1.Transaction{
				registration, client.Agree(&client.Custody{Company: "port1"}), client.Call(custody.Name, []byte{0xff}, true),
			} {
				_, err := sender.SubmitWithID(ctx, "refused", refused)
				require.Equal(t, codes.FailedPrecondition, status.Code(err), err)
				require.ErrorContains(t, err, upgradeAdvice)
			}
			booking := clustertest.Commit(t, sender, client.Put("booking", []byte("1")))
			verifyReceipt(t, testCluster, carrier, booking.Position)

			upgradeRules(t, testCluster, testCluster.Companies, oldVersion)
			response, err := sender.SubmitWithID(ctx, "refused", registration)
			require.NoError(t, err)
			require.Equal(t, nerovav1.Status_COMMITTED, response.Status)
			verifyReceipt(t, testCluster, carrier, "--container=CSQU3054383")
			runAs(t, testCluster, testCluster.Companies[2], "audit", "--genesis", testCluster.GetGenesisFile())
		})
	}
}

func TestCompanyThatMissedTheUpgradeRefusesNothingForGood(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: consortium.RuleVersion1})
	ctx, late := newTestContext(t), testCluster.Companies[3]
	require.NoError(t, testCluster.Partition(ctx, late.Nodes, testCluster.ListOtherNodes(late.Nodes)))
	upgradeRules(t, testCluster, testCluster.Companies, consortium.RuleVersion1)
	const body = `{"timeout_ms": 100, "transactions": [{"register": {"container": "CSQU3054383", "seals": ["S1"]}}]}`
	response := clustertest.RequestHTTP(t, late.Nodes[0], late.Profile.Token, "/v1/submit", body)
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, response.Body)
	require.Contains(t, response.Body, upgradeAdvice)
	registration := client.Register(&client.Custody{Container: "CSQU3054383", Seals: []string{"S1"}})
	pending := clustertest.NewClient(t, late).Start(ctx, registration)
	require.NoError(t, testCluster.ClearFaults(ctx, testCluster.ListNodes()...))
	result, err := pending.Wait()
	require.NoError(t, err)
	require.Contains(t, runAs(t, testCluster, testCluster.Companies[0],
		"container", "history", "CSQU3054383", "--minimum-position", result.Position), "[confidential]")
}

// oldRulesFile is a stopped sandbox of four companies that release 0.5.0 wrote. Its event times are days of July 2026.
//
//   - Rule version 1: carrier1's request "first" hands CSQU3054383 to port1 with the seal S1 on day 1, and port1
//     returns it on day 2. carrier1 registers NRVU0000002. carrier2 offers OFFERED to port1 until the year 2200.
//   - Version 2: port1 gets ARRIVED and DEPARTED on day 1, and the latter leaves its gate on day 2. It reports a
//     gate-in of each REQUEST* on day 4, which carrier2 accepts with an event of day 2. REQUESTOUTSIDE has a trucker
//     on day 3.
//   - Version 3: customs1 holds HELD with the reason "scan", and carrier1 then discharges it to port1.
//   - Version 4: carrier1 corrects the registration of CORRECTED to day 9, after port1's movement of day 3. customs1
//     holds UNDISCLOSED with the reason "x-ray", which it has not disclosed to carrier1.
const oldRulesFile = "testdata/consortium-old-rules.zip"

// oldLedger is the running consortium of oldRulesFile.
type oldLedger struct {
	*outage
	carrier, rival, port, customs *cluster.Company
}

func formatDay(day int) string { return fmt.Sprintf("2026-07-%02dT00:00:00Z", day) }

// commit returns the position of the entry of the command "container arguments", once every company has it.
func (l *oldLedger) commit(sender *cluster.Company, arguments string) string {
	l.t.Helper()
	position := strings.Fields(l.runAs(sender, strings.Fields("container "+arguments)...))[1]
	for _, company := range l.Companies {
		waitForPosition(l.t, company, position)
	}
	return position
}

func (l *oldLedger) run(sender *cluster.Company, arguments string) string {
	return tryAs(l.t, l.Cluster, sender, strings.Fields("container "+arguments)...)
}

// findEntry returns the position of the newest entry of container with action.
func (l *oldLedger) findEntry(container, action string) (position string) {
	for line := range strings.Lines(l.run(l.port, "history "+container)) {
		if fields := strings.Fields(line); len(fields) > 3 && fields[3] == action {
			position = fields[0]
		}
	}
	require.NotEmpty(l.t, position)
	return position
}

func TestEntriesOfOldRuleVersionsStayUsableAcrossTheUpgrade(t *testing.T) {
	t.Parallel()
	o := &outage{createFromOldConsortium(t, extractArchive(t, oldRulesFile)), t, t.TempDir()}
	l := &oldLedger{o, o.Companies[0], o.Companies[1], o.Companies[2], o.Companies[3]}
	require.NoError(t, o.Up(newTestContext(t)))
	handoff := "handoff CSQU3054383 --to port1 --seal S1 --event-time " + formatDay(1)
	firstPosition := l.commit(l.carrier, handoff+" --request-id first")
	require.Contains(t, l.run(l.carrier, handoff), upgradeAdvice)
	verifyReceipt(t, o.Cluster, l.port, "--container=NRVU0000002")
	o.waitForStatusText(l.customs, upgradeAdvice)
	require.NotContains(t, l.run(l.carrier, "history UNDISCLOSED"), "x-ray")
	cursor := l.findEntry("CORRECTED", "corrected")

	enactNewAddresses(t, o.Cluster, o.Companies)
	upgradeRules(t, o.Cluster, o.Companies, consortium.RuleVersion4)
	waitUntil(t, "the pending disclosure commits",
		func() bool { return strings.Contains(l.run(l.carrier, "history UNDISCLOSED"), "x-ray") })
	l.requireRepeatedSummary(cursor)

	require.Equal(t, firstPosition, l.commit(l.carrier, handoff+" --request-id first"))
	// This needs a proof under a certificate of the new epoch.
	proposal := l.commit(l.carrier, "correct CSQU3054383 --seal S2 --reference "+firstPosition)
	l.commit(l.port, "confirm-correction CSQU3054383 --reference "+proposal)
	require.Contains(t, l.run(l.carrier, handoff), custody.CodeStaleEvent)

	// Under a hold, the acceptance needs the proof of its offer.
	l.commit(l.customs, "hold OFFERED --remark scan")
	l.commit(l.port, "accept OFFERED")

	require.NotContains(t, l.run(l.port, "history HELD"), "scan")
	l.commit(l.carrier, "disclose HELD --to port1 --reference "+l.findEntry("HELD", "held"))
	require.Contains(t, l.run(l.port, "history HELD"), "scan")

	l.requireHoldsCoverOldDepartures()
	l.requireDetailsOutlastAKeyRotation()
	o.auditCompany(l.port)
}

// requireRepeatedSummary requires that the feed after cursor replaces the summary that 0.4.0 gave for CORRECTED.
func (l *oldLedger) requireRepeatedSummary(cursor string) {
	reader := clustertest.NewClient(l.t, l.carrier)
	waitUntil(l.t, "the feed repeats the summary", func() bool {
		page, _ := reader.ListEntries(l.t.Context(), &nerovav1.ListEntriesRequest{View: nerovav1.View_EVENTS, After: cursor})
		for _, entry := range page.GetEntries() {
			if summary := entry.GetChange().GetSummary(); summary != nil && entry.Change.Container == "CORRECTED" {
				return summary.HeldSince.AsTime().Format(time.RFC3339) == formatDay(3)
			}
		}
		return false
	})
}

// requireHoldsCoverOldDepartures edits the containers whose departures rule version 2 has not marked in their rows.
func (l *oldLedger) requireHoldsCoverOldDepartures() {
	for container, expected := range map[string]string{"DEPARTED": custody.CodeOnHold, "ARRIVED": "COMMITTED"} {
		gateIn := l.commit(l.port, "move "+container+" --event-type GTIN --event-time "+formatDay(3))
		l.commit(l.port, "move "+container+" --event-type DROP --event-time "+formatDay(4))
		l.commit(l.customs, "hold "+container+" --remark scan")
		// This retraction alone restores nothing, but it could commit together with that of the later arrival.
		require.Contains(l.t, l.run(l.port, "retract "+container+" --reference "+gateIn), expected)
	}
	for container, expected := range map[string]string{
		"REQUESTDISC": "COMMITTED", "REQUESTGTOT": custody.CodeOnHold, "REQUESTOUTSIDE": custody.CodeOnHold,
	} {
		proposal := l.commit(l.port, "correct "+container+" --event-time "+formatDay(5))
		l.commit(l.customs, "hold "+container+" --remark scan")
		require.Contains(l.t, l.run(l.rival, "confirm-correction "+container+" --reference "+proposal), expected)
	}
}

func (l *oldLedger) requireDetailsOutlastAKeyRotation() {
	clustertest.RunCommand(l.t, l.Cluster,
		"company", "rotate-key", "--kind", "encryption", "--dir", l.port.Files.Directory)
	config, err := cluster.FetchConfig(l.t.Context(), clustertest.NewClient(l.t, l.port), true)
	require.NoError(l.t, err)
	enactChange(l.t, l.Cluster, l.Companies[:3], "update-company", writeEditedMember(l.t, l.port,
		func(edited *consortium.Member) { edited.Addresses = config.GetMember(l.port.Name).Addresses }))
	l.commit(l.carrier, "handoff CSQU3054383 --to port1 --seal S3")
	for range 2 {
		require.Regexp(l.t, "(?s)corrected by .* seal S2.* seal S3", l.run(l.port, "history CSQU3054383"))
		require.NotRegexp(l.t, "seal S[23]", l.run(l.rival, "history CSQU3054383"))
		verifyReceipt(l.t, l.Cluster, l.port, "--container=CSQU3054383")
		require.NoError(l.t, l.RestartInTurn(newTestContext(l.t), l.port.Nodes...))
	}
}
