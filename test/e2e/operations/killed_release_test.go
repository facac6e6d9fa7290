package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// recordedRequest is a line of a fixture's requests.txt: a handoff of container with a seal, and a linked put. The
// request's id and the record's key and value are that container's number.
type recordedRequest struct {
	sender, receiver, container string
	// position is that of the handoff, or "unknown" if the request was unanswered at the kill.
	position string
}

// Each fixture is a sandbox of four companies that its release wrote, and that was killed under eight writers.
func TestConsortiumThatWasKilledUnderLoadKeepsItsRequestsAndUpgrades(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"0.3.0", "0.4.0"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			directory := extractArchive(t, "testdata/consortium-"+release+".zip")
			testCluster, requests := createFromOldConsortium(t, directory), readRecordedRequests(t, directory)
			ctx, members := newTestContext(t), testCluster.Companies
			require.NoError(t, testCluster.Up(ctx))
			isUnanswered := func(request recordedRequest) bool { return request.position == "unknown" }
			repeatRecordedRequests(t, testCluster, slices.DeleteFunc(slices.Clone(requests), isUnanswered))

			enactNewAddresses(t, testCluster, members)
			writer := startLoadBeforeUpgrade(t, members[0].ProfileFile, members[1].Name)
			position := enactChange(t, testCluster, members[:3], "upgrade-rules", "--allow-draft", "--rule-version",
				strconv.Itoa(consortium.LatestRuleVersion))
			require.Contains(t, runAs(t, testCluster, members[0], "governance", "show"),
				fmt.Sprint("Rule version ", consortium.LatestRuleVersion))
			repeatRecordedRequests(t, testCluster, requests)
			writer.waitForProgress()
			writer.verify(testCluster.ListNodes()...)

			ctx = newTestContext(t)
			require.NoError(t, testCluster.CutPower(ctx, testCluster.ListNodes()...))
			require.NoError(t, testCluster.Up(ctx))
			repeatRecordedRequests(t, testCluster, requests)
			verifyReceipt(t, testCluster, members[3], position)
			verifyReceipt(t, testCluster, members[1], "--container=CSQU3054383")
			genesisFile := testCluster.GetGenesisFile()
			runAs(t, testCluster, members[3], "receipt", "verify", "--genesis", genesisFile,
				filepath.Join(directory, "history-receipt.json"))
			for _, company := range members {
				runAs(t, testCluster, company, "audit", "--genesis", genesisFile)
			}
		})
	}
}

func readRecordedRequests(t *testing.T, directory string) (requests []recordedRequest) {
	text, err := os.ReadFile(filepath.Join(directory, "requests.txt"))
	require.NoError(t, err)
	for line := range strings.Lines(string(text)) {
		fields := strings.Fields(line)
		requests = append(requests, recordedRequest{fields[0], fields[1], fields[2], fields[3]})
	}
	require.NotEmpty(t, requests)
	return requests
}

// repeatRecordedRequests requires that each request has run exactly once, and replaces each unknown position.
func repeatRecordedRequests(t *testing.T, testCluster *cluster.Cluster, requests []recordedRequest) {
	ctx, clients := newTestContext(t), map[string]*client.Client{}
	for _, company := range testCluster.Companies {
		clients[company.Name] = clustertest.NewClient(t, company)
	}
	for index := range requests {
		request := &requests[index]
		number, seals := request.container, []string{"S" + request.container}
		response, err := clients[request.sender].SubmitWithID(ctx, number,
			client.Handoff(&client.Custody{Container: number, To: request.receiver, Seals: seals}),
			client.Put(number, []byte(number)))
		require.NoError(t, err)
		require.Equal(t, nerovav1.Status_COMMITTED, response.Status, "%v", response)
		if request.position == "unknown" {
			request.position = response.Results[0].Position
		}
		require.Equal(t, request.position, response.Results[0].Position)

		versions, err := clients[request.sender].ListRecordVersions(ctx, &nerovav1.ListRecordVersionsRequest{Key: number})
		require.NoError(t, err)
		require.Len(t, versions.Versions, 1)
		entry, err := clients[request.receiver].GetEntry(ctx,
			&nerovav1.GetEntryRequest{Position: request.position, MinimumPosition: request.position})
		require.NoError(t, err)
		require.Equal(t, seals, entry.Transaction.GetHandoff().GetSeals())
	}
}
