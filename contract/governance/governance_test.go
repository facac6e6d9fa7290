package governance

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/contracttest"
)

func execute(t *testing.T, chain *contracttest.Ledger, origin, expectedCode string, operation Operation) Output {
	t.Helper()
	payload, err := operation.Encode()
	require.NoError(t, err)
	_, outcome := chain.Execute(origin, Name, payload)
	require.Equal(t, expectedCode, outcome.Code, outcome.Reason)
	output, err := DecodeOutput(outcome.Output)
	require.Equal(t, outcome.IsCommitted(), err == nil)
	return output
}

func newFullChange() Change {
	added, _ := consortiumtest.NewMember("company4")
	rotated, _ := consortiumtest.NewMember("rotated")
	return Change{
		Add:        []consortium.Member{added.ConvertToVersion1()},
		Remove:     []string{"company2"},
		FaultCount: new(0),
		Update: []Update{
			{Name: "company3", SigningKey: rotated.SigningKey, Roles: &[]string{"customs"}, Quota: new(5)},
		},
	}
}

func TestQuorumOfApprovalsEndsTheEpoch(t *testing.T) {
	chain, change := contracttest.NewWithVersion(t, consortium.RuleVersion1, Contract{}), newFullChange()
	id := execute(t, chain, "company0", "", Operation{Kind: KindPropose, Change: change}).ID
	approve, withdraw := Operation{Kind: KindApprove, ID: id}, Operation{Kind: KindWithdraw, ID: id}
	execute(t, chain, "company0", CodeAlreadyApproved, approve)
	execute(t, chain, "company1", CodeUnknownProposal, Operation{Kind: KindApprove})
	execute(t, chain, "company1", CodeNotApproved, withdraw)
	execute(t, chain, "company1", "", approve)
	execute(t, chain, "company1", "", withdraw)
	require.False(t, execute(t, chain, "company2", "", Operation{Kind: KindPropose, Change: change}).IsEnacted())
	proposals, err := ListProposals(chain.GetScanFunc(Name), 0)
	require.NoError(t, err)
	require.Equal(
		t,
		[]Proposal{
			{ID: id, Index: 1, Proposer: "company0", Approvers: []string{"company0", "company2"}, Change: change},
		},
		proposals,
	)
	require.Zero(t, chain.Config.Epoch)

	require.True(t, execute(t, chain, "company1", "", approve).IsEnacted())
	require.EqualValues(t, 1, chain.Config.Epoch)
	require.Equal(t, []int{-1, 3}, []int{chain.Config.FindMember("company2"), chain.Config.FindMember("company4")})
	updated := chain.Config.GetMember("company3")
	require.Equal(t, change.Update[0].SigningKey, updated.SigningKey)
	require.True(t, updated.HasRole("customs"))
	require.Equal(t, 5, updated.Quota)
	require.NotEmpty(t, updated.Addresses)

	execute(t, chain, "company3", CodeWrongEpoch, approve)
	execute(t, chain, "company3", CodeUnknownProposal, Operation{Kind: KindApprove, Epoch: 1, ID: id})
}

func newQuotaProposal(epoch uint64, quota int) Operation {
	return Operation{
		Kind:   KindPropose,
		Epoch:  epoch,
		Change: Change{Update: []Update{{Name: "company0", Quota: &quota}}},
	}
}

// Every company approves two changes, and the first is enacted between the approvals of the second.
func TestApprovalsFromDifferentEpochsDoNotAddUp(t *testing.T) {
	chain := contracttest.New(t, Contract{})
	execute(t, chain, "company0", "", newQuotaProposal(0, 100))
	execute(t, chain, "company1", "", newQuotaProposal(0, 100))
	require.EqualValues(t, 1, execute(t, chain, "company0", "", newQuotaProposal(0, 200)).ApprovalCount)
	require.True(t, execute(t, chain, "company2", "", newQuotaProposal(0, 100)).IsEnacted())
	execute(t, chain, "company3", CodeWrongEpoch, newQuotaProposal(0, 100))
	execute(t, chain, "company1", CodeWrongEpoch, newQuotaProposal(0, 200))
	execute(t, chain, "company2", "", newQuotaProposal(1, 200))
	require.EqualValues(t, 2, execute(t, chain, "company3", "", newQuotaProposal(1, 200)).ApprovalCount)
	require.EqualValues(t, 1, chain.Config.Epoch)
	require.Equal(t, 100, chain.Config.Members[0].Quota)

	require.True(t, execute(t, chain, "company0", "", newQuotaProposal(1, 200)).IsEnacted())
	require.Equal(t, 200, chain.Config.Members[0].Quota)
}

