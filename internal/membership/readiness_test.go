package membership

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/assembly/assemblytest"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/network/identity"
)

// failingProber names the companies for which each call fails.
type failingProber struct{ unreachable, unableToVote []string }

func (p failingProber) probeMember(_ context.Context, member consortium.Member) error {
	if slices.Contains(p.unreachable, member.Name) {
		return errors.New("the probe failed")
	}
	return nil
}

func (p failingProber) queryMember(ctx context.Context, member consortium.Member, id governance.ProposalID) error {
	if id != (governance.ProposalID{1}) || slices.Contains(p.unableToVote, member.Name) {
		return errors.New("the query failed")
	}
	return p.probeMember(ctx, member)
}

func TestUpgradeNeedsAQuorumThatIsReachableAndCouldVote(t *testing.T) {
	next := consortiumtest.New("pbft", 4, 1).Config
	proposal := &governance.Proposal{ID: governance.ProposalID{1}, ReadyMembers: []string{"company1", "company2"}}
	for name, test := range map[string]struct {
		prober        failingProber
		expectedError string
	}{
		"one company is unreachable": {failingProber{unreachable: []string{"company3"}}, ""},
		"two companies are unreachable": {
			failingProber{unreachable: []string{"company2", "company3"}}, "new addresses: company2, company3",
		},
		"a company without a statement cannot vote": {failingProber{unableToVote: []string{"company3"}}, ""},
		"another company replaces a ready one":      {failingProber{unableToVote: []string{"company1"}}, ""},
		"no company replaces a ready one": {
			failingProber{unableToVote: []string{"company1", "company3"}}, "could not vote: company1, company3",
		},
		"both ready companies cannot vote": {
			failingProber{unableToVote: []string{"company1", "company2"}}, "could not vote: company1, company2",
		},
	} {
		t.Run(name, func(t *testing.T) {
			if err := checkOtherVoters(t.Context(), test.prober, "company0", proposal, next); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

func TestUpgradeNeedsTheNextRuleVersionOnEachConnectedNode(t *testing.T) {
	s := assemblytest.CreateSettings(t, "node1")
	source, _ := assemblytest.OpenService(t, s)
	credentials, err := s.Config.LoadCredentials(s.Logger)
	require.NoError(t, err)
	members := make([]companylog.MemberStatus, 2)
	members[0].Name, members[1].Name = "disconnected", "outdated"
	supported := identity.Range{Min: 1, Max: uint64(s.Genesis.Version)}
	readiness := &Readiness{ReadinessOptions: ReadinessOptions{
		Contracts: s.Extensions.ListContracts(), Credentials: credentials, Service: source,
		Keys: &Keys{Config: s.Config, Service: source}, Log: fixedLog{companylog.Status{Members: members}},
		GetRuleVersions: func(node string) (identity.Range, bool) { return supported, node == "outdated" },
	}}
	require.NoError(t, readiness.checkOwnSupport(s.Genesis))
	supported.Max--
	require.ErrorContains(t, readiness.checkOwnSupport(s.Genesis), "node outdated runs a release without rule version")
}

// fixedLog is a Log whose status never changes.
type fixedLog struct{ status companylog.Status }

func (l fixedLog) Status() companylog.Status               { return l.status }
func (fixedLog) ReadIndex(context.Context) (uint64, error) { return 1, nil }
