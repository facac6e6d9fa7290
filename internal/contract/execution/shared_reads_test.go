package execution_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/contract/execution"
)

// Earlier releases logged the first row of a container without its second.
func TestUndeclaredRowIsNoCorruption(t *testing.T) {
	executor := newFunctionExecutor(t, rowMap{}, functionContract{
		contract.Private,
		func(ctx *contract.Context) contract.Outcome {
			if _, found := ctx.Host.GetSharedState("added").Get([]byte("second")); !found {
				contract.FailOnCorruptState(errors.New("the second row is missing"))
			}
			return contract.Outcome{}
		},
	})
	executor.SetSharedReads(execution.SharedReads{})
	require.Equal(t, contract.CodeUndeclaredRead, executePrivateFunction(executor).Code)
	require.NoError(t, executor.Err())
}