func TestOperationsAfterTheEnactingApprovalOfTheirSlotAreRejected(t *testing.T) {
	chain, enacted, other := contracttest.New(t, Contract{}), newQuotaProposal(0, 100), newQuotaProposal(0, 200)
	var enactedID, otherID ProposalID
	for _, origin := range []string{"company0", "company1"} {
		enactedID, otherID = execute(t, chain, origin, "", enacted).ID, execute(t, chain, origin, "", other).ID
	}
	chain.RunInOneSlot(func() {
		require.True(t, execute(t, chain, "company2", "", enacted).IsEnacted())
		for _, operation := range []Operation{
			enacted, other, newQuotaProposal(0, 300), newQuotaProposal(1, 300),
			{Kind: KindApprove, ID: enactedID}, {Kind: KindApprove, ID: otherID},
		} {
			execute(t, chain, "company3", CodeWrongEpoch, operation)
		}
		execute(t, chain, "company0", CodeWrongEpoch, Operation{Kind: KindWithdraw, ID: otherID})
	})
	require.Equal(t, 100, chain.Config.Members[0].Quota)
	execute(t, chain, "company3", "", newQuotaProposal(1, 200))
}

func TestInvalidChangeIsRejectedWhenProposed(t *testing.T) {
	chain := contracttest.New(t, Contract{})
	for _, change := range []Change{
		{},
		{Remove: []string{"company3"}}, // 3 members cannot tolerate f = 1.
		{Remove: []string{"nobody"}},
		{Update: []Update{{Name: "nobody"}}},
		{Update: []Update{{Name: "company0", SigningKey: chain.Config.Members[1].SigningKey}}},
		{Update: []Update{{Name: "company0", SigningKey: []byte{1}}}},
		{Remove: []string{"company0"}, Add: chain.Config.Members[:1]},
	} {
		execute(t, chain, "company0", CodeInvalidChange, Operation{Kind: KindPropose, Change: change})
	}
}

func TestOpenProposalsAreLimitedForEachCompany(t *testing.T) {
	chain := contracttest.New(t, Contract{})
	var last Output
	for quota := range MaxProposalCount {
		last = execute(t, chain, "company0", "", newQuotaProposal(0, quota))
	}
	execute(t, chain, "company0", CodeTooManyProposals, newQuotaProposal(0, 100))
	execute(t, chain, "company1", "", newQuotaProposal(0, 101))
	execute(t, chain, "company0", "", Operation{Kind: KindWithdraw, ID: last.ID})
	execute(t, chain, "company0", "", newQuotaProposal(0, 100))
}

func FuzzApply(f *testing.F) {
	seed, err := Operation{Kind: KindPropose, Change: newFullChange()}.Encode()
	require.NoError(f, err)
	f.Add(seed)
	for _, operation := range []Operation{
		{Kind: KindReady, Company: "company0"}, {Kind: KindPropose,
			Change: Change{Contracts: map[string]int{"berth": 1}}},
		{Kind: KindPropose, Change: newUpgrade(consortiumtest.New("test", 4, 1).Config)},
	} {
		seed, err := operation.Encode()
		require.NoError(f, err)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		chain := contracttest.New(t, Contract{})
		_, outcome := chain.Execute("company0", Name, payload)
		require.NotEqual(t, contract.CodePanic, outcome.Code)
		require.Zero(t, chain.Config.Epoch, "one approval ended the epoch")
		_, err := ListProposals(chain.GetScanFunc(Name), 0)
		require.NoError(t, err)
		_, _ = decodeProposal(payload)
		_, _ = DecodeOutput(payload)
	})
}

