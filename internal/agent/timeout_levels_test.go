package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func markHeard(levels *timeoutLevels, memberCount int) {
	for member := range memberCount {
		levels.markHeard(member)
	}
}

// failViews fails viewCount views of nine members, of which the first heardCount are heard.
func failViews(levels *timeoutLevels, viewCount, heardCount int) {
	for view := range viewCount {
		markHeard(levels, heardCount)
		levels.recordFailure(0, view%9)
	}
	markHeard(levels, heardCount)
}

func TestTimeoutDoublesOnceFPlusOneProposersHaveFailed(t *testing.T) {
	for viewCount, expected := range []int{0, 0, 0, 1, 1, 1, 2, 2, 2, 3} {
		levels := newTimeoutLevels(9, 2)
		failViews(&levels, viewCount, 9)
		require.Equal(t, expected, levels.level, "after %d views", viewCount)
	}
}

func TestFProposersCannotRaiseTheTimeout(t *testing.T) {
	levels := newTimeoutLevels(9, 2)
	for view := range 100 {
		markHeard(&levels, 9)
		levels.recordFailure(0, view%2)
		require.Zero(t, levels.level)
	}
}

func TestViewsThatFailWithoutSomeMembersLeaveTheBaseTimeoutForTheirReturn(t *testing.T) {
	levels := newTimeoutLevels(9, 2)
	failViews(&levels, 33, 7)
	require.Equal(t, 11, levels.level)
	levels.markHeard(8)
	require.Zero(t, levels.level)
}

func TestMemberThatIsHeardInSomeViewsOnlyCannotKeepTheTimeoutLow(t *testing.T) {
	levels := newTimeoutLevels(9, 2)
	for view := range 60 {
		markHeard(&levels, 8+view%2)
		levels.recordFailure(0, view%9)
	}
	markHeard(&levels, 9)
	require.Greater(t, levels.level, 10)
}

func TestCertificatesHalveTheTimeoutAfterFourTimeouts(t *testing.T) {
	levels := newTimeoutLevels(9, 2)
	failViews(&levels, 6, 9)
	levels.recordCertificate(3*time.Second, time.Second)
	require.Equal(t, 2, levels.level)
	levels.recordCertificate(4*time.Second, time.Second)
	require.Equal(t, 1, levels.level)
}
