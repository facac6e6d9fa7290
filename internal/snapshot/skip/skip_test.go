package skip

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/assembly/assemblytest"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestSkipCrossesNoRemovalChangeOfRoleOrRecovery(t *testing.T) {
	current := consortiumtest.New("pbft", 4, 1).Config
	for name, test := range map[string]struct {
		change    func(*consortium.Config)
		isAllowed bool
	}{
		"another company's removal": {func(c *consortium.Config) { c.Members = c.Members[:3] }, true},
		"removal":                   {func(c *consortium.Config) { c.Members = c.Members[1:] }, false},
		"demotion": {
			func(c *consortium.Config) { c.Members, c.NonVotingMembers = c.Members[1:], c.Members[:1] }, false,
		},
		"recovery": {func(c *consortium.Config) { c.Recoveries = []consortium.Recovery{{}} }, false},
	} {
		target := current.Clone()
		test.change(target)
		require.Equal(t, test.isAllowed, canSkipBetween(current, target, "company0"), name)
	}
}

func TestReplayContinuesUpToTheCompanysLastBatchBeforeTheSnapshot(t *testing.T) {
	source, _ := assemblytest.OpenService(t, assemblytest.CreateSettings(t, "node1"))
	virtualtime.RunTest(t, func(t *testing.T) {
		skipper := New(Options{Service: source, MinSkippedEntries: 1000})
		require.False(t, skipper.IsReplayPaused(999, 0))
		require.True(t, skipper.IsReplayPaused(1000, 0))

		var isReplayed atomic.Bool
		go func() {
			skipper.replayOwnBatches(t.Context(), &sharedlane.Position{LastBatchNumbers: map[string]uint64{"carrier1": 2}})
			isReplayed.Store(true)
		}()
		for batchNumber := range uint64(3) {
			progress := *source.GetProgress()
			progress.MarkedBatchNumbers[ledger.DataSequence] = batchNumber
			source.HandleApplied(replica.Output{Progress: progress})
			synctest.Wait()
			require.Equal(t, batchNumber == 2, skipper.IsReplayPaused(1000, batchNumber))
			require.Equal(t, batchNumber == 2, isReplayed.Load())
		}
	})
}
