package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/companylog"
)

func TestAddingANameAgainDoesNotRestoreItsOldCertificate(t *testing.T) {
	oldTime, removalTime, newTime := time.Unix(100, 0), time.Unix(200, 0), time.Unix(300, 0)
	status := companylog.Status{RemovalTimes: map[string]time.Time{"node3": removalTime}}
	require.NoError(t, checkRemoval(status, "node4", oldTime, true))
	require.NoError(t, checkRemoval(status, "node3", newTime, false))
	require.ErrorContains(t, checkRemoval(status, "node3", newTime, true), "has not been added again")

	status.Members = []companylog.MemberStatus{{Member: companylog.Member{Name: "node3"}}}
	for _, isStream := range []bool{false, true} {
		require.NoError(t, checkRemoval(status, "node3", newTime, isStream))
		require.ErrorContains(t, checkRemoval(status, "node3", oldTime, isStream), "revoked its certificate")
	}
}

func TestRestoreRevokesTheOlderCertificatesOfNonMembers(t *testing.T) {
	oldTime, restoreTime, newTime := time.Unix(100, 0), time.Unix(200, 0), time.Unix(300, 0)
	members := []companylog.MemberStatus{{Member: companylog.Member{Name: "node1"}}}
	status := companylog.Status{Generation: 2, Members: members, Leader: "node1"}
	for _, isStream := range []bool{false, true} {
		require.NoError(t, checkRestoreRemoval(status, restoreTime, "node1", oldTime, isStream))
		require.NoError(t, checkRestoreRemoval(status, restoreTime, "node4", newTime, isStream))
		require.Error(t, checkRestoreRemoval(status, restoreTime, "node4", oldTime, isStream))
		require.Equal(t, isStream, checkRestoreRemoval(status, time.Time{}, "node4", newTime, isStream) != nil)
	}
}

func TestRestoredNodeWithAStaleMembershipAcceptsMessagesOfAddedNodes(t *testing.T) {
	oldTime, restoreTime := time.Unix(100, 0), time.Unix(200, 0)
	members := []companylog.MemberStatus{{Member: companylog.Member{Name: "node1"}}}
	for _, leader := range []string{"", "node4", "node5"} {
		status := companylog.Status{Generation: 2, Members: members, Leader: leader}
		require.NoError(t, checkRestoreRemoval(status, restoreTime, "node4", oldTime, false))
		require.Error(t, checkRestoreRemoval(status, restoreTime, "node4", oldTime, true))
	}
}
