package governance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/contracttest"
)

func TestChangeOfTheGlobalEngineStartsAnEpoch(t *testing.T) {
	chain := contracttest.NewWithVersion(t, consortium.RuleVersion4, Contract{})
	execute(t, chain, "company0", CodeInvalidChange,
		Operation{Kind: KindPropose, Change: Change{GlobalEngine: "roundrobin"}})
	for index, engine := range []string{consortium.EngineFastBFT, consortium.EnginePBFT} {
		require.True(t, approveChange(t, chain, Change{GlobalEngine: engine}).IsEnacted())
		require.Equal(t, engine, chain.Config.GlobalEngine)
		require.EqualValues(t, index+1, chain.Config.Epoch)
	}
}

func TestRuleVersion3RejectsAChangeOfTheGlobalEngineAsMalformed(t *testing.T) {
	chain := contracttest.NewWithVersion(t, consortium.RuleVersion3, Contract{})
	change := Change{GlobalEngine: consortium.EnginePBFT}
	require.ErrorContains(t, change.CheckRuleVersion(chain.Config), "needs rule version 4")
	payload, err := Operation{Kind: KindPropose, Change: change}.Encode()
	require.NoError(t, err)
	_, outcome := chain.Execute("company0", Name, payload)
	require.Equal(t, contract.CodeMalformed, outcome.Code)
	require.Contains(t, outcome.Reason, "governance operation has version 5, expected 2")
}

func TestUpgradeToRuleVersion4ReplacesFastBFTOnlyBelowItsBound(t *testing.T) {
	for _, test := range []struct {
		nextVersion, memberCount, faultCount int
		expectedEngine                       string
	}{
		{consortium.RuleVersion3, 4, 1, consortium.EngineFastBFT},
		{consortium.RuleVersion4, 4, 1, consortium.EnginePBFT},
		{consortium.RuleVersion4, 4, 0, consortium.EngineFastBFT},
		{consortium.RuleVersion4, 5, 1, consortium.EngineFastBFT},
		{consortium.RuleVersion4, 9, 2, consortium.EngineFastBFT},
	} {
		current := consortiumtest.NewWithVersion(test.nextVersion-1, consortium.EngineFastBFT, test.memberCount,
			test.faultCount).Config
		require.NoError(t, current.CheckEngineRule())
		next, err := (&Change{RuleVersion: test.nextVersion}).BuildConfig(current)
		require.NoError(t, err)
		require.Equal(t, test.expectedEngine, next.GlobalEngine, "%+v", test)
	}
}
