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
		// isPinned means that the request cannot commit, and hasCondition that the obstacle needs a condition for that.
		isPinned, hasCondition bool
	}{
		{custody.KindHandoff, 0, custody.CodeOnHold, true, true},
		{custody.KindRegister, 0, custody.CodeRegistrationLimit, false, false},
		{custody.KindAgree, 0, custody.CodeUnknownCompany, false, false},
		{custody.KindConfirmCorrection, chainSize - 1, custody.CodeOnHold, false, false},
		{custody.KindConfirmCorrection, chainSize, custody.CodeNoCorrection, false, false},
		{custody.KindConfirmCorrection, chainSize - 1, custody.CodeNoCorrection, true, false},
		{custody.KindConfirmCorrection, chainSize - 1, custody.CodeUnknownContainer, false, false},
	} {
		operation := custody.Operation{Kind: obstacle.kind, Reference: obstacle.reference}
		items := newAtomicItems(2, item{operation: operation, predictedCode: obstacle.code})
		pinAbort(items, chainSize, false)
		for index, next := range items {
			require.Equal(t, obstacle.isPinned, next.isRejectionExpected, obstacle)
			require.Equal(t, index == 1 && obstacle.hasCondition, next.operation.IsRejectionExpected, obstacle)
			require.Equal(t, uint64(2), next.operation.Atomic.Count, obstacle)
		}
	}
}
