package governance

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/contracttest"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// participantLedger is a ledger under rule version 4.
type participantLedger struct {
	*contracttest.Ledger
	t *testing.T
}

func newParticipantLedger(t *testing.T, names ...string) participantLedger {
	contracts := []contract.Contract{Contract{}, commitment.Contract{}}
	chain := participantLedger{contracttest.NewWithVersion(t, consortium.RuleVersion4, contracts...), t}
	if len(names) > 0 {
		chain.enactChange(Change{AddParticipants: newMembers(names...)})
	}
	return chain
}

func newMembers(names ...string) (members []consortium.Member) {
	for _, name := range names {
		member, _ := consortiumtest.NewMember(name)
		members = append(members, member)
	}
	return members
}

// newProposal returns the proposal of change for the current rows.
func (l participantLedger) newProposal(change Change) Operation {
	l.Time += 1000 // The rate limit.
	change.RowVersions = change.GetRowVersions(l.Config)
	return Operation{Kind: KindPropose, Epoch: l.Config.Epoch, Change: change}
}

// enactChange lets a quorum approve change, and every voter of the next epoch confirm it.
func (l participantLedger) enactChange(change Change) {
	l.t.Helper()
	propose := l.newProposal(change)
	for _, voter := range l.Config.Members[:l.Config.GetQuorum()] {
		execute(l.t, l.Ledger, voter.Name, "", propose)
	}
	proposals, err := ListProposals(l.GetScanFunc(Name), l.Config.Epoch)
	require.NoError(l.t, err)
	for _, proposal := range proposals {
		for _, name := range proposal.ListUnreadyMembers(l.Config) {
			_, key := consortiumtest.NewMember(name)
			statement := proposal.SignReadiness(name, consortium.NewSigner(l.Consortium.ID, key))
			if proposal.ApprovalIndex == 0 || execute(l.t, l.Ledger, "company0", "", statement).IsEnacted() {
				break
			}
		}
	}
}

// hasOpenedSnapshot describes the last slot.
func (l participantLedger) hasOpenedSnapshot() bool {
	return len(l.Points) > 0 && l.Points[len(l.Points)-1].Kind == commitment.KindSnapshot
}

// certifySnapshot lets a quorum claim the snapshot of the last slot.
func (l participantLedger) certifySnapshot() {
	claim := commitment.Claim{Point: l.Points[len(l.Points)-1]}
	for _, voter := range l.Config.Members[:l.Config.GetQuorum()] {
		_, outcome := l.Execute(voter.Name, commitment.Name, claim.Encode())
		require.Empty(l.t, outcome.Code)
	}
}

func (l participantLedger) requireInvalid(change Change, expectedReason string) {
	l.t.Helper()
	payload, err := l.newProposal(change).Encode()
	require.NoError(l.t, err)
	_, outcome := l.Execute("company0", Name, payload)
	require.Equal(l.t, CodeInvalidChange, outcome.Code)
	require.Contains(l.t, outcome.Reason, expectedReason)
}

func TestAdmissionsOfParticipantsKeepTheEpoch(t *testing.T) {
	chain := newParticipantLedger(t)
	execute(t, chain.Ledger, "company3", "", chain.newProposal(Change{FaultCount: new(0)}))
	var names []string
	for index := range 1000 {
		names = append(names, fmt.Sprintf("forwarder%d", index))
	}
	admissions := NewAdmissions(chain.Config, newMembers(names...))
	chain.RunInOneSlot(func() {
		for _, origin := range []string{"company0", "company1", "company2"} {
			for _, change := range admissions {
				output := execute(t, chain.Ledger, origin, "", Operation{Kind: KindPropose, Change: change})
				require.Equal(t, origin == "company2", output.IsEnacted() && output.KeepsEpoch)
			}
		}
	})
	require.Zero(t, chain.Config.Epoch)
	require.Equal(t, 3, chain.Config.GetQuorum())
	for index, name := range names {
		require.True(t, chain.Config.IsActiveMember(name) && !chain.Config.IsVoter(name))
		require.EqualValues(t, 5+index, chain.Config.GetMemberID(name))
		require.Equal(t, name, chain.Config.GetMemberName(consortium.MemberID(5+index)))
	}
	proposals, err := ListProposals(chain.GetScanFunc(Name), 0)
	require.NoError(t, err)
	require.Len(t, proposals, 1)
}

