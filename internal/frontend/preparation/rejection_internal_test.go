package preparation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/ledger"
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
		kind          custody.Kind
		reference     uint64
		code          string
		hasCondition  bool
		expectedCount uint64
	}{
		{custody.KindHandoff, 0, custody.CodeOnHold, true, 2},
		{custody.KindRegister, 0, custody.CodeRegistrationLimit, false, 3},
		{custody.KindAgree, 0, custody.CodeUnknownCompany, false, 3},
		{custody.KindConfirmCorrection, chainSize - 1, custody.CodeOnHold, false, 3},
		{custody.KindConfirmCorrection, chainSize, custody.CodeNoCorrection, false, 3},
		{custody.KindConfirmCorrection, chainSize - 1, custody.CodeNoCorrection, false, 2},
	} {
		operation := custody.Operation{Kind: obstacle.kind, Reference: obstacle.reference}
		items := newAtomicItems(2, item{operation: operation, predictedCode: obstacle.code})
		pinAbort(items, chainSize)
		for index, next := range items {
			require.True(t, next.isRejectionExpected)
			require.Equal(t, index == 1 && obstacle.hasCondition, next.operation.IsRejectionExpected, obstacle)
			require.Equal(t, obstacle.expectedCount, next.operation.Atomic.Count, obstacle)
		}
	}
}

func TestLongestAtomicRequestIsSplitIntoIncompleteGroups(t *testing.T) {
	const count = ledger.MaxBatchTransactionCount
	obstacle := item{operation: custody.Operation{Kind: custody.KindAgree}, predictedCode: custody.CodeUnknownCompany}
	items := newAtomicItems(count, obstacle)
	pinAbort(items, 0)
	require.Equal(t, contract.AtomicPosition{Index: count - 2, Count: count}, items[count-2].operation.Atomic)
	require.Equal(t, contract.AtomicPosition{Index: 1, Count: count}, items[count-1].operation.Atomic)
}
