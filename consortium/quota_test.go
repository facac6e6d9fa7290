package consortium_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestDefaultByteQuotaFollowsTheLinkRate(t *testing.T) {
	for _, row := range []struct{ linkMbit, voterCount, faultCount, expected int }{
		{0, 1, 0, 12_500_000}, {0, 4, 1, 3_125_000}, {0, 9, 2, 1_250_000}, {0, 31, 10, 312_500}, {1000, 31, 10, 3_125_000},
	} {
		config := consortium.Config{
			Limits:  consortium.Limits{LinkMbitPerSecond: row.linkMbit},
			Members: make([]consortium.Member, row.voterCount), FaultCount: row.faultCount,
		}
		require.EqualValues(t, row.expected, config.GetByteQuota(&config.Members[0]), "%+v", row)
	}
}

func TestDefaultQuotaOfRuleVersion1IsAsLowAsThatOfVersion2(t *testing.T) {
	getQuota := func(ruleVersion int) int {
		return (&consortium.Config{Version: ruleVersion}).GetQuota(&consortium.Member{})
	}
	knownbug.ExpectFailure(t, func(t require.TestingT) {
		require.LessOrEqual(t, getQuota(consortium.RuleVersion1), getQuota(consortium.RuleVersion2))
	})
}
