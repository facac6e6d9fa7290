package replica_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/slowtest"
)

// restoreRewound restores the replica from its own files, without the shared entries from size on, and crashes.
func (h *harness) restoreRewound(size uint64, frontier ...chain.Hash) {
	h.flush()
	require.NoError(h, h.replica.Close())
	options, storageOptions := h.getRebuildOptions(), getStorageOptions()
	storageOptions.Cold = h.coldOptions
	storageOptions.State.DisableBackgroundWork, options.Secret = true, storageOptions.Secret
	options.OpenStorage = func() (*storage.Storage, error) { return storage.Open(h.fs, "ledger", storageOptions) }
	rewound, err := replica.OpenRewound(h.Context(), options, size,
		func(context.Context, uint64) ([]chain.Hash, error) { return frontier, nil })
	require.NoError(h, err)
	h.replica = rewound
	require.NoError(h, rewound.ActivateLatestRules())
	require.NoError(h, rewound.StartGeneration(uint64(len(h.log)), replica.NewLineageSeed(0)))
	require.NoError(h, h.crash())
	require.NoError(h, h.replica.DrainSharedLane())
}

func (h *harness) readSharedRows() map[string]string {
	h.flush()
	rows := h.readRows()
	maps.DeleteFunc(rows, func(key, _ string) bool { return !strings.Contains("cls", key[:1]) })
	return rows
}

// requireRebuildKeepsRows rebuilds the contracts' rows from the chains.
func (h *harness) requireRebuildKeepsRows() {
	h.flush()
	expected, company := h.readRows(), &damagedCompany{model: &model{harness: h}, nodes: []*harness{h}}
	h.removeStateFiles(h.listStateFiles("pls")...)
	company.discardLedgers()
	require.NoError(h, company.fetchState(0))
	require.NoError(h, h.replica.Reload(func() error { return storage.Install(h.fs, "ledger") }))
	require.Equal(h, expected, h.readRows())
}

// forkPoint is a state of the model to which a recovery can return.
type forkPoint struct {
	progress     replica.Progress
	sharedRows   map[string]string
	batchNumbers [4]uint64
}

func TestRewoundLedgerKeepsItsRecordsAndPassesAuditsAndRebuilds(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &model{
				harness: newHarness(t), random: rand.New(rand.NewPCG(seed, 1)),
				operations: map[replica.RequestDigest][]records.Operation{}, expected: map[string][]byte{},
			}
			var points []forkPoint
			for round := range 3 {
				m.applyBarrier()
				for range 12 {
					points = append(points, forkPoint{m.getProgress(), m.readSharedRows(), m.batchNumbers})
					m.runStep()
				}
				m.requireAuditPasses()
				m.requireRebuildKeepsRows()
				if round == 0 { // The shared lane of this backup can be behind the fork, or behind the last marker.
					follower := newHarness(t)
					m.advanceFollower(follower, 3*int(seed))
					m.replica, follower.replica, m.fs = follower.replica, m.replica, follower.fs
				}
				points = points[:1+m.random.IntN(len(points))]
				m.checkRewind(points[len(points)-1])
			}
		})
	}
}

func (m *model) checkRewind(point forkPoint) {
	m.restoreRewound(point.progress.Applied.Size)
	m.outbox, m.batchNumbers = nil, point.batchNumbers
	require.Equal(m, point.progress.Applied, m.getProgress().Applied)
	require.Equal(m, point.progress.Applied, m.getProgress().Executed)
	require.Equal(m, point.progress.SharedTime, m.getProgress().SharedTime)
	require.Equal(m, point.sharedRows, m.readSharedRows())
	require.NoError(m, m.replica.Query(m.Context(), func(query *replica.Query) error {
		actual, err := readAllRecords(query, "")
		require.Equal(m, m.expected, actual)
		return err
	}))
	m.requireAuditPasses()
	m.requireRebuildKeepsRows()
}

