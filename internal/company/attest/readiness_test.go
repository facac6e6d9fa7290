package attest

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

// newReadiness returns the Readiness of company0 in config, whose own checks all pass.
func newReadiness(t *testing.T, config *consortium.Config) *Readiness {
	contracts := []contract.Contract{custody.Contract{}, governance.Contract{}, commitment.Contract{}}
	registry, err := execution.NewRegistry(contracts...)
	require.NoError(t, err)
	secret := ledger.NewSecret([32]byte{})
	opened, err := replica.Open(replica.Options{
		Company: "company0", Genesis: config, Secret: secret, Contracts: registry,
		OpenStorage: func() (*storage.Storage, error) {
			return storage.Open(vfs.NewMem(), "ledger", storage.Options{Secret: secret})
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	readiness := &Readiness{
		Service: service.New(service.Options{}), Contracts: contracts,
		CheckCaughtUp:       func() error { return nil },
		CheckRuleSupport:    func(int) error { return nil },
		CheckOwnCertificate: func(*consortium.Member) error { return nil },
	}
	require.NoError(t, readiness.Service.Attach(opened))
	return readiness
}

func TestUpgradeProbesEachCompanyAccordingToItsStatement(t *testing.T) {
	config := consortiumtest.NewWithVersion(consortium.RuleVersion2, "pbft", 4, 1).Config
	proposal := &governance.Proposal{
		ID: governance.ProposalID{1}, Change: governance.Change{RuleVersion: consortium.RuleVersion3},
		ReadyMembers: []string{"company1", "company2"},
	}
	next, err := proposal.Change.BuildConfig(config)
	require.NoError(t, err)
	others := []string{"company1", "company2", "company3"}
	// Each list names the companies for which that probe fails.
	for name, test := range map[string]struct {
		probe, probeReady, query []string
		expectedError            string
	}{
		"the ready companies have a release without Query": {query: others},
		"one company is unreachable":                       {probe: others[2:]},
		"two companies are unreachable":                    {probe: others[1:], expectedError: "company2, company3"},
		"another company replaces a ready one":             {probeReady: others[:1]},
		"no company replaces a ready one": {
			probeReady: others[:1], query: others[2:], expectedError: "could not vote: company1, company3",
		},
		"both ready companies object": {probeReady: others[:2], expectedError: "could not vote: company1, company2"},
	} {
		t.Run(name, func(t *testing.T) {
			makeProbe := func(failing []string) func(context.Context, consortium.Member, governance.ProposalID) error {
				return func(_ context.Context, member consortium.Member, id governance.ProposalID) error {
					if id != proposal.ID || slices.Contains(failing, member.Name) {
						return errors.New("the probe failed")
					}
					return nil
				}
			}
			readiness := newReadiness(t, config)
			readiness.ProbeReady, readiness.Query = makeProbe(test.probeReady), makeProbe(test.query)
			readiness.Probe = func(ctx context.Context, member consortium.Member) error {
				return makeProbe(test.probe)(ctx, member, proposal.ID)
			}
			if err := readiness.checkAbleToVote(t.Context(), proposal, next, next); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

func TestUpgradeNeedsTheNextRuleVersionOnEachOwnNode(t *testing.T) {
	config := consortiumtest.NewWithVersion(consortium.RuleVersion2, "pbft", 4, 1).Config
	proposal := &governance.Proposal{Change: governance.Change{RuleVersion: consortium.RuleVersion3}}
	next, err := proposal.Change.BuildConfig(config)
	require.NoError(t, err)
	readiness, errUnsupported := newReadiness(t, config), errors.New("a node lacks the rule version")
	readiness.Probe = func(context.Context, consortium.Member) error { return nil }
	readiness.CheckRuleSupport = func(ruleVersion int) error {
		if ruleVersion > consortium.RuleVersion2 {
			return errUnsupported
		}
		return nil
	}
	require.ErrorIs(t, readiness.checkAbleToVote(t.Context(), proposal, next, next), errUnsupported)
}
