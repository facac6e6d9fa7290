package console_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// waitUntilLaneReaches waits until a link at selector names position or a later entry. State commitments can displace
// the entry itself from the latest ones.
func (b browser) waitUntilLaneReaches(selector, position string) {
	b.t.Helper()
	b.waitUntil(`(selector, index) => [...document.querySelectorAll(selector)]
		.some((link) => link.checkVisibility() && Number(link.getAttribute("href").split(":").at(-1)) >= index)`,
		selector, clustertest.ParsePosition(b.t, position).Index)
	b.waitForText(selector, "")
}

func TestEntryURLShowsTheEntryInTheDAG(t *testing.T) {
	members := startConsortium(t)
	commitCustody(t, members.carrier, client.Register, &client.Custody{})
	const value = "12345678901234567890.10"
	booking := clustertest.Commit(t, members.carrier,
		client.Handoff(&client.Custody{Container: containerNumber, To: "port1"}),
		client.Put("booking/1", []byte(value)))

	tab := signIn(t, members.cluster.Companies[0], "#/entries/"+booking.Position)
	tab.waitForText("#entry-json", value)
	tab.waitForText("#dag .private[aria-current=true]", "booking/1")
	for _, edge := range []string{"previous", "weave", "anchor", "transfer"} {
		tab.waitForText("#dag path."+edge, "")
	}

	tab.activateByKeyboard("#entry-summary dl > :last-child a")
	tab.waitForText("#dag .shared[aria-current=true]", "handoff")
	index, isShared := strings.CutPrefix(tab.evaluateText("location.hash"), "#/entries/shared:")
	require.True(t, isShared)
	members.requireValidReceipt(t, tab.downloadFile("#entry-download", "receipt-shared-"+index+".json"))

	// In one request, no state commitment separates the two entries of the container.
	remark := client.Remark(&client.Custody{Container: containerNumber, Remark: "dent"})
	position := clustertest.Commit(t, members.carrier, remark, remark).Position
	tab.submitSearch(position)
	tab.waitForText("#dag .shared[aria-current=true]", position)
	tab.waitForText("#dag path.container", "")

	tab.submitSearch("Port1: 1")
	tab.waitForText("#entry-problem", "port1:1 is not in the ledger of carrier1")
	tab.waitForNoText("#entry", "")
}

func TestDAGPagesBackToTheFirstEntry(t *testing.T) {
	members := startConsortium(t)
	var puts []*nerovav1.Transaction
	for index := range 30 {
		puts = append(puts, client.Put(fmt.Sprint("booking/", index), []byte("1")))
	}
	last := clustertest.Commit(t, members.carrier, puts...)
	tab := signIn(t, members.cluster.Companies[0], "#/entries/"+last.Position)
	end := clustertest.ParsePosition(t, last.Position)
	waitForIndex := func(index uint64) {
		t.Helper()
		position := end
		position.Index = index
		tab.waitForText("#dag [aria-current=true]", position.String()+": put")
	}
	const laneLength = 11
	waitForIndex(end.Index)
	tab.activateByKeyboard("#private-lane a:first-of-type")
	waitForIndex(end.Index - laneLength)
	tab.pressKeys(kb.Enter)
	waitForIndex(end.Index - 2*laneLength)
	tab.waitForText("#dag .private", "carrier1:0: opening")
	tab.waitForNoText("#private-lane", "Older")
	tab.activateByKeyboard("#private-lane a")
	waitForIndex(end.Index - laneLength)
}

func TestDAGIsOneTabStopUnderLoad(t *testing.T) {
	members := startConsortium(t)
	commitCustody(t, members.carrier, client.Register, &client.Custody{})
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	writer.Go(func() {
		for ctx.Err() == nil {
			// The test checks below that the ledger grows.
			_, _ = members.carrier.Submit(ctx, client.Put("booking/1", []byte("1")))
			_, _ = members.carrier.Submit(ctx, client.Movement(&client.Custody{Container: containerNumber}))
		}
	})
	tab := signIn(t, members.cluster.Companies[0], "#/entries")
	tab.waitForText("#dag .shared", "movement")
	const dagText = `document.querySelector("#dag").textContent`
	const statusCount = `performance.getEntriesByType("resource").filter(({name}) => name.includes("v1/status")).length`

	tab.focusByTab("#dag .shared")
	tab.pressKeys(kb.ArrowLeft + kb.ArrowUp)
	textWithFocus := tab.evaluateText(dagText)
	tab.waitUntil(`(count) => `+statusCount+` > Number(count) + 1`, tab.evaluateText(statusCount))
	require.Equal(t, textWithFocus, tab.evaluateText(dagText))
	tab.waitForText("#dag .private:focus", "")

	tab.pressKeys(kb.Tab)
	tab.waitForNoText("#dag:focus-within", "")
	tab.waitUntil(`(text) => `+dagText+` !== text`, textWithFocus)

	tab.activateByKeyboard("#dag a")
	tab.waitForText("#entry h2", "shared:")
	tab.waitForText("#dag [aria-current=true]:focus", "")
}

func TestDAGShowsAnEntryThatARestoreHasWovenAgain(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	company, backupDirectory := testCluster.Companies[3], filepath.Join(t.TempDir(), "backup")
	node := company.Nodes[0]
	clustertest.RunCommand(t, testCluster, "backup", "create", backupDirectory, "--config", node.ConfigFile)
	position := commitTransaction(t, clustertest.NewClient(t, company),
		client.Register(&client.Custody{Container: containerNumber}))
	require.NoError(t, testCluster.Kill(t.Context(), node))
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	clustertest.RunCommand(t, testCluster, "backup", "restore", "--config", node.ConfigFile, "--generation", "2",
		"--from", backupDirectory)
	require.NoError(t, testCluster.StartAndWait(t.Context(), node))
	_, err := clustertest.NewClient(t, company).GetEntry(t.Context(),
		&nerovav1.GetEntryRequest{Position: position, MinimumPosition: position})
	require.NoError(t, err)
	written := clustertest.Commit(t, clustertest.NewClient(t, company), client.Put("booking", nil))
	restoredChain, _, _ := strings.Cut(written.Position, ":")

	tab := signIn(t, company, "#/entries/"+position)
	tab.waitForText("#dag .shared[aria-current=true]", "register")
	tab.waitForText("#dag", restoredChain+":")
}
