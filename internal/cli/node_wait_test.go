package cli

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/platform/release"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestWaitForAnAddedNodeEndsOnlyIfItIsSilent(t *testing.T) {
	for _, test := range []struct{ leaderRole, addedRole, expectedError string }{
		{"leader", "learner", ""},
		{"leader", "down", "does not answer the leader"},
		{"", "", "has no leader"},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			recoveryTime := time.Now().Add(3 * silentNodeTimeout)
			fetchStatus := func(context.Context) (*companyStatus, error) {
				members := []*nerovav1.MemberStatus{{Name: "a", Role: test.leaderRole}, {Name: "b", Role: test.addedRole}}
				if time.Now().After(recoveryTime) {
					members[0].Role, members[1].Role, members[1].Voter = "leader", "follower", true
				}
				return &companyStatus{best: nodeAnswer{status: &nerovav1.NodeStatus{Node: "a", Leader: "a", Members: members}}}, nil
			}
			if _, err := waitUntilServing(t.Context(), fetchStatus, "b", false); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

func TestRemovalIsSentOnlyToNodesThatCheckTheLedgers(t *testing.T) {
	var targets []nodeAnswer
	for _, version := range []string{"", "v0.4.0+1d0c150", release.GetVersion(), "v0.10.0"} {
		targets = append(targets,
			nodeAnswer{node: client.Node{Name: version}, status: &nerovav1.NodeStatus{Release: version}})
	}
	require.Equal(t, targets[2:], selectCheckingTargets(targets, "v0.10.0", 4))
	require.Empty(t, selectCheckingTargets(targets[:3], release.GetVersion(), 3))
	require.Equal(t, targets[2:3], selectCheckingTargets(targets[:3], release.GetVersion(), 4), "a member is down")
}
