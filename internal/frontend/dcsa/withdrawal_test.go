package dcsa_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const containerNumber = "CSQU3054383"

func newPublicEvent(eventType, receiver string) *client.Custody {
	return &client.Custody{
		Container: containerNumber, To: receiver, EventType: eventType, EventTime: "2026-07-01T14:00Z", Load: "laden",
		Visibility: "public",
	}
}

func joinTypeCodes(events []event) string {
	var codes []string
	for _, listed := range events {
		codes = append(codes, listed.EquipmentEventTypeCode)
	}
	return strings.Join(codes, " ")
}

func TestPollersDropEveryEventThatIsNoLongerTrue(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	newClient := func(index int) *client.Client { return clustertest.NewClient(t, testCluster.Companies[index]) }
	carrier, rival, port, customs := newClient(0), newClient(1), newClient(2), newClient(3)
	node := testCluster.Companies[2].Nodes[0]
	links := []string{"/v2/events?limit=1", "/v2/events?limit=1&equipmentReference=" + containerNumber}
	pollers := []*poller{{node: node, link: links[0]}, {node: node, link: links[1]}}
	// requireFeed reads the feed of port, once its node has the entry of result.
	requireFeed := func(expected string, result *nerovav1.Result) {
		t.Helper()
		_, err := port.GetEntry(t.Context(),
			&nerovav1.GetEntryRequest{Position: result.Position, MinimumPosition: result.Position})
		require.NoError(t, err)
		for index, link := range links {
			require.Equal(t, expected, joinTypeCodes(pollers[index].pollEvents(t)), link)
			require.Equal(t, expected, joinTypeCodes((&poller{node: node, link: link}).pollEvents(t)), link)
		}
	}
	refer := func(result *nerovav1.Result) *client.Custody {
		return &client.Custody{Container: containerNumber, Reference: result.Position}
	}

	clustertest.Commit(t, carrier, client.Register(newPublicEvent("STUF", "")),
		client.Handoff(newPublicEvent("DISC", "port1")))
	inspection := newPublicEvent("INSP", "")
	inspection.Remark = "opened"
	remark := clustertest.Commit(t, customs, client.Remark(inspection))
	requireFeed("STUF DISC INSP", remark)
	correction := refer(remark)
	correction.EventType = "RSEA"
	requireFeed("STUF DISC", clustertest.Commit(t, customs, client.Correct(correction)))

	requireFeed("STUF DISC GTOT", clustertest.Commit(t, port, client.Movement(newPublicEvent("GTOT", ""))))
	proposal := clustertest.Commit(t, port, client.Correct(&client.Custody{Container: containerNumber, Reverse: true}))
	requireFeed("STUF", clustertest.Commit(t, carrier, client.ConfirmCorrection(refer(proposal))))

	requireFeed("STUF LOAD", clustertest.Commit(t, carrier, client.Movement(newPublicEvent("LOAD", ""))))
	annulment := client.Annul(&client.Custody{Container: containerNumber})
	clustertest.Commit(t, rival, annulment)
	clustertest.Commit(t, customs, annulment)
	requireFeed("", clustertest.Commit(t, port, annulment))
}

func TestPollerFollowsChangesAcrossAVeryLongHistory(t *testing.T) {
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	sender := clustertest.NewClient(t, company)
	corrected := clustertest.Commit(t, sender, client.Register(newPublicEvent("STRP", ""))).Position
	retracted := clustertest.Commit(t, sender, client.Movement(newPublicEvent("GTOT", ""))).Position
	exceedScanLimit(t, sender)
	follower := &poller{node: company.Nodes[0], link: "/v2/events?equipmentReference=" + containerNumber}
	require.Equal(t, "STRP GTOT", joinTypeCodes(follower.pollEvents(t)))

	clustertest.Commit(t, sender,
		client.Correct(&client.Custody{Container: containerNumber, Reference: corrected, EventType: "STUF"}),
		client.Retract(&client.Custody{Container: containerNumber, Reference: retracted}))
	require.Equal(t, "STUF", joinTypeCodes(follower.pollEvents(t)))
}

