package replica_test

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/slowtest"
)

const tablesDirectory = "ledger/current/tables"

// damagedCompany is three nodes that have flushed one log at different indexes.
type damagedCompany struct {
	*model
	nodes []*harness
	// flushedRows holds each node's rows before the damage.
	flushedRows []map[string]string
	// editRebuild, unless nil, is called before each rebuild of fetchState.
	editRebuild func(*storage.Rebuild)
	// rebuildState, unless nil, replaces replica.Options.RebuildState.
	rebuildState storage.RebuildFunc
}

// newDamagedCompany runs the first version1StepCount of stepCount steps under rule version 1. No flush has counts of
// request ids.
func newDamagedCompany(t *testing.T, seed uint64, stepCount, version1StepCount int) *damagedCompany {
	return newUpgradedCompany(t, seed, stepCount, version1StepCount, stepCount)
}

// newUpgradedCompany is newDamagedCompany, but restarts the nodes and activates the latest rules before upgradeStep.
func newUpgradedCompany(t *testing.T, seed uint64, stepCount, version1StepCount, upgradeStep int) *damagedCompany {
	c := &damagedCompany{nodes: []*harness{newHarness(t), newHarness(t), newHarness(t)}, model: &model{
		harness: newHarness(t), random: rand.New(rand.NewPCG(seed, 1)),
		operations: map[replica.RequestDigest][]records.Operation{}, expected: map[string][]byte{},
	}}
	c.stamp.Time = time.Unix(1_800_000_000, 0) // The expiry buckets depend on it.
	if version1StepCount > 0 {
		c.entryVersion = 1
	}
	c.applyBarrier()
	for step := range stepCount {
		if step == upgradeStep {
			for _, node := range c.nodes {
				node.flush()
				require.NoError(t, node.crash())
			}
			c.apply(replica.EncodeActivationRecord(replica.Rules{Version: replica.LatestRuleVersion}))
		}
		if step >= version1StepCount {
			c.entryVersion = 0
			c.runStep()
		}
		c.stamp.Elapsed = 2 * time.Second
		shared := encodeRequest(contract.Shared, c.drawDatedID(), c.drawCustodyTransactions(1)...)
		c.checkOutput(c.apply(shared))
		c.apply(c.makePut(c.drawDatedID(), "dated"), c.makePut(fmt.Sprint("named", step), "named"))
		for index, node := range c.nodes {
			if step < stepCount-2*(len(c.nodes)-index) {
				c.advanceFollower(node, 30)
			}
		}
	}
	for _, node := range c.nodes {
		node.flush()
		require.NoError(t, node.crash())
		c.flushedRows = append(c.flushedRows, node.readRows())
	}
	return c
}

func (m *model) drawDatedID() string {
	var id uuid.UUID
	binary.BigEndian.PutUint64(id[:], uint64(m.stamp.Time.UnixMilli())<<16|0x7000)
	binary.BigEndian.PutUint64(id[8:], m.random.Uint64()>>2|1<<63)
	return id.String()
}

// readRows returns the rows of both lanes. A spooled block can be encoded in several ways, so it has only its key.
func (h *harness) readRows() map[string]string {
	rows := map[string]string{}
	require.NoError(h, h.replica.UseStorage(func(opened *storage.Storage) error {
		view := opened.GetLane(storage.SharedChain).State.NewView()
		defer view.Close()
		err := view.VisitResidentRows(func(_, value []byte) { rows[fmt.Sprint("container ", len(rows))] = string(value) })
		iterator := opened.State.NewIterator(nil, nil)
		for iterator.Next() {
			rows[string(iterator.Key())] = ""
			if iterator.Key()[0] != 'w' {
				rows[string(iterator.Key())] = string(iterator.Value())
			}
		}
		return errors.Join(err, iterator.Close())
	}))
	return rows
}

// listStateFiles returns the files of keyspaces, newest first. The container table counts as keyspace 's'.
func (h *harness) listStateFiles(keyspaces string) []blob.Descriptor {
	manifest, err := lsm.ReadManifest(h.fs, tablesDirectory)
	require.NoError(h, err)
	return slices.DeleteFunc(manifest.ListFiles(), func(file blob.Descriptor) bool {
		_, lost := manifest.RemoveFiles([]blob.Descriptor{file})
		return !slices.Contains([]byte(keyspaces), append(lost.Keyspaces, 's')[0])
	})
}

