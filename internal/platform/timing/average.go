package timing

// UpdateAverage returns the exponential moving average after sample. The average mostly reflects the last
// weight samples.
func UpdateAverage[T ~int64 | ~float64](average, sample T, weight int) T {
	return average + (sample-average)/T(weight)
}
