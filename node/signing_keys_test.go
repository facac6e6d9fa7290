package node

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/assembly/assemblytest"
	"github.com/nerova-freight/ledger/internal/company/revocation"
)

func TestUnreadableStateIsNotTakenForALackOfSigningKeys(t *testing.T) {
	s := createTestSettings(t, "node1")
	opened, err := s.OpenReplicaIn(assemblytest.CreateLedger(t, s.Settings), s.GetStorageOptions(), nil)
	require.NoError(t, err)
	n := &node{settings: s, replica: opened}
	n.revocations.Store(&revocation.List{})
	require.NoError(t, opened.Close())
	synctest.Test(t, func(t *testing.T) {
		n.ctx = t.Context()
		keyCounts := make(chan int, 1)
		go func() { keyCounts <- len(n.loadSigningKeys()) }()
		synctest.Wait()
		require.Empty(t, keyCounts)
		require.NoError(t, opened.Reload(func() error { return nil }))
		require.Equal(t, 1, <-keyCounts)
		require.NoError(t, opened.Close())
	})
}

func TestKeyThatAnotherNodeHasRetiredIsNotUsed(t *testing.T) {
	s := createTestSettings(t, "node1")
	opened, err := s.OpenReplicaIn(assemblytest.CreateLedger(t, s.Settings), s.GetStorageOptions(), nil)
	require.NoError(t, err)
	defer opened.Close()
	n := &node{settings: s, replica: opened, ctx: t.Context()}
	n.revocations.Store(&revocation.List{})
	require.Len(t, n.loadSigningKeys(), 1)
	n.revocations.Store(&revocation.List{RetiredKeys: n.listPublicSigningKeys()})
	require.Empty(t, n.loadSigningKeys())
}
