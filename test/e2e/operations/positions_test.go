package operations

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func (o *outage) getHTTP(company *cluster.Company, target string) clustertest.HTTPResponse {
	return clustertest.RequestHTTP(o.t, company.Nodes[0], company.Profile.Token, target, "")
}

// commitAs returns the position of the last of transactions.
func (o *outage) commitAs(company *cluster.Company, transactions ...*nerovav1.Transaction) string {
	return clustertest.Commit(o.t, clustertest.NewClient(o.t, company), transactions...).Position
}

// commitMovements registers container, and returns the position of the last of its movements.
func (o *outage) commitMovements(company *cluster.Company, container string, count int) string {
	arguments := &client.Custody{Container: container}
	o.commitAs(company, client.Register(arguments))
	return o.commitAs(company, slices.Repeat([]*nerovav1.Transaction{client.Movement(arguments)}, count)...)
}

// getDCSAResumeTarget returns the target that continues the DCSA feed of company at its end.
func (o *outage) getDCSAResumeTarget(company *cluster.Company) string {
	link, err := url.Parse(o.getHTTP(company, "/v2/events").Header.Get("Nerova-Resume-Page"))
	require.NoError(o.t, err)
	return link.RequestURI()
}

func watchFirstEntry(
	ctx context.Context, reader *client.Client, request *nerovav1.WatchRequest,
) (*nerovav1.Entry, error) {
	next, stop := iter.Pull2(reader.Watch(ctx, request))
	defer stop()
	entry, err, _ := next()
	return entry, err
}

func TestLedgerViewResumesExactlyOrFailsAfterARestore(t *testing.T) {
	o := startWithBackups(t, "pbft")
	ctx, company := newTestContext(t), o.Companies[3]
	o.commitAs(company, client.Put("lost", nil))
	_, storedPosition := o.registerContainer(company)
	require.NoError(t, o.Kill(ctx, company.Nodes...))
	o.restoreBackup(company)
	o.runAs(company, "company", "rotate-key", "--dir", company.Files.Directory)
	require.NoError(t, o.Partition(ctx, company.Nodes, o.ListOtherNodes(company.Nodes)))
	require.NoError(t, o.StartAndWait(ctx, company.Nodes...))
	o.commitAs(company, client.Put("during-catch-up", nil))
	require.NoError(t, o.ClearFaults(ctx, o.ListNodes()...))

	reader := clustertest.NewClient(t, company)
	requireRefusal := func(after, expected string) {
		_, err := watchFirstEntry(ctx, reader, &nerovav1.WatchRequest{After: after})
		require.ErrorContains(t, err, expected)
		_, err = reader.ListEntries(ctx, &nerovav1.ListEntriesRequest{After: after})
		require.ErrorContains(t, err, expected)
	}
	requireRefusal(storedPosition, "is ambiguous")
	enactChange(t, o.Cluster, o.Companies[:3], "update-company", company.Files.GetPath(founding.MemberFileName))
	_, laterPosition := o.registerContainer(company)
	requireRefusal(storedPosition, "is ambiguous")
	for _, query := range []string{"after=shared:1", "after=" + laterPosition, "view=shared&after=" + storedPosition} {
		require.Equal(t, http.StatusOK, o.getHTTP(company, "/v1/entries?"+query).StatusCode, query)
	}

	all, err := reader.ListEntries(ctx, &nerovav1.ListEntriesRequest{PageSize: nerovav1.MaxPageSize})
	require.NoError(t, err)
	var after, storedCursor string
	for _, expected := range all.Entries {
		page, err := reader.ListEntries(ctx, &nerovav1.ListEntriesRequest{After: after, PageSize: 1})
		require.NoError(t, err)
		require.Equal(t, expected.Position, page.Entries[0].Position)
		require.Equal(t, page.Cursor, cmp.Or(expected.GetCursor(), expected.Position))
		if after = page.Cursor; expected.Position == storedPosition {
			storedCursor = after
		}
	}

	require.NoError(t, o.Kill(ctx, company.Nodes...))
	require.NoError(t, os.RemoveAll(company.Nodes[0].DataDirectory))
	o.runAs(company, "backup", "restore", "--config", company.Nodes[0].ConfigFile, "--generation", "3", "--from",
		o.getPath(company.Name))
	require.NoError(t, o.StartAndWait(ctx, company.Nodes...))
	requireRefusal(storedCursor, "cursor "+storedCursor+" names generation ")
}

