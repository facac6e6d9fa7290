package replica_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
)

// newHarnessWithApplyRules5 is the replica of a company with a node of release 0.4.0.
func newHarnessWithApplyRules5(t *testing.T) *harness {
	h := newHarnessWithVersion(t, consortium.RuleVersion3)
	h.applyBarrier()
	h.apply(replica.EncodeActivationRecord(replica.Rules{Version: 5}))
	return h
}

func (h *harness) requireRefused(id string) {
	h.Helper()
	output := h.apply(h.makeSharedRequest(id))
	require.Empty(h, output.Agent)
	require.Equal(h, replica.PhaseRefused, output.Requests[0].Phase)
	require.True(h, h.findRefusal(id).IsFinal)
}

// requireRebuildOfKeyspaces rebuilds the keyspaces, whose files the node has lost, from a copy that has flushed later,
// and then from its own journal.
func (h *harness) requireRebuildOfKeyspaces(keyspaces string, laterRecords ...[]byte) {
	h.flush()
	expected := h.readRows()
	source := newHarness(h.T)
	source.consortium, source.fs = h.consortium, h.fs.CrashClone(vfs.CrashCloneCfg{})
	source.log, source.stamp = h.log, h.stamp
	require.NoError(h, source.crash())
	source.apply(laterRecords...)
	source.flush()
	company := &damagedCompany{model: &model{harness: h}, nodes: []*harness{h, source}}
	h.removeStateFiles(h.listStateFiles(keyspaces)...)
	company.discardLedgers()
	require.NoError(h, company.fetchState(0, "1"))
	require.NoError(h, h.replica.Reload(func() error { return storage.Install(h.fs, "ledger") }))
	require.Equal(h, expected, h.readRows())
	h.requireExactRebuild(keyspaces)
}

func TestFinalRefusalsHaveNoLimitAndNeverExpire(t *testing.T) {
	h := newDeferringHarness(t, consortium.RuleVersion4)
	var records [][]byte
	for index := range 5000 {
		records = append(records, encodeRefusal(makeUUIDv7(h.stamp.Time.AddDate(900, 0, index)), true))
	}
	h.apply(records...)
	ids := []string{makeUUIDv7(h.stamp.Time), "gate/4711"}
	for _, id := range ids {
		h.apply(encodeRefusal(id, true), encodeRefusal(id, true, h.makeRegistration()))
	}
	h.advanceTime(3 * requestWindow)
	h.flush()
	require.NoError(t, h.crash())
	h.requireRebuildOfKeyspaces("f", encodeRefusal("later", true))
	for _, id := range ids {
		h.requireRefused(id)
	}
	require.Nil(t, h.findRefusal("later"))
	require.Equal(t, replica.PhaseApplied, h.applyPut("gate/4711").Phase, "other contents can still use the id")
}

func TestActivationKeepsTheFinalRefusalsOfAFullTable(t *testing.T) {
	h := newHarnessWithApplyRules5(t)
	records := [][]byte{encodeRefusal("dropped", false, h.makeRegistration())}
	for index := range 4095 {
		records = append(records, encodeRefusal(strconv.Itoa(index), true, h.makeRegistration()))
	}
	h.apply(records...)
	h.flush()
	h.apply(replica.EncodeActivationRecord(replica.Rules{Version: replica.LatestRuleVersion}))
	h.apply(encodeRefusal("excess", true, h.makeRegistration()))
	h.crashAndReplay()
	require.False(t, h.findRefusal("dropped").IsFinal)
	h.advanceTime(3 * requestWindow)
	for _, id := range []string{"0", "4094", "excess"} {
		h.requireRefused(id)
	}
}

func TestRefusalOfADeferredRequestSurvivesARestore(t *testing.T) {
	for _, copyAfterRestore := range []string{"none", "prepared", "refused"} {
		for _, isDroppedFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(copyAfterRestore, isDroppedFirst), func(t *testing.T) {
				h := newDeferringHarness(t, consortium.RuleVersion4)
				registration := h.makeRegistration()
				h.apply(encodeDeferred("a", registration))
				h.flush()
				backup := h.fs.CrashClone(vfs.CrashCloneCfg{})
				if isDroppedFirst {
					h.apply(encodeRefusal("a", false, registration))
				}
				output := h.apply(encodeRefusal("a", true, registration))
				require.Equal(t, replica.PhaseQueued, output.Requests[0].Phase, "a restore could still lose the refusal")
				require.Empty(t, h.apply(h.makeSharedRequest("a")).Agent)
				h.flush()
				require.NoError(t, h.crash())
				lost := findEvent[agentlog.BatchCreated](t, output).Batch
				require.Equal(t, "why", h.weave(1, lost).Requests[0].Refusal.Reason)
				h.requireRefused("a")

				h.fs = backup
				require.NoError(t, h.crash())
				require.NoError(t, h.replica.StartGeneration(uint64(len(h.log)), replica.NewLineageSeed(0)))
				h.applyBarrier()
				require.Len(t, h.listDeferredRequests(), 1)
				switch copyAfterRestore {
				case "prepared":
					h.apply(h.makeSharedRequest("a"))
				case "refused":
					h.apply(encodeRefusal("a", true, registration))
				}
				h.weave(1, lost)
				require.Empty(t, h.listDeferredRequests())
				require.Zero(t, h.getProgress().OutboxBytes)
				h.requireRefused("a")
				entries := h.readEntries(contract.Shared)
				require.Equal(t, contract.CodeMalformed, entries[len(entries)-1].Outcome.Code)
			})
		}
	}
}

func TestRefusalAfterARestoreYieldsToTheCommitOfTheLostGeneration(t *testing.T) {
	h, restore := newRequestListHarness(t, consortium.RuleVersion4)
	lost := h.createBatch(h.makeSharedRequest("a"))
	restore()
	h.apply(encodeDeferred("a", h.makeRegistration()), encodeRefusal("a", true, h.makeRegistration()))
	h.weave(1, lost)
	require.Nil(t, h.findRefusal("a"))
	require.Equal(t, replica.PhaseApplied, h.apply(h.makeSharedRequest("a")).Requests[0].Phase)
}

func TestRewindKeepsTheIDOfLinkedWritesThatHaveRun(t *testing.T) {
	h := newDeferringHarness(t, consortium.RuleVersion4)
	keptSize := h.getProgress().Applied.Size
	ids := []string{makeUUIDv7(h.stamp.Time), "rejected"}
	first := h.weave(1, h.createBatch(h.makeLinkedRequest(ids[0]), h.makeLinkedRequest(ids[1]))).Requests[0]
	require.NotZero(t, first.FirstLinkedIndex)
	h.restoreRewound(keptSize)
	h.applyBarrier()
	h.requireRebuildOfKeyspaces("d")

	retried := h.apply(h.makeLinkedRequest(ids[0]))
	require.Empty(t, retried.Agent)
	require.True(t, retried.Requests[0].IsTransferAbandoned())
	require.Equal(t, first.FirstLinkedIndex, retried.Requests[0].FirstLinkedIndex)
	require.Equal(t, replica.PhaseQueued, h.apply(h.makeLinkedRequest(ids[1])).Requests[0].Phase)
}
