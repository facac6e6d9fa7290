package governance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/contracttest"
)

func newRestoreUpdate(keyName string, id consortium.RestoreID) Update {
	owner, _ := consortiumtest.NewMember(keyName)
	return Update{Name: "company3", SigningKey: owner.SigningKey, RestoreID: id}
}

func TestRestoreIDChangesOnlyWithAnUnusedSigningKey(t *testing.T) {
	chain := contracttest.NewWithVersion(t, consortium.RuleVersion4, Contract{})
	firstID, secondID := consortium.NewRestoreID(2, 1), consortium.NewRestoreID(2, 2)
	enactUpdate := func(update Update) consortium.RestoreID {
		if approveChange(t, chain, Change{Update: []Update{update}}).IsAwaitingReadiness {
			declareReady(t, chain, "company0", "company1", "company2")
		}
		return chain.Config.GetMember("company3").RestoreID
	}
	require.Equal(t, firstID, enactUpdate(newRestoreUpdate("first", firstID)))
	require.Equal(t, firstID, enactUpdate(newRestoreUpdate("first", firstID)))
	require.Equal(t, firstID, enactUpdate(newRestoreUpdate("first", 0)))
	for _, updates := range [][]Update{
		{{Name: "company3", RestoreID: secondID}},
		{newRestoreUpdate("first", secondID)},
		{newRestoreUpdate("company3", secondID)},
		{newRestoreUpdate("second", 0), newRestoreUpdate("first", secondID)},
	} {
		execute(t, chain, "company0", CodeInvalidChange,
			Operation{Kind: KindPropose, Epoch: chain.Config.Epoch, Change: Change{Update: updates}})
	}
	require.Equal(t, secondID, enactUpdate(newRestoreUpdate("second", secondID)))
	require.Zero(t, enactUpdate(newRestoreUpdate("third", 0)))
}

func TestRuleVersion3RejectsARestoreIDAsMalformed(t *testing.T) {
	chain := contracttest.NewWithVersion(t, consortium.RuleVersion3, Contract{})
	change := Change{Update: []Update{newRestoreUpdate("first", consortium.NewRestoreID(2, 1))}}
	require.ErrorContains(t, change.CheckRuleVersion(chain.Config), "needs rule version 4")
	payload, err := Operation{Kind: KindPropose, Change: change}.Encode()
	require.NoError(t, err)
	_, outcome := chain.Execute("company0", Name, payload)
	require.Equal(t, contract.CodeMalformed, outcome.Code)
	require.Contains(t, outcome.Reason, "governance operation has version 3, expected 2")
}

func TestRestoreIDWithoutAJSONFormIsMalformed(t *testing.T) {
	for _, id := range []consortium.RestoreID{consortium.NewWildcardRestoreID(2), consortium.NewRestoreID(0, 1)} {
		_, err := Operation{Kind: KindPropose, Change: Change{Update: []Update{newRestoreUpdate("first", id)}}}.Encode()
		require.ErrorContains(t, err, "no JSON form")
	}
}
