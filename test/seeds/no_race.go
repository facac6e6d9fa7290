//go:build !race

package seeds

const countDivisor = 1
