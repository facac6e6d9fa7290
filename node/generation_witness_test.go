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

// testWitnesses holds the claim files of one company on three witnesses.
type testWitnesses struct {
	t        *testing.T
	settings *settings
	files    [3]claimFile
}

func runWithWitnesses(t *testing.T, test func(t *testing.T, w *testWitnesses)) {
	w := &testWitnesses{settings: createTestSettings(t, "node1")}
	for index := range w.files {
		w.files[index].path = filepath.Join(t.TempDir(), "company")
	}
	synctest.Test(t, func(t *testing.T) {
		w.t = t
		test(t, w)
	})
}

// newRestore returns a function that performs one round of a restored node with the witnesses of the given indexes, and
// reports whether the node must stop.
func (w *testWitnesses) newRestore(generation, restoreTime uint64) func(witnessIndexes ...int) bool {
	claimant := &generationClaimant{encode: w.settings.encodeGenerationClaim}
	return func(witnessIndexes ...int) bool {
		claimant.exchange = func(message []byte, _ time.Duration) (answers []generationClaim) {
			for _, index := range witnessIndexes {
				answer, err := w.files[index].storeClaim(message)
				require.NoError(w.t, err)
				answers = append(answers, w.settings.decodeGenerationClaim(answer))
			}
			return answers
		}
		_, found := claimant.findRival(generationClaim{generation, restoreTime}, time.Second)
		return found
	}
}

func TestRestoreStopsIfOneWitnessKnowsItsGenerationOrAHigherOne(t *testing.T) {
	runWithWitnesses(t, func(t *testing.T, w *testWitnesses) {
		require.False(t, w.newRestore(2, 20)(0))
		require.False(t, w.newRestore(5, 30)(0))
		for _, generation := range []uint64{2, 3, 5, 2, 3, 5} {
			mustStop := w.newRestore(generation, 40)
			require.False(t, mustStop(), "generation %d", generation)
			require.True(t, mustStop(0, 1, 2), "generation %d", generation)
		}
		require.False(t, w.newRestore(6, 40)(0, 1, 2))
	})
}

func TestLaterClaimOfAHigherGenerationDoesNotStopTheCompany(t *testing.T) {
	runWithWitnesses(t, func(t *testing.T, w *testWitnesses) {
		mustCompanyStop := w.newRestore(2, 20)
		require.False(t, mustCompanyStop(0))
		require.False(t, w.newRestore(100, 10)(0, 1, 2))
		require.False(t, w.newRestore(2, 20)(0, 1, 2), "another node of the company")
		require.False(t, mustCompanyStop(2))
	})
}

// TestLaterClaimOfAnEarlierRestoreDoesNotStopTheCompany has a copy that was restored first, but starts second.
func TestLaterClaimOfAnEarlierRestoreDoesNotStopTheCompany(t *testing.T) {
	runWithWitnesses(t, func(t *testing.T, w *testWitnesses) {
		mustCompanyStop := w.newRestore(2, 20)
		require.False(t, mustCompanyStop(0, 1))
		require.True(t, w.newRestore(2, 10)(0, 1, 2))
		require.False(t, mustCompanyStop(0, 1, 2))

		// A copy that runs an earlier executable claims without a query.
		_, err := w.files[0].storeClaim(w.settings.encodeGenerationClaim(generationClaim{2, 10}))
		require.NoError(t, err)
		require.False(t, mustCompanyStop(0, 1, 2))
	})
}

func TestOnlyTheLaterRestoreStopsIfTwoHaveReachedDifferentWitnesses(t *testing.T) {
	runWithWitnesses(t, func(t *testing.T, w *testWitnesses) {
		mustEarlierStop, mustLaterStop := w.newRestore(2, 10), w.newRestore(2, 20)
		require.False(t, mustLaterStop(0, 1))
		require.False(t, mustEarlierStop(2))
		require.False(t, mustEarlierStop(0, 1))
		require.True(t, mustLaterStop(0, 1, 2))
		require.False(t, mustEarlierStop(0, 1, 2))
	})
}

func TestClaimWithoutARestoreTimeYieldsToOneWithIt(t *testing.T) {
	runWithWitnesses(t, func(t *testing.T, w *testWitnesses) {
		require.False(t, w.newRestore(2, unknownRestoreTime)(0))
		require.False(t, w.newRestore(2, 10)(0))
		require.False(t, w.newRestore(2, unknownRestoreTime)(0))
		require.True(t, w.newRestore(2, 20)(0))
	})
}
