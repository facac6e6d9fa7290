package node

import (
	"bytes"
	"math"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCompanyCausesOneWriteASecondOnAWitness(t *testing.T) {
	file := &claimFile{path: filepath.Join(t.TempDir(), "company")}
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		for value := range byte(10) {
			previous, err := file.storeClaim(bytes.Repeat([]byte{value + 1}, generationClaimBytes))
			require.NoError(t, err)
			require.Equal(t, value, previous[0])
		}
		require.Equal(t, 9*time.Second, time.Since(start))
	})
}

func TestClaimConflictsWithEarlierRestoresOfItsGenerationOrAHigherOne(t *testing.T) {
	claim := generationClaim{generation: 3, restoreTime: 200}
	for answer, expected := range map[generationClaim]uint64{
		{}: 0, {2, 100}: 0, {3, 100}: 3, {3, 200}: 0, {3, 300}: 0, {3, math.MaxUint64}: 0,
		{4, 100}: 4, {4, 300}: 0, {4, math.MaxUint64}: 4,
	} {
		require.Equal(t, expected, claim.findConflict([]generationClaim{answer}), "answer %v", answer)
		require.Zero(t, generationClaim{3, math.MaxUint64}.findConflict([]generationClaim{answer}))
	}
}
