package custodyquery

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/contracttest"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/ledger"
)

const lessor = "lessor1"

// rowChanges is a ledger whose participant lessor is changed by proposals that the others approve by their IDs.
type rowChanges struct {
	*contracttest.Ledger
	t         *testing.T
	cache     SummaryCache
	readCount int
}

// addEntries appends count rejected entries, and returns the index of the last.
func (r *rowChanges) addEntries(count int) (index uint64) {
	for range count {
		index, _ = r.Execute("company0", custody.Name, []byte{0})
	}
	return index
}

func (r *rowChanges) commit(sender string, operation governance.Operation) governance.Output {
	r.Time += 1000
	payload, err := operation.Encode()
	require.NoError(r.t, err)
	_, outcome := r.Execute(sender, governance.Name, payload)
	require.Empty(r.t, outcome.Code, outcome.Reason)
	output, err := governance.DecodeOutput(outcome.Output)
	require.NoError(r.t, err)
	return output
}

// enact leaves gapCount entries after the proposal. It returns the index of an entry after the enactment.
func (r *rowChanges) enact(change governance.Change, gapCount int) uint64 {
	change.RowVersions = change.GetRowVersions(r.Config)
	output := r.commit("company0", governance.Operation{Kind: governance.KindPropose, Change: change})
	r.addEntries(gapCount)
	for _, approver := range []string{"company1", "company2"} {
		output = r.commit(approver, governance.Operation{Kind: governance.KindApprove, ID: output.ID})
	}
	for index := 0; output.IsAwaitingReadiness; index++ {
		proposal, _, err := governance.GetProposal(r.GetReader(governance.Name), 0, output.ID)
		require.NoError(r.t, err)
		voter := r.Config.Members[index].Name
		output = r.commit(voter, proposal.SignReadiness(voter, r.Consortium.Signers[index]))
	}
	return r.addEntries(1000)
}

func (r *rowChanges) setPrefix(prefix string, gapCount int) uint64 {
	return r.enact(governance.Change{Update: []governance.Update{{Name: lessor, Prefixes: &[]string{prefix}}}}, gapCount)
}

func (r *rowChanges) describeLoss(prefix string, startIndex uint64) string {
	var source Source
	source.Clock.Config = r.Config
	source.ReadEntry = func(index uint64) (ledger.Entry, error) {
		r.readCount++
		return r.GetEntryFunc(contract.Shared)(index)
	}
	hasLost, isKnown, err := source.hasLostPrefixAsParticipant(lessor, prefix+"0000014", startIndex, &r.cache)
	require.NoError(r.t, err)
	switch {
	case !isKnown:
		return "unknown"
	case hasLost:
		return "lost"
	}
	return "kept"
}

func TestEveryEarlierVersionOfARowShowsItsLostPrefixes(t *testing.T) {
	for _, ruleVersion := range []int{consortium.RuleVersion5, consortium.RuleVersion6} {
		t.Run(fmt.Sprint("version", ruleVersion), func(t *testing.T) {
			r := &rowChanges{t: t}
			r.Ledger = contracttest.NewWithVersion(t, ruleVersion, custody.Contract{}, governance.Contract{})
			beforeAdmission := r.addEntries(1000)
			member, _ := consortiumtest.NewMember(lessor)
			member.Prefixes = []string{"AAAU"}
			r.enact(governance.Change{AddParticipants: []consortium.Member{member}}, 10)
			afterFirstLoss := r.setPrefix("BBBU", 10)
			r.setPrefix("CCCU", 10)
			r.enact(governance.Change{Update: []governance.Update{{Name: lessor, Quota: new(5)}}}, 10)
			for range 2 {
				require.Equal(t, "kept", r.describeLoss("AAAU", afterFirstLoss))
				require.Equal(t, "lost", r.describeLoss("BBBU", afterFirstLoss))
				require.Equal(t, "lost", r.describeLoss("AAAU", beforeAdmission))
				require.Equal(t, "kept", r.describeLoss("ZZZU", beforeAdmission))
			}
			require.Equal(t, map[int]int{5: 4*13 + 2*3, 6: 4}[ruleVersion], r.readCount)

			r.setPrefix("DDDU", maxRowHistoryReadCount)
			require.Equal(t, "lost", r.describeLoss("CCCU", beforeAdmission))
			require.Equal(t, map[int]string{5: "unknown", 6: "lost"}[ruleVersion], r.describeLoss("AAAU", beforeAdmission))
			require.Equal(t, map[int]string{5: "unknown", 6: "kept"}[ruleVersion], r.describeLoss("ZZZU", beforeAdmission))
		})
	}
}

func TestPrefixThatOneCompanyHasKeptExcludesEveryOtherOwner(t *testing.T) {
	getConfig := func(epoch uint64) (*consortium.Config, error) {
		voter := consortium.Member{Name: "carrier1", Prefixes: []string{"AAAU", "BBBU"}}
		if epoch == 1 {
			voter.Prefixes = voter.Prefixes[:1]
		}
		return &consortium.Config{Epoch: epoch, Members: []consortium.Member{voter}}, nil
	}
	current, _ := getConfig(2)
	current.Participants = current.Participants.Update([]consortium.Participant{{
		Member: consortium.Member{ID: 2, Name: lessor, Prefixes: []string{"CCCU"}},
		Status: consortium.ParticipantActive, Version: 50,
	}})
	var prefixes epochPrefixes
	listReserved := func(firstEpoch, startIndex uint64) (reserved []string) {
		for _, prefix := range []string{"AAAU", "BBBU", "CCCU", "DDDU"} {
			isReserved, err := prefixes.isReservedSince(getConfig, current, prefix+"0000014", firstEpoch, startIndex)
			if require.NoError(t, err); isReserved {
				reserved = append(reserved, prefix)
			}
		}
		return reserved
	}
	require.Equal(t, []string{"AAAU"}, listReserved(0, 10))
	require.Equal(t, []string{"AAAU", "BBBU", "CCCU"}, listReserved(2, 60))
}
