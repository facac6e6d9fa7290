package cli

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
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
