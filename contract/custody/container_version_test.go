package custody

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func (s scenario) addRecovery(id uint64) {
	index, _ := s.commit(insurer, Operation{Kind: KindAgree, Company: customs})
	s.Config.Recoveries = append(s.Config.Recoveries, consortium.Recovery{Index: index + 1, ID: id})
}

// changeVersionInEachWay returns the outputs of an offer, its cancellation, a movement and two transfers.
func (s scenario) changeVersionInEachWay() (outputs []Output) {
	for _, operation := range []Operation{
		newHandoff(insurer, Event{}), {Kind: KindCancel}, {Kind: KindMovement},
		newHandoff(port, Event{}), newHandoff(carrier, Event{}),
	} {
		container := s.getContainer()
		operation.ExpectedVersion = container.Version
		_, output := s.commit(container.Holder, operation)
		require.EqualValues(s.t, 1, CountVersionChanges(container.Version, output.Version))
		require.EqualValues(s.t, -1, CountVersionChanges(output.Version, container.Version))
		outputs = append(outputs, output)
	}
	return outputs
}

func TestContainerVersionThatARecoveryLostNamesNoOtherMove(t *testing.T) {
	var lostVersions []uint64
	for _, recoveryIDs := range [][]uint64{nil, {50_000}, {60_000}, {50_000, 60_000}, {0, math.MaxInt64}} {
		s := newScenarioFromVersion4(t)
		for _, id := range recoveryIDs {
			s.addRecovery(id)
		}
		s.commit(customs, Operation{Kind: KindRemark, Event: Event{Remark: "no change"}})
		s.requireHolder(carrier, 1)
		outputs := s.changeVersionInEachWay()
		for _, version := range lostVersions {
			s.requireRejection(CodeVersionMismatch, carrier, Operation{Kind: KindMovement, ExpectedVersion: version})
		}
		for _, output := range outputs {
			require.NotContains(t, lostVersions, output.Version)
			lostVersions = append(lostVersions, output.Version)
		}
	}
	require.Equal(t, []uint64{2, 3, 4, 5, 6}, lostVersions[:5])
}

func TestLostContainerVersionNamesNoOtherMoveUnderRuleVersion3(t *testing.T) {
	_, lost := newScenarioWithVersion(t, consortium.RuleVersion3).commit(carrier, newHandoff(port, Event{Type: "GTIN"}))
	s := newScenarioWithVersion(t, consortium.RuleVersion3)
	s.addRecovery(0)
	_, current := s.commit(carrier, newHandoff(port, Event{Type: "DISC"}))
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NotEqual(t, lost.Version, current.Version) })
}

func TestRegistrationAfterARecoveryHasANewVersionAndHasNotMoved(t *testing.T) {
	const newNumber = "MSKU9070323"
	s := newScenarioFromVersion4(t)
	s.addRecovery(50_000)
	_, output := s.commit(carrier, Operation{Kind: KindRegister, Container: newNumber})
	require.Greater(t, output.Version, uint64(minVersionJump))
	for _, number := range []string{number, newNumber} {
		for _, expected := range []bool{false, true} {
			container, _, err := GetContainer(s.GetReader(Name), number)
			require.NoError(t, err)
			require.Equal(t, expected, container.HasMoved(s.Config), number)
			s.commit(container.Holder, Operation{Kind: KindMovement, Container: number})
		}
	}
}

func TestRecoveriesPreserveTheSkipLinksAndTheWidthOfTheRow(t *testing.T) {
	listSkipIndexes := func(recoveryID uint64) (indexes []uint64) {
		s := newScenarioFromVersion4(t)
		for range 10 {
			for range 500 {
				s.addRecovery(recoveryID)
			}
			outputs := s.changeVersionInEachWay()
			s.requireHolder(carrier, outputs[len(outputs)-1].Version)
			for _, output := range outputs {
				indexes = append(indexes, output.SkipIndex)
			}
		}
		return indexes
	}
	require.Equal(t, listSkipIndexes(0), listSkipIndexes(math.MaxInt64))
}
