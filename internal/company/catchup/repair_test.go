package catchup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
)

const currentPath = storagetest.Directory + "/current/"

func (c testCompany) listNames() []string { return slices.Sorted(maps.Keys(c)) }

func (c testCompany) repairNode(t *testing.T, node *testNode) {
	node.repairer.repairSegments(t.Context(), node, c.newClient(t, node.Fixture), c.listNames)
}

// flipBitInEachFile damages every file of the node, at the given percentage of its length.
func (n *testNode) flipBitInEachFile(t *testing.T, percent int) {
	for _, directory := range []string{"private/", "shared/", "tables/"} {
		names, err := n.FS.List(currentPath + directory)
		require.NoError(t, err)
		for _, name := range names {
			data, err := n.FS.UnsafeGetFileDataBuffer(currentPath + directory + name)
			require.NoError(t, err)
			if len(data) > 0 {
				data[len(data)*percent/100] ^= 4
			}
		}
	}
}

func TestCompanyWithEveryFileDamagedOnEveryNodeRepairsItself(t *testing.T) {
	const writeCount = 540
	for _, isRestarted := range []bool{false, true} {
		company := newCompany(t, map[string]int{"first": writeCount, "second": writeCount})
		company["first"].flipBitInEachFile(t, 25)
		company["second"].flipBitInEachFile(t, 75)
		for _, node := range company {
			if isRestarted {
				node.Reopen()
			}
		}
		target := newCompany(t, map[string]int{"wiped": 0})["wiped"]
		client := company.newClient(t, target.Fixture)
		// A source finds its damaged catalog records when it lists its segments, one for each chain.
		_, err := client.Fetch(t.Context(), Target{Sources: company.listNames()})
		for range storage.ChainIDs {
			require.ErrorContains(t, err, "catalog record")
			company.repairNode(t, company["first"])
			company.repairNode(t, company["second"])
			_, err = client.Fetch(t.Context(), Target{Sources: company.listNames()})
		}
		require.NoError(t, err)
		installCopy(t, target.Fixture)
		target.RequireWrites(writeCount)

		for _, node := range company {
			for round := range 2 * (node.Storage.Private.GetDurableSegmentCount() + 1) {
				_ = scrubStorage(t.Context(), node.Storage, round)
			}
			company.repairNode(t, node)
			node.WriteAndFlush(writeCount + 5)
			node.Reopen()
			node.RequireWrites(writeCount + 5)
		}
	}
}

func TestSourceLearnsOfTheDamageThatItServes(t *testing.T) {
	company := newCompany(t, map[string]int{"damaged": 500, "intact": 500, "wiped": 0})
	source, client := company["damaged"], company.newClient(t, company["wiped"].Fixture)
	source.FlipBit("current/private/0000000001.segment")
	_, err := client.Fetch(t.Context(), Target{Sources: []string{"damaged"}})
	require.ErrorContains(t, err, "no copy of the segment has an intact block")
	require.Eventually(t, func() bool { return source.repairer.GetDamagedCount() == 1 }, time.Minute, time.Millisecond)

	source.WriteAndFlush(510)
	company.repairNode(t, source)
	newest := source.Storage.GetLane(storage.PrivateChain).State.GetTree().GetManifest().ListFiles()[0]
	require.NoError(t, durable.WriteBytes(source.FS, currentPath+"tables/"+newest.GetName(), nil))
	_, err = client.Fetch(t.Context(), Target{Sources: []string{"damaged"}})
	require.Error(t, err)
	require.Eventually(t, func() bool { return source.Storage.Err() != nil }, time.Minute, time.Millisecond)
	require.ErrorIs(t, source.Storage.Err(), storage.ErrDamaged)

	_, err = client.Fetch(t.Context(), Target{Sources: []string{"damaged", "intact"}})
	require.NoError(t, err)
	installCopy(t, company["wiped"].Fixture)
	company["wiped"].RequireWrites(500)
}

