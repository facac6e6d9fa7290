package operations

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const (
	largeFleetSize   = 20_000
	fleetVoyageCount = 40
)

// largeFleet is a consortium whose nodes have room for a part of their container index, and none of their table.
type largeFleet struct {
	*cluster.Cluster
	t      *testing.T
	random *rand.Rand
	// holderIndexes and voyages are the model. Only the first two companies hold containers, so both read each move.
	holderIndexes, voyages [largeFleetSize]int
}

func limitFleetMemory(t *testing.T, nodes []*cluster.Node) {
	for _, node := range nodes {
		settings, err := config.Load(node.ConfigFile)
		require.NoError(t, err)
		settings.Storage.ContainerTableMemory, settings.Storage.ContainerIndexMemory = 1, 1<<20
		data, err := toml.Marshal(settings)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(node.ConfigFile, data, 0o600))
	}
}

func (f *largeFleet) drawMove(serialNumber int) *client.Custody {
	f.voyages[serialNumber] = f.random.IntN(fleetVoyageCount)
	return &client.Custody{
		Container: clustertest.FormatContainerNumber(serialNumber), EventType: "LOAD",
		Voyage: fmt.Sprint(f.voyages[serialNumber], "W"),
	}
}

// handOffContainers returns one that the second company has sent or received.
func (f *largeFleet) handOffContainers() (container string) {
	var requests [2][]*nerovav1.Transaction
	for _, serialNumber := range f.random.Perm(largeFleetSize)[:400] {
		move, giver := f.drawMove(serialNumber), f.holderIndexes[serialNumber]
		move.To, f.holderIndexes[serialNumber] = f.Companies[1-giver].Name, 1-giver
		requests[giver], container = append(requests[giver], client.Handoff(move)), move.Container
	}
	for giver, request := range requests {
		if len(request) > 0 {
			clustertest.Commit(f.t, clustertest.NewClient(f.t, f.Companies[giver]), request...)
		}
	}
	return container
}

// requireVoyage compares the list of a random voyage with the model, once the index of the first company serves it.
func (f *largeFleet) requireVoyage() {
	voyage, reader := f.random.IntN(fleetVoyageCount), clustertest.NewClient(f.t, f.Companies[0])
	var expected, listed []string
	for serialNumber, holderIndex := range f.holderIndexes {
		if f.voyages[serialNumber] == voyage {
			expected = append(expected, clustertest.FormatContainerNumber(serialNumber)+f.Companies[holderIndex].Name)
		}
	}
	waitUntil(f.t, "the index serves the whole list", func() bool {
		page, err := reader.ListContainers(newTestContext(f.t),
			&nerovav1.ListContainersRequest{Voyage: fmt.Sprint(voyage, "W"), PageSize: 1000, Linearizable: true})
		require.NoError(f.t, err)
		listed = nil
		for _, row := range page.Containers {
			listed = append(listed, row.Container+row.Holder)
		}
		return page.IndexPosition == page.Position && page.NextPageToken == ""
	})
	require.Equal(f.t, expected, listed)
}

func TestFleetAboveTheMemoryLimitsSurvivesFaultsAndServesAJoin(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	f := &largeFleet{Cluster: clustertest.New(t), t: t, random: rand.New(rand.NewPCG(1, 1))}
	require.NoError(t, f.Create(ctx,
		cluster.Spec{CompanyCount: 4, NodeCounts: []int{3, 1, 1, 1}, Limits: clustertest.RaisedLimits}))
	limitFleetMemory(t, f.ListNodes())
	require.NoError(t, f.Up(ctx))
	founders, nodes := f.Companies, f.Companies[0].Nodes
	var registrations []*nerovav1.Transaction
	for serialNumber := range largeFleetSize {
		registrations = append(registrations, client.Register(f.drawMove(serialNumber)))
	}
	for request := range slices.Chunk(registrations, 5000) {
		clustertest.Commit(t, clustertest.NewClient(t, founders[0]), request...)
	}
	f.requireVoyage()
	require.NoError(t, f.Stop(ctx, f.ListNodes()...)) // The flush moves the table's rows to the disk.
	require.NoError(t, f.StartAndWait(ctx, f.ListNodes()...))

	faults := []func(*cluster.Node) error{
		func(node *cluster.Node) error { return f.Stop(ctx, node) },
		func(node *cluster.Node) error { return f.Kill(ctx, node) },
		func(node *cluster.Node) error { return f.Wipe(ctx, node) },
	}
	for _, faultIndex := range f.random.Perm(len(faults)) {
		node := nodes[f.random.IntN(len(nodes))]
		require.NoError(t, faults[faultIndex](node))
		f.handOffContainers()
		require.NoError(t, f.StartAndWait(ctx, node))
		f.requireVoyage()
	}

	// The snapshot is served after later flushes and a restart, by voters that have no quorum.
	added := admitCompany(t, f.Cluster, founders[:3], "port2")
	founders = f.Companies // The admission has loaded them again.
	limitFleetMemory(t, added.Nodes)
	for _, node := range f.ListOtherNodes(added.Nodes) {
		waitUntil(t, node.Name+" has a snapshot", func() bool { return len(listSnapshotFiles(node, ".digests")) > 0 })
	}
	// The claims of the receipt's table follow those of the snapshot.
	verifyReceipt(t, f.Cluster, founders[1], "--container="+f.handOffContainers())
	require.NoError(t, f.Stop(ctx, f.ListOtherNodes(added.Nodes)...))
	require.NoError(t, f.Start(ctx, founders[1].Nodes...))
	for _, node := range added.Nodes {
		clustertest.RunCommand(t, f.Cluster, listBootstrapArguments(node)...)
	}
	require.NoError(t, f.StartAndWait(ctx, f.ListOtherNodes(founders[1].Nodes)...))
	waitUntilVoting(t, f.Cluster, added)
	require.NoError(t, f.Kill(ctx, founders[3].Nodes...)) // Every quorum now needs the new company's results.
	verifyReceipt(t, f.Cluster, founders[0], "--container="+f.handOffContainers())
	f.requireVoyage()
}
