package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
)

// Only a sealed segment can be copied with a lost block.
func TestActiveSegmentCanBeSealedUnderEachApplyRules(t *testing.T) {
	for _, version := range []int{5, replica.LatestRuleVersion} {
		h := newHarnessWithApplyRules5(t)
		h.apply(replica.EncodeActivationRecord(replica.Rules{Version: version}))
		h.applyPut("before")
		h.apply(replica.EncodeSealRecord(0), replica.EncodeSealRecord(0))
		h.applyPut("after")
		h.crashAndReplay()
		h.flush()
		var sealedCount uint64
		require.NoError(t, h.replica.UseStorage(func(opened *storage.Storage) error {
			sealedCount = opened.Private.GetDurableSegmentCount()
			return nil
		}))
		require.EqualValues(t, 1, sealedCount)
	}
}
