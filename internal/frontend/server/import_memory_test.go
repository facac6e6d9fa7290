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
	policy := admission.NewPolicy()
	running, err := policy.Memory.Imports.TryReserve(policy.Memory.Imports.GetLimit())
	require.NoError(t, err)
	importFile := func(fileBytes int) error {
		current := &call{policy: policy}
		if err := current.reserveDecoding(t.Context(), fileBytes, 0); err != nil {
			return err
		}
		defer current.releaseRequest()
		return current.reserveImport(t.Context(), fileBytes, &nerovav1.ImportRequest{File: make([]byte, fileBytes)})
	}
	require.ErrorIs(t, importFile(policy.Memory.WaitingImports.GetLimit()), service.ErrOverloaded)

	result := make(chan error, 1)
	go func() { result <- importFile(1 << 20) }()
	isUnused := func(pool *admission.MemoryPool) bool {
		reserved, err := pool.TryReserve(pool.GetLimit())
		reserved.Release()
		return err == nil
	}
	// The pool of imports refuses even an empty acquisition while a call waits.
	require.Eventually(t, func() bool { return policy.Memory.Imports.HasWaiter() }, time.Minute, time.Millisecond)
	require.True(t, isUnused(policy.Memory.Decoding))
	require.False(t, isUnused(policy.Memory.WaitingImports))
	running.Release()
	require.NoError(t, <-result)
	require.True(t, isUnused(policy.Memory.WaitingImports))
}

func TestImportCannotReserveMoreThanItsPool(t *testing.T) {
	reserved, err := admission.NewMemoryPool(admission.Limit{Max: 2 << 20}).TryReserve(1 << 20)
	require.NoError(t, err)
	node := &importNode{call: &call{response: reserved}}
	require.NoError(t, node.ReserveMemory(1<<20))
	require.ErrorContains(t, node.ReserveMemory(1), "over 2 MiB of memory; split the file")
}
