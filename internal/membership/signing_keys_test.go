package membership

import (
	"crypto/ed25519"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/assembly/assemblytest"
	"github.com/nerova-freight/ledger/internal/company/generation"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/test/knownbug"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

// openRetiredKeys returns the keys of a node whose ledger was restored before the apply rules had restore IDs.
func openRetiredKeys(t *testing.T) *Keys {
	s := assemblytest.CreateSettings(t, "node1")
	opened, err := s.OpenReplicaIn(t.TempDir(), s.GetStorageOptions(), nil)
	require.NoError(t, err)
	require.NoError(t, opened.StartGeneration(1, replica.LineageSeed{}))
	k := &Keys{
		Config: s.Config, Service: service.New(service.Options{}), Replica: opened, Logger: s.Logger,
		ListRetiredKeys: func() []ed25519.PublicKey { return nil },
	}
	require.NoError(t, k.Service.Attach(opened))
	return k
}

func TestUnreadableStateIsNotTakenForALackOfSigningKeys(t *testing.T) {
	k := openRetiredKeys(t)
	opened := k.Replica
	require.NoError(t, opened.Close())
	virtualtime.RunTest(t, func(t *testing.T) {
		keyCounts := make(chan int, 1)
		go func() { keyCounts <- len(k.waitForSigningKeys(t.Context())) }()
		synctest.Wait()
		require.Empty(t, keyCounts)
		require.NoError(t, opened.Reload(func() error { return nil }))
		require.Equal(t, 1, <-keyCounts)
		require.NoError(t, opened.Close())
	})
}

func TestKeyThatAnotherNodeHasRetiredIsNotUsed(t *testing.T) {
	k := openRetiredKeys(t)
	defer k.Replica.Close()
	require.Len(t, k.waitForSigningKeys(t.Context()), 1)
	retiredKeys := k.ListPublicKeys()
	k.ListRetiredKeys = func() []ed25519.PublicKey { return retiredKeys }
	require.Empty(t, k.waitForSigningKeys(t.Context()))
}

func TestApprovedRestoreOfAnEarlierReleaseIsRecognizedWithoutItsKey(t *testing.T) {
	k := openRetiredKeys(t)
	defer k.Replica.Close()
	isRecognized := func(keys []config.SigningKeyFile) bool {
		input := generation.Input{
			Time: time.Now(), Progress: k.Service.GetProgress(), LoadKeys: func() []config.SigningKeyFile { return keys },
		}
		core := generation.NewCore(input.Progress)
		approvalRecord, err := core.Step(input)
		require.NoError(t, err)
		return approvalRecord != nil || core.CanServe(input.Progress)
	}
	require.True(t, isRecognized(k.waitForKeyFiles(t.Context())))
	isRecognizedWithoutKey := isRecognized(nil)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.True(t, isRecognizedWithoutKey) })
}
