package governance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// Each build enacts its own draft number, so companies with different drafts compute different entries.
func TestReadinessForAnotherDraftIsRefused(t *testing.T) {
	members := consortiumtest.NewWithVersion(consortium.RuleVersion2, "test", 4, 1)
	proposal := governance.Proposal{ApprovalIndex: 5, Change: governance.Change{RuleVersion: consortium.RuleVersion3}}
	proposal.ID = governance.ComputeProposalID(0, &proposal.Change)
	operation := proposal.SignReadiness("company0", members.Signers[0])
	require.NoError(t, proposal.CheckReadiness(members.Keyring, &operation))

	draft1Statement := consortium.Statement{Kind: consortium.KindReadiness, Slot: 5, Digest: proposal.ID}
	operation.Signature = members.Signers[0].Sign(draft1Statement)
	knownbug.ExpectFailure(t, func(t require.TestingT) {
		require.Error(t, proposal.CheckReadiness(members.Keyring, &operation))
	})
}