func (h *harness) removeStateFiles(files ...blob.Descriptor) {
	for _, file := range files {
		require.NoError(h, h.fs.Remove(tablesDirectory+"/"+file.GetName()))
	}
}

// damageStateFile overwrites eight bytes at offset, and all the parity.
func (h *harness) damageStateFile(file blob.Descriptor, offset int64) {
	handle, err := h.fs.OpenReadWrite(tablesDirectory+"/"+file.GetName(), vfs.WriteCategoryUnspecified)
	require.NoError(h, err)
	_, contentErr := handle.WriteAt([]byte("damaged!"), offset)
	_, parityErr := handle.WriteAt(make([]byte, file.GetFileBytes()-file.ContentBytes), file.ContentBytes)
	require.NoError(h, errors.Join(contentErr, parityErr, handle.Close()))
}

func (c *damagedCompany) discardLedgers() {
	for _, node := range c.nodes {
		require.NoError(c, node.replica.Reload(func() error { return storage.Discard(node.fs, "ledger") }))
	}
}

// emptySource is the catchup.Source of a node that has discarded its ledger.
type emptySource struct{ *harness }

func (emptySource) CreateSnapshot(context.Context, uint64, bool) (*storage.Snapshot, error) {
	return nil, errors.New("the node has no state")
}

func (s emptySource) UseStorage(ctx context.Context, use storage.UseFunc) error {
	return s.replica.UseStorage(func(opened *storage.Storage) error { return use(ctx, opened) })
}

func (h *harness) getRebuildOptions() replica.Options {
	return replica.Options{
		Company: "company0", Genesis: h.consortium.Config, Contracts: h.newRegistry(),
		CheckEngine: func(*consortium.Config) error { return nil },
	}
}

func getStorageOptions() storage.Options {
	return storage.Options{Secret: ledger.NewSecret([32]byte{1})}
}

// fetchState runs the catch-up of the node with index.
func (c *damagedCompany) fetchState(index int, sources ...string) error {
	var servers sync.WaitGroup
	defer servers.Wait()
	logger := slog.New(slog.DiscardHandler)
	_, err := catchup.NewClient(catchup.Options{
		FS: c.nodes[index].fs, Directory: "ledger", Storage: getStorageOptions(), Logger: logger,
		GetIndex: replica.GetFlushedIndex,
		Dial: func(_ context.Context, name string) (net.Conn, error) {
			sourceIndex, err := strconv.Atoi(name)
			clientSide, serverSide := net.Pipe()
			server := catchup.NewServer(emptySource{c.nodes[sourceIndex]}, 0, logger)
			servers.Go(func() { server.Serve(c.Context(), "client", serverSide) })
			return clientSide, err
		},
	}).Fetch(c.Context(), catchup.Target{
		MinimumIndex: 1, Sources: sources, RebuildState: func(ctx context.Context, target *storage.Rebuild) error {
			if c.editRebuild != nil {
				c.editRebuild(target)
			}
			if c.rebuildState != nil {
				return c.rebuildState(ctx, target)
			}
			return c.getRebuildOptions().RebuildState(ctx, target)
		},
	})
	return err
}

// requireRebuiltState installs the fetched state, and requires the flushed rows and then the leader's ledger.
func (c *damagedCompany) requireRebuiltState(index int) {
	node := c.nodes[index]
	require.NoError(c, node.replica.Reload(func() error { return storage.Install(node.fs, "ledger") }))
	require.Equal(c, c.flushedRows[index], node.readRows())
	c.advanceFollower(node, 100)
	require.NoError(c, node.replica.DrainSharedLane())
	require.Equal(c, c.replica.GetStateDigest(), node.replica.GetStateDigest())
	node.requireAuditPasses()
}

func TestNodeRebuildsItsContractStateFromItsOwnChains(t *testing.T) {
	for seed, keyspaces := range []string{"p", "s", "l", "pls"} {
		t.Run(keyspaces, func(t *testing.T) {
			t.Parallel()
			c := newDamagedCompany(t, uint64(seed), 25, 0)
			for _, node := range c.nodes {
				node.removeStateFiles(node.listStateFiles(keyspaces)...)
			}
			c.discardLedgers()
			for index := range c.nodes {
				require.NoError(t, c.fetchState(index))
				c.requireRebuiltState(index)
			}
		})
	}
}

