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

// approveChange has a quorum approve change, and returns the last output.
func approveChange(t *testing.T, chain *contracttest.Ledger, change Change) (output Output) {
	t.Helper()
	operation := Operation{Kind: KindPropose, Epoch: chain.Config.Epoch, Change: change}
	for _, member := range chain.Config.Members[:chain.Config.GetQuorum()] {
		output = execute(t, chain, member.Name, "", operation)
	}
	return output
}

// signReadiness returns company's statement for the only open proposal, under the key of NewMember(keyName).
func signReadiness(t *testing.T, chain *contracttest.Ledger, company, keyName string) Operation {
	t.Helper()
	proposals, err := ListProposals(chain.GetScanFunc(Name), chain.Config.Epoch)
	require.NoError(t, err)
	require.Len(t, proposals, 1)
	_, key := consortiumtest.NewMember(keyName)
	return proposals[0].SignReadiness(company, consortium.NewSigner(chain.Consortium.ID, key))
}

// declareReady has company0 submit the statements of companies, and reports whether the last one ended the epoch.
func declareReady(t *testing.T, chain *contracttest.Ledger, companies ...string) (isEnacted bool) {
	t.Helper()
	for _, company := range companies {
		isEnacted = execute(t, chain, "company0", "", signReadiness(t, chain, company, company)).IsEnacted()
	}
	return isEnacted
}

func TestChangeThatCouldEndTheQuorumAwaitsReadiness(t *testing.T) {
	other, _ := consortiumtest.NewMember("other")
	for name, change := range map[string]Change{
		"removal":     {Remove: []string{"company3"}, FaultCount: new(0)},
		"signing key": {Update: []Update{{Name: "company3", SigningKey: other.SigningKey}}},
		"CA":          {Update: []Update{{Name: "company3", CACertificates: other.CACertificates}}},
		"address":     {Update: []Update{{Name: "company3", Addresses: other.Addresses}}},
		"contract":    {Contracts: map[string]int{"berth": 1}},
	} {
		t.Run(name, func(t *testing.T) {
			chain := contracttest.New(t, Contract{})
			require.True(t, approveChange(t, chain, change).IsAwaitingReadiness)
			require.False(t, declareReady(t, chain, "company0", "company1"))
			require.Zero(t, chain.Config.Epoch)
			require.True(t, declareReady(t, chain, "company2"))
			require.EqualValues(t, 1, chain.Config.Epoch)
		})
	}
}

func TestWithdrawalCancelsAnApprovedChangeAndItsStatements(t *testing.T) {
	chain := contracttest.New(t, Contract{})
	id := approveChange(t, chain, Change{FaultCount: new(0)}).ID
	require.False(t, declareReady(t, chain, "company0", "company1", "company2"), "the next quorum is 4")
	late := signReadiness(t, chain, "company3", "company3")
	require.False(t, execute(t, chain, "company1", "", Operation{Kind: KindWithdraw, ID: id}).IsAwaitingReadiness)
	execute(t, chain, "company3", CodeInvalidReadiness, late)

	require.True(t, execute(t, chain, "company1", "", Operation{Kind: KindApprove, ID: id}).IsAwaitingReadiness)
	execute(t, chain, "company3", CodeInvalidReadiness, late)
	require.False(t, declareReady(t, chain, "company3", "company2", "company1"))
	require.True(t, declareReady(t, chain, "company0"))
}

func TestReadinessNeedsTheNewKeyAndCountsOnce(t *testing.T) {
	chain := contracttest.New(t, Contract{})
	rotated, _ := consortiumtest.NewMember("rotated")
	approveChange(t, chain, Change{Update: []Update{{Name: "company3", SigningKey: rotated.SigningKey}}})
	execute(t, chain, "company3", CodeInvalidReadiness, signReadiness(t, chain, "company3", "company3"))
	execute(t, chain, "company3", CodeInvalidReadiness, signReadiness(t, chain, "rotated", "rotated"))
	statement := signReadiness(t, chain, "company3", "rotated")
	execute(t, chain, "company1", "", statement)
	execute(t, chain, "company2", CodeInvalidReadiness, statement)
}

