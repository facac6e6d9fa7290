package preparation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
)

func newAtomicItems(count uint64, obstacle item) []item {
	items := make([]item, count)
	for index := range count {
		if items[index].operation.Kind = custody.KindMovement; index == count-1 {
			items[index] = obstacle
		}
		items[index].operation.Atomic = contract.AtomicPosition{Index: index, Count: count}
	}
	return items
}

func TestAbortIsPinnedOnAnOperationThatKeepsItsCode(t *testing.T) {
	const chainSize = 10
	for _, obstacle := range []struct {
		kind      custody.Kind
		reference uint64
		code      string
		// conditionIndex is that of the item that gets the condition, or -1.
		conditionIndex int
	}{
		{custody.KindHandoff, 0, custody.CodeOnHold, 1},
		{custody.KindRegister, 0, custody.CodeRegistrationLimit, 0},
		{custody.KindAgree, 0, custody.CodeUnknownCompany, 0},
		{custody.KindConfirmCorrection, chainSize - 1, custody.CodeOnHold, 0},
		{custody.KindConfirmCorrection, chainSize, custody.CodeNoCorrection, 0},
		{custody.KindConfirmCorrection, chainSize - 1, custody.CodeNoCorrection, -1},
	} {
		operation := custody.Operation{Kind: obstacle.kind, Reference: obstacle.reference}
		items := newAtomicItems(2, item{operation: operation, predictedCode: obstacle.code})
		pinAbort(items, chainSize)
		for index, next := range items {
			require.True(t, next.isRejectionExpected)
			require.Equal(t, index == obstacle.conditionIndex, next.operation.IsRejectionExpected, obstacle)
			require.Equal(t, uint64(2), next.operation.Atomic.Count, obstacle)
		}
	}
}
