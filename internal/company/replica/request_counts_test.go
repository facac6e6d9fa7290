package replica

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
)

func TestBucketCountsAreExactWithinTheirLimitAndNeverTooLow(t *testing.T) {
	const bucketCount = 50
	for _, limit := range []int{1, 10, bucketCount} {
		var counts bucketCounts
		var liveBuckets []uint64
		random := rand.New(rand.NewPCG(1, 1))
		for range 500 {
			bucket := random.Uint64N(bucketCount)
			liveBuckets = append(liveBuckets, bucket)
			counts.addID(bucket, limit)
		}
		reader := codec.NewReader(appendBucketCounts(nil, counts))
		counts = readBucketCounts(reader, limit)
		require.NoError(t, reader.Finish())
		for firstLiveBucket := range uint64(bucketCount + 1) {
			counts.dropBucketsBefore(firstLiveBucket)
			liveBuckets = slices.DeleteFunc(liveBuckets, func(bucket uint64) bool { return bucket < firstLiveBucket })
			require.GreaterOrEqual(t, int(counts.sumCounts()), len(liveBuckets))
			if limit == bucketCount {
				require.Len(t, liveBuckets, int(counts.sumCounts()))
			}
		}
		require.Empty(t, counts)
	}
}
