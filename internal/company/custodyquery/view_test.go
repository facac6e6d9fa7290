package custodyquery_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestViewHasAConfigurationBeforeItsCertificate(t *testing.T) {
	progress := &replica.Progress{Keyring: consortiumtest.New("pbft", 4, 1).Keyring}
	correction := consortium.TimeCorrection{Epoch: 1, Index: 50, From: 9000, To: 1000}
	progress.AppliedConfig = &consortium.Config{Epoch: 1, TimeCorrections: []consortium.TimeCorrection{correction}}
	progress.Applied.Size = 60
	clock := custodyquery.GetViewClock(progress)
	require.Same(t, progress.AppliedConfig, clock.Config)
	require.EqualValues(t, 59, clock.GetLastCorrectedIndex(correction))
	require.Same(t, progress.Keyring.Config, custodyquery.GetClock(progress).Config)
}

func TestListsKeepAContainerAfterALongCustodyAndItsHoldAfterAnAnnulment(t *testing.T) {
	started := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	number := clustertest.FormatContainerNumber(1)
	newClient := func(index int) *client.Client { return clustertest.NewClient(t, started.Companies[index]) }
	carrier, port := newClient(0), newClient(2)
	listContainers := func(request *nerovav1.ListContainersRequest) []*nerovav1.Container {
		request.Linearizable = true
		page, err := port.ListContainers(t.Context(), request)
		require.NoError(t, err)
		require.Zero(t, page.UnreadableCount)
		return page.Containers
	}
	container := &client.Custody{Container: number}
	clustertest.Commit(t, carrier, client.Register(container))
	for range custody.MaxScannedEntryCount / 10_000 {
		clustertest.Commit(t, carrier, slices.Repeat([]*nerovav1.Transaction{client.Movement(container)}, 10_000)...)
	}
	handoff := clustertest.Commit(t, carrier, client.Handoff(&client.Custody{
		Container: number, To: "port1", Location: "NLRTM", EventTime: time.Now().Add(-time.Second).Format(time.RFC3339),
	}))
	clustertest.WaitForDisclosures(t, port, handoff.Position)
	require.Len(t, listContainers(&nerovav1.ListContainersRequest{Location: "NLRTM"}), 1)

	clustertest.Commit(t, newClient(3), client.Hold(container))
	for _, voter := range []*client.Client{newClient(1), newClient(3), port} {
		clustertest.Commit(t, voter, client.Annul(container))
	}
	require.Empty(t, listContainers(&nerovav1.ListContainersRequest{}))
	require.Empty(t, listContainers(&nerovav1.ListContainersRequest{OnHold: true, State: "in-yard"}))
	held := listContainers(&nerovav1.ListContainersRequest{OnHold: true})
	require.Len(t, held, 1)
	require.Empty(t, held[0].Holder)
	require.Len(t, held[0].Holds, 1)
}

func TestActionHeldSelectsTheDisclosureOfTheReason(t *testing.T) {
	started := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	number := clustertest.FormatContainerNumber(1)
	carrier, customs := clustertest.NewClient(t, started.Companies[0]), clustertest.NewClient(t, started.Companies[3])
	clustertest.Commit(t, carrier, client.Register(&client.Custody{Container: number}))
	for _, operation := range []func(*client.Custody) *nerovav1.Transaction{client.Remark, client.Hold} {
		result := clustertest.Commit(t, customs, operation(&client.Custody{Container: number, Remark: "X-ray"}))
		clustertest.WaitForDisclosures(t, carrier, result.Position)
	}
	page, err := carrier.ListEntries(t.Context(),
		&nerovav1.ListEntriesRequest{View: nerovav1.View_EVENTS, Action: []string{"held"}})
	require.NoError(t, err)
	var changes []string
	for _, entry := range page.Entries {
		changes = append(changes, entry.Change.Action+" "+entry.Change.Hold.GetReason())
	}
	require.Equal(t, []string{"held X-ray", "disclosed X-ray"}, changes)
}

func TestListAtAPrefixChangeHasTheNewOwner(t *testing.T) {
	// The delay between the companies separates a slot from its certificate.
	started := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	carrier, port := clustertest.NewClient(t, started.Companies[0]), clustertest.NewClient(t, started.Companies[2])
	clustertest.Commit(t, port, client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(1)}))
	require.NoError(t, started.SetDelay(t.Context(), started.ListNodes(), started.ListNodes(), 50*time.Millisecond))
	var reservation sync.WaitGroup
	defer reservation.Wait()
	reservation.Go(func() {
		for _, voter := range started.Companies[1:] {
			_, err := started.RunCommand(t.Context(), "--profile", voter.ProfileFile, "governance", "set", "carrier1",
				"--prefixes", "TSTU")
			assert.NoError(t, err)
		}
	})
	var oldPosition string
	for owner := ""; owner != "carrier1" && !t.Failed(); {
		page, err := carrier.ListContainers(t.Context(), &nerovav1.ListContainersRequest{Linearizable: true})
		require.NoError(t, err)
		if owner = page.Containers[0].Owner; owner == "port1" {
			oldPosition = page.Position
		}
	}
	page, err := carrier.ListEntries(t.Context(),
		&nerovav1.ListEntriesRequest{View: nerovav1.View_EVENTS, After: oldPosition})
	require.NoError(t, err)
	require.NotEmpty(t, page.Entries, "the list at %s has the old owner, and no change follows", oldPosition)
}
