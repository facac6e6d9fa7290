package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowCommitsLeaveALargeOriginTheWeightThatExecutesQuickly(t *testing.T) {
	pacer := blockPacer{clock: &clock{now: time.Second}, openWeightLimit: maxOpenWeight}
	for range 100 {
		pacer.adjustWeightLimit(timedSlot{openWeight: pacer.openWeightLimit})
	}
	require.EqualValues(t, minOpenWeight, pacer.openWeightLimit)
}
