package governance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/contracttest"
)

func TestNewSigningKeyOpensASnapshotPointFromRuleVersion3(t *testing.T) {
	other, _ := consortiumtest.NewMember("other")
	for _, test := range []struct {
		ruleVersion   int
		update        Update
		expectedCount int
	}{
		{consortium.RuleVersion2, Update{Name: "company3", SigningKey: other.SigningKey}, 0},
		{consortium.RuleVersion3, Update{Name: "company3", Addresses: other.Addresses}, 0},
		{consortium.RuleVersion3, Update{Name: "company3", SigningKey: other.SigningKey}, 1},
	} {
		chain := contracttest.NewWithVersion(t, test.ruleVersion, Contract{}, commitment.Contract{})
		approveChange(t, chain, Change{Update: []Update{test.update}})
		require.True(t, declareReady(t, chain, "company0", "company1", "company2"))
		require.Len(t, chain.Points, test.expectedCount)
	}
}