func TestBlocksOfADiscardedStorageRepairAnotherNode(t *testing.T) {
	company := newCompany(t, map[string]int{"damaged": 500, "discarded": 500})
	source, target := company["discarded"], company["damaged"]
	require.NoError(t, source.Storage.Close())
	require.NoError(t, storage.Discard(source.FS, storagetest.Directory))
	source.Reopen()
	target.FlipBit("current/private/0000000001.segment")
	require.ErrorIs(t, target.Storage.Private.Read(t.Context(), 0, 500, func(uint64, []byte) error { return nil }),
		storage.ErrDamaged)

	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() {
		result <- target.repairer.Run(ctx, target, company.newClient(t, target.Fixture), company.listNames)
	}()
	require.Eventually(t, func() bool { return target.repairer.GetDamagedCount() == 0 }, time.Minute, time.Millisecond)
	cancel()
	require.NoError(t, <-result)
	target.RequireWrites(500)
}

func TestScrubFindsDeletedSegmentsIncludingTheOldest(t *testing.T) {
	company := newCompany(t, map[string]int{"source": 1000, "target": 1000})
	target := company["target"]
	names := []string{"private/0000000000", "private/0000000001", "private/0000000005", "shared/0000000000"}
	for _, name := range names {
		require.NoError(t, target.FS.Remove(currentPath+name+".segment"))
	}
	for round := range uint64(len(storage.ChainIDs)) {
		require.ErrorIs(t, scrubStorage(t.Context(), target.Storage, round), storage.ErrDamaged)
	}
	require.Equal(t, len(names), target.repairer.GetDamagedCount())
	company.repairNode(t, target)
	target.RequireWrites(1000)
}

// A client that waited for the hung source's snapshot would take responseTimeout.
func TestHungSourceIsAskedLastAfterItsFirstRequest(t *testing.T) {
	company := newCompany(t, map[string]int{"hung": 3000, "healthy": 3000, "wiped": 0})
	company["hung"].isHung = true
	ctx, cancel := context.WithTimeout(t.Context(), responseTimeout/2)
	defer cancel()
	progress, err := company.newClient(t, company["wiped"].Fixture).Fetch(ctx,
		Target{Sources: []string{"hung", "healthy"}})
	require.NoError(t, err)
	require.Equal(t, "healthy", progress.Source)
}

func TestSourceThatHangsOnASegmentIsReplaced(t *testing.T) {
	company := newCompany(t, map[string]int{"hung": 500, "healthy": 500, "damaged": 500})
	company["hung"].isHung = true
	target := company["damaged"]
	target.FlipBit("current/private/0000000001.segment")
	client, sources := company.newClient(t, target.Fixture), []string{"hung", "healthy"}
	require.NoError(t, client.repairSegment(t.Context(), target.Storage, segmentID{number: 1}, sources))
	require.Equal(t, []string{"healthy", "hung"}, client.orderSources(sources))
	target.RequireWrites(500)
}

func TestDiscardedStorageIsCompletedWithTheStateFilesOfAnother(t *testing.T) {
	const writeCount = 500
	company := newCompany(t, map[string]int{"first": 400, "second": 400, "undamaged": 400})
	for _, node := range company {
		node.WriteAndFlush(writeCount)
	}
	files := company["first"].Storage.State.GetTree().GetManifest().ListFiles()
	for index, name := range company.listNames() {
		node := company[name]
		require.NoError(t, node.Storage.Close())
		if name != "undamaged" {
			require.NoError(t, node.FS.Remove(currentPath+"tables/"+files[index].GetName()))
			node.FlipBit("current/tables/" + files[1-index].GetName())
			node.FlipBit(fmt.Sprintf("current/private/%010d.segment", index))
		}
		if name == "undamaged" {
			require.NoError(t, storage.DiscardAsWrong(node.FS, storagetest.Directory, nil))
		} else {
			require.NoError(t, storage.Discard(node.FS, storagetest.Directory))
		}
		node.Reopen()
	}
	fetchSnapshot := func(name string, minimumIndex uint64, sources ...string) error {
		client := company.newClient(t, company[name].Fixture)
		_, err := client.Fetch(t.Context(), Target{MinimumIndex: minimumIndex, Sources: sources})
		return err
	}
	require.ErrorContains(t, fetchSnapshot("first", writeCount, "down"), files[0].GetName())
	require.Error(t, fetchSnapshot("first", writeCount+1, "second"), "the storage is older than the log")
	require.Error(t, fetchSnapshot("undamaged", writeCount, "second"), "the state is known to be wrong")
	require.NoError(t, fetchSnapshot("first", writeCount, "down", "second"))
	installCopy(t, company["first"].Fixture)
	company["first"].RequireWrites(writeCount)
}