func TestPositionsOfAnotherSharedGenerationAreNotServed(t *testing.T) {
	runOutageUnderEachRuleVersion(t, testPositionsOfAnotherSharedGeneration)
}

func testPositionsOfAnotherSharedGeneration(t *testing.T, o *outage) {
	ctx, voters, absent := newTestContext(t), slices.Clone(o.Companies[:3]), o.Companies[3]
	recovered, container := o.Companies[0], generateContainerNumber("TSTU")
	lostPosition := o.commitMovements(absent, container, 200)
	waitForPosition(t, absent, lostPosition)
	lostDCSATarget := o.getDCSAResumeTarget(absent)
	historyTarget := "/v1/containers/" + container + "/history?page_size=1&page_token="
	getNextHistoryTarget := func(company *cluster.Company) string {
		var page struct {
			Token string `json:"next_page_token"`
		}
		require.NoError(t, json.Unmarshal([]byte(o.getHTTP(company, historyTarget).Body), &page))
		require.NotEmpty(t, page.Token)
		return historyTarget + page.Token
	}
	lostHistoryTarget := getNextHistoryTarget(absent)

	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	for _, company := range voters {
		o.restoreBackup(company)
	}
	planArguments := o.prepareRecovery(voters)
	require.NoError(t, o.StartAndWait(ctx, o.ListOtherNodes(absent.Nodes)...))
	var watch errgroup.Group
	reader := clustertest.NewClient(t, recovered)
	watch.Go(func() error {
		_, err := watchFirstEntry(ctx, reader, &nerovav1.WatchRequest{View: nerovav1.View_SHARED, After: lostPosition})
		return err
	})
	applyArguments := o.planAndSign(voters, planArguments)
	o.runAs(voters[0], applyArguments...)
	position := o.commitMovements(recovered, container, 50)
	dcsaTarget := o.getDCSAResumeTarget(recovered)
	movement := client.Movement(&client.Custody{Container: container})
	o.commitAs(recovered, slices.Repeat([]*nerovav1.Transaction{movement}, 300)...)

	assert.ErrorContains(t, watch.Wait(), "since an offline recovery")
	require.NoError(t, o.StartAndWait(ctx, absent.Nodes...))
	o.waitForStatusText(absent, "an offline recovery has abandoned")
	reusedPosition := strings.Replace(lostPosition, "shared:", o.getRecoveredPrefix(), 1)
	assert.Contains(t, o.getHTTP(recovered, "/v1/receipt?position="+reusedPosition+"&disclose="+lostPosition).Body,
		"that index belongs to "+reusedPosition)
	for company, expectedCodes := range map[*cluster.Company]map[string]int{
		recovered: {
			lostDCSATarget:                  http.StatusBadRequest,
			lostHistoryTarget:               http.StatusBadRequest,
			getNextHistoryTarget(recovered): http.StatusOK,
		},
		absent: {
			"/v1/entries/" + position:                                       http.StatusNotFound,
			"/v1/receipt?position=" + position:                              http.StatusNotFound,
			"/v1/entries?view=shared&after=" + position:                     http.StatusGatewayTimeout,
			"/v1/containers/" + container + "?minimum_position=" + position: http.StatusGatewayTimeout,
			dcsaTarget: http.StatusGatewayTimeout,
		},
	} {
		var reads sync.WaitGroup
		for target, expected := range expectedCodes {
			reads.Go(func() { assert.Equal(t, expected, o.getHTTP(company, target).StatusCode, target) })
		}
		reads.Wait()
	}
}

