package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestBatchReferenceResistsCollisions(t *testing.T) {
	// Two batches whose digests share 16 bytes are within reach of their origin.
	requireDistinctReferences := func(t require.TestingT, ruleVersion int) {
		config := consortiumtest.New("pbft", 4, 1).Config
		config.SetRuleVersion(ruleVersion)
		first := wire.NewBatchReference(config, 0, &ledger.Batch{}, consortium.Hash{})
		second := first
		second.Digest[len(second.Digest)-1]++
		decoded, _ := wire.DecodeReferences(config, wire.EncodeReferences(config, []wire.BatchReference{first, second}))
		require.Equal(t, []wire.BatchReference{first, second}, decoded)
	}
	requireDistinctReferences(t, consortium.RuleVersion3)
	knownbug.ExpectFailure(t, func(t require.TestingT) { requireDistinctReferences(t, consortium.RuleVersion2) })
}
