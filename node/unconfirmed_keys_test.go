package node

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/network/transport"
)

// startTestMesh runs a mesh of s that supports the company's rules up to maxRuleVersion, and serves no stream.
func startTestMesh(t *testing.T, s *settings, maxRuleVersion uint64) (mesh *transport.Mesh, address string) {
	credentials, err := s.config.LoadCredentials(s.logger)
	require.NoError(t, err)
	options := s.GetTransportOptions(credentials)
	options.Listener, err = new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	options.Versions = identity.Versions{companyRulesName: {Min: 1, Max: maxRuleVersion}}
	mesh = transport.NewMesh(options)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { _ = mesh.Run(ctx) })
	t.Cleanup(func() {
		cancel()
		group.Wait()
	})
	return mesh, options.Listener.Addr().String()
}

func TestOnlyAMemberOfAnEarlierReleaseConfirmsKeysWithoutAnAnswer(t *testing.T) {
	for peerRuleVersion, expectedKeyCount := range map[uint64]int{
		keyConfirmationRuleVersion - 1: 0, keyConfirmationRuleVersion: 1,
	} {
		s := createTestSettings(t, "node1", "node2")
		peer, err := loadSettings(filepath.Join(filepath.Dir(s.config.File), "..", "node2", "node.toml"), Extensions{})
		require.NoError(t, err)
		mesh, address := startTestMesh(t, s, keyConfirmationRuleVersion)
		peerMesh, peerAddress := startTestMesh(t, peer, peerRuleVersion)
		addresses := map[string]string{"node1": address, "node2": peerAddress}
		mesh.SetPeers(addresses)
		peerMesh.SetPeers(addresses)
		require.Eventually(t, func() bool { return len(mesh.GetPeerVersions("node2")) > 0 }, time.Minute, time.Millisecond)

		n := &node{settings: s, mesh: mesh}
		keys, err := s.config.LoadSigningKeys()
		require.NoError(t, err)
		require.NoError(t, os.MkdirAll(s.config.DataDirectory, 0o700))
		require.NoError(t, n.storeUnconfirmedKeys(revocation.ListPublicKeys(keys)))
		n.requestKeyConfirmation(t.Context(), companylog.Status{
			Generation: 2, Members: []companylog.MemberStatus{{Member: companylog.Member{Name: "node2"}}},
		})
		require.Len(t, *n.unconfirmedKeys.Load(), expectedKeyCount, "the peer has rule version %d", peerRuleVersion)
	}
}