func TestReplacedKeyIsNeverReinstated(t *testing.T) {
	chain := contracttest.New(t, Contract{})
	old := chain.Config.Members[3]
	rotated, _ := consortiumtest.NewMember("rotated")
	approveChange(t, chain, Change{Update: []Update{
		{
			Name: old.Name, SigningKey: rotated.SigningKey, EncryptionKey: rotated.EncryptionKey,
			RecoveryKey: rotated.RecoveryKey,
		},
	}})
	require.True(t, declareReady(t, chain, "company0", "company1", "company2"))
	for _, update := range []Update{
		{Name: old.Name, SigningKey: old.SigningKey},
		{Name: old.Name, EncryptionKey: old.EncryptionKey},
		{Name: "company1", RecoveryKey: old.RecoveryKey},
	} {
		operation := Operation{Kind: KindPropose, Epoch: 1, Change: Change{Update: []Update{update}}}
		execute(t, chain, "company0", CodeInvalidChange, operation)
	}
}

func TestAddedCompanyCountsOnlyOnceItIsReady(t *testing.T) {
	chain := contracttest.New(t, Contract{})
	added, _ := consortiumtest.NewMember("added")
	require.True(t,
		approveChange(t, chain, Change{Add: []consortium.Member{added}, Remove: []string{"company3"}}).IsEnacted())
	require.Equal(t, []int{-1, 3}, []int{chain.Config.FindMember("added"), chain.Config.FindMember("company3")})
	require.EqualValues(t, 5, chain.Config.GetAnyMember("added").ID)

	require.False(t, declareReady(t, chain, "company0", "company1", "company2"))
	require.True(t, declareReady(t, chain, "added"))
	require.Equal(t, []int{3, -1}, []int{chain.Config.FindMember("added"), chain.Config.FindMember("company3")})
	require.Empty(t, chain.Config.NonVotingMembers)
	require.Equal(t, "company3", chain.Config.GetMemberName(4))
}

func TestNameOfARemovedCompanyNeedsItsID(t *testing.T) {
	chain := contracttest.NewWithVersion(t, consortium.RuleVersion3, Contract{})
	approveChange(t, chain, Change{Remove: []string{"company3"}, FaultCount: new(0)})
	require.True(t, declareReady(t, chain, "company0", "company1", "company2"))
	returning, _ := consortiumtest.NewMember("company3")
	heir, _ := consortiumtest.NewMember("other")
	heir.ID = 4
	for _, change := range []Change{
		{Add: []consortium.Member{returning}}, {AddNonVoting: []consortium.Member{returning}},
		{Add: []consortium.Member{heir}},
	} {
		execute(t, chain, "company0", CodeInvalidChange, Operation{Kind: KindPropose, Epoch: 1, Change: change})
	}
	returning.ID = 4
	require.True(t, approveChange(t, chain, Change{Add: []consortium.Member{returning}}).IsEnacted())
	require.Empty(t, chain.Config.FormerMembers)
}

func TestSharedTimeCanOnlyBeSetBack(t *testing.T) {
	chain := contracttest.New(t, Contract{})
	correctTime := chain.Time
	execute(t, chain, "company0", CodeInvalidChange,
		Operation{Kind: KindPropose, Change: Change{SharedTime: correctTime + 1}})
	chain.Time += (48 * time.Hour).Milliseconds()
	wrongTime := chain.Time
	require.True(t, approveChange(t, chain, Change{SharedTime: correctTime}).IsEnacted())
	require.Equal(t, correctTime, chain.Time)
	require.True(t, chain.Config.HasExpired(1, wrongTime, correctTime))
	execute(t, chain, "company0", "", newQuotaProposal(1, 5))
}

func newUpgrade(config *consortium.Config) Change {
	change := Change{RuleVersion: consortium.RuleVersion2, FormerMembers: []string{"removed"}}
	for _, listed := range config.Members {
		member, _ := consortiumtest.NewMember(listed.Name)
		change.Update = append(change.Update, Update{
			Name: member.Name, SigningKey: member.SigningKey, EncryptionKey: member.EncryptionKey,
			RecoveryKey: member.RecoveryKey,
		})
	}
	return change
}

