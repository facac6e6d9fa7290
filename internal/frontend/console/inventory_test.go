package console_test

import (
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestContainerListFiltersByKeyboardAndKeepsItsPosition(t *testing.T) {
	members := startConsortium(t)
	const rowCount, vessel = 25, `<img src=x onerror="alert(1)">`
	var registrations []*nerovav1.Transaction
	for index := range rowCount {
		registrations = append(registrations, client.Register(&client.Custody{
			Container: clustertest.FormatContainerNumber(index), EventType: "GTIN", Location: "NLRTM",
			EventTime: time.Now().AddDate(0, 0, -index).Add(-time.Hour).Format(time.RFC3339),
		}))
	}
	commitTransaction(t, members.port,
		client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(rowCount), Vessel: vessel}))
	clustertest.Commit(t, members.carrier, registrations...)
	commitCustody(t, members.carrier, client.Register, &client.Custody{EventType: "LOAD", Vessel: vessel})
	tab := signIn(t, members.cluster.Companies[0], "")
	waitForRowCount := func(count int) {
		t.Helper()
		tab.waitUntil(`(count) => document.querySelectorAll("#inventory a").length === count`, count)
	}

	tab.activateByKeyboard("#inventory-link")
	tab.waitForText("#inventory li", "Stateon vessel")
	tab.activateByKeyboard("#inventory button")
	waitForRowCount(20)
	const link = "#inventory li:nth-child(18) a"
	// The stall banner and the count of problems can appear or vanish above the list at any time.
	tab.evaluateText(`document.body.prepend(window.banner = document.createElement("h2")), banner.append("Stalled")`)
	tab.focusByTab(link)
	require.NotEqual(t, "0", tab.evaluateText("scrollY"))
	linkOffset := tab.evaluateText("document.activeElement.getBoundingClientRect().top")
	tab.pressKeys(kb.Enter)
	tab.waitForText("#custody", clustertest.FormatContainerNumber(16))
	tab.evaluateText("banner.remove(), history.back()")
	tab.waitForText(link+":focus", "")
	// The browser scrolls by whole pixels.
	tab.waitUntil(`(expected) => Math.abs(document.activeElement.getBoundingClientRect().top - expected) <= 1`, linkOffset)

	tab.focusByTab("[name=held_longer_than]")
	tab.pressKeys("22" + kb.Enter)
	waitForRowCount(3)
	tab.pressKeys("x" + kb.Enter)
	tab.waitForText("#inventory [role=alert]", `held_longer_than: "22x" is not a duration`)
	tab.pressKeys(kb.Backspace + kb.Backspace + kb.Backspace)
	tab.focusByTab("[name=in_yard_longer_than]")
	tab.pressKeys("9999" + kb.Enter)
	tab.waitForText("#inventory", "None.")
	tab.pressKeys(strings.Repeat(kb.Backspace, 4))
	tab.focusByTab("[name=vessel]")
	tab.pressKeys(vessel + kb.Enter)
	waitForRowCount(1)
	tab.waitForText("#inventory dd", vessel)
	tab.focusByTab("[name=scope]")
	tab.pressKeys(kb.End)
	tab.activateByKeyboard("#filters button")
	tab.waitForText("#inventory", "cannot read their details: 1")
}

func TestLedgerViewExplainsEmptyLanesAndFindsNewerEntries(t *testing.T) {
	members := startConsortium(t)
	var registrations []*nerovav1.Transaction
	for index := range 1100 {
		registrations = append(registrations,
			client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(index)}))
	}
	response, err := members.carrier.Submit(t.Context(), registrations...)
	require.NoError(t, err)
	tab := signIn(t, members.cluster.Companies[0], "#/entries/"+response.Results[0].Position)
	tab.waitForText("#private-lane", "the weave marker is over 1000 entries later")
	tab.submitSearch("carrier1:0")
	tab.waitForText("#dag .private[aria-current=true]", "opening")

	tab.submitSearch("shared:999999")
	tab.waitForText("#entry-problem", "Nothing was found")
	tab.waitForNoText("#dag a", "")
	tab.waitForText("#shared-lane", "No entries are loaded")

	tab.submitSearch(clustertest.Commit(t, members.carrier, client.Put("booking/1", nil)).Position)
	tab.waitForText("#dag [aria-current=true]", "booking/1")
	newer := clustertest.Commit(t, members.carrier, client.Put("booking/2", nil))
	tab.waitForText("#private-lane a", "Newer")
	tab.waitUntilLaneReaches("#private-lane a", newer.Position) // Until a refresh, the link can end at an earlier marker.
	tab.activateByKeyboard("#private-lane a:last-of-type")
	tab.waitForText("#dag .private", "booking/2")
}
