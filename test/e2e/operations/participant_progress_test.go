package operations

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/proof/audit"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// countSlots returns the number of slots in the shared chain of company.
func (o *outage) countSlots(company *cluster.Company) int {
	count := strings.Count(o.getHTTP(company, "/v1/entries?view=shared&page_size=10000").Body, `"SLOT_HEADER"`)
	require.Positive(o.t, count)
	return count
}

func TestDCSAPollsOfAParticipantAddNoSlot(t *testing.T) {
	t.Parallel()
	const pollCount = 20
	o := &outage{clustertest.Start(t, participantSpec), t, t.TempDir()}
	participant := o.Companies[4]
	o.registerContainer(participant)
	slotCount := o.countSlots(participant)
	for range pollCount {
		link := "/v2/events?eventCreatedDateTime:gte=" + time.Now().UTC().Format(time.RFC3339)
		response := o.getHTTP(participant, link)
		require.Equal(t, http.StatusOK, response.StatusCode, response.Body)
	}
	addedCount := o.countSlots(participant) - slotCount
	require.Less(t, addedCount, pollCount/2)
}

func TestParticipantThatWasBehindAtItsRemovalGetsReceipts(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, participantSpec), t, t.TempDir()}
	ctx, carrier, participant := newTestContext(t), o.Companies[0], o.Companies[4]
	require.NoError(t, o.Stop(ctx, participant.Nodes...))
	certifiedContainer, _ := o.registerContainer(carrier)
	o.runAs(carrier, "receipt", "get", "--container", certifiedContainer) // It has the state certified.
	container, _ := o.registerContainer(carrier)
	position := o.handOffWithRemark(carrier, participant, container, "dent")
	o.enactRowChange("remove-company", participant.Name)
	_, laterPosition := o.registerContainer(carrier)
	for _, voter := range o.Companies[:4] {
		waitForPosition(t, voter, laterPosition)
		waitUntil(t, "the voter has a certificate after the removal", func() bool {
			return o.getHTTP(voter, "/v1/receipt?position="+laterPosition).StatusCode == http.StatusOK
		})
	}
	require.NoError(t, o.Start(ctx, participant.Nodes...))
	o.waitForStatusText(participant, "is not a member since")
	waitUntil(t, "the participant has a receipt", func() bool {
		return o.getHTTP(participant, "/v1/receipt?position="+position).StatusCode == http.StatusOK
	})
	receiptFile := o.getPath("history.json")
	o.runAs(participant, "receipt", "get", "--container", certifiedContainer, "--output", receiptFile)
	clustertest.RunCommand(t, o.Cluster, "receipt", "verify", "--genesis", o.GetGenesisFile(), receiptFile)
	// A slow run can have had the later container certified too.
	if response := o.getHTTP(participant, "/v1/receipt?container="+container); response.StatusCode != http.StatusOK {
		require.Contains(t, response.Body, "before this company's removal")
	}
	report := runJSON[audit.Report](t, o.Cluster, "audit", "--profile", participant.ProfileFile, "--genesis",
		o.GetGenesisFile())
	require.Equal(t, report.SharedSize, report.CertifiedSize)
	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	require.NoError(t, o.StartAndWait(ctx, participant.Nodes...))
	verifyReceipt(t, o.Cluster, participant, position)
}

func TestBacklogOfOverlappingRequestsSharesSlots(t *testing.T) {
	t.Parallel()
	const requestCount = 20
	o := &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}), t, t.TempDir()}
	carrier, port := o.Companies[0], o.Companies[2]
	var registrations []*nerovav1.Transaction
	for index := range requestCount + 1 {
		registrations = append(registrations,
			client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(index)}))
	}
	o.commitAs(carrier, registrations...)
	require.NoError(t, o.Pause(o.ListOtherNodes(carrier.Nodes)...))
	o.waitForStatusText(carrier, "unreachable")
	for index := range requestCount {
		response := clustertest.RequestHTTP(t, carrier.Nodes[0], carrier.Profile.Token, "/v1/submit", fmt.Sprintf(
			`{"request_id": "backlog-%d", "timeout_ms": 1, "transactions": [
			{"movement": {"container": %q, "event_type": "GTIN", "location": "NLRTM"}},
			{"handoff": {"container": %q, "to": %q, "event_type": "LOAD", "location": "NLRTM"}}]}`,
			index, clustertest.FormatContainerNumber(index+1), clustertest.FormatContainerNumber(index), port.Name))
		require.Equal(t, http.StatusAccepted, response.StatusCode, response.Body)
	}
	require.NoError(t, o.Resume(o.ListOtherNodes(carrier.Nodes)...))
	waitUntil(t, "the last request has an outcome", func() bool {
		return o.getHTTP(carrier, fmt.Sprint("/v1/requests/backlog-", requestCount-1)).StatusCode == http.StatusOK
	})
	// Only the slots of these requests count, because the number of others depends on the machine's speed.
	slots := strings.Split(o.getHTTP(carrier, "/v1/entries?view=shared&page_size=10000").Body, `"SLOT_HEADER"`)
	slots = slices.DeleteFunc(slots, func(slot string) bool { return !strings.Contains(slot, `"GTIN"`) })
	require.NotEmpty(t, slots)
	require.Less(t, len(slots), requestCount/2)
}
