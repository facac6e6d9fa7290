package preparation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/custody"
)

func TestAbortIsPinnedOnAnOperationThatKeepsItsCode(t *testing.T) {
	newItem := func(kind custody.Kind, code string) item {
		return item{operation: custody.Operation{Kind: kind}, predictedCode: code}
	}
	for expectedIndex, obstacle := range []item{
		newItem(custody.KindRegister, custody.CodeRegistrationLimit), newItem(custody.KindHandoff, custody.CodeOnHold),
	} {
		items := []item{newItem(custody.KindMovement, ""), obstacle}
		pinAbort(items)
		for index, next := range items {
			require.True(t, next.isRejectionExpected)
			require.Equal(t, index == expectedIndex, next.operation.IsRejectionExpected, obstacle.predictedCode)
		}
	}
}
