package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/config/token"
)

func TestConditionalLinkedWriteWaitsUntilEveryNodeAdmitsIt(t *testing.T) {
	admit := func(applyVersion, ruleVersion int, put *nerovav1.Put) error {
		admitted := &admittedTransactions{
			transactionList: decodedTransactions{
				{Operation: &nerovav1.Transaction_Handoff{Handoff: &nerovav1.CustodyOperation{Container: "CSQU3054383"}}},
				{Operation: &nerovav1.Transaction_Put{Put: put}},
			},
			grant: &token.Grant{Level: token.LevelWrite}, hasLinkedWrites: true,
			progress: &replica.Progress{
				Rules:   replica.Rules{Version: applyVersion},
				Keyring: consortiumtest.NewWithVersion(ruleVersion, "test", 4, 1).Keyring,
			},
		}
		_, err := admitted.getTransaction(1)
		require.NoError(t, err)
		return admitted.deferredRefusal
	}
	conditional := &nerovav1.Put{Key: "booking", ExpectedVersion: new(uint64(7))}
	require.ErrorIs(t, admit(2, consortium.RuleVersion2, conditional), service.ErrUnavailable)
	require.NoError(t, admit(2, consortium.RuleVersion2, &nerovav1.Put{Key: "booking"}))
	require.NoError(t, admit(replica.LatestRuleVersion, consortium.RuleVersion2, conditional))
	require.NoError(t, admit(2, consortium.RuleVersion3, conditional))
}
