package bench

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/custody"
)

func TestSharesMatchTheStandardMix(t *testing.T) {
	for count := 1; count <= 31; count++ {
		shares, sum := computeShares(count, 0.25, 0.03), 0.0
		for _, share := range shares {
			sum += share
		}
		require.InDelta(t, 1, sum, 1e-9)
		require.IsNonIncreasing(t, shares)
		if count == 7 || count == 9 {
			require.InDeltaSlice(t, []float64{0.25, 0.03}, []float64{shares[0], shares[count-1]}, 1e-6)
		}
	}
}

func TestEachCompanyReceivesAsManyContainersAsItSends(t *testing.T) {
	shares, random := computeShares(9, 0.25, 0.03), rand.New(rand.NewPCG(1, 1))
	weights, received := computeReceiverWeights(shares), make([]float64, 9)
	for range 200_000 {
		sender := drawWeighted(random, shares, NoCompany)
		received[drawWeighted(random, weights, sender)] += 1.0 / 200_000
	}
	require.InEpsilonSlice(t, shares, received, 0.05)
}

func TestZipfMatchesItsDistribution(t *testing.T) {
	const count, drawCount = 20, 500_000
	for _, skew := range []float64{0, 0.99, 1, 1.5} {
		sampler, random := newZipf(count, skew), rand.New(rand.NewPCG(1, 1))
		expected, actual, sum := make([]float64, count), make([]float64, count), 0.0
		for rank := range expected {
			expected[rank] = math.Pow(float64(rank+1), -skew)
			sum += expected[rank]
		}
		for range drawCount {
			actual[sampler.drawRank(random)] += sum / drawCount
		}
		require.InEpsilonSlice(t, expected, actual, 0.07, "skew %v", skew)
	}
}

func TestValuesAreJSONWithTheMeanSizeAndALongTail(t *testing.T) {
	config, random := NewConfig(), rand.New(rand.NewPCG(1, 1))
	data := newDataset(&config)
	for _, config.ValueBytes = range []int{1, 2, 3, 100, bookingBytes, 200} {
		totalBytes, maxBytes := 0, 0
		for range 20_000 {
			value := data.generateValue(nil, random)
			require.True(t, json.Valid(value), "%s", value)
			totalBytes, maxBytes = totalBytes+len(value), max(maxBytes, len(value))
		}
		require.InEpsilon(t, config.ValueBytes*20_000, totalBytes, 0.015)
		require.Equal(t, config.ValueBytes == 200, maxBytes > 10*config.ValueBytes)
	}
}

func TestContainerNumbersAreValidAndDistinctAcrossNamespaces(t *testing.T) {
	seen := map[string]bool{}
	for _, namespace := range []int{0, 1, MaxNamespace} {
		data, other := &dataset{config: &Config{Namespace: namespace, ContainerCount: MaxContainerCount}},
			&dataset{config: &Config{Namespace: 2}}
		for rank := range int32(1000) {
			number, err := custody.ParseNumber(data.formatContainer(rank))
			require.NoError(t, err)
			require.False(t, seen[number])
			seen[number] = true
			require.True(t, data.isInNamespace(&Request{Kind: KindHandoff, Key: number}))
			require.False(t, other.isInNamespace(&Request{Kind: KindHandoff, Key: number}))
		}
	}
}

func TestSmallWindowsAreMerged(t *testing.T) {
	windows := make([]histogram, 5)
	for index, count := range []int{1000, 600, 600, 1500, 10} {
		for range count {
			windows[index].record(time.Millisecond)
		}
	}
	var counts []int64
	for _, window := range mergeSmallWindows(windows) {
		counts = append(counts, window.getCount())
	}
	require.Equal(t, []int64{1000, 1200, 1510}, counts)
}
