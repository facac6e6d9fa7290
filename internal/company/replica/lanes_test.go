package replica_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

// tariffContract stores rate. Its output is the active version.
type tariffContract struct {
	scope         contract.Scope
	rate          byte
	latestVersion int
	// beforeApply may be nil.
	beforeApply func()
}

var tariffCall = ledger.Transaction{Contract: "tariff"}

func (tariffContract) Name() string                       { return "tariff" }
func (c tariffContract) Scope() contract.Scope            { return c.scope }
func (c tariffContract) SupportsVersion(version int) bool { return version <= max(1, c.latestVersion) }

func (c tariffContract) Apply(ctx *contract.Context, _ []byte) contract.Outcome {
	if c.beforeApply != nil {
		c.beforeApply()
	}
	ctx.State.Put([]byte("rate"), []byte{c.rate})
	return contract.Outcome{Output: []byte{byte(ctx.Version)}}
}

func encodeTariffActivation(version int) []byte {
	return replica.EncodeActivationRecord(replica.Rules{Contracts: map[string]int{"tariff": version}})
}

func (h *harness) makeHolderPut(id, holder string) []byte {
	return encodeRequest(contract.Private, id, h.makeTransaction(records.Name, records.Operation{
		HolderConditions: []records.HolderCondition{{Container: "CSQU3054383", Holder: holder}},
		Writes:           []records.Write{{Key: "booking"}},
	}))
}

func (h *harness) requirePrivateWritesGoOn() {
	require.Len(h, h.applyPut(fmt.Sprint("put-", len(h.log))).Outcomes, 1)
	h.flush()
	require.Equal(h, uint64(len(h.log)), h.replica.GetDurableIndex())
	require.NotEmpty(h, h.readEntries(contract.Private))
	_, err := h.readHolder(h.Context())
	require.ErrorIs(h, err, replica.ErrSharedLanePaused)
	require.ErrorContains(h, err, "tariff")
}

func TestMissingSharedContractPausesTheLaneUntilTheUpgrade(t *testing.T) {
	tariff := tariffContract{scope: contract.Shared}
	h := newHarness(t, tariff)
	h.customContracts = nil
	h.crashAndReplay()
	h.applyBarrier()
	for slot := uint64(1); slot <= 3; slot++ {
		h.weave(slot, makeBatch("company1", slot, tariffCall))
		h.requirePrivateWritesGoOn()
	}
	h.customContracts = []contract.Contract{tariff}
	require.NoError(t, h.crash())
	require.NoError(t, h.replica.DrainSharedLane(), "the log is not replayed")
	require.EqualValues(t, 3, h.certify(h.getProgress().Executed).Progress.Certificate.Slot)
	require.True(t, h.readEntries(contract.Shared)[6].Outcome.IsCommitted())
}

func TestUndeclaredSharedDifferenceLeavesNoTraceAfterTheCorrection(t *testing.T) {
	correct := tariffContract{scope: contract.Shared, rate: 2}
	others, h := newHarness(t, correct), newHarness(t, tariffContract{scope: contract.Shared, rate: 7})
	for _, company := range []*harness{others, h} {
		company.stamp = others.stamp
		company.applyBarrier()
		require.Zero(t, company.weave(1, makeBatch("company1", 1, tariffCall)).Progress.Applied.Slot)
		company.flush()
		company.certify(others.getProgress().Executed)
	}
	require.ErrorIs(t, h.getProgress().SharedPause, replica.ErrDiverged)
	h.requirePrivateWritesGoOn()
	h.customContracts = []contract.Contract{correct}
	require.NoError(t, h.crash())
	require.Equal(t, others.getProgress().Certificate, h.apply().Progress.Certificate)
	require.Equal(t, others.readEntries(contract.Shared), h.readEntries(contract.Shared))
}

func TestHungSharedContractStopsNoPrivateWrite(t *testing.T) {
	entered, release, executed := make(chan struct{}), make(chan struct{}), make(chan struct{})
	h := newHarness(t, tariffContract{scope: contract.Shared, beforeApply: func() {
		close(entered)
		<-release
	}})
	h.applyBarrier()
	h.weave(1, makeBatch("company1", 1, h.makeRegistration()))
	_, err := h.tryApply(h.makeWeave(2, makeBatch("company1", 2, tariffCall)))
	require.NoError(t, err)
	task := h.replica.TakeSharedTask()
	go func() {
		task.Execute()
		close(executed)
	}()
	<-entered
	readErrors := make(chan error)
	go func() {
		_, err := h.readHolder(t.Context())
		readErrors <- err
	}()
	_, err = h.replica.ReportHang(errors.New("tariff hangs"))
	require.NoError(t, err)
	require.ErrorIs(t, <-readErrors, replica.ErrSharedLanePaused)
	h.requirePrivateWritesGoOn()
	close(release)
	<-executed

	h.customContracts = []contract.Contract{tariffContract{scope: contract.Shared}}
	require.NoError(t, h.crash())
	require.EqualValues(t, 2, h.apply().Progress.Executed.Slot)
}

func TestCorruptRowStopsTheReplicaForRepair(t *testing.T) {
	h := newHarness(t, tariffContract{scope: contract.Private, beforeApply: func() {
		contract.FailOnCorruptState(errors.New("row is too short"))
	}})
	_, err := h.tryApply(encodeTariffActivation(1), encodeRequest(contract.Private, "a", tariffCall))
	require.ErrorIs(t, err, storage.ErrDamaged)
}

