package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/network/identity"
)

func TestCompanyIsNotReadyForRulesThatAConnectedNodeLacks(t *testing.T) {
	members := make([]companylog.MemberStatus, 2)
	members[0].Name, members[1].Name = "disconnected", "outdated"
	getVersions := func(node string) identity.Versions {
		return map[string]identity.Versions{"outdated": {"rules": {Min: 1, Max: 2}}}[node]
	}
	require.NoError(t, checkRuleSupport(members, getVersions, 2))
	require.ErrorContains(t, checkRuleSupport(members, getVersions, 3), "node outdated")
}
