package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