func TestRejectedTransactionsCountTowardTheRateLimit(t *testing.T) {
	chain, limit := contracttest.NewWithVersion(t, consortium.RuleVersion1, Contract{}), Contract{}.GetRateLimit()
	invalid := Operation{Kind: KindPropose, Change: Change{FaultCount: new(9)}}
	for range limit.BurstCount {
		execute(t, chain, "company0", CodeInvalidChange, invalid)
	}
	execute(t, chain, "company0", contract.CodeRateLimited, invalid)
	execute(t, chain, "company1", CodeInvalidChange, invalid)

	chain.Time += limit.Interval.Milliseconds()
	execute(t, chain, "company0", CodeInvalidChange, invalid)
	execute(t, chain, "company0", contract.CodeRateLimited, invalid)

	chain.Time += time.Hour.Milliseconds()
	for range limit.BurstCount {
		execute(t, chain, "company0", CodeInvalidChange, invalid)
	}
	execute(t, chain, "company0", contract.CodeRateLimited, invalid)
}

// A reason is hashed into the shared chain, and %q prints a non-ASCII character
// only if the Go release's Unicode tables have it.
func TestReasonsEscapeAllNonASCIIText(t *testing.T) {
	const text = "\u00e9\x1b"
	chain := contracttest.New(t, Contract{})
	for _, change := range []Change{
		{Remove: []string{text}},
		{Add: []consortium.Member{{Name: text}}},
		{Update: []Update{{Name: text}}},
		{Update: []Update{{Name: "company0", Addresses: []string{text}}}},
		{Update: []Update{{Name: "company0", Addresses: []string{text + ":1"}}}},
		{Update: []Update{{Name: "company0", Roles: &[]string{text}}}},
		{Update: []Update{{Name: "company0", Prefixes: &[]string{text}}}},
	} {
		payload, err := Operation{Kind: KindPropose, Change: change}.Encode()
		require.NoError(t, err)
		_, outcome := chain.Execute("company0", Name, payload)
		require.Contains(t, outcome.Reason, `\u00e9\x1b`)
	}
}

// BenchmarkInvalidProposal measures what one member can make every node spend.
func BenchmarkInvalidProposal(b *testing.B) {
	var updates []Update
	for member := range 3 {
		prefixes := make([]string, maxListLength)
		for index := range prefixes {
			prefixes[index] = fmt.Sprintf("%c%c%c%c", 'A'+member, 'A'+index/676, 'A'+index/26%26, 'A'+index%26)
		}
		updates = append(updates, Update{Name: fmt.Sprint("company", member), Prefixes: &prefixes})
	}
	invalid := Update{Name: "company3", Prefixes: &[]string{"CAA"}}
	for name, change := range map[string][]Update{"small": {{Name: "company3", Roles: &[]string{""}}},
		"prefixes": append(updates, invalid)} {
		b.Run(name, func(b *testing.B) {
			chain := contracttest.New(b, Contract{})
			payload, err := Operation{Kind: KindPropose, Change: Change{Update: change}}.Encode()
			require.NoError(b, err)
			for b.Loop() {
				chain.Time += time.Second.Milliseconds()
				_, outcome := chain.Execute("company0", Name, payload)
				require.Equal(b, CodeInvalidChange, outcome.Code)
			}
		})
	}
}

func TestHasOpenProposalsFollowsProposalAndWithdrawal(t *testing.T) {
	chain := contracttest.NewWithVersion(t, consortium.RuleVersion1, Contract{})
	require.False(t, HasOpenProposals(chain.GetReader(Name), chain.Config))
	id := execute(t, chain, "company3", "", Operation{Kind: KindPropose, Change: newFullChange()}).ID
	execute(t, chain, "company1", "", Operation{Kind: KindApprove, ID: id})
	execute(t, chain, "company3", "", Operation{Kind: KindWithdraw, ID: id})
	require.True(t, HasOpenProposals(chain.GetReader(Name), chain.Config))
	execute(t, chain, "company1", "", Operation{Kind: KindWithdraw, ID: id})
	require.False(t, HasOpenProposals(chain.GetReader(Name), chain.Config))
}
