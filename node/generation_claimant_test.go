package node

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/knownbug"
)

// testWitnesses holds the claim files of one company on the witnesses A, B and C.
type testWitnesses struct {
	t        *testing.T
	settings *settings
	files    map[string]*claimFile
	// storesQueries selects the first version of the service, which takes a query for a claim.
	storesQueries bool
	// confirmations holds the state of one node of each restore.
	confirmations map[generationClaim]claimConfirmation
}

func runWithWitnesses(t *testing.T, test func(t *testing.T, w *testWitnesses)) {
	w := &testWitnesses{
		settings: createTestSettings(t, "node1"), files: map[string]*claimFile{},
		confirmations: map[generationClaim]claimConfirmation{},
	}
	for _, name := range []string{"A", "B", "C"} {
		w.files[name] = &claimFile{path: filepath.Join(t.TempDir(), "company")}
	}
	synctest.Test(t, func(t *testing.T) {
		w.t = t
		test(t, w)
	})
}

func (w *testWitnesses) exchangeClaim(name string, message []byte) generationClaim {
	if w.storesQueries {
		message = slices.Clone(message)
		if slices.Max(message[8:]) == 0 {
			message[len(message)-1] = 1
		}
	}
	answer, err := w.files[name].storeClaim(message)
	require.NoError(w.t, err)
	return w.settings.decodeGenerationClaim(answer)
}

// runRound performs one round of a node of own with the witnesses in reachable, and reports whether it finds a rival.
func (w *testWitnesses) runRound(own generationClaim, reachable string) bool {
	claimant := generationClaimant{
		own: own, witnesses: []witnessAddress{{company: "A"}, {company: "B"}, {company: "C"}},
		encode: w.settings.encodeGenerationClaim, confirmation: w.confirmations[own],
		exchange: func(witnesses []witnessAddress, message []byte, _ time.Duration) witnessAnswers {
			answers := witnessAnswers{}
			for _, witness := range witnesses {
				if strings.Contains(reachable, witness.company) {
					answers[witness] = w.exchangeClaim(witness.company, message)
				}
			}
			return answers
		},
	}
	_, found := claimant.findRival(time.Second)
	w.confirmations[own] = claimant.confirmation
	return found
}

