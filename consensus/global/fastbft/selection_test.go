package fastbft

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
	"github.com/nerova-freight/ledger/test/slowtest"
)

const (
	maxModelViewCount  = 4
	maxModelValueCount = 3
)

// valueSet is a bit set of the model's values.
type valueSet uint8

// modelState is one slot's state after some views. Honest members are
// interchangeable, so only the number with each latest vote is kept.
type modelState struct {
	voteCounts [maxModelViewCount][maxModelValueCount]uint8
	// proposers holds each view's proposer, and proposed the values that it
	// signed with a valid proof. A Byzantine member can claim any of them.
	proposers [maxModelViewCount]uint8
	proposed  [maxModelViewCount]valueSet
	decided   valueSet
}

// model explores every execution of one slot: each view's proposer is honest or
// any Byzantine member, any honest members vote for any proposal, and the
// selection gets any n - f or more reports, with any provable Byzantine claims.
// Members 0 to f - 1 are Byzantine.
type model struct {
	memberCount, faultCount, viewCount, valueCount int
	selectValue                                    func([]bft.MemberClaim, []int) (bft.Choice, bool)
	selectionCount                                 int
}

func newModel(memberCount, faultCount, viewCount, valueCount int) *model {
	return &model{
		memberCount: memberCount, faultCount: faultCount, viewCount: viewCount, valueCount: valueCount,
		selectValue: newSelectionRule(memberCount, faultCount).Select,
	}
}

// explore returns the number of states, and an error if a selection permits
// another value than a decided one, or waits although all honest members reported.
func (m *model) explore() (int, error) {
	states, stateCount := map[modelState]bool{{}: true}, 0
	for view := 0; view <= m.viewCount; view++ {
		nextStates := map[modelState]bool{}
		for state := range states {
			if view == m.viewCount && state.decided == 0 {
				continue
			}
			stateCount++
			permitted, err := m.findPermittedValues(&state)
			if err != nil {
				return stateCount, err
			}
			if state.decided != 0 && permitted != state.decided {
				return stateCount, fmt.Errorf("selection permits values %03b after a decision: %+v", permitted, state)
			}
			if view < m.viewCount {
				m.addSuccessors(state, view, permitted, nextStates)
			}
		}
		states = nextStates
	}
	return stateCount, nil
}

func (m *model) addSuccessors(state modelState, view int, permitted valueSet, successors map[modelState]bool) {
	for proposer := range m.faultCount {
		state.proposers[view], state.proposed[view] = uint8(proposer), permitted
		m.addVotes(state, view, successors)
	}
	for value := range m.valueCount {
		if permitted&(1<<value) != 0 {
			state.proposers[view], state.proposed[view] = uint8(m.faultCount), 1<<value
			m.addVotes(state, view, successors)
		}
	}
}

// addVotes adds state and all states in which more honest members vote in view.
func (m *model) addVotes(state modelState, view int, successors map[modelState]bool) {
	if successors[state] {
		return
	}
	successors[state] = true
	for value := range m.valueCount {
		if state.proposed[view]&(1<<value) == 0 {
			continue
		}
		next := state
		next.voteCounts[view][value]++
		if int(next.voteCounts[view][value])+m.faultCount >= m.memberCount-m.faultCount {
			next.decided |= 1 << value
		}
		if len(m.listHonestClaims(&state)) < m.memberCount-m.faultCount {
			m.addVotes(next, view, successors)
		}
		for earlierView := range view {
			for earlierValue, count := range state.voteCounts[earlierView] {
				if count > 0 {
					moved := next
					moved.voteCounts[earlierView][earlierValue]--
					m.addVotes(moved, view, successors)
				}
			}
		}
	}
}

// makeClaim numbers the views so that view mod n is the proposer. Slot 1 tells
// a claim from the zero Claim, which stands for a report without one.
func (m *model) makeClaim(state *modelState, view, value int) bft.Claim {
	return bft.Claim{
		Slot:   1,
		View:   uint64(view*m.memberCount + int(state.proposers[view])),
		Digest: consortium.Hash{1 << value},
	}
}

func (m *model) listHonestClaims(state *modelState) []bft.Claim {
	claims := make([]bft.Claim, 0, m.memberCount)
	for view := range m.viewCount {
		for value, count := range state.voteCounts[view] {
			for range count {
				claims = append(claims, m.makeClaim(state, view, value))
			}
		}
	}
	return claims
}

