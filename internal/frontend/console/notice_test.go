package console_test

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net/http"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func createRegistrations(count int, vessel string) (registrations []*nerovav1.Transaction) {
	for index := range count {
		registrations = append(registrations,
			client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(index), Vessel: vessel}))
	}
	return registrations
}

func TestLongListHasATrueCountTheFocusAndANoticeInView(t *testing.T) {
	members := startConsortium(t)
	const rowCount = 25
	commitTransaction(t, members.port,
		client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(rowCount), Vessel: "Maas"}))
	clustertest.Commit(t, members.carrier, createRegistrations(rowCount, "Maas")...)
	companies := members.cluster.Companies
	tab := signIn(t, companies[0], "#/containers?scope=all&vessel=Maas")
	tab.waitForText("#inventory", "cannot read their details: 0 so far")
	for _, index := range []int{10, 20} {
		tab.activateByKeyboard("#inventory button")
		tab.waitForText("#inventory a:focus", clustertest.FormatContainerNumber(index))
	}
	tab.waitForText("#inventory", "cannot read their details: 1")
	tab.waitForNoText("#inventory", "so far")

	require.NoError(t, members.cluster.Kill(t.Context(), companies[2].Nodes[0], companies[3].Nodes[0]))
	tab.waitForText("#stall", "may be out of date")
	tab.waitUntil(`(selector) => scrollY > innerHeight && document.querySelector(selector).getBoundingClientRect().top >= 0`,
		"#stall")
}

func TestFiltersAndDetailsShowWhatTheyHold(t *testing.T) {
	members := startConsortium(t)
	registration := commitCustody(t, members.carrier, client.Register,
		&client.Custody{Seals: []string{"\u202e7400"}, Vessel: "Ma\u200bas"})
	tab := signIn(t, members.cluster.Companies[0], "#/containers?state=In_Yard")
	waitForValue := func(name, expected string) {
		t.Helper()
		tab.waitUntil(`(name, expected) => document.forms.filters[name].value === expected`, name, expected)
	}
	tab.waitForText("#inventory dd", `Ma\u200bas`)
	waitForValue("state", "in-yard")
	waitForValue("scope", "holder")
	tab.focusByTab("[name=holder]")
	tab.pressKeys("port1" + kb.Enter)
	waitForValue("scope", "all")
	tab.evaluateText(`location.hash = "#/containers?scope=owner&owner=port1"`)
	waitForValue("owner", "port1")
	waitForValue("scope", "all")

	tab.submitSearch(containerNumber)
	tab.waitForText("#timeline dd", `\u202e7400`)

	tab.activateByKeyboard("#ledger-link")
	tab.waitUntilLaneReaches("#dag .shared", registration)
	const hasVisibility = `(expected) => getComputedStyle(document.getElementById("dag-pause")).visibility === expected`
	tab.waitUntil(hasVisibility, "hidden")
	tab.focusByTab("#dag a")
	tab.waitUntil(hasVisibility, "visible")
	tab.submitSearch(registration)
	tab.waitForText("#dag .shared[aria-current=true]", "register")
}

func TestParticipantOnASlowLinkSaysThatItIsBehind(t *testing.T) {
	findBrowser(t)
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1, ParticipantCount: 1})
	voter, participant := testCluster.Companies[0], testCluster.Companies[1]
	tab := signIn(t, participant, "")
	require.NoError(t, testCluster.SetBandwidth(t.Context(), voter.Nodes, participant.Nodes, 10_000))
	clustertest.Commit(t, clustertest.NewClient(t, voter), createRegistrations(4000, "Maas")...)
	tab.waitUntil(`(id) => /link is too slow|behind the voters/.test(document.getElementById(id).innerText)`, "stall")
}

func TestFollowerBehindASlowLinkSaysThatItLags(t *testing.T) {
	findBrowser(t)
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
	company := testCluster.Companies[0]
	slow, others := company.Nodes[0], company.Nodes[1:]
	clustertest.RunCommand(t, testCluster, "node", "transfer-leadership", others[0].Name, "--profile", company.ProfileFile)
	tab := signIn(t, company, "")
	require.NoError(t, testCluster.SetBandwidth(t.Context(), []*cluster.Node{slow}, others, 10_000))
	profile := *company.Profile
	profile.Nodes = profile.Nodes[1:]
	writer, err := client.New(&profile, client.Options{RequestTimeout: clustertest.Timeout})
	require.NoError(t, err)
	defer writer.Close()
	for range 200 { // These take the slow link two minutes.
		value := make([]byte, 4500)
		_, _ = rand.Read(value) // It never fails.
		clustertest.Commit(t, writer, client.Put("key", fmt.Appendf(nil, "%q", base64.StdEncoding.EncodeToString(value))))
	}
	tab.waitForText("#stall", "applying entries later than the other nodes")
	readiness := clustertest.RequestHTTP(t, slow, "", "/readyz", "")
	require.Equal(t, http.StatusServiceUnavailable, readiness.StatusCode)
	require.Contains(t, readiness.Body, "link to the leader")
}
