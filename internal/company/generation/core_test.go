package generation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/config"
)

const founding = consortium.FoundingRestoreID

var (
	ownID, otherID = consortium.NewRestoreID(2, 1), consortium.NewRestoreID(2, 2)
	startTime      = time.UnixMilli(1000)
)

// newInput returns the input of a node in epoch 5, which has that epoch's signing key in a file with keyID.
func newInput(restore replica.Restore, memberID, keyID consortium.RestoreID) Input {
	member, key := consortiumtest.NewMember("carrier1")
	member.RestoreID = memberID
	keyring := &consortium.Keyring{Config: &consortium.Config{Epoch: 5, Members: []consortium.Member{member}}}
	return Input{
		Time: startTime, Progress: &replica.Progress{Company: member.Name, Keyring: keyring, Restore: restore},
		LoadKeys: func() []config.SigningKeyFile { return []config.SigningKeyFile{{Key: key, RestoreID: keyID}} },
	}
}

func loadNoKeys() []config.SigningKeyFile { return nil }

func addUnknownBatch(input Input) {
	key := input.Progress.Keyring.Config.Members[0].SigningKey
	input.Progress.UnknownBatches = []replica.UnknownBatch{{Number: 7, SigningKey: key}}
}

func TestCompanySignsAndServesOnlyFromAnEpochThatNamesItsRestore(t *testing.T) {
	unapproved, approved := replica.Restore{ID: ownID}, replica.Restore{ID: ownID, ApprovalEpoch: 3}
	for name, test := range map[string]struct {
		restore         replica.Restore
		memberID, keyID consortium.RestoreID
		state           State
		canSign         bool
	}{
		"never restored":               {replica.Restore{ID: founding}, 0, 0, StateApproved, true},
		"replaced by a restore":        {replica.Restore{ID: founding}, 0, otherID, StateSuperseded, false},
		"key from before the restore":  {unapproved, 0, 0, StateUnapproved, false},
		"key of another restore":       {unapproved, 0, otherID, StateUnapproved, false},
		"member names another restore": {unapproved, otherID, ownID, StateUnapproved, false},
		"key names the restore":        {unapproved, 0, ownID, StateUnapproved, true},
		"member names the restore":     {unapproved, ownID, 0, StateUnapproved, true},
		"epoch before the approval":    {replica.Restore{ID: ownID, ApprovalEpoch: 6}, 0, 0, StateUnapproved, false},
		"later key without an id":      {approved, 0, 0, StateApproved, true},
		"later key of another restore": {approved, 0, otherID, StateSuperseded, false},
		"later member names another":   {approved, otherID, 0, StateSuperseded, false},
	} {
		t.Run(name, func(t *testing.T) {
			input := newInput(test.restore, test.memberID, test.keyID)
			core := NewCore(input.Progress)
			record, err := core.Step(input)
			require.NoError(t, err)
			require.Equal(t, test.state, core.GetStatus().State)
			require.Equal(t, test.canSign, CanSign(input.Progress, input.Progress.Keyring.Config, input.LoadKeys()[0]))
			require.Equal(t, test.state == StateApproved, core.CanServe(input.Progress))
			require.Equal(t, test.state == StateApproved, core.GetStatus().DescribeStall() == "")
			require.Equal(t, test.canSign && test.state != StateApproved, record != nil)

			addUnknownBatch(input)
			_, err = core.Step(input)
			require.Equal(t, test.canSign || test.restore.ID == founding, err != nil, err)
		})
	}
}

func TestKeyThatArrivesDuringItsEpochLeadsToARepeatedApprovalRecord(t *testing.T) {
	input := newInput(replica.Restore{ID: ownID}, 0, ownID)
	core := NewCore(input.Progress)
	step := func(elapsed time.Duration, loadKeys func() []config.SigningKeyFile) []byte {
		record, err := core.Step(Input{Time: startTime.Add(elapsed), Progress: input.Progress, LoadKeys: loadKeys})
		require.NoError(t, err)
		return record
	}
	require.Nil(t, step(0, loadNoKeys))
	require.Nil(t, step(StepInterval, nil))
	require.Equal(t, replica.EncodeApprovalRecord(5), step(retryInterval, input.LoadKeys))
	require.Equal(t, replica.EncodeApprovalRecord(5), step(2*retryInterval, input.LoadKeys))
	input.Progress.Restore.ApprovalEpoch = 5
	require.Nil(t, step(2*retryInterval, loadNoKeys))
	require.Nil(t, step(time.Hour, nil))
	require.True(t, core.CanServe(input.Progress))
}

