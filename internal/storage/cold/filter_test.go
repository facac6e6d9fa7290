package cold

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFilterPageOfAnyFillPassesItsKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, keyCount := range []int{2, 3, 100, 1100, 1157, 1158, 3000, maxPageKeyCount, maxPageKeyCount + 1} {
		fractions := []uint64{0, 1<<64 - 1}
		for len(fractions) < keyCount {
			fractions = append(fractions, random.Uint64()>>random.IntN(8))
		}
		page := encodeFilterPage(fractions)
		for _, fraction := range fractions {
			require.True(t, page.mayContain(fraction), "%d keys", keyCount)
		}
	}
	require.False(t, encodeFilterPage(nil).mayContain(1<<64-1))
}
