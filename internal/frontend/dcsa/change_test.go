package dcsa_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// poller keeps a copy of the feed of node, as docs/use/dcsa.md describes.
type poller struct {
	node   *cluster.Node
	link   string
	events []event
}

func (p *poller) pollEvents(t *testing.T) []event {
	for hasMore := true; hasMore; {
		response := clustertest.RequestHTTP(t, p.node, p.node.Company.Profile.Token, p.link, "")
		require.Equal(t, 200, response.StatusCode, response.Body)
		var page []event
		require.NoError(t, json.Unmarshal([]byte(response.Body), &page))
		retractedIDs := strings.Split(response.Header.Get("Nerova-Retracted-Events"), ",")
		isRetracted := func(known event) bool { return slices.Contains(retractedIDs, known.EventID) }
		p.events = append(slices.DeleteFunc(p.events, isRetracted), page...)
		p.link, hasMore = response.Header.Get("Nerova-Resume-Page"), response.Header.Get("Next-Page") != ""
	}
	return append([]event{}, p.events...)
}

func TestQueriesAndPollersSeeOnlyWhatIsTrueNow(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	newClient := func(index int) *client.Client { return clustertest.NewClient(t, testCluster.Companies[index]) }
	carrier, port := newClient(0), newClient(2)
	node, number := testCluster.Companies[2].Nodes[0], clustertest.FormatContainerNumber(1)
	links := []string{"/v2/events?limit=1", "/v2/events?limit=1&equipmentReference=" + number}
	pollers := []*poller{{node: node, link: links[0]}, {node: node, link: links[1]}}
	rarePoller := &poller{node: node, link: links[0]}
	// requireFeed compares each event's code and hour with expected.
	requireFeed := func(expected string) []event {
		t.Helper()
		queried := (&poller{node: node, link: "/v2/events"}).pollEvents(t)
		var descriptions []string
		for _, listed := range queried {
			descriptions = append(descriptions, listed.EquipmentEventTypeCode+listed.EventDateTime[11:13])
		}
		require.Equal(t, expected, strings.Join(descriptions, " "))
		for index, link := range links {
			require.Equal(t, queried, pollers[index].pollEvents(t), link)
			require.Equal(t, queried, (&poller{node: node, link: link}).pollEvents(t), link)
		}
		return queried
	}
	newEvent := func(eventType, hour, receiver string) *client.Custody {
		return &client.Custody{
			Container: number, To: receiver, EventType: eventType, EventTime: "2026-07-01T" + hour + ":00:00Z",
			Load: "laden",
		}
	}
	agreeOn := func(correction *client.Custody) {
		proposal := clustertest.Commit(t, carrier, client.Correct(correction))
		confirmation := &client.Custody{Container: number, Reference: proposal.Position}
		clustertest.Commit(t, port, client.ConfirmCorrection(confirmation))
	}

	clustertest.Commit(t, carrier, client.Register(&client.Custody{Container: number}),
		client.Handoff(newEvent("DISC", "10", "port1")))
	gateOut := clustertest.Commit(t, port, client.Movement(newEvent("GTOT", "14", "")))
	original := requireFeed("DISC10 GTOT14")[0]
	rarePoller.pollEvents(t)

	remark := []*nerovav1.Transaction{client.Remark(&client.Custody{Container: number, Remark: "x"})}
	for range 2 {
		clustertest.Commit(t, newClient(1), slices.Repeat(remark, nerovav1.MaxTransactionCount)...)
	}
	agreeOn(newEvent("", "11", ""))
	requireFeed("GTOT14 DISC11")
	agreeOn(newEvent("", "12", ""))
	require.Equal(t, original.EventID, requireFeed("GTOT14 DISC12")[1].OriginalEventID)

	clustertest.Commit(t, port, client.Retract(&client.Custody{Container: number, Reference: gateOut.Position}))
	requireFeed("DISC12")
	agreeOn(&client.Custody{Container: number, Reverse: true})
	requireFeed("")

	report := newEvent("DISC", "13", "")
	report.Vessel, report.Voyage = "Ever Ace", "042W"
	report.Facility = "Delta Terminal"
	clustertest.Commit(t, carrier, client.Agree(&client.Custody{Company: "port1", ReceiverReports: true}))
	clustertest.Commit(t, port, client.Receive(report))
	require.Equal(t, requireFeed("DISC13"), rarePoller.pollEvents(t))
	body := clustertest.RequestHTTP(t, node, node.Company.Profile.Token, links[1], "").Body
	require.Regexp(t, `"locationName":"Delta Terminal".*"importVoyageNumber":"042W","vesselName":"Ever Ace"`, body)
	require.Empty(t, (&poller{node: testCluster.Companies[1].Nodes[0], link: links[0]}).pollEvents(t))
}
