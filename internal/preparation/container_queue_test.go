package preparation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/custody"
)

func TestHandoffWaitsOnlyForAMovementThatCanChangeItsOutcome(t *testing.T) {
	newOperation := func(kind custody.Kind, unixMilli int64) *custody.Operation {
		operation := &custody.Operation{Kind: kind}
		operation.Event.Time.UnixMilli = unixMilli
		return operation
	}
	holdTime, movementTime := time.Unix(1, 0), time.Unix(2, 0)
	var queue containerQueue
	queue.recordSubmission(holdTime, newOperation(custody.KindHold, 0))
	queue.recordSubmission(movementTime, newOperation(custody.KindMovement, 2000))
	queue.recordSubmission(movementTime, newOperation(custody.KindMovement, 1000))
	require.Zero(t, queue.getChangeTime(newOperation(custody.KindMovement, 0)))
	require.Equal(t, holdTime, queue.getChangeTime(newOperation(custody.KindHandoff, 0)))
	require.Equal(t, holdTime, queue.getChangeTime(newOperation(custody.KindHandoff, 3000)))
	require.Equal(t, movementTime, queue.getChangeTime(newOperation(custody.KindHandoff, 1500)))
	require.Equal(t, movementTime, queue.getChangeTime(&custody.Operation{Kind: custody.KindHandoff, ExpectedVersion: 1}))
	require.Equal(t, movementTime, queue.getChangeTime(newOperation(custody.KindCorrect, 0)))
	queue.recordSubmission(movementTime, newOperation(custody.KindMovement, 0))
	require.Equal(t, movementTime, queue.getChangeTime(newOperation(custody.KindHandoff, 3000)))
}
