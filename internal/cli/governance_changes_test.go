package cli

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
)

func TestOneMemberCannotHaveAnEarlyTimeApproved(t *testing.T) {
	now := time.Now().UnixMilli()
	isApproved := func(age time.Duration, approvers ...string) bool {
		change, err := json.Marshal(governance.Change{SharedTime: now - age.Milliseconds()})
		require.NoError(t, err)
		message := &nerovav1.Configuration{Proposals: []*nerovav1.Proposal{{Change: change, Approvers: approvers}}}
		return selectCorrectedTime(changeRequest{current: &consortium.Config{FaultCount: 1}, message: message}, now) != now
	}
	require.True(t, isApproved(time.Minute, "carrier1"))
	require.False(t, isApproved(23*time.Hour, "carrier1"))
	require.True(t, isApproved(23*time.Hour, "carrier1", "port1"))
	require.False(t, isApproved(25*time.Hour, "carrier1", "port1"))
}
