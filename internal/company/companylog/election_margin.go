package companylog

import "github.com/nerova-freight/ledger/consensus/local"

// diskEvidence is what a node's response proves about the entries that it has acknowledged.
type diskEvidence uint8

const (
	// evidenceNone is that of a node that has not responded.
	evidenceNone diskEvidence = iota
	// evidenceUncertain is that of a log with an uncertain tail whose entries the candidate lacks.
	evidenceUncertain
	// evidenceUnverified is that of a log that shows no loss, but may be on an old disk.
	evidenceUnverified
	evidenceVerified
)

// hasSufficientEvidence reports whether the responses include, for each committed entry that some voter still holds,
// one such voter. That holds with a majority of verified disks. It also holds if at most one voter has lost an entry
// without an uncertain tail, and each voter set has responded completely, or with a majority plus one besides the
// voters with evidenceUncertain. TestEnumeratedElectionsLoseNoEntry checks every case.
func hasSufficientEvidence(membership local.Membership, getEvidence func(local.ReplicaID) diskEvidence) bool {
	hasEvidence := func(minimum diskEvidence) func(local.ReplicaID) bool {
		return func(id local.ReplicaID) bool { return getEvidence(id) >= minimum }
	}
	hasMargin := func(voters []local.ReplicaID) bool {
		voterSet := local.Membership{Voters: voters}
		return voterSet.HasQuorumWithMargin(1, hasEvidence(evidenceUnverified)) ||
			voterSet.HasQuorumWithMargin(len(voters), hasEvidence(evidenceUncertain))
	}
	return membership.HasQuorum(hasEvidence(evidenceVerified)) ||
		hasMargin(membership.Voters) && (!membership.IsJoint() || hasMargin(membership.OutgoingVoters))
}

func (c *campaign) getPreVoteEvidence(id local.ReplicaID) diskEvidence {
	switch preVote := c.preVotes[id]; {
	case preVote == nil:
		return evidenceNone
	case preVote.isVerified:
		return evidenceVerified
	case preVote.uncertainTail.index != 0:
		return evidenceUncertain
	}
	return evidenceUnverified
}

func (c *campaign) getVoteEvidence(id local.ReplicaID) diskEvidence {
	switch isVerified, hasVoted := c.votes[id]; {
	case !hasVoted:
		return evidenceNone
	case isVerified:
		return evidenceVerified
	}
	return min(c.getPreVoteEvidence(id), evidenceUnverified)
}
