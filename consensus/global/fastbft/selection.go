package fastbft

import (
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
)

// selectionRule chooses a slot's value in a view change.
//
// Suppose that x is decided in view d. By induction every later view's proof
// permits only x, so the n - 2f or more honest voters of x claim x for ever
// after, in a view >= d. Let w be the highest claimed view; w >= d.
//
//   - Any n - f reports hold n - 3f claims of x. A value with fewer claims,
//     counting all views, was not decided and need not be selected.
//   - If w > d, only x has a proof in w.
//   - If w = d and another value is claimed in w, the proposer of w signed both
//     and is Byzantine. The other members include at most f - 1 Byzantine ones,
//     so n - f of their reports claim x in w at least n - 3f + 1 times, and other
//     values at most 2f - 1 times. n >= 5f - 1 makes the first count the larger.
type selectionRule struct {
	memberCount int
	faultCount  int
	quorum      int
	// equivocationThreshold is n - 3f + 1.
	equivocationThreshold int
}

func newSelectionRule(memberCount, faultCount int) selectionRule {
	return selectionRule{
		memberCount: memberCount, faultCount: faultCount, quorum: memberCount - faultCount,
		equivocationThreshold: memberCount - 3*faultCount + 1,
	}
}

// Select implements bft.Protocol.
func (r selectionRule) Select(claims []bft.MemberClaim, reporters []int) (bft.Choice, bool) {
	latestClaims := filterLatestClaims(claims)
	digest := latestClaims[0].Digest
	if countClaims(latestClaims, digest) == len(latestClaims) {
		return r.selectSoleValue(claims, digest), true
	}
	equivocator := int(latestClaims[0].View % uint64(r.memberCount))
	if len(reporters) == r.quorum && slices.Contains(reporters, equivocator) {
		return bft.Choice{}, false
	}
	return r.selectAfterEquivocation(slices.DeleteFunc(latestClaims, func(claim bft.MemberClaim) bool {
		return claim.Member == equivocator
	})), true
}

// selectSoleValue selects the only value of the highest view, unless it cannot
// have been decided and its claims may all be Byzantine: such a block may carry
// any time.
func (r selectionRule) selectSoleValue(claims []bft.MemberClaim, digest consortium.Hash) bft.Choice {
	claimCount := countClaims(claims, digest)
	hasHonestClaim := claimCount > r.faultCount
	if !hasHonestClaim && claimCount < r.memberCount-3*r.faultCount {
		return bft.Choice{}
	}
	// Only n = 4, f = 1 gets here without an honest claim.
	return bft.Choice{Digest: digest, IsTimeProved: hasHonestClaim}
}

// selectAfterEquivocation selects the first value that reaches the threshold.
// If two reach it, neither was decided.
func (r selectionRule) selectAfterEquivocation(latestClaims []bft.MemberClaim) bft.Choice {
	for _, claim := range latestClaims {
		if countClaims(latestClaims, claim.Digest) >= r.equivocationThreshold {
			return bft.Choice{Digest: claim.Digest, IsTimeProved: true}
		}
	}
	return bft.Choice{}
}

// filterLatestClaims returns a copy of the claims of the highest view.
func filterLatestClaims(claims []bft.MemberClaim) []bft.MemberClaim {
	var highestView uint64
	for _, claim := range claims {
		highestView = max(highestView, claim.View)
	}
	return slices.DeleteFunc(
		slices.Clone(claims),
		func(claim bft.MemberClaim) bool { return claim.View != highestView },
	)
}

func countClaims(claims []bft.MemberClaim, digest consortium.Hash) int {
	count := 0
	for _, claim := range claims {
		if claim.Digest == digest {
			count++
		}
	}
	return count
}
