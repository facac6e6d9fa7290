package replica_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
)

// applyPuts applies count puts, under ids that start with prefix, in one log entry.
func (h *harness) applyPuts(prefix string, count int) {
	records := make([][]byte, count)
	for index := range records {
		records[index] = h.makePut(fmt.Sprint(prefix, index), "1")
	}
	h.apply(records...)
}

func (h *harness) activateLatestRules() {
	h.apply(replica.EncodeActivationRecord(replica.Rules{Version: replica.LatestRuleVersion}))
}

// rebuildAlone removes the files of keyspaces from a flushed node, and rebuilds them without another node.
func (h *harness) rebuildAlone(keyspaces string) error {
	company := &damagedCompany{model: &model{harness: h}, nodes: []*harness{h}}
	h.removeStateFiles(h.listStateFiles(keyspaces)...)
	company.discardLedgers()
	if err := company.fetchState(0); err != nil {
		return err
	}
	return h.replica.Reload(func() error { return storage.Install(h.fs, "ledger") })
}

func (h *harness) requireExactRebuild(keyspaces string) {
	h.flush()
	expected := h.readRows()
	require.NoError(h, h.rebuildAlone(keyspaces))
	require.Equal(h, expected, h.readRows())
}

func TestEveryNodeRebuildsItsRequestIDsFromItsJournal(t *testing.T) {
	for _, upgradeStep := range []int{0, 40, 89} {
		t.Run(fmt.Sprint(upgradeStep), func(t *testing.T) {
			t.Parallel()
			c := newUpgradedCompany(t, uint64(upgradeStep), 96, 0, upgradeStep)
			node := c.nodes[2]
			node.removeStateFiles(node.listStateFiles("plsdn")...)
			c.discardLedgers()
			require.NoError(t, c.fetchState(2))
			c.requireRebuiltState(2)
		})
	}
}

func TestJournalKeepsAnIDThatIsDatedFarAheadAndForgetsTheExpiredOnes(t *testing.T) {
	h := newDeferringHarness(t, consortium.RuleVersion4)
	id := makeUUIDv7(h.stamp.Time.Add(6 * requestWindow))
	first := h.applyPut(id)
	h.applyPuts("expired", 1000)
	h.advanceTime(2 * requestWindow)
	h.applyPuts("live", 1000)
	h.requireExactRebuild("dn")
	h.advanceTime(2 * requestWindow)
	require.Equal(t, first.RequestState, h.applyPut(id).RequestState)
	h.requireAuditPasses()
}

func TestActivationCopiesTheEarlierIDsAndCallsForAFlush(t *testing.T) {
	h := newHarnessWithApplyRules5(t)
	h.weave(1, h.createBatch(h.makeSharedRequest("shared")))
	h.createBatch(h.makeSharedRequest("queued"))
	h.applyPuts("earlier", 1000)
	h.flush()
	h.activateLatestRules()
	demand, _ := h.replica.GetFlushDemand()
	require.GreaterOrEqual(t, demand, 1.0)

	require.NoError(t, h.crash())
	detector := h.replica.NewRetryDetector()
	require.NoError(t, detector.AddEntry(uint64(len(h.log)), h.log[len(h.log)-1]))
	require.True(t, detector.CopiesIDs(uint64(len(h.log))))
	h.crashAndReplay()
	h.requireExactRebuild("dn")
}

// startJournalCopy activates the latest rules with more stored ids than one step copies.
func startJournalCopy(t *testing.T) *harness {
	h := newHarnessWithApplyRules5(t)
	h.applyPut(makeUUIDv7(h.stamp.Time))
	h.applyPuts("earlier", 1<<16+10)
	h.activateLatestRules()
	h.applyPuts("same second", 10)
	h.flush()
	return h
}

func TestUnfinishedCopyProvesNoRebuildComplete(t *testing.T) {
	t.Parallel()
	require.ErrorIs(t, startJournalCopy(t).rebuildAlone("n"), replica.ErrRowsLost)
}

func TestLaterLogEntriesCopyTheRemainingIDs(t *testing.T) {
	t.Parallel()
	h := startJournalCopy(t)
	h.advanceTime(time.Second)
	expected := h.replica.GetStateDigest()

	require.NoError(t, h.crash())
	detector := h.replica.NewRetryDetector()
	require.NoError(t, detector.AddEntry(uint64(len(h.log)), h.log[len(h.log)-1]))
	require.True(t, detector.CopiesIDs(uint64(len(h.log))))
	h.crashAndReplay()
	require.Equal(t, expected, h.replica.GetStateDigest())
	h.requireExactRebuild("dn")
}

func TestRestoreThatHasLostUncopiedIDsStartsTheJournalAgain(t *testing.T) {
	t.Parallel()
	h := startJournalCopy(t)
	h.restoreWithoutIDs()
	require.NoError(t, h.replica.StartGeneration(uint64(len(h.log)), replica.NewLineageSeed(0)))
	h.advanceTime(time.Second)
	h.requireExactRebuild("n")
	require.Equal(t, replica.PhaseApplied, h.applyPut("earlier0").Phase)
	require.Equal(t, replica.PhaseExpired, h.applyPut("earlier9999").Phase)
}

func TestRebuildAfterARewindRestoresNoAbandonedID(t *testing.T) {
	h := newDeferringHarness(t, consortium.RuleVersion4)
	h.weave(1, h.createBatch(h.makeSharedRequest("kept")))
	keptSize := h.getProgress().Applied.Size
	h.weave(2, h.createBatch(h.makeSharedRequest("abandoned"), h.makeSharedRequest(makeUUIDv7(h.stamp.Time))))
	h.applyPuts("private", 1000)
	h.restoreRewound(keptSize)
	h.requireExactRebuild("dn")
	require.Zero(t, h.findRequestOrDeferral("abandoned").Phase)
	require.Equal(t, replica.PhaseApplied, h.findRequestOrDeferral("kept").Phase)
}

func TestJournalEntryKeepsItsFormat(t *testing.T) {
	h := newDeferringHarness(t, consortium.RuleVersion4)
	h.applyPuts("id", 600)
	require.NoError(t, h.replica.UseStorage(func(opened *storage.Storage) error {
		encoded, err := opened.Private.Get(t.Context(), opened.Private.GetSize()-1)
		require.Equal(t, "0b019b8001056e7269643015000201650c1172b242f84859577b9f856b52fa010205",
			hex.EncodeToString(encoded[:bytes.Index(encoded, []byte("nrid1"))]))
		return err
	}))
}

func TestStateDigestDiffersOnceJournalsDo(t *testing.T) {
	first, second := newHarnessWithApplyRules5(t), newHarnessWithApplyRules5(t)
	second.stamp = first.stamp
	first.applyPuts("a", 1000)
	second.applyPuts("b", 1000)
	require.Equal(t, first.replica.GetStateDigest(), second.replica.GetStateDigest())
	first.activateLatestRules()
	second.activateLatestRules()
	require.Equal(t, first.getProgress().PrivateSize, second.getProgress().PrivateSize)
	require.NotEqual(t, first.replica.GetStateDigest(), second.replica.GetStateDigest())
}
