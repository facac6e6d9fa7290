package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
)

func TestOnlyPendingWritesWithoutProgressAreAStall(t *testing.T) {
	for queue, description := range queueDescriptions {
		var detector StallDetector
		maxDelay := maxProgressDelays[description.scope]
		sampleFor := func(duration time.Duration, next queueSample) string {
			var sample WriteSample
			sample[queue] = next
			for range duration / StallSampleInterval {
				detector.AddSample(sample)
			}
			return detector.DescribeStall(description.scope)
		}
		require.Empty(t, sampleFor(time.Minute, queueSample{}), "idle")
		for progress := range uint64(10) {
			require.Empty(t, sampleFor(maxDelay-StallSampleInterval, queueSample{true, progress}), "slow progress")
		}
		require.Equal(t, description.stallReason, sampleFor(time.Second, queueSample{true, 9}))
		require.Equal(t, description.scope == contract.Private, detector.DescribeStall(contract.Private) != "")
		require.Empty(t, sampleFor(StallSampleInterval, queueSample{true, 10}), "progress ends a stall")

		for range maxDelay / time.Second {
			sampleFor(time.Second, queueSample{true, 10})
			sampleFor(time.Second, queueSample{false, 10})
		}
		require.NotEmpty(t, detector.DescribeStall(description.scope), "calls that time out and are repeated")
		require.Empty(t, sampleFor(maxDelay, queueSample{false, 10}), "no call remains")
	}
}
