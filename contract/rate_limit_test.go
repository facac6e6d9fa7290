package contract_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/contracttest"
	"github.com/nerova-freight/ledger/contract/evidence"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestOnlyElapsedTimeRefillsARateLimit(t *testing.T) {
	const slotCount, dayMilliseconds = 1000, 86_400_000
	for name, scenario := range map[string]struct {
		// getBlockTime is given the shared time, which stands still.
		getBlockTime        func(sharedTime, slot int64) int64
		elapsedMilliseconds int64
	}{
		"the proposer repeats a time": {func(sharedTime, _ int64) int64 { return sharedTime }, 0},
		"it alternates between the extremes that voters accept": {
			func(sharedTime, slot int64) int64 { return sharedTime - slot%2*20_000 }, 0,
		},
		"it causes gap blocks": {func(sharedTime, slot int64) int64 { return slot % 2 * sharedTime }, 0},
		"the shared time is a day ahead of honest clocks": {
			func(sharedTime, slot int64) int64 { return sharedTime - dayMilliseconds + slot*10 }, (slotCount - 1) * 10,
		},
	} {
		for _, limited := range []contract.Contract{governance.Contract{}, evidence.Contract{}} {
			chain := contracttest.NewWithVersion(t, consortium.RuleVersion3, limited)
			isAdmitted := func() bool {
				_, outcome := chain.Execute("company0", limited.Name(), nil)
				return outcome.Code != contract.CodeRateLimited
			}
			limit := limited.(contract.RateLimiter).GetRateLimit()
			for range limit.BurstCount {
				require.True(t, isAdmitted())
			}
			var admittedCount int64
			for slot := range int64(slotCount) {
				chain.ClockLag = chain.Time - scenario.getBlockTime(chain.Time, slot)
				if isAdmitted() {
					admittedCount++
				}
			}
			require.Equal(t, scenario.elapsedMilliseconds/limit.Interval.Milliseconds(), admittedCount, name)
		}
	}
}

func TestRepeatedBlockTimeRefillsNoRateLimitUnderRuleVersion2(t *testing.T) {
	chain, admittedCount := contracttest.NewWithVersion(t, consortium.RuleVersion2, evidence.Contract{}), 0
	for range 1000 {
		if _, outcome := chain.Execute("company0", evidence.Name, nil); outcome.Code != contract.CodeRateLimited {
			admittedCount++
		}
	}
	knownbug.ExpectFailure(t, func(t require.TestingT) {
		require.Equal(t, evidence.Contract{}.GetRateLimit().BurstCount, admittedCount)
	})
}
