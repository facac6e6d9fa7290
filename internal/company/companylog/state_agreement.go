package companylog

import (
	"slices"

	"github.com/nerova-freight/ledger/consensus/local"
)

// A copied state says nothing about the entries before its copy, but has executed the later ones independently. Copies
// therefore outvote a voter that has matched them since. That result binds only this voter. For all others it has
// verdictUnopposed, so the copies keep their markers, and a voter that has never matched them can still oppose them.

// stateAgreement is the range in which one process has matched the results of a leader, without a copy in between.
type stateAgreement struct{ incarnation, firstIndex, lastIndex uint64 }

// isContinuedBy reports whether the voter has executed every entry since a.lastIndex.
func (a stateAgreement) isContinuedBy(vote stateVote) bool {
	return a.lastIndex != 0 && a.incarnation == vote.incarnation && vote.firstStateIndex <= a.lastIndex
}

// stateAgreements has the last stateAgreement of each voter.
type stateAgreements map[local.ReplicaID]stateAgreement

func (s stateAgreements) recordResult(result comparisonResult, votes []stateVote) {
	for _, vote := range votes {
		if result.verdict == verdictDisputed || vote.statePoint != result.statePoint || vote.digest == 0 {
			continue
		}
		agreement := s[vote.id]
		if !agreement.isContinuedBy(vote) {
			agreement = stateAgreement{incarnation: vote.incarnation, firstIndex: vote.index}
		}
		agreement.lastIndex = vote.index
		s[vote.id] = agreement
	}
}

// resolveDispute returns result, unless it is disputed and a majority outvotes every other report.
func (s stateAgreements) resolveDispute(
	result comparisonResult, membership local.Membership, votes []stateVote,
) (_ comparisonResult, outvotedIDs []local.ReplicaID) {
	if result.verdict != verdictDisputed {
		return result, nil
	}
	for _, candidate := range votes {
		if candidate.index != result.index || candidate.digest == 0 {
			continue
		}
		outvotedIDs = nil
		isResolved := true
		for _, vote := range votes {
			if vote.index == result.index && vote.differsFrom(candidate.statePoint) {
				isResolved = isResolved && s.isOutvoted(vote, candidate.statePoint, membership, votes)
				outvotedIDs = append(outvotedIDs, vote.id)
			}
		}
		if isResolved {
			return comparisonResult{candidate.statePoint, verdictUnopposed}, outvotedIDs
		}
	}
	return result, nil
}

// isOutvoted reports whether a majority has reached point by executing each entry at which dissenter can have diverged.
func (s stateAgreements) isOutvoted(
	dissenter stateVote, point statePoint, membership local.Membership, votes []stateVote,
) bool {
	matchedIndex := s[dissenter.id].lastIndex
	startIndex := matchedIndex
	if s[dissenter.id].incarnation != dissenter.incarnation {
		startIndex = min(startIndex, dissenter.firstStateIndex) // It has executed those entries again.
	}
	return membership.HasQuorum(func(id local.ReplicaID) bool {
		return slices.ContainsFunc(votes, func(vote stateVote) bool {
			agreement := s[id]
			return vote.id == id && vote.statePoint == point && (!vote.isCopy ||
				agreement.isContinuedBy(vote) && agreement.firstIndex <= startIndex && matchedIndex <= agreement.lastIndex)
		})
	})
}
