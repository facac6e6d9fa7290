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
	require.True(t, detector.StartsJournal(uint64(len(h.log))))
	h.crashAndReplay()
	h.requireExactRebuild("dn")
}

func TestJournalThatStartedWithoutSomeIDsProvesNothingUntilThoseHaveExpired(t *testing.T) {
	for _, idleTime := range []time.Duration{0, 2 * requestWindow} {
		h := newHarnessWithApplyRules5(t)
		h.applyPuts("earlier", 100)
		require.NoError(t, h.replica.StartPartialJournal(99))
		h.advanceTime(idleTime)
		h.applyPuts("later", 100)
		if h.flush(); idleTime == 0 {
			require.ErrorIs(t, h.rebuildAlone("n"), replica.ErrRowsLost)
		} else {
			h.requireExactRebuild("n")
		}
	}
}

func TestRestoreThatHasLostIDsStartsTheJournalAgain(t *testing.T) {
	h := newHarnessWithApplyRules5(t)
	h.applyPuts("lost", 1000)
	require.NoError(t, h.replica.StartPartialJournal(0))
	h.restoreWithoutIDs()
	require.NoError(t, h.replica.StartGeneration(uint64(len(h.log)), replica.NewLineageSeed(0)))
	h.requireExactRebuild("n")
	require.Equal(t, replica.PhaseExpired, h.applyPut("lost7").Phase)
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