func TestNodeWithoutStateFilesTakesRowsFromLaterFlushes(t *testing.T) {
	for _, version1StepCount := range []int{0, 12, 25} {
		t.Run(fmt.Sprint(version1StepCount), func(t *testing.T) {
			t.Parallel()
			c := newDamagedCompany(t, 1, 25, version1StepCount)
			for index, keyspaces := range []string{"plswdnrux", "plswdr", "plswnux"} {
				c.nodes[index].removeStateFiles(c.nodes[index].listStateFiles(keyspaces)...)
			}
			c.discardLedgers()
			require.ErrorIs(t, c.fetchState(0, "1"), replica.ErrRowsLost)
			require.ErrorIs(t, c.fetchState(0, "2"), replica.ErrRowsLost)
			require.NoError(t, c.fetchState(0, "1", "2"))
			c.requireRebuiltState(0)
		})
	}
}

func TestNodeWithoutItsManifestSuppliesRows(t *testing.T) {
	c := newDamagedCompany(t, 1, 25, 0)
	c.nodes[0].removeStateFiles(c.nodes[0].listStateFiles("dn")...)
	require.NoError(t, c.nodes[2].fs.Remove(tablesDirectory+"/manifest"))
	c.discardLedgers()
	require.NoError(t, c.fetchState(0, "2"))
	c.requireRebuiltState(0)
}

func TestCompanyRecoversAfterEveryNodeHasLostBothManifests(t *testing.T) {
	c := newUpgradedCompany(t, 1, 10, 0, 0)
	for _, node := range c.nodes {
		require.NoError(t, node.fs.Remove(tablesDirectory+"/manifest"))
		require.NoError(t, node.fs.Remove(tablesDirectory+"/manifest-spare"))
	}
	c.discardLedgers()
	require.NoError(t, c.fetchState(0, "1", "2"))
	c.requireRebuiltState(0)
}

func TestRetiredKeysAreTakenFromAnotherNode(t *testing.T) {
	c := newDamagedCompany(t, 1, 5, 0)
	for index, node := range c.nodes {
		c.advanceFollower(node, 100)
		node.replica.RetireKeys()
		node.flush()
		c.flushedRows[index] = node.readRows()
	}
	files := c.nodes[0].listStateFiles("k")
	require.NotEmpty(t, files)
	c.nodes[0].removeStateFiles(files...)
	// The rows precede this byte, but the file can no longer be copied whole.
	c.nodes[1].damageStateFile(c.nodes[1].listStateFiles("k")[0], files[0].ContentBytes-1)
	c.discardLedgers()
	require.ErrorContains(t, c.fetchState(0), "retired signing keys")
	require.NoError(t, c.fetchState(0, "1"))
	c.requireRebuiltState(0)
}

func TestOldIDsAreTakenFromEarlierFlushesWhileIDsExpire(t *testing.T) {
	rebuiltCount := 0
	for seed := range uint64(4) {
		c := newDamagedCompany(t, seed, 90, 0)
		for index, node := range c.nodes {
			files := node.listStateFiles([]string{"d", "n"}[seed%2])
			node.removeStateFiles(files[index/2*(len(files)-1)]) // the newest file, but the oldest on the last node
		}
		c.discardLedgers()
		if c.hasIntactRequestIDs(2) {
			require.NoError(t, c.fetchState(2, "0", "1"))
			c.requireRebuiltState(2)
			rebuiltCount++
		}
	}
	require.Positive(t, rebuiltCount)
}

func TestIDsAreTakenFromANodeThatHasExpiredButNotPurgedThem(t *testing.T) {
	const stepCount = 90
	for _, uncountedStepCount := range []int{0, stepCount} {
		for _, keyspace := range []string{"d", "n"} {
			isRebuilt := false
			// A merge on the source may have purged the ids.
			for seed := uint64(0); seed < 10 && !isRebuilt; seed++ {
				c := newUpgradedCompany(t, seed, stepCount, 0, uncountedStepCount)
				c.nodes[0].removeStateFiles(c.nodes[0].listStateFiles(keyspace)...)
				c.discardLedgers()
				isRebuilt = c.fetchState(0, "2") == nil
				if isRebuilt {
					c.requireRebuiltState(0)
				}
			}
			require.True(t, isRebuilt, "keyspace %s, %d uncounted steps", keyspace, uncountedStepCount)
		}
	}
}

