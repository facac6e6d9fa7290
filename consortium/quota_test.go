package consortium_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestDefaultByteQuotaFollowsTheLinkRate(t *testing.T) {
	for linkMbit, expected := range map[int]int64{1: 62_500, 5: 195_312, 100: 195_312, 1000: 1_953_125} {
		config := consortium.Config{Limits: consortium.Limits{LinkMbitPerSecond: linkMbit}}
		require.Equal(t, expected, config.GetByteQuota(&consortium.Member{}), "at %d Mbit/s", linkMbit)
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
