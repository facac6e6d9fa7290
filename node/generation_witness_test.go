package node

import (
	"bytes"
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

func TestQueryOfGeneration0ReturnsTheHighestClaim(t *testing.T) {
	s, file := createTestSettings(t, "node1"), &claimFile{path: filepath.Join(t.TempDir(), "company")}
	synctest.Test(t, func(t *testing.T) {
		for _, claim := range []generationClaim{{100, 10}, {2, 20}, {3, 30}, {2, 40}} {
			_, err := file.storeClaim(s.encodeGenerationClaim(claim))
			require.NoError(t, err)
		}
		for _, query := range [][]byte{encodeGenerationQuery(0), s.encodeGenerationClaim(generationClaim{})} {
			answer, err := file.storeClaim(query)
			require.NoError(t, err)
			require.Equal(t, generationClaim{100, 10}, s.decodeGenerationClaim(answer))
		}
	})
}
