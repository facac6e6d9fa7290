package e2e_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestImportAfterARestoreRepeatsNoUndatedMove(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}, useDefaultConfig)
	company, receiver := c.Companies[0], c.Companies[1]
	sender := c.clients[company]
	returned, departed, earlier := clustertest.FormatContainerNumber(1), clustertest.FormatContainerNumber(2),
		clustertest.FormatContainerNumber(3)
	requireImport := func(request *nerovav1.ImportRequest, text, expected string) *nerovav1.ImportResult {
		t.Helper()
		request.File = []byte(text)
		response, err := sender.Import(c.newContext(), request)
		require.NoError(t, err)
		require.Equal(t, expected, response.Rows[0].Status+" "+response.Rows[0].Code, response.Rows[0].Reason)
		return response.Rows[0]
	}
	waitForEntry := func(reader *client.Client, position string) {
		_, err := reader.GetEntry(c.newContext(), &nerovav1.GetEntryRequest{Position: position, MinimumPosition: position})
		require.NoError(t, err)
	}
	formatHandoff := func(number string) string { return "container,to\n" + number + "," + receiver.Name + "\n" }
	returnContainer := func(number, position string) string {
		waitForEntry(c.clients[receiver], position)
		return c.commit(c.clients[receiver], client.Handoff(&client.Custody{Container: number, To: company.Name}))[0].Position
	}
	corrected := clustertest.FormatContainerNumber(4)
	formatSealedGateOut := func(seal string) string { return "container,event_type,seal\n" + corrected + ",GTOT," + seal }
	reissued, correctedLater := clustertest.FormatContainerNumber(5), clustertest.FormatContainerNumber(6)
	formatGateIn := func(seal string) string {
		return "container,event_type,event_time,seal\n" + correctedLater + ",GTIN,2026-07-02T08:00Z," + seal
	}
	retimed, repeated := clustertest.FormatContainerNumber(7), clustertest.FormatContainerNumber(8)
	formatRepeatedGateIn := func(seal string) string {
		return "container,event_type,event_time,seal\n" + repeated + ",GTIN,2026-07-02T08:00Z," + seal
	}
	importKeyedGateIn := func(hour, expected string) *nerovav1.ImportResult {
		t.Helper()
		return requireImport(&nerovav1.ImportRequest{Identity: "column:id"},
			"container,event_type,id,event_time\n"+retimed+",GTIN,7,2026-07-02T"+hour+":00Z", expected)
	}
	// importReissue imports an original, its cancellation and a reissue, which must have one entry each.
	importReissue := func() {
		for index, function := range []int{9, 1, 9} {
			_, err := sender.Import(c.newContext(), &nerovav1.ImportRequest{
				Identity: "document", Timezone: "UTC",
				File: fmt.Appendf(nil, "UNB+UNOA:2+DELTA+LINE+260801:100%d+1'UNH+1+CODECO:D:95B:UN'BGM+36+G1+%d'"+
					"EQD+CN+%s'DTM+7:202607020800:203'SEL+%[1]d'UNT+6+1'UNZ+1+1'", index, function, reissued),
			})
			require.NoError(t, err)
		}
		history, err := sender.GetHistory(c.newContext(), &nerovav1.GetHistoryRequest{Container: reissued})
		require.NoError(t, err)
		require.Len(t, history.Entries, 4)
	}
	for _, number := range []string{returned, departed, earlier, corrected, reissued, correctedLater, retimed, repeated} {
		c.commit(sender, client.Register(&client.Custody{Container: number}))
	}
	position := c.commit(sender, client.Handoff(&client.Custody{Container: earlier, To: receiver.Name}))[0].Position
	waitForEntry(sender, returnContainer(earlier, position))
	// A private write shows how much of the shared chain the backup has.
	c.commit(sender, client.Put("backup", nil))
	gateOut := "container,event_type,booking\n" + departed + ",GTOT,B1\n"
	c.restoreAfterWrites(func() {
		importReissue()
		requireImport(&nerovav1.ImportRequest{}, gateOut, "COMMITTED ")
		requireImport(&nerovav1.ImportRequest{}, formatGateIn("S1"), "COMMITTED ")
		requireImport(&nerovav1.ImportRequest{}, formatRepeatedGateIn("S1"), "COMMITTED ")
		importKeyedGateIn("08", "COMMITTED ")
		for _, seal := range []string{"S1", "S2", "S3"} {
			requireImport(&nerovav1.ImportRequest{}, formatSealedGateOut(seal), "COMMITTED ")
		}
		handoff := requireImport(&nerovav1.ImportRequest{}, formatHandoff(returned), "COMMITTED ")
		position = returnContainer(returned, handoff.Position)
	})
	c.startAndWaitUntilVoting(company.Nodes...)
	sender = c.connect(company.Profile)
	waitForEntry(sender, position)
	unapproved := clustertest.RequestHTTP(t, company.Nodes[0], company.Profile.Token, "/v1/import",
		formatHandoff(returned))
	require.Equal(t, http.StatusGatewayTimeout, unapproved.StatusCode, unapproved.Body)
	c.approveNewKey()

	importReissue()
	requireImport(&nerovav1.ImportRequest{}, gateOut, "SKIPPED ")
	requireImport(&nerovav1.ImportRequest{}, formatSealedGateOut("S2"), "SKIPPED superseded")
	requireImport(&nerovav1.ImportRequest{}, formatSealedGateOut("S3"), "SKIPPED ")
	// An older row that is imported again after a newer one undoes nothing without a decision.
	older := requireImport(&nerovav1.ImportRequest{}, formatSealedGateOut("S1"), "WAITING unordered")
	requireImport(&nerovav1.ImportRequest{Resolve: older.Fact, Apply: true}, "", "COMMITTED ")
	// Once the lost row is repeated, a new row corrects its entry.
	requireImport(&nerovav1.ImportRequest{}, formatRepeatedGateIn("S1"), "SKIPPED ")
	requireImport(&nerovav1.ImportRequest{}, formatRepeatedGateIn("S2"), "COMMITTED ")
	// Until then, nothing orders the two.
	newer := requireImport(&nerovav1.ImportRequest{}, formatGateIn("S2"), "WAITING unordered")
	requireImport(&nerovav1.ImportRequest{Resolve: newer.Fact, Apply: true}, "", "COMMITTED ")
	older = requireImport(&nerovav1.ImportRequest{}, formatGateIn("S1"), "WAITING unordered")
	requireImport(&nerovav1.ImportRequest{Resolve: older.Fact, Discard: true}, "", "SKIPPED discarded")
	requireImport(&nerovav1.ImportRequest{}, formatGateIn("S2"), "SKIPPED ")
	requireImport(&nerovav1.ImportRequest{}, formatGateIn("S3"), "COMMITTED ")
	importKeyedGateIn("09", "WAITING repeated_event")
	older = importKeyedGateIn("08", "WAITING unordered")
	correction := requireImport(&nerovav1.ImportRequest{Resolve: older.Fact, Discard: true}, "", "COMMITTED ")
	require.Equal(t, "corrected", correction.Action)
	importKeyedGateIn("09", "SKIPPED ")
	requireImport(&nerovav1.ImportRequest{}, formatHandoff(earlier), "COMMITTED ")
	requireImport(&nerovav1.ImportRequest{}, formatHandoff(returned), "REJECTED ambiguous_row")
	held := requireImport(&nerovav1.ImportRequest{Batch: "second"}, formatHandoff(returned), "WAITING ambiguous_row")
	handoff := requireImport(&nerovav1.ImportRequest{Resolve: held.Fact, Apply: true}, "", "COMMITTED ")
	waitForEntry(sender, returnContainer(returned, handoff.Position))
	handoff = requireImport(&nerovav1.ImportRequest{Batch: "third"}, formatHandoff(returned), "COMMITTED ")
	waitForEntry(sender, returnContainer(returned, handoff.Position))
	requireImport(&nerovav1.ImportRequest{}, formatHandoff(returned), "REJECTED ambiguous_row")
}
