package governance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/contracttest"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// requireFixInRuleVersion3 requires that getCodes returns expected under rule version 3, and not yet under version 2.
func requireFixInRuleVersion3(t *testing.T, expected []string, getCodes func(chain *contracttest.Ledger) []string) {
	require.Equal(t, expected, getCodes(contracttest.NewWithVersion(t, consortium.RuleVersion3, Contract{})))
	codes := getCodes(contracttest.NewWithVersion(t, consortium.RuleVersion2, Contract{}))
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, codes) })
}

func getOutcomeCode(t *testing.T, chain *contracttest.Ledger, origin string, operation Operation) string {
	payload, err := operation.Encode()
	require.NoError(t, err)
	_, outcome := chain.Execute(origin, Name, payload)
	return outcome.Code
}

func TestKeyThatAReturningCompanyReplacedIsNeverReinstated(t *testing.T) {
	requireFixInRuleVersion3(t, []string{CodeInvalidChange, CodeInvalidChange}, func(chain *contracttest.Ledger) []string {
		former := chain.Config.Members[3]
		approveChange(t, chain, Change{Remove: []string{former.Name}, FaultCount: new(0)})
		require.True(t, declareReady(t, chain, "company0", "company1", "company2"))
		rotated, _ := consortiumtest.NewMember("rotated")
		returning := former
		returning.SigningKey, returning.EncryptionKey = rotated.SigningKey, rotated.EncryptionKey
		require.True(t, approveChange(t, chain, Change{AddNonVoting: []consortium.Member{returning}}).IsEnacted())
		var codes []string
		for _, update := range []Update{
			{Name: former.Name, SigningKey: former.SigningKey}, {Name: former.Name, EncryptionKey: former.EncryptionKey},
		} {
			proposal := Operation{Kind: KindPropose, Epoch: 2, Change: Change{Update: []Update{update}}}
			codes = append(codes, getOutcomeCode(t, chain, "company0", proposal))
		}
		return codes
	})
}

func TestApproverCannotKeepAnotherCompanyAtItsProposalLimit(t *testing.T) {
	requireFixInRuleVersion3(t, []string{"", CodeTooManyProposals, CodeUnknownProposal},
		func(chain *contracttest.Ledger) []string {
			var last Output
			approveAndWithdraw := func() {
				execute(t, chain, "company1", "", Operation{Kind: KindApprove, ID: last.ID})
				execute(t, chain, "company0", "", Operation{Kind: KindWithdraw, ID: last.ID})
				chain.Time += 1000
			}
			for quota := range MaxProposalCount {
				last = execute(t, chain, "company0", "", newQuotaProposal(0, quota))
				approveAndWithdraw()
			}
			code := getOutcomeCode(t, chain, "company0", newQuotaProposal(0, 100))
			if code != "" {
				return []string{code}
			}
			last = execute(t, chain, "company0", "", newQuotaProposal(0, 101))
			approveAndWithdraw()
			return []string{
				code, getOutcomeCode(t, chain, "company1", newQuotaProposal(0, 102)),
				getOutcomeCode(t, chain, "company2", Operation{Kind: KindApprove, ID: last.ID}),
			}
		})
}

func TestReplacedAuthorityIsNeverReinstated(t *testing.T) {
	requireFixInRuleVersion3(t, []string{CodeInvalidChange, CodeInvalidChange}, func(chain *contracttest.Ledger) []string {
		former := chain.Config.Members[3]
		rotated, _ := consortiumtest.NewMember("rotated")
		both := former.CACertificates + rotated.CACertificates
		for _, bundle := range []string{both, rotated.CACertificates} {
			approveChange(t, chain, Change{Update: []Update{{Name: former.Name, CACertificates: bundle}}})
			require.True(t, declareReady(t, chain, "company0", "company1", "company2"))
		}
		var codes []string
		for _, bundle := range []string{former.CACertificates, both} {
			change := Change{Update: []Update{{Name: former.Name, CACertificates: bundle}}}
			codes = append(codes, getOutcomeCode(t, chain, "company0", Operation{Kind: KindPropose, Epoch: 2, Change: change}))
		}
		return codes
	})
}

func TestRevertedRotationRetiresNoAuthority(t *testing.T) {
	chain := contracttest.NewWithVersion(t, consortium.RuleVersion3, Contract{})
	former := chain.Config.Members[3]
	rotated, _ := consortiumtest.NewMember("rotated")
	both := rotated.CACertificates + former.CACertificates
	for _, bundle := range []string{both, former.CACertificates, both, rotated.CACertificates} {
		approveChange(t, chain, Change{Update: []Update{{Name: former.Name, CACertificates: bundle}}})
		require.True(t, declareReady(t, chain, "company0", "company1", "company2"))
	}
	change := Change{Update: []Update{{Name: former.Name, CACertificates: both}}}
	require.Equal(t, CodeInvalidChange,
		getOutcomeCode(t, chain, "company0", Operation{Kind: KindPropose, Epoch: 4, Change: change}))
}

func TestRotationThatSpansTheUpgradeRetiresOnlyItsFormerAuthority(t *testing.T) {
	for _, isReverted := range []bool{true, false} {
		chain := contracttest.NewWithVersion(t, consortium.RuleVersion2, Contract{})
		former := chain.Config.Members[3]
		rotated, _ := consortiumtest.NewMember("rotated")
		setBundle := func(bundle string) Change {
			return Change{Update: []Update{{Name: former.Name, CACertificates: bundle}}}
		}
		both, last, expectedCode := rotated.CACertificates+former.CACertificates, former.CACertificates, ""
		if !isReverted {
			last, expectedCode = rotated.CACertificates, CodeInvalidChange
		}
		for _, change := range []Change{setBundle(both), {RuleVersion: consortium.RuleVersion3}, setBundle(last)} {
			approveChange(t, chain, change)
			require.True(t, declareReady(t, chain, "company0", "company1", "company2"))
		}
		require.Equal(t, expectedCode,
			getOutcomeCode(t, chain, "company0", Operation{Kind: KindPropose, Epoch: 3, Change: setBundle(both)}))
	}
}
