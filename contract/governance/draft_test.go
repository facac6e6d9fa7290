package governance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/contracttest"
)

func TestDraftStopsANodeThatHasNotEnabledIt(t *testing.T) {
	for _, value := range []string{"", "1"} {
		t.Setenv(consortium.DraftVariable, value)
		recorder := &fatalRecorder{TB: t}
		chain := contracttest.NewWithVersion(recorder, consortium.RuleVersion3, Contract{})
		require.True(t, approveChange(t, chain, Change{RuleVersion: consortium.RuleVersion4}).IsAwaitingReadiness)
		declareReady(t, chain, "company0", "company1")
		payload, err := signReadiness(t, chain, "company2", "company2").Encode()
		require.NoError(t, err)
		chain.Execute("company2", Name, payload)
		if value == "" {
			require.Contains(t, recorder.message, "is a draft")
		} else {
			require.Empty(t, recorder.message)
			require.Equal(t, consortium.RuleVersion4, chain.Config.Version)
		}
	}
}
