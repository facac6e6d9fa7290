package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/service"
)

func TestWaitingImportHoldsNoMemoryOfOtherRequests(t *testing.T) {
	budget := newMemoryBudget()
	running, err := budget.imports.tryReserve(budget.imports.limit.Max)
	require.NoError(t, err)
	importFile := func(fileBytes int) error {
		current := &call{budget: budget}
		if err := current.reserveDecoding(t.Context(), fileBytes, 0); err != nil {
			return err
		}
		defer current.releaseRequest()
		return current.reserveImport(t.Context(), fileBytes, &nerovav1.ImportRequest{File: make([]byte, fileBytes)})
	}
	require.ErrorIs(t, importFile(budget.waitingImports.limit.Max), service.ErrOverloaded)

	result := make(chan error, 1)
	go func() { result <- importFile(1 << 20) }()
	isUnused := func(pool *memoryPool) bool {
		reserved, err := pool.tryReserve(pool.limit.Max)
		reserved.release()
		return err == nil
	}
	// The pool of imports refuses even an empty acquisition while a call waits.
	require.Eventually(t, func() bool { return !budget.imports.free.TryAcquire(0) }, time.Minute, time.Millisecond)
	require.True(t, isUnused(budget.decoding))
	require.False(t, isUnused(budget.waitingImports))
	running.release()
	require.NoError(t, <-result)
	require.True(t, isUnused(budget.waitingImports))
}

func TestImportCannotReserveMoreThanItsPool(t *testing.T) {
	reserved, err := newMemoryPool(admission.Limit{Max: 2 << 20}).tryReserve(1 << 20)
	require.NoError(t, err)
	node := &importNode{call: &call{response: reserved}}
	require.NoError(t, node.ReserveMemory(1<<20))
	require.ErrorContains(t, node.ReserveMemory(1), "over 2 MiB of memory; split the file")
}
