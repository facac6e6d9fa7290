package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/generation"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/test/knownbug"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

// openNodeWithRetiredKeys returns a node whose ledger was restored before the apply rules had restore IDs.
func openNodeWithRetiredKeys(t *testing.T) *node {
	s := createTestSettings(t, "node1")
	opened, err := s.OpenReplicaIn(t.TempDir(), s.GetStorageOptions(), nil)
	require.NoError(t, err)
	require.NoError(t, opened.StartGeneration(1, replica.LineageSeed{}))
	n := &node{settings: s, replica: opened, ctx: t.Context()}
	n.service = n.newPipeline().GetService()
	require.NoError(t, n.service.Attach(opened))
	n.revocations.Store(&revocation.List{})
	return n
}

func TestUnreadableStateIsNotTakenForALackOfSigningKeys(t *testing.T) {
	n := openNodeWithRetiredKeys(t)
	opened := n.replica
	require.NoError(t, opened.Close())
	virtualtime.RunTest(t, func(t *testing.T) {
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
	n := openNodeWithRetiredKeys(t)
	defer n.replica.Close()
	require.Len(t, n.loadSigningKeys(), 1)
	n.revocations.Store(&revocation.List{RetiredKeys: n.listPublicSigningKeys()})
	require.Empty(t, n.loadSigningKeys())
}

func TestApprovedRestoreOfAnEarlierReleaseIsRecognizedWithoutItsKey(t *testing.T) {
	n := openNodeWithRetiredKeys(t)
	defer n.replica.Close()
	isRecognized := func(keys []config.SigningKeyFile) bool {
		input := generation.Input{
			Time: time.Now(), Progress: n.service.GetProgress(), LoadKeys: func() []config.SigningKeyFile { return keys },
		}
		core := generation.NewCore(input.Progress)
		approvalRecord, err := core.Step(input)
		require.NoError(t, err)
		return approvalRecord != nil || core.CanServe(input.Progress)
	}
	require.True(t, isRecognized(n.waitForKeyFiles(t.Context())))
	isRecognizedWithoutKey := isRecognized(nil)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.True(t, isRecognizedWithoutKey) })
}