func TestPollerDropsTheEventsOfAnAnnulledVeryLongHistory(t *testing.T) {
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	sender := clustertest.NewClient(t, company)
	clustertest.Commit(t, sender, client.Register(newPublicEvent("STRP", "")))
	clustertest.Commit(t, sender, client.Movement(newPublicEvent("GTOT", "")))
	exceedScanLimit(t, sender)
	follower := &poller{node: company.Nodes[0], link: "/v2/events?equipmentReference=" + containerNumber}
	require.Equal(t, "STRP GTOT", joinTypeCodes(follower.pollEvents(t)))

	clustertest.Commit(t, sender, client.Annul(&client.Custody{Container: containerNumber}))
	require.Empty(t, joinTypeCodes(follower.pollEvents(t)))
}

func TestPollerDropsTheEventsOfAReversedVeryLongCustody(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 1})
	giver, holder := clustertest.NewClient(t, testCluster.Companies[0]), clustertest.NewClient(t, testCluster.Companies[1])
	registration := clustertest.Commit(t, giver, client.Register(newPublicEvent("STUF", "")))
	clustertest.Commit(t, giver, client.Handoff(newPublicEvent("DISC", testCluster.Companies[1].Name)))
	correct := func(sender *client.Client, result *nerovav1.Result, eventType string) {
		clustertest.Commit(t, sender,
			client.Correct(&client.Custody{Container: containerNumber, Reference: result.Position, EventType: eventType}))
	}
	correct(giver, registration, "STRP")
	retracted := clustertest.Commit(t, holder, client.Movement(newPublicEvent("GTOT", "")))
	correct(holder, retracted, "PICK")
	reversed := clustertest.Commit(t, holder, client.Movement(newPublicEvent("GTIN", "")))
	correct(holder, reversed, "DROP")
	exceedScanLimit(t, holder)
	// The retraction takes three pages, the last of which starts over 100,000 entries before the reversal.
	const inspectionCount = 199
	inspection := client.Movement(newPublicEvent("INSP", ""))
	clustertest.Commit(t, holder, slices.Repeat([]*nerovav1.Transaction{inspection}, inspectionCount)...)
	follower := &poller{node: testCluster.Companies[1].Nodes[0], link: "/v2/events?limit=1000"}
	inspections := strings.Repeat(" INSP", inspectionCount)
	require.Equal(t, "DISC STRP PICK DROP"+inspections, joinTypeCodes(follower.pollEvents(t)))

	clustertest.Commit(t, holder,
		client.Retract(&client.Custody{Container: containerNumber, Reference: retracted.Position}))
	require.Equal(t, "DISC STRP DROP"+inspections, joinTypeCodes(follower.pollEvents(t)))
	proposal := clustertest.Commit(t, giver, client.Correct(&client.Custody{Container: containerNumber, Reverse: true}))
	clustertest.Commit(t, holder,
		client.ConfirmCorrection(&client.Custody{Container: containerNumber, Reference: proposal.Position}))
	require.Equal(t, "STRP", joinTypeCodes(follower.pollEvents(t)))
	correct(holder, reversed, "GTIN")
	require.Equal(t, "STRP", joinTypeCodes(follower.pollEvents(t)))
}

// exceedScanLimit adds custody.MaxScannedEntryCount movements that are no DCSA events.
func exceedScanLimit(t *testing.T, sender *client.Client) {
	movement := client.Movement(&client.Custody{Container: containerNumber})
	for range custody.MaxScannedEntryCount / nerovav1.MaxTransactionCount {
		clustertest.Commit(t, sender, slices.Repeat([]*nerovav1.Transaction{movement}, nerovav1.MaxTransactionCount)...)
	}
}
