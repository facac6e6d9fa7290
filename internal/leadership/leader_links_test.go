package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
)

func TestMissingLeaderLinksAreADefectFromTheTimeoutUntilTheyReturn(t *testing.T) {
	var detector leaderLinkDetector
	now := time.Unix(1, 0)
	recordSample := func(shouldReachLeaders, reachesLeaders bool) bool {
		now = now.Add(leaderLinkTimeout + 1)
		return detector.recordSample(now, shouldReachLeaders, reachesLeaders)
	}
	require.False(t, recordSample(false, false))
	require.False(t, recordSample(false, false), "a follower has no defect")
	require.False(t, recordSample(true, false), "the timeout starts with the leadership")
	require.True(t, recordSample(true, false))
	require.True(t, recordSample(false, false), "the leadership must not return to the node")
	require.False(t, recordSample(false, true))
}

func TestOnlyAMissingLinkThatAnotherLeaderCouldHaveIsNeeded(t *testing.T) {
	config := &consortium.Config{
		FaultCount: 1, Members: []consortium.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}},
	}
	linked, all := []string{"a", "b", "c"}, []string{"b", "c", "d"}
	voting := agent.CompanyStatus{IsReachable: true}
	keyless := agent.CompanyStatus{IsReachable: true, LacksSigningKey: true}
	newStatus := func(third agent.CompanyStatus) *agent.Status {
		return &agent.Status{Companies: []agent.CompanyStatus{voting, voting, third, {}}}
	}
	require.True(t, hasNeededLeaderLinks(config, linked, all, newStatus(voting)))
	require.False(t, hasNeededLeaderLinks(config, linked[:2], all, newStatus(voting)))
	require.False(t, hasNeededLeaderLinks(config, linked, all, newStatus(keyless)))
	require.False(t, hasNeededLeaderLinks(config, linked, all, newStatus(agent.CompanyStatus{})))
	require.False(t, hasNeededLeaderLinks(config, linked, all, nil), "the former leader keeps its defect")
	require.True(t, hasNeededLeaderLinks(config, linked, all[:2], newStatus(agent.CompanyStatus{})), "d is down")
	stalled := newStatus(voting)
	stalled.IsMissingVoters = true
	require.False(t, hasNeededLeaderLinks(config, linked, all[:2], stalled), "another node may reach d")
	stalled.Companies[2].IsLinkSaturated = true
	require.True(t, hasNeededLeaderLinks(config, linked, all[:2], stalled), "d is down, and c is slow")
	require.False(t, hasNeededLeaderLinks(config, linked, all, stalled), "c may read slowly on purpose")
}

func TestLinkDefectOfAFollowerEndsWithANewLinkOrAfterADoublingTime(t *testing.T) {
	ledTime, ledLinks := time.Unix(1, 0), []string{"a", "b", "c"}
	detector := leaderLinkDetector{ledLinks: ledLinks, ledTime: ledTime}
	keepsDefect := func(delay time.Duration, linked []string) bool {
		detector.isDetected = true
		detector.endOutdatedDefect(ledTime.Add(delay), linked)
		return detector.isDetected
	}
	require.False(t, keepsDefect(0, []string{"a", "b", "d"}))
	require.True(t, keepsDefect(linkDefectDuration, ledLinks))
	require.False(t, keepsDefect(linkDefectDuration+time.Second, ledLinks))
	require.True(t, keepsDefect(linkDefectDuration+time.Second, ledLinks))
	require.False(t, keepsDefect(2*linkDefectDuration+time.Second, ledLinks))
}

func TestOneEndOfABrokenLinkHandsOverFirst(t *testing.T) {
	config := &consortium.Config{Members: []consortium.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}}
	require.Zero(t, getExtraTimeout(config, "a", []string{"a", "c"}, []string{"b", "c"}))
	require.Positive(t, getExtraTimeout(config, "b", []string{"b", "c"}, []string{"a", "c"}))
	require.Zero(t, getExtraTimeout(config, "c", []string{"c"}, []string{"a", "b"}), "it is the end of both links")
}

// A follower with the defect does not replace a leader that is cut off. One of four companies is down throughout.
func TestFollowerHasNoLinkDefectAfterASecondStall(t *testing.T) {
	now, linked := time.Unix(1, 0), []string{"a", "b", "c"}
	var detector leaderLinkDetector
	keepsDefectAfterStall := func() bool {
		detector.recordSample(now, true, false)
		now = now.Add(leaderLinkTimeout + time.Second)
		require.True(t, detector.recordSample(now, true, false))
		detector.ledLinks, detector.ledTime = linked, now
		now = now.Add(linkDefectDuration / 2)
		detector.endOutdatedDefect(now, linked)
		detector.recordSample(now, false, false)
		var condition placement.Condition
		detector.updateCondition(&condition, true)
		require.True(t, condition.HasMissingLink, "a preferred node must not take the leadership back after each stall")
		return condition.Defect != placement.DefectNone
	}
	require.False(t, keepsDefectAfterStall())
	require.False(t, keepsDefectAfterStall())
	var cutOff placement.Condition
	detector.updateCondition(&cutOff, false)
	require.Equal(t, placement.DefectCutOff, cutOff.Defect)
}
