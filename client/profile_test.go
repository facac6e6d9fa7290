package client_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/network/pki"
)

func saveAndLoadProfile(t *testing.T, profile *client.Profile) (path string, loaded *client.Profile) {
	path = filepath.Join(t.TempDir(), "profile.toml")
	require.NoError(t, profile.Save(path))
	loaded, err := client.LoadProfile(path)
	require.NoError(t, err)
	return path, loaded
}

func TestRequestInFlightMovesToTheNodesOfAChangedProfile(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0", "node1")
	allNodes := profile.Nodes
	profile.Nodes = allNodes[:1]
	path, loaded := saveAndLoadProfile(t, profile)
	ledgerClient, err := client.New(loaded, client.Options{})
	require.NoError(t, err)
	defer ledgerClient.Close()
	future := startPuts(t, ledgerClient, "a")[0]
	firstAttempt := receive(t, nodes[0].frames)

	profile.Nodes = allNodes[1:]
	require.NoError(t, profile.Save(path))
	secondAttempt := receive(t, nodes[1].frames)
	require.Equal(t, firstAttempt.getSubmit().RequestId, secondAttempt.getSubmit().RequestId)
	secondAttempt.commit("")
	requireCommitted(t, future, "a")
}

func TestGetLatestKeepsTheCallersChangesAndTheCompany(t *testing.T) {
	profile := &client.Profile{
		Company: "carrier1",
		Token:   "first",
		Nodes:   []client.Node{{Name: "node1", GRPCAddress: "127.0.0.1:1"}},
	}
	renamedPath, renamed := saveAndLoadProfile(t, profile)
	invalidPath, invalid := saveAndLoadProfile(t, profile)
	path, loaded := saveAndLoadProfile(t, profile)
	changed := *loaded
	changed.Token = "caller"
	selected, err := loaded.SelectNode("node1")
	require.NoError(t, err)

	profile.Token = "second"
	profile.Nodes = append(profile.Nodes, client.Node{Name: "node2", GRPCAddress: "127.0.0.1:2"})
	require.NoError(t, profile.Save(path))
	profile.Company = "port1"
	require.NoError(t, profile.Save(renamedPath))
	require.NoError(t, os.WriteFile(invalidPath, nil, 0o600))
	// loaded was read last, so the other two are due for a reload as well.
	require.Eventually(t, func() bool { return loaded.GetLatest().Token == "second" }, testTimeout, 20*time.Millisecond)
	selected.Refresh()
	require.Equal(t, "second", selected.GetLatest().Token)
	require.Equal(t, profile.Nodes[:1], selected.GetLatest().Nodes)
	require.Equal(t, "caller", changed.GetLatest().Token)
	for _, unchanged := range []*client.Profile{renamed, invalid} {
		require.Equal(t, "first", unchanged.GetLatest().Token)
	}
}

func TestDialedConnectionRereadsTheCAFileAndTheTokenFile(t *testing.T) {
	_, profile := startFakeNodes(t, "node0")
	nodeAuthority, err := os.ReadFile(profile.CAFile)
	require.NoError(t, err)
	otherAuthority, err := pki.CreateAuthority("carrier1", time.Now().Add(time.Hour))
	require.NoError(t, err)
	profile.Token, profile.TokenFile = "", filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(profile.CAFile, pki.EncodeCertificate(otherAuthority.Certificate), 0o600))
	require.NoError(t, os.WriteFile(profile.TokenFile, []byte("first"), 0o600))
	connection, err := client.Dial(profile, profile.Nodes[0])
	require.NoError(t, err)
	defer connection.Close()
	stub := nerovav1.NewLedgerClient(connection)
	_, err = stub.GetStatus(t.Context(), &nerovav1.GetStatusRequest{})
	require.ErrorContains(t, err, "failed to verify certificate")

	require.NoError(t, os.WriteFile(profile.CAFile, nodeAuthority, 0o600))
	require.NoError(t, os.WriteFile(profile.TokenFile, []byte("second"), 0o600))
	require.Eventually(t, func() bool {
		var header metadata.MD
		_, err := stub.GetStatus(t.Context(), &nerovav1.GetStatusRequest{}, grpc.Header(&header))
		return err == nil && slices.Contains(header.Get("authorization"), "Bearer second")
	}, testTimeout, 20*time.Millisecond)
}

func TestProfileWithAnUnencryptedURLIsRefused(t *testing.T) {
	profile := client.Profile{Nodes: []client.Node{{GRPCAddress: "localhost:1", HTTPURL: "http://localhost:2"}}}
	require.ErrorContains(t, profile.Validate(), "nodes[0].http_url")
}

func TestTokenFileMayHaveAByteOrderMark(t *testing.T) {
	profile := client.Profile{TokenFile: filepath.Join(t.TempDir(), "token")}
	require.NoError(t, os.WriteFile(profile.TokenFile, []byte("\uFEFFnrv_TOKEN\r\n"), 0o600))
	token, err := profile.LoadToken()
	require.NoError(t, err)
	require.Equal(t, "nrv_TOKEN", token)
}
