package lsm

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/internal/storage/table"
)

// NeverExpires is the bucket of a row that stays.
const NeverExpires = math.MaxUint64

// Expiry says which rows of a keyspace count as absent. The zero value is that of an ordinary keyspace. In any
// other, each value starts with its bucket as a uvarint. A higher Expiry covers more buckets.
type Expiry uint64

// NewExpiry returns the expiry of all buckets below firstLiveBucket.
func NewExpiry(firstLiveBucket uint64) Expiry {
	return Expiry(min(firstLiveBucket, NeverExpires-1) + 1)
}

// CoversValue reports whether a row with value has expired.
func (e Expiry) CoversValue(value []byte) bool { return e != 0 && e.coversBucket(getBucket(value)) }

func (e Expiry) coversBucket(bucket uint64) bool { return e != 0 && bucket < uint64(e)-1 }

// getBucket returns NeverExpires for the empty value of a deletion.
func getBucket(value []byte) uint64 {
	if bucket, width := binary.Uvarint(value); width > 0 {
		return bucket
	}
	return NeverExpires
}

// bucketSummary says when a table's rows expire.
type bucketSummary struct {
	// purgeBucket is lastBucket, unless a few rows expire far later than the rest.
	purgeBucket, lastBucket uint64
}

// bucketSampleInterval is the number of rows for each sampled bucket.
const bucketSampleInterval = 32

// bucketSampler computes the bucketSummary of a table.
type bucketSampler struct {
	rowCount   int
	lastBucket uint64
	samples    []uint64
}

func (s *bucketSampler) addRow(row table.Row) {
	bucket := getBucket(row.Value)
	s.lastBucket = max(s.lastBucket, bucket)
	if s.rowCount%bucketSampleInterval == 0 {
		s.samples = append(s.samples, bucket)
	}
	s.rowCount++
}

// summarizeBuckets ignores the last tenth of the rows if they outlive the others by more than the others' span.
func (s *bucketSampler) summarizeBuckets() bucketSummary {
	if s.rowCount == 0 {
		return bucketSummary{purgeBucket: NeverExpires, lastBucket: NeverExpires}
	}
	slices.Sort(s.samples)
	percentile90 := s.samples[len(s.samples)*9/10]
	purgeBucket := percentile90 + min(percentile90-s.samples[0], s.lastBucket-percentile90)
	return bucketSummary{purgeBucket: purgeBucket, lastBucket: s.lastBucket}
}