// findPermittedValues returns the union of the selections of all report sets.
func (m *model) findPermittedValues(state *modelState) (valueSet, error) {
	search := reportSearch{model: m, byzantineClaims: []bft.Claim{{}}}
	for view := range m.viewCount {
		for value := range m.valueCount {
			if state.proposed[view]&(1<<value) != 0 {
				search.byzantineClaims = append(search.byzantineClaims, m.makeClaim(state, view, value))
			}
		}
	}
	search.honestClaims = make([]bft.Claim, m.memberCount-m.faultCount)
	copy(search.honestClaims, m.listHonestClaims(state))
	search.addReports(0, make([]bft.MemberClaim, 0, m.memberCount), make([]int, 0, m.memberCount))
	return search.permitted, search.err
}

type reportSearch struct {
	*model
	honestClaims, byzantineClaims []bft.Claim
	permitted                     valueSet
	err                           error
}

// addReports tries every report, and none, for member and all later members.
func (s *reportSearch) addReports(member int, claims []bft.MemberClaim, reporters []int) {
	if member == s.memberCount {
		s.checkSelection(claims, reporters)
		return
	}
	options, honestIndex := s.byzantineClaims, member-s.faultCount
	if honestIndex >= 0 {
		options = s.honestClaims[honestIndex : honestIndex+1]
	}
	for _, claim := range options {
		nextClaims := claims
		if claim != (bft.Claim{}) {
			nextClaims = append(nextClaims, bft.MemberClaim{Member: member, Claim: claim})
		}
		s.addReports(member+1, nextClaims, append(reporters, member))
	}
	// Of honest members with equal claims, only the first ones are omitted.
	isSymmetric := honestIndex > 0 && s.honestClaims[honestIndex-1] == options[0] &&
		slices.Contains(reporters, member-1)
	if member-len(reporters) < s.faultCount && !isSymmetric {
		s.addReports(member+1, claims, reporters)
	}
}

func (s *reportSearch) checkSelection(claims []bft.MemberClaim, reporters []int) {
	choice, isComplete := bft.Choice{}, true
	if len(claims) > 0 {
		s.selectionCount++
		choice, isComplete = s.selectValue(claims, reporters)
	}
	switch {
	case !isComplete:
		if reporters[len(reporters)-len(s.honestClaims)] == s.faultCount {
			s.err = fmt.Errorf("selection waits although all honest members reported: %v", claims)
		}
	case choice == bft.Choice{}:
		s.permitted = 1<<s.valueCount - 1
	default:
		s.permitted |= valueSet(choice.Digest[0])
		if choice.IsTimeProved &&
			!slices.ContainsFunc(s.honestClaims, func(claim bft.Claim) bool { return claim.Digest == choice.Digest }) {
			s.err = fmt.Errorf("selection trusts the time of a block that no honest member claims: %v", claims)
		}
	}
}

func TestSelectionIsSafeInEveryExecution(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, m := range []*model{
		newModel(4, 1, 4, 2), newModel(4, 1, 3, 3), newModel(5, 1, 3, 3), newModel(9, 2, 3, 2),
		newModel(9, 2, 2, 3), newModel(10, 2, 2, 2), newModel(14, 3, 2, 2),
	} {
		t.Run(
			fmt.Sprintf("n=%d,f=%d,views=%d,values=%d", m.memberCount, m.faultCount, m.viewCount, m.valueCount),
			func(t *testing.T) {
				t.Parallel()
				stateCount, err := m.explore()
				require.NoError(t, err)
				t.Logf("%d states, %d selections", stateCount, m.selectionCount)
			},
		)
	}
}

func TestModelCatchesWrongRules(t *testing.T) {
	rule := newSelectionRule(9, 2)
	require.Equal(t, 4, rule.equivocationThreshold)
	lowRule, highRule := rule, rule
	lowRule.equivocationThreshold, highRule.equivocationThreshold = 3, 5
	// Under new member indexes, the rule does not find the equivocator's report.
	countEquivocator := func(claims []bft.MemberClaim, reporters []int) (bft.Choice, bool) {
		claims, reporters = slices.Clone(claims), slices.Clone(reporters)
		for index := range claims {
			claims[index].Member += rule.memberCount
		}
		for index := range reporters {
			reporters[index] += rule.memberCount
		}
		return rule.Select(claims, reporters)
	}
	for name, selectValue := range map[string]func([]bft.MemberClaim, []int) (bft.Choice, bool){
		"counts the equivocator's report": countEquivocator,
		"threshold of 3":                  lowRule.Select,
		"threshold of 5":                  highRule.Select,
	} {
		m := newModel(9, 2, 3, 2)
		m.selectValue = selectValue
		_, err := m.explore()
		require.ErrorContains(t, err, "after a decision", name)
	}
}

func TestModelFailsBelowBound(t *testing.T) {
	require.ErrorContains(t, checkBound(8, 2), "n >= 5f - 1")
	_, err := newModel(8, 2, 1, 2).explore()
	require.ErrorContains(t, err, "after a decision")
}