func TestVotersAndParticipantsShareOneRegistry(t *testing.T) {
	chain := newParticipantLedger(t, "forwarder", "trucker")
	chain.enactChange(Change{Update: []Update{{Name: "forwarder", Prefixes: &[]string{"FWD"}}}})
	chain.enactChange(Change{Remove: []string{"trucker"}})
	chain.enactChange(Change{Add: newMembers("company4")})
	require.EqualValues(t, 7, chain.Config.GetMember("company4").ID)

	forwarderKey := chain.Config.GetParticipant("forwarder").SigningKey
	chain.requireInvalid(Change{Add: newMembers("forwarder")}, "is a member already")
	chain.requireInvalid(Change{AddParticipants: newMembers("company1")}, "is a member already")
	chain.requireInvalid(Change{AddParticipants: newMembers("depot", "depot")}, "appears twice")
	chain.requireInvalid(Change{Add: newMembers("trucker")}, "state with id 6")
	chain.requireInvalid(Change{AddParticipants: newMembers("trucker")}, "state with id 6")
	chain.requireInvalid(Change{Update: []Update{{Name: "company1", Prefixes: &[]string{"FWDU"}}}}, "overlaps")
	chain.requireInvalid(Change{Update: []Update{{Name: "company1", SigningKey: forwarderKey}}}, "is also a key of")
	chain.requireInvalid(Change{Update: []Update{{Name: "forwarder", SigningKey: []byte{1}}}}, "not an Ed25519")
	chain.requireInvalid(Change{Update: []Update{{Name: "trucker", Quota: new(1)}}}, "is not a member")
	chain.requireInvalid(Change{AddNonVoting: newMembers("depot")}, "participants replace non-voting members")

	chain.enactChange(Change{Update: []Update{{Name: "forwarder", SigningKey: newMembers("rotated")[0].SigningKey}}})
	chain.requireInvalid(Change{Update: []Update{{Name: "forwarder", SigningKey: forwarderKey}}}, "was replaced")
	chain.requireInvalid(Change{Update: []Update{{Name: "company1", SigningKey: forwarderKey}}}, "was replaced")
}

func TestSupersededProposalCannotBeCompleted(t *testing.T) {
	chain := newParticipantLedger(t, "forwarder")
	superseded := chain.newProposal(Change{Update: []Update{{Name: "forwarder", Quota: new(9999)}}})
	execute(t, chain.Ledger, "company0", "", superseded)
	id := execute(t, chain.Ledger, "company1", "", superseded).ID
	chain.RunInOneSlot(func() {
		chain.enactChange(Change{Update: []Update{{Name: "forwarder", Quota: new(5)}}})
		execute(t, chain.Ledger, "company3", CodeInvalidChange, superseded)
	})
	execute(t, chain.Ledger, "company3", CodeInvalidChange, Operation{Kind: KindApprove, ID: id})
	require.Equal(t, 5, chain.Config.GetQuota(chain.Config.GetActiveMember("forwarder")))
	execute(t, chain.Ledger, "company0", "", Operation{Kind: KindWithdraw, ID: id})
	execute(t, chain.Ledger, "company1", "", Operation{Kind: KindWithdraw, ID: id})
	require.False(t, HasOpenProposals(chain.GetReader(Name), chain.Config))
}

func TestParticipantsCannotGovern(t *testing.T) {
	names := []string{"forwarder", "trucker", "depot"}
	chain := newParticipantLedger(t, names...)
	for _, name := range names {
		execute(t, chain.Ledger, name, contract.CodeNotVoter, chain.newProposal(Change{Remove: names[:1]}))
	}
	require.Len(t, chain.Config.ListParticipants(), 3)
}

func TestParticipantKeepsItsIDThroughEveryChange(t *testing.T) {
	chain, names := newParticipantLedger(t, "forwarder", "trucker"), []string{"forwarder"}
	returning := newMembers("forwarder")
	returning[0].ID = 5
	for index, step := range []struct {
		change            Change
		isActive, isVoter bool
	}{
		{Change{Promote: names}, true, true},
		{Change{Demote: names}, true, false},
		{Change{Remove: names}, false, false},
		{Change{AddParticipants: returning}, true, false},
		{Change{Remove: names}, false, false},
		{Change{Add: returning}, true, true},
		{Change{Remove: names}, false, false},
		{Change{AddParticipants: returning}, true, false},
		{Change{Promote: names}, true, true},
	} {
		chain.enactChange(step.change)
		config := chain.Config
		require.NoError(t, config.Validate())
		require.Equal(t, step.isActive, config.IsActiveMember("forwarder"), "step %d", index)
		require.Equal(t, step.isVoter, config.IsVoter("forwarder"), "step %d", index)
		require.EqualValues(t, 5, config.GetMemberID("forwarder"))
		require.EqualValues(t, 7, config.GetNextMemberID())
	}
}

func TestUpgradeMakesNonVotingMembersParticipants(t *testing.T) {
	chain := participantLedger{contracttest.NewWithVersion(t, consortium.RuleVersion3, Contract{}), t}
	chain.enactChange(Change{AddNonVoting: newMembers("observer")})
	admission := chain.newProposal(Change{AddParticipants: newMembers("forwarder")})
	execute(t, chain.Ledger, "company0", contract.CodeMalformed, admission)
	chain.enactChange(Change{RuleVersion: consortium.RuleVersion4})
	require.Empty(t, chain.Config.NonVotingMembers)
	require.EqualValues(t, 5, chain.Config.GetParticipant("observer").ID)
}

func TestAdmissionSchedulesASnapshotAtMostEveryTenMinutes(t *testing.T) {
	chain := newParticipantLedger(t)
	admitsWithSnapshot := func(name string) bool {
		chain.enactChange(Change{AddParticipants: newMembers(name)})
		return chain.hasOpenedSnapshot()
	}
	require.True(t, admitsWithSnapshot("forwarder"))
	chain.certifySnapshot()
	require.False(t, admitsWithSnapshot("trucker"))
	chain.Time += commitment.JoinSnapshotInterval.Milliseconds()
	require.True(t, admitsWithSnapshot("depot"))
}

