package client

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientsOfOneLoadedProfileShareTheReloadsOfTheirCredential(t *testing.T) {
	profileFile, tokenFile := filepath.Join(t.TempDir(), "profile.toml"), filepath.Join(t.TempDir(), "token")
	require.NoError(t, (&Profile{TokenFile: tokenFile, Nodes: []Node{{GRPCAddress: "localhost:1"}}}).Save(profileFile))
	profile, err := LoadProfile(profileFile)
	require.NoError(t, err)
	newClient := func(token string) *Client {
		require.NoError(t, os.WriteFile(tokenFile, []byte(token), 0o600))
		created, err := New(profile, Options{})
		require.NoError(t, err)
		t.Cleanup(func() { _ = created.Close() })
		return created
	}
	first, second := newClient("first"), newClient("second")
	require.Same(t, first.credentialSource, second.credentialSource)
	require.Equal(t, "second", second.credential, "a new client reads the files again")

	require.NoError(t, os.Remove(tokenFile))
	_, err = New(profile, Options{})
	require.ErrorContains(t, err, "token_file")

	profile.Token = "own"
	require.Equal(t, "own", newClient("third").credential, "a changed profile has its own credential")
}