// retractLostMovement has a recovering voter retract a movement that it lacks and that the offline recovery then loses.
// It returns whether another movement was retracted. The request follows step 1 unless isSentEarly.
func retractLostMovement(t *testing.T, isSenderRestored, isSentEarly bool) bool {
	o := startSpecWithBackups(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	ctx, voters, sender := newTestContext(t), slices.Clone(o.Companies[:3]), o.Companies[0]
	container, position := o.registerContainer(sender)
	for _, company := range voters {
		waitForPosition(t, company, position)
		o.runAs(company, "backup", "create", o.getPath(company.Name), "--config", company.Nodes[0].ConfigFile)
	}
	require.NoError(t, o.Kill(ctx, sender.Nodes...))
	lostPosition := o.commitMovements(o.Companies[3], generateContainerNumber("TSTU"), 50)
	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	requestIDs := []string{"movements", "retraction"}
	sendRequests := func() {
		movement := fmt.Sprintf(`{"movement":{"container":%q}}`, container)
		retraction := fmt.Sprintf(`{"retract":{"container":%q,"reference":%q}}`, container, lostPosition)
		for index, transactions := range []string{strings.Repeat(movement+",", 99) + movement, retraction} {
			response := clustertest.RequestHTTP(t, sender.Nodes[0], sender.Profile.Token, "/v1/submit",
				fmt.Sprintf(`{"request_id":%q,"timeout_ms":2000,"transactions":[%s]}`, requestIDs[index], transactions))
			require.Contains(t, []int{http.StatusAccepted, http.StatusServiceUnavailable}, response.StatusCode, response.Body)
		}
		o.commitAs(sender, client.Put("after-the-requests", nil))
	}
	if isSentEarly {
		require.NoError(t, o.StartAndWait(ctx, sender.Nodes...))
		sendRequests()
		require.NoError(t, o.Stop(ctx, sender.Nodes...))
	}
	for _, company := range voters {
		if company != sender || isSenderRestored {
			o.restoreBackup(company)
		}
	}
	planArguments := o.prepareRecovery(voters)
	require.NoError(t, o.StartAndWait(ctx, o.ListNodes()[:3]...))
	if !isSentEarly {
		sendRequests()
	}
	applyArguments := o.planAndSign(voters, planArguments)
	o.runAs(voters[0], applyArguments...)
	for _, id := range requestIDs {
		waitUntil(t, "the request "+id+" is final or unknown", func() bool {
			response := o.getHTTP(sender, "/v1/requests/"+id)
			return response.StatusCode == http.StatusNotFound ||
				response.StatusCode == http.StatusOK && !strings.Contains(response.Body, "PENDING")
		})
	}
	history := o.getHTTP(sender, "/v1/containers/"+container+"/history").Body
	require.Contains(t, history, `"movement"`)
	return strings.Contains(history, `"retract"`)
}

func TestRestoredCompanySendsNoReferenceToALostEntry(t *testing.T) {
	require.False(t, retractLostMovement(t, true, false))
}

func TestIntactCompanySendsNoReferenceToALostEntry(t *testing.T) {
	require.False(t, retractLostMovement(t, false, false))
}

func TestReferenceThatWasPendingBeforeARecoveryNamesNoOtherEntry(t *testing.T) {
	require.False(t, retractLostMovement(t, false, true))
}

// Every company can read a rejected payload, so the contract's rejection alone would not protect the other entry.
func TestPendingDisclosureOfALostEntryHoldsNoKeyOfAnother(t *testing.T) {
	o := startSpecWithBackups(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	ctx, voters, sender := newTestContext(t), slices.Clone(o.Companies[:3]), o.Companies[0]
	container, _ := o.registerContainer(sender)
	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	require.NoError(t, o.StartAndWait(ctx, sender.Nodes...))
	remark := fmt.Sprintf(`{"remark":{"container":%q,"remark":"confidential"}}`, container)
	o.submitPending(sender, "remarks", strings.Repeat(remark+",", 59)+remark)
	o.submitPending(sender, "disclosure", fmt.Sprintf(`{"disclose":{"container":%q,"reference":"shared:50","to":%q}}`,
		container, o.Companies[1].Name))
	o.recoverWithoutRestores(voters)
	waitUntil(t, "the disclosure is rejected", func() bool {
		return strings.Contains(o.getHTTP(sender, "/v1/requests/disclosure").Body, custody.CodeLostReference)
	})

	page, err := clustertest.NewClient(t, sender).ListEntries(ctx,
		&nerovav1.ListEntriesRequest{View: nerovav1.View_SHARED, PageSize: nerovav1.MaxPageSize, IncludeRaw: true})
	require.NoError(t, err)
	require.NotNil(t, page.Entries[50].Transaction.GetRemark())
	isDisclosure := func(entry *nerovav1.Entry) bool {
		return entry.Transaction.GetDisclose().GetReference() == "shared:50"
	}
	entry, err := ledger.DecodeEntry(page.Entries[slices.IndexFunc(page.Entries, isDisclosure)].Raw)
	require.NoError(t, err)
	operation, err := custody.DecodeOperation(entry.Transaction.Payload)
	require.NoError(t, err)
	require.Empty(t, operation.DisclosedKeys)
}