func TestRequestWithOutdatedSharedRowsIsDroppedAndCanBeRepeated(t *testing.T) {
	h := newHarness(t)
	h.applyBarrier()
	put := h.makeHolderPut("a", "company1")
	replica.MarkUnresolved(put)
	h.replica.AddUnresolvedRecords(1, put)
	task := h.replica.TakeSharedTask()
	task.Execute()
	resolved, err := h.replica.FinishSharedTask(task)
	require.NoError(t, err)
	require.Len(t, resolved.LaneRecords, 1)
	h.weave(1, makeBatch("company1", 1, h.makeRegistration()))
	require.Empty(t, h.apply(resolved.LaneRecords...).Requests)
	h.replica.AddUnresolvedRecords(1, put)
	require.True(t, h.apply().Requests[0].Outcomes[0].IsCommitted())
}

func TestLostMarkerIsRepeated(t *testing.T) {
	h := newHarness(t)
	h.applyBarrier()
	_, err := h.tryApply(h.makeWeave(1))
	require.NoError(t, errors.Join(err, h.replica.DrainSharedLane()))
	for _, expectedCount := range []int{0, 1, 1} {
		output, err := h.replica.RepeatLostMarkers()
		require.NoError(t, err)
		require.Len(t, output.LaneRecords, expectedCount)
	}
}

func TestBlocksQueuedBeyondTheEndOfAnEpochAreDropped(t *testing.T) {
	h := newHarness(t)
	h.applyBarrier()
	_, err := h.tryApply(h.makeWeave(1, h.makeEpochChange()...),
		h.makeWeave(2, makeBatch("company1", 2, h.makeRegistration())))
	require.NoError(t, err)
	h.flush()
	require.EqualValues(t, 1, h.certify(h.apply().Progress.Applied).Progress.Keyring.Config.Epoch)
	h.epoch++
	require.EqualValues(t, 2, h.weave(2).Progress.Applied.Slot)
	holder, err := h.readHolder(t.Context())
	require.NoError(t, err)
	require.Empty(t, holder)
}

// makeEpochChange returns the batches of a slot that ends the epoch.
func (h *harness) makeEpochChange() (batches []ledger.Batch) {
	operation := governance.Operation{Kind: governance.KindPropose, Change: quotaChange}
	for _, origin := range []string{"company1", "company2", "company3"} {
		batches = append(batches, makeBatch(origin, 1, h.makeTransaction(governance.Name, operation)))
	}
	return batches
}

func TestEntriesOfVersion1ReplayUnderTheirRules(t *testing.T) {
	for flushStep := range 5 {
		h := newHarness(t)
		var batch ledger.Batch
		shared := encodeRequest(contract.Shared, "shared", h.makeRegistration())
		for step, run := range []func(){
			func() {
				h.entryVersion = 1
				h.applyBarrier()
				output, err := h.tryApply(
					h.makeWeave(1, makeBatch("company1", 1, h.makeRegistration())), h.makeHolderPut("a", "company1"))
				require.NoError(t, err)
				require.Empty(t, output.LaneRecords)
				require.True(t, output.Requests[0].Outcomes[0].IsCommitted())
			},
			func() { batch = findEvent[agentlog.BatchCreated](t, h.apply(shared)).Batch },
			func() {
				require.Zero(t, h.replica.GetStateDigest())
				h.entryVersion = 0
				require.Nil(t, h.apply(h.makeHolderPut("a", "company1")).Requests[0].Outcomes)
			},
			func() {
				h.advanceTime(2 * requestWindow)
				require.Equal(t, replica.PhaseQueued, h.apply(shared).Requests[0].Phase)
			},
			func() { require.Equal(t, replica.PhaseApplied, h.weave(2, batch).Requests[0].Phase) },
		} {
			run()
			if step == flushStep {
				h.flush()
			}
			expected := h.replica.GetStateDigest()
			h.crashAndReplay()
			require.Equal(t, expected, h.replica.GetStateDigest())
		}
	}
}

func TestPrivateContractVersionsStartAtTheirActivation(t *testing.T) {
	h := newHarness(t, tariffContract{scope: contract.Private, latestVersion: 2})
	for step, expected := range []struct{ activated, active int }{{1, 1}, {2, 2}, {1, 2}} {
		h.apply(encodeTariffActivation(expected.activated))
		outcome := h.apply(encodeRequest(contract.Private, fmt.Sprint(step), tariffCall)).Requests[0].Outcomes[0]
		require.Equal(t, []byte{byte(expected.active)}, outcome.Output)
	}
	h.requireAuditPasses()
	h.flush()
	_, err := h.tryApply(encodeTariffActivation(3))
	require.ErrorContains(t, err, "version 3 of the private contract tariff")
	require.NoError(t, h.crash())
	_, err = h.tryApply(replica.EncodeActivationRecord(replica.Rules{Version: replica.LatestRuleVersion + 1}))
	require.ErrorContains(t, err, "rule version")
	for _, older := range [][]contract.Contract{nil, {tariffContract{scope: contract.Private}}} {
		h.customContracts = older
		require.ErrorContains(t, h.crash(), "version 2 of the private contract tariff")
	}
}

func TestStateDigestShowsAnUndeclaredDifferenceForGood(t *testing.T) {
	var digests []uint64
	stamp := newHarness(t).stamp
	for _, rate := range []byte{1, 1, 2} {
		h := newHarness(t, tariffContract{scope: contract.Private, rate: rate})
		h.stamp = stamp
		h.apply(encodeTariffActivation(1), encodeRequest(contract.Private, "a", tariffCall))
		h.flush()
		h.crashAndReplay()
		h.applyPut("b")
		digests = append(digests, h.replica.GetStateDigest())
	}
	require.Equal(t, digests[0], digests[1])
	require.NotEqual(t, digests[0], digests[2])
}