func TestBatchWithAnUnknownKeySupersedesAnApprovedRestore(t *testing.T) {
	input := newInput(replica.Restore{ID: ownID, ApprovalEpoch: 3}, 0, 0)
	input.LoadKeys = loadNoKeys
	core := NewCore(input.Progress)
	addUnknownBatch(input)
	_, err := core.Step(input)
	require.NoError(t, err)
	require.Contains(t, core.GetStatus().DescribeStall(), "is superseded")
	require.False(t, core.CanServe(input.Progress))
}

func TestRollbackSearchEndsByAnAgentsCheckAndNotByTheSharedTime(t *testing.T) {
	input := newInput(replica.Restore{ID: founding}, 0, 0)
	core := NewCore(input.Progress)
	getCheckedSlot := core.GetSlotReader()
	for slot, sharedTime := range []int64{999, 1000, 1001} {
		require.NotNil(t, core.GetSlotReader())
		input.Progress.Applied.Slot, input.Progress.SharedTime = uint64(slot), sharedTime
		_, err := core.Step(input)
		require.NoError(t, err)
		require.EqualValues(t, slot, getCheckedSlot())
	}
	require.NotNil(t, core.GetSlotReader(), "the node's clock may be slow")
	core.CompleteSearch()
	require.Nil(t, core.GetSlotReader())
}

func TestSlotWithALostBatchIsNeverChecked(t *testing.T) {
	input := newInput(replica.Restore{ID: founding}, 0, 0)
	core := NewCore(input.Progress)
	input.Progress.Applied.Slot, input.LostBatchNumber = 4, 8
	_, err := core.Step(input)
	require.Equal(t, RollbackError{"another company", "carrier1", 8}, err)
	input.LostBatchNumber = 0
	addUnknownBatch(input)
	_, err = core.Step(input)
	require.Equal(t, RollbackError{"the shared chain", "carrier1", 7}, err)
	require.Zero(t, core.GetSlotReader()())
}

func TestRestoreIsSupersededFromMoreThanFRefusalsUntilAQuorumIsConnected(t *testing.T) {
	input := newInput(replica.Restore{ID: ownID, ApprovalEpoch: 5}, 0, ownID)
	current := input.Progress.Keyring.Config
	current.FaultCount, current.Members = 1, append(current.Members, make([]consortium.Member, 3)...)
	leader, follower := NewCore(input.Progress), NewCore(input.Progress)
	requireState := func(links LinkCounts, expected State) {
		t.Helper()
		if leader.CheckLinks(input.Time, input.Progress, links) {
			follower.SetMinimumEpoch(leader.GetMinimumEpoch())
		}
		require.False(t, follower.CheckLinks(input.Time, input.Progress, LinkCounts{}))
		for _, core := range []*Core{leader, follower} {
			record, err := core.Step(input)
			require.NoError(t, err)
			require.Nil(t, record)
			require.Equal(t, expected, core.GetStatus().State)
			require.Equal(t, expected == StateApproved, core.CanServe(input.Progress))
		}
	}
	requireState(LinkCounts{RefusalCount: 1}, StateApproved)
	requireState(LinkCounts{RefusalCount: 2}, StateSuperseded)
	leader, follower = follower, leader
	requireState(LinkCounts{ConnectionCount: 1}, StateSuperseded)
	requireState(LinkCounts{ConnectionCount: 2, RefusalCount: 1}, StateApproved)
	requireState(LinkCounts{RefusalCount: 3}, StateSuperseded)
	current.Epoch++
	requireState(LinkCounts{}, StateApproved)
}
