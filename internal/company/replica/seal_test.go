package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// Only a sealed segment can be copied with a lost block.
func TestActiveSegmentCanBeSealedUnderEachApplyRules(t *testing.T) {
	for _, version := range []int{5, replica.LatestRuleVersion} {
		h := newHarnessWithApplyRules5(t)
		h.apply(replica.EncodeActivationRecord(replica.Rules{Version: version}))
		h.applyPut("before")
		if record := h.getProgress().Rules.EncodeSealRecord(0); record != nil {
			h.apply(record, record)
		}
		h.applyPut("after")
		h.crashAndReplay()
		h.flush()
		var sealedCount uint64
		require.NoError(t, h.replica.UseStorage(func(opened *storage.Storage) error {
			sealedCount = opened.Private.GetDurableSegmentCount()
			return nil
		}))
		knownbug.ExpectFailureIf(t, version == 5, func(t require.TestingT) { require.EqualValues(t, 1, sealedCount) })
	}
}