func TestRewindUndoesAnAbandonedEpoch(t *testing.T) {
	h := newHarness(t, epochContract{})
	h.apply(replica.EncodeActivationRecord(replica.Rules{Contracts: map[string]int{"epoch": 1}}))
	h.applyBarrier()
	before := h.getProgress()
	proposal := h.makeTransaction(governance.Name, governance.Operation{Kind: governance.KindPropose, Change: quotaChange})
	output := h.weave(1, makeBatch("company1", 1, proposal), makeBatch("company2", 1, proposal),
		makeBatch("company3", 1, proposal))
	h.certify(findEvent[agentlog.SlotApplied](t, output).Checkpoint)
	readEpoch := func(requestID string) []byte {
		output := h.apply(encodeRequest(contract.Private, requestID, ledger.Transaction{Contract: "epoch"}))
		return output.Requests[0].Outcomes[0].Output
	}
	require.Equal(t, []byte{1}, readEpoch("abandoned"))

	h.restoreRewound(1)
	after := h.getProgress()
	require.Zero(t, after.Keyring.Config.Epoch)
	require.Empty(t, after.EpochCertificates)
	require.Equal(t, before.Certificate.Checkpoint, after.Certificate.Checkpoint)
	require.Equal(t, []byte{0}, readEpoch("rewound"))
	h.requireAuditPasses()
	h.requireRebuildKeepsRows()
}

func TestRewindForgetsTheAbandonedAndThePendingSharedRequests(t *testing.T) {
	h := newHarness(t)
	h.applyBarrier()
	submit := func(id string) replica.Output {
		return h.apply(encodeRequest(contract.Shared, id, h.makeRegistration()))
	}
	keptSize := h.weave(1, findEvent[agentlog.BatchCreated](t, submit("kept")).Batch).Progress.Applied.Size
	h.weave(2, findEvent[agentlog.BatchCreated](t, submit("abandoned")).Batch)
	submit("pending")

	h.restoreRewound(keptSize)
	require.Zero(t, h.getProgress().OutboxBatchCount)
	require.Equal(t, replica.PhaseApplied, submit("kept").Requests[0].Phase)
	require.EqualValues(t, 2, findEvent[agentlog.BatchCreated](t, submit("abandoned")).Batch.Number)
	require.EqualValues(t, 3, findEvent[agentlog.BatchCreated](t, submit("pending")).Batch.Number)
}

func TestRewindOfSlotsWithoutAMarkerKeepsThePendingRequests(t *testing.T) {
	for _, isExecuted := range []bool{false, true} {
		h := newHarness(t)
		h.applyBarrier()
		before := h.getProgress().Applied
		output := h.apply(encodeRequest(contract.Shared, "pending", h.makeRegistration()))
		_, err := h.tryApply(h.makeWeave(1, findEvent[agentlog.BatchCreated](t, output).Batch))
		require.NoError(t, err)
		if isExecuted {
			require.NoError(t, h.replica.DrainSharedLane())
		}
		h.restoreRewound(before.Size)
		progress := h.getProgress()
		require.Equal(t, before, progress.Executed)
		require.Zero(t, progress.WovenSlot)
		require.Empty(t, progress.Rewinds)
		require.Equal(t, 1, progress.OutboxBatchCount)
		h.requireAuditPasses()
	}
}

func TestRewindBeforeTheJoinSnapshotKeepsThePrivateRowsForRebuilds(t *testing.T) {
	source := newHarness(t)
	source.applyBarrier()
	genesis := source.getProgress().Applied
	position := sharedlane.Position{Config: source.consortium.Config, Checkpoint: source.weave(1).Progress.Applied}
	encoded := codec.AppendBytes(codec.AppendBytes(nil, sharedlane.AppendPosition([]byte{1}, &position)), nil)
	for _, recordCount := range []int{0, 3000} { // The rows of the second case need several entries.
		h := newHarness(t)
		state, err := sharedlane.NewSnapshotReader(bytes.NewReader(encoded))
		require.NoError(t, err)
		snapshot := &replica.JoinSnapshot{State: state, Frontier: []chain.Hash{position.Checkpoint.Root}}
		require.NoError(t, h.replica.LoadJoinSnapshot(snapshot, 0))
		h.applyBarrier()
		for number := range recordCount {
			put := records.Operation{Writes: []records.Write{{Key: fmt.Sprintf("%0200d", number), Value: []byte("1")}}}
			h.apply(encodeRequest(contract.Private, fmt.Sprint(number), h.makeTransaction(records.Name, put)))
		}
		h.restoreRewound(genesis.Size, genesis.Root)
		require.Equal(t, genesis, h.getProgress().Applied)
		require.GreaterOrEqual(t, len(h.readRows()), 2*recordCount) // a record and a request id
		h.apply(encodeRequest(contract.Private, "later", h.makeTransaction(records.Name,
			records.Operation{Writes: []records.Write{{Key: "later", Value: []byte("2")}}})))
		h.requireRebuildKeepsRows()
	}
}
