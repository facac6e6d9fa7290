package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportCannotReserveMoreThanItsPool(t *testing.T) {
	reserved, err := newMemoryPool("imports", 2<<20).tryReserve(1 << 20)
	require.NoError(t, err)
	node := &importNode{call: &call{response: reserved}}
	require.NoError(t, node.ReserveMemory(1<<20))
	require.ErrorContains(t, node.ReserveMemory(1), "over 2 MiB of memory; split the file")
}
