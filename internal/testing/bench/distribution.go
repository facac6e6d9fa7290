package bench

import (
	"math"
	"math/rand/v2"
	"slices"
)

// computeShares returns count descending traffic fractions that sum to 1. They
// fall from largest to smallest along a power curve. If no such curve sums to
// 1, they are a geometric series whose ends have the ratio largest / smallest.
func computeShares(count int, largest, smallest float64) []float64 {
	shares, lastIndex := make([]float64, count), float64(max(count-1, 1))
	fillShares := func(getShare func(fraction float64) float64) (sum float64) {
		for index := range shares {
			shares[index] = getShare(float64(index) / lastIndex)
			sum += shares[index]
		}
		return sum
	}
	sum := fillShares(func(fraction float64) float64 { return math.Pow(smallest/largest, fraction) })
	if count > 2 && largest+lastIndex*smallest <= 1 && smallest+lastIndex*largest >= 1 {
		for low, high := 1e-6, 1e6; high/low > 1+1e-12; {
			exponent := math.Sqrt(low * high)
			if sum = fillShares(func(fraction float64) float64 {
				return smallest + (largest-smallest)*math.Pow(1-fraction, exponent)
			}); sum > 1 {
				low = exponent
			} else {
				high = exponent
			}
		}
	}
	for index := range shares {
		shares[index] /= sum
	}
	return shares
}

// computeHandoffShares limits the first of the descending shares to one half, and scales up the others. A company
// cannot receive more containers than all others send.
func computeHandoffShares(shares []float64) []float64 {
	limited := slices.Clone(shares)
	if len(shares) > 1 && shares[0] > 0.5 {
		for index, share := range shares {
			limited[index] = 0.5 * min(share/(1-shares[0]), 1)
		}
	}
	return limited
}

// computeReceiverWeights returns weights such that, if each sender picks among
// the others by weight, each company receives as many containers as it sends.
// No share may exceed one half.
func computeReceiverWeights(shares []float64) []float64 {
	weights := slices.Clone(shares)
	for range 1000 {
		for index := range weights {
			otherSum := 0.0
			for otherIndex, weight := range weights {
				if otherIndex != index {
					otherSum += weight
				}
			}
			if otherSum > 0 {
				weights[index] = min(max(shares[index]/otherSum, 1e-9), 1e9)
			}
		}
	}
	return weights
}

// drawWeighted returns an index with probability proportional to its weight,
// never excludedIndex. It returns NoCompany if no other weight is positive.
func drawWeighted(random *rand.Rand, weights []float64, excludedIndex int) int {
	sum, chosen := 0.0, NoCompany
	for index, weight := range weights {
		if index != excludedIndex {
			sum += weight
		}
	}
	remainder := random.Float64() * sum
	for index, weight := range weights {
		if index != excludedIndex && weight > 0 && remainder >= 0 {
			chosen, remainder = index, remainder-weight
		}
	}
	return chosen
}

// zipf draws ranks in [0, count) with probability proportional to
// (rank + 1)^-skew, by rejection-inversion (Hörmann and Derflinger, 1996).
// rand.Zipf requires a skew above 1.
type zipf struct {
	count, skew, power float64
	// low and high bound the integral of the density.
	low, high float64
	// squeeze is the distance below a rank within which no rejection test is needed.
	squeeze float64
}

func newZipf(count int, skew float64) *zipf {
	if math.Abs(1-skew) < 1e-6 {
		skew = 1 - 1e-6 // The integral's formula divides by 1 - skew.
	}
	z := &zipf{count: float64(count), skew: skew, power: 1 - skew}
	z.low, z.high = z.integrate(1.5)-1, z.integrate(z.count+0.5)
	z.squeeze = 2 - z.invert(z.integrate(2.5)-math.Pow(2, -skew))
	return z
}

func (z *zipf) integrate(x float64) float64 { return math.Pow(x, z.power) / z.power }

func (z *zipf) invert(area float64) float64 { return math.Exp(math.Log(area*z.power) / z.power) }

func (z *zipf) drawRank(random *rand.Rand) int32 {
	for {
		area := z.low + random.Float64()*(z.high-z.low)
		x := z.invert(area)
		number := min(max(math.Floor(x+0.5), 1), z.count)
		if number-x <= z.squeeze || area >= z.integrate(number+0.5)-math.Pow(number, -z.skew) {
			return int32(number) - 1
		}
	}
}