func TestUpgradeIsAnOrdinaryProposalUntilItsLastApproval(t *testing.T) {
	chain := contracttest.NewWithVersion(t, consortium.RuleVersion1, Contract{})
	incomplete := Operation{Kind: KindPropose, Change: newUpgrade(chain.Config)}
	incomplete.Change.Update[3].RecoveryKey = nil
	execute(t, chain, "company0", "", incomplete)
	execute(t, chain, "company1", "", incomplete)
	execute(t, chain, "company2", CodeInvalidChange, incomplete)
	execute(t, chain, "company0", contract.CodeMalformed, Operation{Kind: KindPropose, Change: Change{SharedTime: 1}})
	execute(t, chain, "company0", contract.CodeMalformed, Operation{Kind: KindReady})

	require.True(t, approveChange(t, chain, newUpgrade(chain.Config)).IsEnacted())
	expected := consortiumtest.NewWithVersion(consortium.RuleVersion2, "test", 4, 1).Config
	expected.Epoch, expected.FormerMembers = 1, []consortium.FormerMember{{ID: 5, Name: "removed"}}
	require.Equal(t, expected, chain.Config)
}

func TestEveryFieldOfAChangeSurvivesItsEncoding(t *testing.T) {
	member, _ := consortiumtest.NewMember("added")
	member.ID = 300
	member.ByteQuota, member.RegistrationLimit = 1, 2
	change := Change{
		Add: []consortium.Member{member}, AddNonVoting: []consortium.Member{member}, Promote: []string{"a"},
		Update: []Update{{
			Name: "b", EncryptionKey: member.EncryptionKey, RecoveryKey: member.RecoveryKey,
			ByteQuota: new(3), RegistrationLimit: new(0),
		}},
		RuleVersion: 3, RuleParameters: []byte{9},
		FormerMembers: []string{"c"}, Contracts: map[string]int{"d": 0, "e": 4}, SharedTime: 5,
		Limits: &consortium.Limits{LinkMbitPerSecond: 6, Quota: 7, RegistrationLimit: 8},
	}
	payload, err := Operation{Kind: KindPropose, Change: change}.Encode()
	require.NoError(t, err)
	decoded, err := DecodeOperation(payload)
	require.NoError(t, err)
	require.Equal(t, change, decoded.Change)
}

func TestRateLimitRefillsWhileTheSharedTimeStandsStill(t *testing.T) {
	chain, invalid := contracttest.NewWithVersion(t, consortium.RuleVersion2, Contract{}), Operation{Kind: KindApprove}
	chain.RunInOneSlot(func() {
		for range (Contract{}).GetRateLimit().BurstCount {
			execute(t, chain, "company0", CodeUnknownProposal, invalid)
		}
		execute(t, chain, "company0", contract.CodeRateLimited, invalid)
	})
	execute(t, chain, "company0", contract.CodeRateLimited, invalid)
	execute(t, chain, "company0", CodeUnknownProposal, invalid)
}

// fatalRecorder records the error with which a node would stop.
type fatalRecorder struct {
	testing.TB
	message string
}

func (r *fatalRecorder) Fatal(arguments ...any) { r.message = fmt.Sprint(arguments...) }

func TestUnknownRuleVersionCanBeApprovedAndStopsTheNodeWhenItStarts(t *testing.T) {
	recorder := &fatalRecorder{TB: t}
	chain := contracttest.New(recorder, Contract{})
	require.True(t, approveChange(t, chain, Change{RuleVersion: consortium.LatestRuleVersion + 1}).IsAwaitingReadiness)
	declareReady(t, chain, "company0", "company1")
	require.Empty(t, recorder.message)
	payload, err := signReadiness(t, chain, "company2", "company2").Encode()
	require.NoError(t, err)
	chain.Execute("company2", Name, payload)
	require.Contains(t, recorder.message, "needs a later release")
}
