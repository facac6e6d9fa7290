package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
)

func TestPendingSharedWritesLeaveMemoryForGovernance(t *testing.T) {
	budget := newMemoryBudget()
	pool := budget.getWritePool(contract.Shared, custody.Name)
	_, err := pool.tryReserve(pool.limitBytes)
	require.NoError(t, err)
	_, err = budget.getWritePool(contract.Shared, governance.Name).tryReserve(1)
	require.NoError(t, err)
}
