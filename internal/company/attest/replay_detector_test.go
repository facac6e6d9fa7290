package attest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/commitment"
)

func TestOnlyConsecutiveEarlyPointsCountAsAReplay(t *testing.T) {
	var detector replayDetector
	now := time.Now()
	point := commitment.Point{Kind: commitment.KindTable, Time: now.UnixMilli()}
	addPoint := func(sharedInterval, localInterval time.Duration) bool {
		point.Time += sharedInterval.Milliseconds()
		now = now.Add(localInterval)
		detector.recordPoint(point, now)
		return detector.isReplaying(now)
	}
	require.False(t, addPoint(0, 0))
	require.False(t, addPoint(time.Hour, time.Second), "the shared time has jumped")
	require.False(t, addPoint(0, time.Second), "the shared time stands still")
	require.False(t, addPoint(commitment.TableInterval, time.Second))
	require.True(t, addPoint(commitment.TableInterval, time.Second))
	require.False(t, detector.isReplaying(now.Add(commitment.TableInterval)))
	require.False(t, addPoint(commitment.TableInterval, commitment.TableInterval))
}
