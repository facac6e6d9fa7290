package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const validConfig = `company = "carrier1"
name = "node1"
data_directory = "data"
genesis_file = "/etc/genesis.json"
cache_size = "64 MiB"

[listen]
client_grpc = ":7400"
client_http = ":7401"
company = ":7402"
consortium = ":7403"

[keys]
ca_file = "ca.pem"
certificate_file = "node.pem"
signing_key_directory = "keys"
company_secret_file = "secret"
tokens_file = "tokens.toml"

[[peers]]
name = "node1"
address = "127.0.0.1:7402"
`

func loadText(t *testing.T, text string) (*Node, error) {
	path := filepath.Join(t.TempDir(), "node.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return Load(path)
}

func TestLoadAppliesDefaultsAndResolvesPaths(t *testing.T) {
	node, err := loadText(t, "\uFEFF"+strings.ReplaceAll(validConfig, "\n", "\r\n"))
	require.NoError(t, err)
	require.Equal(t, filepath.Join(filepath.Dir(node.File), "data"), node.DataDirectory)
	require.Equal(t, "/etc/genesis.json", node.GenesisFile)
	require.Equal(t, "raft", node.LocalEngine)
	require.EqualValues(t, 24*time.Hour, node.RequestIDWindow)
	require.EqualValues(t, 64<<20, node.CacheSize)
}

func TestErrorsNameTheField(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{`company = "carrier1"`, `company = "Carrier 1"`, `company: is "Carrier 1"`},
		{`company = "carrier1"`, `company = 1`, `node.toml:1: company:`},
		{`data_directory = "data"`, ``, `data_directory: is required`},
		{`cache_size = "64 MiB"`, `cache_size = "large"`, `node.toml:5: cache_size:`},
		{`cache_size = "64 MiB"`, `cache_size = "1,5 GiB"`, `without a comma`},
		{`cache_size = "64 MiB"`, `cache_size = -1`, `cache_size`},
		{`cache_size = "64 MiB"`, `request_id_window = "1 day"`, `request_id_window:`},
		{`cache_size = "64 MiB"`, `request_id_window = 24`, `request_id_window`},
		{`cache_size = "64 MiB"`, `min_commit_interval = "6ms"`, `min_commit_interval: is 6ms, expected 0 to 5ms`},
		{`cache_size = "64 MiB"`, `log_level = "loud"`, `log_level:`},
		{`cache_size = "64 MiB"`, `version = 2`, `version: is 2`},
		{`client_http = ":7401"`, `client_htp = ":7401"`, `node.toml:9: unknown field listen.client_htp`},
		{`":7401"`, `"7401"`, `listen.client_http: is "7401"`},
		{`":7401"`, `":7400"`, `listen.client_http: ":7400" is also the value of listen.client_grpc`},
		{`"127.0.0.1:7402"`, `"127.0.0.1:99999"`, `peers[0].address:`},
		{"name = \"node1\"\naddress", "name = \"node2\"\naddress", `peers: has no entry for this node`},
	} {
		_, err := loadText(t, strings.Replace(validConfig, test.old, test.replacement, 1))
		require.ErrorContains(t, err, test.expected)
	}
}

func TestMissingKeyFilesNameTheField(t *testing.T) {
	node, err := loadText(t, validConfig)
	require.NoError(t, err)
	_, err = node.LoadCredentials(nil)
	require.ErrorContains(t, err, "keys.ca_file")
	_, err = node.LoadTokens(nil)
	require.ErrorContains(t, err, "keys.tokens_file")
	_, err = node.LoadCompanySecret()
	require.ErrorContains(t, err, "keys.company_secret_file")
	_, err = node.LoadSigningKeys()
	require.ErrorContains(t, err, "keys.signing_key_directory")
}