// omitExpiredRow makes source lack one row that has expired there and is in flushedRows, as after a purge of its table.
func omitExpiredRow(source *storage.SalvageSource, flushedRows map[string]string, hasOmitted *bool) {
	visitKeyspace := source.VisitKeyspace
	source.VisitKeyspace = func(ctx context.Context, keyspace byte, visit func(lsm.Fragment) error) error {
		return visitKeyspace(ctx, keyspace, func(fragment lsm.Fragment) error {
			if _, isFlushed := flushedRows[string(fragment.Key)]; *hasOmitted || !isFlushed ||
				fragment.Kind != lsm.FragmentRow || !source.Manifest.State.GetExpiry(keyspace).CoversValue(fragment.Value) {
				return visit(fragment)
			}
			*hasOmitted = true
			return nil
		})
	}
}

func TestRebuildIsRefusedIfItsSourceHasPurgedPartOfARun(t *testing.T) {
	for _, keyspace := range []string{"d", "n"} {
		hasOmitted := false
		for seed := uint64(0); seed < 4; seed++ {
			c, isOmitted := newDamagedCompany(t, seed, 90, 0), false
			c.nodes[0].removeStateFiles(c.nodes[0].listStateFiles(keyspace)...)
			c.discardLedgers()
			c.editRebuild = func(target *storage.Rebuild) {
				for index := range target.Sources {
					omitExpiredRow(&target.Sources[index], c.flushedRows[0], &isOmitted)
				}
			}
			if err := c.fetchState(0, "2"); isOmitted {
				require.ErrorIs(t, err, replica.ErrRowsLost)
				hasOmitted = true
			}
		}
		require.True(t, hasOmitted, keyspace)
	}
}

func TestNodeWithoutALedgerRebuildsTheDiscardedOneOfAnother(t *testing.T) {
	c := newDamagedCompany(t, 1, 10, 0)
	c.nodes[2].removeStateFiles(c.nodes[2].listStateFiles("p")...)
	require.NoError(t, c.nodes[0].fs.RemoveAll(tablesDirectory))
	wrong := c.nodes[1]
	for _, node := range c.nodes {
		discard := storage.Discard
		if node == wrong {
			discard = func(fs vfs.FS, directory string) error { return storage.DiscardAsWrong(fs, directory, nil) }
		}
		require.NoError(t, node.replica.Reload(func() error { return discard(node.fs, "ledger") }))
	}
	require.ErrorContains(t, c.fetchState(0, "1"), "the node has no state")
	require.NoError(t, c.fetchState(0, "1", "2"))
	node := c.nodes[0]
	require.NoError(t, node.replica.Reload(func() error { return storage.Install(node.fs, "ledger") }))
	require.Equal(t, c.flushedRows[2], node.readRows())
	names, err := node.fs.List("ledger")
	require.NoError(t, err)
	require.NotContains(t, names, "discarded-2", "the empty ledger of the meantime is not kept")
}

func TestSpooledBlocksAreTakenFromAnotherNodesChain(t *testing.T) {
	c := newDamagedCompany(t, 1, 10, 0)
	for range 5 {
		c.checkOutput(c.apply(c.drawWeave()))
		c.runStep()
	}
	for index, node := range c.nodes {
		c.advanceFollower(node, 100*index)
		node.flush()
		c.flushedRows[index] = node.readRows()
		node.removeStateFiles(node.listStateFiles("pw")...)
	}
	c.discardLedgers()
	require.ErrorContains(t, c.fetchState(0), "the block of slot")
	require.NoError(t, c.fetchState(0, "1"))
	c.requireRebuiltState(0)
}

// hasIntactRequestIDs reports whether each request id that a node has flushed is in an intact block of any node.
func (c *damagedCompany) hasIntactRequestIDs(index int) bool {
	missing := maps.Clone(c.flushedRows[index])
	maps.DeleteFunc(missing, func(key, value string) bool {
		_, width := binary.Uvarint([]byte(value))
		return key[0] != 'd' && key[0] != 'n' || replica.RequestPhase(value[width]) == replica.PhaseQueued
	})
	removeRow := func(fragment lsm.Fragment) error {
		if missing[string(fragment.Key)] == string(fragment.Value) {
			delete(missing, string(fragment.Key))
		}
		return nil
	}
	for _, node := range c.nodes {
		for _, source := range storage.ListSalvageSources(c.Context(), node.fs, "ledger") {
			require.NoError(c, source.VisitKeyspace(c.Context(), 'd', removeRow))
			require.NoError(c, source.VisitKeyspace(c.Context(), 'n', removeRow))
		}
	}
	return len(missing) == 0
}

