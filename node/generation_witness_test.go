package node

import (
	"bytes"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/knownbug"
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

func TestClaimConflictsOnlyWithAnEarlierRestoreOfItsOwnGeneration(t *testing.T) {
	s, file := createTestSettings(t, "node1"), &claimFile{path: filepath.Join(t.TempDir(), "company")}
	synctest.Test(t, func(t *testing.T) {
		exchangeClaim := func(claim generationClaim) generationClaim {
			answer, err := file.storeClaim(s.encodeGenerationClaim(claim))
			require.NoError(t, err)
			return s.decodeGenerationClaim(answer)
		}
		// Generation 100 is a copy that was restored before the company.
		for _, claim := range []generationClaim{{100, 10}, {2, 20}, {3, 30}, {2, 20}} {
			require.False(t, claim.conflictsWith(exchangeClaim(claim)), "claim %v", claim)
		}
		for _, claim := range []generationClaim{{2, 40}, {3, 40}, {2, 40}} {
			require.True(t, claim.conflictsWith(exchangeClaim(claim)), "claim %v", claim)
		}
		require.Equal(t, generationClaim{100, 10}, exchangeClaim(generationClaim{}))
	})
}

// TestLaterClaimOfAnEarlierRestoreDoesNotStopTheCompany has a copy that was restored first, but starts second.
func TestLaterClaimOfAnEarlierRestoreDoesNotStopTheCompany(t *testing.T) {
	s, file := createTestSettings(t, "node1"), &claimFile{path: filepath.Join(t.TempDir(), "company")}
	synctest.Test(t, func(t *testing.T) {
		hasConflict := func(claim generationClaim) bool {
			answer, err := file.storeClaim(s.encodeGenerationClaim(claim))
			require.NoError(t, err)
			return claim.conflictsWith(s.decodeGenerationClaim(answer))
		}
		companyClaim := generationClaim{generation: 2, restoreTime: 20}
		require.False(t, hasConflict(companyClaim))
		copyHasConflict := hasConflict(generationClaim{generation: 2, restoreTime: 10})
		companyHasConflict := hasConflict(companyClaim)
		knownbug.ExpectFailure(t, func(t require.TestingT) {
			require.False(t, companyHasConflict, "the first claimant of generation 2 must keep running")
			require.True(t, copyHasConflict, "the second claimant of generation 2 must stop")
		})
	})
}
