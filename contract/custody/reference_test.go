package custody

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
)

func TestReferenceMustCarryTheRecoveryIDOfItsEntry(t *testing.T) {
	const lostID, recoveryID = 40_000, 50_000
	s := newScenarioFromVersion4(t)
	keptIndex, _ := s.commit(customs, Operation{Kind: KindHold})
	reusedIndex, _ := s.commit(customs, Operation{Kind: KindHold})
	s.Config.Recoveries = []consortium.Recovery{{Index: keptIndex}, {Index: reusedIndex, ID: recoveryID}}
	for _, kind := range []Kind{
		KindRelease, KindMovement, KindCorrect, KindConfirmCorrection, KindDeclineCorrection, KindRetract,
	} {
		for id, generation := range map[uint64]int{0: 2, lostID: lostID} {
			operation := Operation{Kind: kind, Reference: reusedIndex, RecoveryID: id}
			reason := s.requireRejection(CodeLostReference, customs, operation)
			require.Contains(t, reason, fmt.Sprintf("the reference shared.%d:%d is not", generation, reusedIndex))
		}
	}
	s.requireRejection(CodeLostReference, customs, Operation{Kind: KindRelease, Reference: keptIndex, RecoveryID: lostID})
	s.commit(customs, Operation{Kind: KindRelease, Reference: keptIndex})
	s.commit(customs, Operation{Kind: KindRelease, Reference: reusedIndex, RecoveryID: recoveryID})
}
