package transport

import (
	"io"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/network/pki/pkitest"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestConnectionsAndStreamsEndWhenTheirCertificateExpires(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const validity = time.Minute
		authority, path := pkitest.NewAuthority(t, "carrier1"), filepath.Join(t.TempDir(), "node.pem")
		authority.WriteCertificate(t, "node2", path, time.Now().Add(validity))
		credentials, err := pki.LoadCredentials(pki.Identity{Company: "carrier1", Node: "node2"}, path, authority.CAFile,
			slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		onNetwork := useNetwork(newMemoryNetwork(0, memoryPath{}))
		member := startMeshNode(t, authority, "node1", onNetwork)
		expiring := startMeshNode(t, authority, "node2", onNetwork, func(options *Options) {
			options.Credentials = credentials
		})
		expiring.mesh.SetPeers(map[string]string{"node1": member.address})
		stream, err := expiring.mesh.DialStream(t.Context(), "node1", "echo")
		require.NoError(t, err)
		defer stream.Close()

		time.Sleep(validity - 2*time.Second)
		require.True(t, member.mesh.IsConnected("node2"))
		time.Sleep(4 * time.Second)
		require.False(t, member.mesh.IsConnected("node2"))
		require.NoError(t, stream.SetReadDeadline(time.Now().Add(time.Second)))
		_, err = stream.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestDialerNamesAnExpiredCertificateForAsLongAsItIsPresented(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T, onNetwork func(*Options)) {
		companies, path := newTestConsortium(t, onNetwork), filepath.Join(t.TempDir(), "node.pem")
		authority := companies.authorities[portIndex]
		authority.WriteCertificate(t, "node1", path, time.Now().Add(time.Minute))
		credentials, err := pki.LoadCredentials(pki.Identity{Company: "port1", Node: "node1"}, path, authority.CAFile,
			slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		carrier := companies.startNode(carrierIndex, "node1")
		port := companies.startNode(portIndex, "node1", func(options *Options) { options.Credentials = credentials })
		carrier.link.Activate(1, carrier)
		port.link.Activate(1, port)
		time.Sleep(time.Minute + 2*refusalLifetime)
		require.ErrorContains(t, carrier.link.GetRefusal("port1"), "certificate has expired")
	})
}
