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
