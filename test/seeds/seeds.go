// Package seeds sizes seeded tests that run on one goroutine.
package seeds

// ScaleCount returns count, or a tenth of it under the race detector, which slows such a test tenfold and can find
// nothing in it.
func ScaleCount(count uint64) uint64 { return max(1, count/countDivisor) }
