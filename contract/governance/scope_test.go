package governance

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/contracttest"
)

func newScopeLedger(t *testing.T, ruleVersion int) participantLedger {
	return participantLedger{contracttest.NewWithVersion(t, ruleVersion, Contract{}, commitment.Contract{}), t}
}

func newScopes(scope consortium.Scope, name string) map[string]consortium.Scope {
	return map[string]consortium.Scope{name: scope}
}

func TestScopeIsSetAtAdmissionAndByConversion(t *testing.T) {
	chain := newScopeLedger(t, consortium.RuleVersion6)
	chain.enactChange(Change{AddParticipants: newMembers("full")})
	require.False(t, chain.Config.Participants.HasViewRows())
	require.NotContains(t, string(chain.Config.Participants.Encode()), "scope")

	chain.enactChange(Change{AddParticipants: newMembers("view"), Scopes: newScopes(consortium.ScopeView, "view")})
	require.True(t, chain.Config.GetParticipant("view").IsViewMember())
	require.Zero(t, chain.Config.GetParticipant("view").ConversionIndex)

	chain.enactChange(Change{Scopes: newScopes(consortium.ScopeView, "full")})
	conversionIndex := chain.Config.GetParticipant("full").Version
	chain.enactChange(Change{Update: []Update{{Name: "full", Quota: new(7)}}, Scopes: newScopes("view", "full")})
	require.Equal(t, conversionIndex, chain.Config.GetParticipant("full").ConversionIndex)

	chain.enactChange(Change{InspectQuotas: map[string]int{"view": 5}})
	require.Equal(t, []int{5, 1000}, []int{chain.Config.GetInspectQuota("view"), chain.Config.GetInspectQuota("full")})
	chain.requireInvalid(Change{InspectQuotas: map[string]int{"company0": 5}}, "is not a participant")

	chain.requireInvalid(Change{Promote: []string{"full"}}, "it needs the scope full first")
	chain.requireInvalid(Change{Scopes: newScopes(consortium.ScopeView, "company0")}, "is not a participant")
	chain.requireInvalid(Change{Scopes: newScopes("partial", "view")}, "expected full or view")
	chain.enactChange(Change{Scopes: newScopes(consortium.ScopeFull, "full")})
	require.NotContains(t, string(chain.Config.Participants.Encode()), "conversion_index")

	chain.enactChange(Change{Remove: []string{"view"}})
	removed := chain.Config.Participants.Find("view")
	require.True(t, removed.HasViewScope() && !removed.IsViewMember())
	require.Zero(t, chain.Config.Epoch)
}

func TestScopeIsMalformedBeforeRuleVersion6(t *testing.T) {
	chain := newScopeLedger(t, consortium.RuleVersion5)
	change := Change{AddParticipants: newMembers("view"), Scopes: newScopes(consortium.ScopeView, "view")}
	require.ErrorContains(t, change.CheckRuleVersion(chain.Config), "needs rule version 6")
	payload, err := chain.newProposal(change).Encode()
	require.NoError(t, err)
	_, outcome := chain.Execute("company0", Name, payload)
	require.Equal(t, contract.CodeMalformed, outcome.Code)
}

func TestTableHolds5000MembersFromRuleVersion6(t *testing.T) {
	var names []string
	for index := range 5000 {
		names = append(names, fmt.Sprintf("forwarder%d", index))
	}
	change := Change{AddParticipants: newMembers(names...)}
	for index := range change.AddParticipants {
		change.AddParticipants[index].CACertificates += fmt.Sprintf("%2000s", "")
	}
	for ruleVersion, fits := range map[int]bool{consortium.RuleVersion5: false, consortium.RuleVersion6: true} {
		current := newScopeLedger(t, ruleVersion).Config
		next, err := change.BuildConfig(current)
		require.NoError(t, err)
		require.Equal(t, fits, checkTableGrowth(current, next, &change) == nil)
		require.Equal(t, fits, next.Validate() == nil)
	}
}
