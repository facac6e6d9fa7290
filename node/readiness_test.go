package node

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestObjectionsTakeTheTimeOfOneStream(t *testing.T) {
	const streamTime = 3 * time.Second
	virtualtime.RunTest(t, func(t *testing.T) {
		for _, objectingService := range []string{"", readinessLeaderService, readinessObjectionService} {
			startTime := time.Now()
			err := collectObjections(governance.ProposalID{}, func(service string, _ []byte) error {
				if time.Sleep(streamTime); service == objectingService {
					return errors.New("objection")
				}
				return nil
			})
			require.Equal(t, objectingService != "", err != nil)
			require.Equal(t, streamTime, time.Since(startTime))
		}
	})
}

func TestCompanyIsNotReadyForRulesThatAConnectedNodeLacks(t *testing.T) {
	members := make([]companylog.MemberStatus, 2)
	members[0].Name, members[1].Name = "disconnected", "outdated"
	getVersions := func(node string) identity.Versions {
		return map[string]identity.Versions{"outdated": {"rules": {Min: 1, Max: 2}}}[node]
	}
	require.NoError(t, checkRuleSupport(members, getVersions, 2))
	require.ErrorContains(t, checkRuleSupport(members, getVersions, 3), "node outdated")
}
