package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/revocation"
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

func TestRestoreIsDatedOnlyByTheSharedTimeOfOtherVoters(t *testing.T) {
	slowTime, sharedTime, expiryTime := time.Unix(100, 0).UTC(), time.Unix(200, 0).UTC(), time.Unix(900, 0).UTC()
	list := revocation.List{Generation: 2, RestoreTime: expiryTime}
	config := &consortium.Config{Epoch: 1, Members: []consortium.Member{{Name: "carrier1"}, {Name: "port1"}}}
	progress := &replica.Progress{
		Company: "carrier1", Keyring: &consortium.Keyring{Config: config}, SharedTime: sharedTime.UnixMilli(),
	}
	id := consortium.NewRestoreID(2, 7)
	for restore, expected := range map[replica.Restore]time.Time{
		{ID: consortium.FoundingRestoreID}: expiryTime, // The node has yet to copy the ledger.
		{ID: id}:                           expiryTime,
		{ID: id, ApprovalEpoch: 1}:         sharedTime,
	} {
		progress.Restore = restore
		require.Equal(t, expected, lowerRestoreTime(list, progress, slowTime).RestoreTime, restore)
	}
	progress.Restore = replica.Restore{ID: id, ApprovalEpoch: 1}
	dated := lowerRestoreTime(list, progress, slowTime)
	require.Equal(t, sharedTime, lowerRestoreTime(dated, progress, sharedTime.Add(time.Minute)).RestoreTime)
	require.Equal(t, sharedTime, list.Merge(dated).Merge(list).RestoreTime)
	config.Members = config.Members[:1]
	require.Equal(t, expiryTime, lowerRestoreTime(list, progress, slowTime).RestoreTime)
}
