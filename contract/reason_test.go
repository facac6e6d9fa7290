package contract_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/contracttest"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/evidence"
	"github.com/nerova-freight/ledger/contract/records"
)

// Nodes that are built with different Go releases must write the same reason.
func TestQuotedTextInReasonsDoesNotDependOnUnicodeTables(t *testing.T) {
	const text, container = "\u00e9", "CSQU3054383"
	chain := contracttest.New(t, custody.Contract{}, records.Contract{GetHolder: custody.GetHolder},
		evidence.Contract{})
	execute := func(name string, operation interface{ Encode() ([]byte, error) }) string {
		payload, err := operation.Encode()
		require.NoError(t, err)
		_, outcome := chain.Execute("company0", name, payload)
		return outcome.Reason
	}
	require.Empty(t, execute(custody.Name, custody.Operation{Kind: custody.KindRegister, Container: container}))
	_, accusation := chain.Execute("company0", evidence.Name, consortium.Evidence{Company: text}.Encode())
	writes := []records.Write{{Key: text}}
	for _, reason := range []string{
		accusation.Reason,
		execute(custody.Name, custody.Operation{Kind: custody.KindHandoff, Container: container, Company: text}),
		execute(records.Name, records.Operation{Writes: writes,
			VersionConditions: []records.VersionCondition{{Key: text, Version: 9}}}),
		execute(records.Name, records.Operation{Writes: writes,
			HolderConditions: []records.HolderCondition{{Container: container, Holder: text}}}),
	} {
		require.Contains(t, reason, `"\u00e9"`)
	}
}

func TestFalseEvidenceIsRateLimited(t *testing.T) {
	chain := contracttest.New(t, evidence.Contract{})
	payload := consortium.Evidence{Company: "company1", OtherDigest: consortium.Hash{1}}.Encode()
	codeCounts := map[string]int{}
	chain.RunInOneSlot(func() {
		for range 1000 {
			_, outcome := chain.Execute("company0", evidence.Name, payload)
			codeCounts[outcome.Code]++
		}
	})
	require.Equal(t, map[string]int{evidence.CodeInvalid: 100, contract.CodeRateLimited: 900}, codeCounts)
}
