package bench

import (
	"cmp"
	"maps"
	"slices"
)

// Durations is a histogram from a node's metrics. The zero value is empty.
type Durations struct {
	SumSeconds float64
	// Counts holds the number of durations in each bucket. The buckets do not overlap.
	Counts map[Bucket]float64
}

// Bucket is a range of durations.
type Bucket struct{ LowerSeconds, UpperSeconds float64 }

func (d *Durations) getCount() (count float64) {
	for _, bucketCount := range d.Counts {
		count += bucketCount
	}
	return count
}

// add adds other, each of whose durations counts weight times.
func (d *Durations) add(other Durations, weight float64) {
	if d.Counts == nil {
		d.Counts = map[Bucket]float64{}
	}
	d.SumSeconds += weight * other.SumSeconds
	for bucket, count := range other.Counts {
		d.Counts[bucket] += weight * count
	}
}

// getQuantileMs interpolates within a bucket.
func (d *Durations) getQuantileMs(quantile float64) float64 {
	remainingCount := quantile * d.getCount()
	for _, bucket := range slices.SortedFunc(maps.Keys(d.Counts), func(a, b Bucket) int {
		return cmp.Compare(a.UpperSeconds, b.UpperSeconds)
	}) {
		count := d.Counts[bucket]
		if count > 0 && remainingCount <= count {
			return roundFigure(1000 * (bucket.LowerSeconds + (bucket.UpperSeconds-bucket.LowerSeconds)*remainingCount/count))
		}
		remainingCount -= count
	}
	return 0
}