func TestOrderOfClaimsDecidesWhichRestoreStops(t *testing.T) {
	type step func(w *testWitnesses)
	expectResult := func(expected bool) func(uint64, uint64, string) step {
		return func(generation, restoreTime uint64, reachable string) step {
			return func(w *testWitnesses) {
				own := generationClaim{generation, restoreTime}
				require.Equal(w.t, expected, w.runRound(own, reachable), "claim %v, witnesses %q", own, reachable)
			}
		}
	}
	expectRun, expectStop := expectResult(false), expectResult(true)
	// claimWithoutQuery is a node of the first version of the service.
	claimWithoutQuery := func(generation, restoreTime uint64, name string) step {
		return func(w *testWitnesses) {
			w.exchangeClaim(name, w.settings.encodeGenerationClaim(generationClaim{generation, restoreTime}))
		}
	}
	useOtherNodes := func(w *testWitnesses) { clear(w.confirmations) }
	wipeWitnessC := func(w *testWitnesses) { require.NoError(w.t, os.Remove(w.files["C"].path)) }
	const unknown = unknownRestoreTime

	for name, steps := range map[string][]step{
		"successive restores": {
			expectRun(2, 10, "ABC"), expectRun(2, 10, "ABC"), expectRun(3, 20, "A"), expectRun(3, 20, "ABC"),
			useOtherNodes, expectRun(3, 20, "C"), expectRun(5, 30, ""), expectRun(5, 30, "BC"), expectRun(5, 30, "ABC"),
		},
		"restore with a slow clock": {expectRun(2, 20, "AB"), expectRun(3, 10, "C"), expectRun(3, 10, "ABC")},
		"one witness knows the generation or a higher one": {
			expectRun(2, 20, "A"), expectRun(5, 30, "A"), expectRun(2, 40, ""), expectRun(3, 40, ""), expectRun(5, 40, ""),
			expectStop(2, 40, "ABC"), expectStop(3, 40, "ABC"), expectStop(5, 40, "ABC"),
			expectStop(2, 40, "ABC"), expectStop(3, 40, "ABC"), expectStop(5, 40, "ABC"), expectRun(6, 40, "ABC"),
		},
		"uninformed witness confirms a lower generation": {
			expectRun(5, 10, "AB"), expectRun(3, 20, "C"), expectStop(3, 20, "AC"), expectStop(3, 20, "ABC"),
			useOtherNodes, expectStop(3, 20, "ABC"),
		},
		"prepared copy of a higher generation": {
			expectRun(2, 20, "A"), expectRun(100, 10, "ABC"), expectRun(2, 20, "C"), useOtherNodes, expectRun(2, 20, "ABC"),
		},
		"prepared copy reaches the returning witnesses first": {
			expectRun(2, 20, "A"), expectRun(100, 10, "A"), expectRun(100, 10, "ABC"), expectRun(2, 20, "ABC"),
		},
		"prepared copy reaches a witness that the majority lacks": {
			expectRun(2, 20, "AB"), expectRun(100, 10, "C"), expectRun(2, 20, "C"), expectRun(2, 20, "ABC"),
		},
		"prepared copy reaches a wiped witness first": {
			expectRun(2, 20, "ABC"), expectRun(100, 10, "ABC"), wipeWitnessC, expectRun(100, 10, "ABC"),
			useOtherNodes, expectRun(2, 20, "ABC"),
		},
		"later copy of a higher generation reaches other witnesses": {
			expectRun(2, 20, "A"), expectRun(100, 30, "BC"), expectRun(2, 20, "B"), expectRun(2, 20, "ABC"),
		},
		"prepared copy of the same generation": {
			expectRun(2, 20, "AB"), expectStop(2, 10, "ABC"), expectRun(2, 20, "ABC"),
			claimWithoutQuery(2, 10, "A"), expectRun(2, 20, "ABC"),
		},
		"two restores of one generation reach different witnesses": {
			expectRun(2, 20, "AB"), expectRun(2, 10, "C"), expectRun(2, 10, "AB"), expectStop(2, 20, "ABC"),
			expectRun(2, 10, "ABC"),
		},
		"generation of release 0.2.0": {
			expectRun(2, unknown, "AB"), expectStop(2, 10, "ABC"), expectStop(2, 10, "ABC"), expectRun(2, unknown, "ABC"),
			expectRun(3, 10, "ABC"),
		},
		"generation of release 0.2.0 and an uninformed witness": {
			expectRun(2, unknown, "AB"), expectRun(2, 10, "C"), expectStop(2, 10, "ABC"), expectStop(2, 10, "ABC"),
			expectRun(2, unknown, "ABC"),
		},
		"copy of release 0.2.0": {
			expectRun(2, 10, "A"), expectStop(2, unknown, "ABC"), expectRun(100, unknown, "ABC"), expectRun(2, 10, "ABC"),
		},
		"node of the first service version claims before it knows the time": {
			claimWithoutQuery(2, unknown, "A"), claimWithoutQuery(2, 10, "A"), claimWithoutQuery(2, unknown, "A"),
			expectRun(2, 10, "ABC"), expectStop(2, 20, "A"),
		},
		"generation stays known after a refused higher one": {
			expectRun(2, 10, "A"), expectRun(7, 20, "B"), expectStop(5, 30, "AB"), expectStop(2, 40, "A"),
		},
	} {
		for suffix, storesQueries := range map[string]bool{"": false, ", stored queries": true} {
			t.Run(name+suffix, func(t *testing.T) {
				runWithWitnesses(t, func(_ *testing.T, w *testWitnesses) {
					w.storesQueries = storesQueries
					for _, runStep := range steps {
						runStep(w)
					}
				})
			})
		}
	}
}

func TestLowerGenerationStopsAfterAnUninformedMajorityHasConfirmedIt(t *testing.T) {
	runWithWitnesses(t, func(t *testing.T, w *testWitnesses) {
		require.False(t, w.runRound(generationClaim{5, 10}, "C"))
		require.False(t, w.runRound(generationClaim{3, 20}, "AB"))
		hasRival := w.runRound(generationClaim{3, 20}, "ABC")
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.True(t, hasRival) })
	})
}