func TestUncertifiedSnapshotIsRepeatedAndEachEpochHasOne(t *testing.T) {
	chain := newParticipantLedger(t, "forwarder")
	for quota, isRepeated := range []bool{true, false} {
		chain.Time += commitment.JoinSnapshotInterval.Milliseconds()
		change := Change{Update: []Update{{Name: "forwarder", Quota: new(quota + 1)}}}
		execute(t, chain.Ledger, "company0", "", chain.newProposal(change))
		if require.Equal(t, isRepeated, chain.hasOpenedSnapshot()); isRepeated {
			chain.certifySnapshot()
		}
	}
	chain.enactChange(Change{Update: []Update{{Name: "company0", Quota: new(5)}}})
	require.True(t, chain.hasOpenedSnapshot())
}

func TestNewVoterIsAParticipantUntilItIsReady(t *testing.T) {
	chain := newParticipantLedger(t)
	propose := chain.newProposal(Change{Add: newMembers("company4"), Remove: []string{"company3"}})
	for index, voter := range chain.Config.Members[:3] {
		require.Equal(t, index == 2, execute(t, chain.Ledger, voter.Name, "", propose).KeepsEpoch)
	}
	require.Empty(t, chain.Config.NonVotingMembers)
	proposals, err := ListProposals(chain.GetScanFunc(Name), 0)
	require.NoError(t, err)
	require.Len(t, proposals, 1)
	for _, name := range []string{"company0", "company1", "company2", "company4"} {
		require.NotNil(t, chain.Config.GetParticipant("company4"))
		_, key := consortiumtest.NewMember(name)
		statement := proposals[0].SignReadiness(name, consortium.NewSigner(chain.Consortium.ID, key))
		execute(t, chain.Ledger, "company0", "", statement)
	}
	require.EqualValues(t, 1, chain.Config.Epoch)
	require.True(t, chain.Config.IsVoter("company4") && !chain.Config.IsVoter("company3"))
}

func TestNewEncryptionKeyOfAParticipantAwaitsTheEndOfLeases(t *testing.T) {
	chain := newParticipantLedger(t, "forwarder")
	newKey := newMembers("rotated")[0].EncryptionKey
	propose := chain.newProposal(Change{Update: []Update{{Name: "forwarder", EncryptionKey: newKey}}})
	require.ErrorContains(t, propose.Change.CheckEndorsements(chain.Config), "no current key of forwarder")
	require.True(t, propose.Change.ChangesReaders(chain.Config))
	for _, voter := range chain.Config.Members {
		require.False(t, execute(t, chain.Ledger, voter.Name, "", propose).IsEnacted())
	}
	proposals, err := ListProposals(chain.GetScanFunc(Name), 0)
	require.NoError(t, err)
	for index, voter := range chain.Config.Members[:3] {
		execute(t, chain.Ledger, voter.Name, "", proposals[0].SignReadiness(voter.Name, chain.Consortium.Signers[index]))
	}
	require.Zero(t, chain.Config.Epoch)
	require.Equal(t, newKey, chain.Config.GetParticipant("forwarder").EncryptionKey)
	require.False(t, propose.Change.ChangesReaders(chain.Config), "a superseded proposal ends no lease")
}

func TestVoterCanBeAddedToAFullParticipantTable(t *testing.T) {
	admitVoter := func(ruleVersion int) error {
		genesis := contracttest.NewWithVersion(t, ruleVersion, Contract{}).Config
		current := consortiumtest.FillParticipantTable(genesis, 0)
		require.NoError(t, current.Validate())
		admission, _, _ := splitAdmission(current, Change{Add: newMembers("newcomer")})
		next, err := admission.BuildConfig(current)
		require.NoError(t, err)
		return next.Validate()
	}
	require.NoError(t, admitVoter(consortium.RuleVersion5))
	err := admitVoter(consortium.RuleVersion4)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

func TestFullParticipantTableAdmitsOnlyVoters(t *testing.T) {
	contracts := []contract.Contract{Contract{}, commitment.Contract{}}
	chain := participantLedger{contracttest.NewWithVersion(t, consortium.RuleVersion5, contracts...), t}
	limit := chain.Config.GetMaxParticipantTableBytes()
	for index := 0; chain.Config.Participants.GetEncodedBytes() < limit-1000; index++ {
		members := newMembers(fmt.Sprint("participant", index))
		freeBytes := limit - chain.Config.Participants.GetEncodedBytes()
		members[0].CACertificates += strings.Repeat(" ", min(max(freeBytes-2000, 0), 15_000))
		chain.enactChange(Change{AddParticipants: members})
	}
	participant := chain.newProposal(Change{AddParticipants: newMembers("newcomer")})
	execute(t, chain.Ledger, "company0", CodeInvalidChange, participant)
	chain.enactChange(Change{Add: newMembers("newcomer")})
	require.True(t, chain.Config.IsVoter("newcomer"))
}