var rebuildSeedCount = flag.Uint64("rebuild-seeds", 12, "number of seeds of the random state damage")

// rebuildAfterRandomDamage requires that each node's rebuild is exact or refused. It returns the errors of the nodes
// that refused although each of their ids has an intact copy.
func (c *damagedCompany) rebuildAfterRandomDamage(keyspaces string) map[int]error {
	for _, node := range c.nodes {
		files := node.listStateFiles(keyspaces)
		damaged := files[c.random.IntN(len(files))]
		node.damageStateFile(damaged, c.random.Int64N(damaged.ContentBytes))
		node.removeStateFiles(files[c.random.IntN(len(files))])
	}
	c.discardLedgers()
	needlessRefusals := map[int]error{}
	var rebuilt []int
	for index := range c.nodes {
		err := c.fetchState(index, fmt.Sprint((index+1)%3), fmt.Sprint((index+2)%3))
		if err == nil {
			rebuilt = append(rebuilt, index)
			continue
		}
		require.ErrorIs(c, err, replica.ErrRowsLost)
		if c.hasIntactRequestIDs(index) {
			needlessRefusals[index] = err
		}
	}
	c.Logf("rebuilt %d nodes, and %d refused needlessly", len(rebuilt), len(needlessRefusals))
	for _, index := range rebuilt {
		c.requireRebuiltState(index)
	}
	return needlessRefusals
}

func runRebuildSeeds(t *testing.T, run func(t *testing.T, seed uint64)) {
	for seed := range *rebuildSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed)
		})
	}
}

// Ids expire after about 50 steps.
func TestRebuildAfterRandomDamageIsExactOrRefused(t *testing.T) {
	slowtest.SkipIfShort(t)
	runRebuildSeeds(t, func(t *testing.T, seed uint64) {
		require.Empty(t, newUpgradedCompany(t, seed, []int{30, 90}[seed%2], 0, 0).rebuildAfterRandomDamage("dn"))
	})
}

func TestRebuildWithUncountedIDsIsExactOrRefused(t *testing.T) {
	slowtest.SkipIfShort(t)
	runRebuildSeeds(t, func(t *testing.T, seed uint64) {
		stepCount, countedStepCount := []int{30, 90}[seed%2], []int{0, 15}[seed/2%2]
		refusals := newUpgradedCompany(t, seed, stepCount, 0, stepCount-countedStepCount).rebuildAfterRandomDamage("dn")
		// Once ids have expired, an uncounted entry without an id may be a loss or not, and counts as one.
		if stepCount == 30 {
			require.Empty(t, refusals)
		}
	})
}

func TestRebuildOfDatedIDsIsExactOnceTheUncountedOnesHaveExpired(t *testing.T) {
	slowtest.SkipIfShort(t)
	runRebuildSeeds(t, func(t *testing.T, seed uint64) {
		require.Empty(t, newUpgradedCompany(t, seed, 90, 0, 10).rebuildAfterRandomDamage("d"))
	})
}

func TestDiscardedLedgerWithoutRequestIDsCanBeRestored(t *testing.T) {
	c := newDamagedCompany(t, 1, 20, 0)
	node := c.nodes[0]
	node.removeStateFiles(node.listStateFiles("plsdn")...)
	c.discardLedgers()
	require.NoError(t, node.replica.Reload(func() error {
		require.NoError(t, node.fs.Rename("ledger", "old"))
		return storage.CloneDiscarded(t.Context(), node.fs, "old/discarded-1", "ledger", getStorageOptions(),
			c.getRebuildOptions().RebuildStateForRestore)
	}))
	isRequestID := func(key, _ string) bool { return key[0] == 'd' || key[0] == 'n' }
	actual := node.readRows()
	maps.DeleteFunc(actual, isRequestID)
	maps.DeleteFunc(c.flushedRows[0], isRequestID)
	require.Equal(t, c.flushedRows[0], actual)
}
