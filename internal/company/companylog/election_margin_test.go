package companylog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

// voterModel is a voter after a power loss. Frame i holds entry i.
type voterModel struct {
	// heldCount entries are intact. uncertainCount, if higher, is the last entry that a valid header names.
	heldCount, uncertainCount int
	isElector                 bool
}

type quorumRule func(local.Membership, func(local.ReplicaID) diskEvidence) bool

// visitCompanies visits each multiset of voterCount voters.
func visitCompanies(voterCount, frameCount int, visit func([]voterModel)) {
	var models []voterModel
	for heldCount := range frameCount + 1 {
		for uncertainCount := heldCount; uncertainCount <= frameCount; uncertainCount++ {
			models = append(models, voterModel{heldCount, uncertainCount, false}, voterModel{heldCount, uncertainCount, true})
		}
	}
	var addVoter func(voters, remaining []voterModel)
	addVoter = func(voters, remaining []voterModel) {
		if len(voters) == voterCount {
			visit(voters)
			return
		}
		for i, model := range remaining {
			addVoter(append(voters, model), remaining[i:])
		}
	}
	addVoter(make([]voterModel, 0, voterCount), models)
}

// countLosingElections counts the companies in which rule elects a candidate without an entry that a quorum can have
// acknowledged and that some voter holds. The candidate has the electors' longest log: Raft elects no other, and
// under Paxos a candidate with a shorter one recovers that log and needs at least as many electors.
func countLosingElections(membership local.Membership, frameCount int, rule quorumRule) (lossCount int) {
	visitCompanies(len(membership.ListReplicas()), frameCount, func(voters []voterModel) {
		var candidateCount, heldCount int
		for _, voter := range voters {
			if heldCount = max(heldCount, voter.heldCount); voter.isElector {
				candidateCount = max(candidateCount, voter.heldCount)
			}
		}
		if heldCount == candidateCount {
			return
		}
		visitPlacements(membership, voters, 0, func() {
			if canBeCommitted(membership, voters, candidateCount+1) &&
				rule(membership, func(id local.ReplicaID) diskEvidence { return voters[id-1].getEvidence(candidateCount) }) {
				lossCount++
			}
		})
	})
	return lossCount
}

// visitPlacements permutes voters from index start on, unless all voters of membership are interchangeable.
func visitPlacements(membership local.Membership, voters []voterModel, start int, visit func()) {
	if !membership.IsJoint() || start == len(voters) {
		visit()
		return
	}
	for i := start; i < len(voters); i++ {
		if !slices.Contains(voters[start:i], voters[i]) {
			voters[start], voters[i] = voters[i], voters[start]
			visitPlacements(membership, voters, start+1, visit)
			voters[start], voters[i] = voters[i], voters[start]
		}
	}
}

// canBeCommitted reports whether a quorum can have acknowledged entry, if any one voter has an old disk.
func canBeCommitted(membership local.Membership, voters []voterModel, entry int) bool {
	for oldDisk := range voters {
		if membership.HasQuorum(func(id local.ReplicaID) bool {
			return int(id-1) == oldDisk || voters[id-1].uncertainCount >= entry
		}) {
			return true
		}
	}
	return false
}

func (v voterModel) getEvidence(candidateCount int) diskEvidence {
	switch {
	case !v.isElector:
		return evidenceNone
	case v.uncertainCount > candidateCount:
		return evidenceUncertain
	}
	return evidenceUnverified
}

func listReplicaIDs(first, last local.ReplicaID) (ids []local.ReplicaID) {
	for id := first; id <= last; id++ {
		ids = append(ids, id)
	}
	return ids
}

func TestEnumeratedElectionsLoseNoEntry(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		voters, outgoingVoters []local.ReplicaID
		frameCount             int
	}{
		{listReplicaIDs(1, 3), nil, 4},
		{listReplicaIDs(1, 4), nil, 4},
		{listReplicaIDs(1, 5), nil, 4},
		{listReplicaIDs(1, 6), nil, 4},
		{listReplicaIDs(1, 7), nil, 4},
		{listReplicaIDs(1, 4), listReplicaIDs(1, 3), 4},
		{listReplicaIDs(1, 6), listReplicaIDs(1, 5), 2},
		{listReplicaIDs(2, 6), listReplicaIDs(1, 5), 2},
		{listReplicaIDs(1, 6), listReplicaIDs(1, 7), 1},
	} {
		t.Run(fmt.Sprint(test.voters, test.outgoingVoters), func(t *testing.T) {
			t.Parallel()
			membership := local.Membership{Voters: test.voters, OutgoingVoters: test.outgoingVoters}
			require.Zero(t, countLosingElections(membership, test.frameCount, hasSufficientEvidence))
		})
	}
}

func TestEnumerationFindsLossesWithSmallerMargins(t *testing.T) {
	t.Parallel()
	for name, getMargin := range map[string]func(uncertainCount int) int{
		"1":         func(int) int { return 1 },
		"max(1, u)": func(uncertainCount int) int { return max(1, uncertainCount) },
	} {
		rule := func(membership local.Membership, getEvidence func(local.ReplicaID) diskEvidence) bool {
			uncertain := slices.DeleteFunc(slices.Clone(membership.Voters), func(id local.ReplicaID) bool {
				return getEvidence(id) != evidenceUncertain
			})
			return membership.HasQuorumWithMargin(getMargin(len(uncertain)), func(id local.ReplicaID) bool {
				return getEvidence(id) != evidenceNone
			})
		}
		require.Positive(t, countLosingElections(local.Membership{Voters: listReplicaIDs(1, 5)}, 2, rule), name)
	}
}
