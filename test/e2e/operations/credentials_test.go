package operations

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// waitForCertificates waits until each node presents the certificate in its directory.
func waitForCertificates(t *testing.T, company *cluster.Company) {
	tlsConfig, err := company.Profile.LoadTLSConfig()
	require.NoError(t, err)
	for _, node := range company.Nodes {
		expected, err := pki.LoadKeyPair(company.Files.GetPath(node.Name, "node.pem"))
		require.NoError(t, err)
		waitUntil(t, "the node presents its new certificate", func() bool {
			connection, err := tls.Dial("tcp", strings.TrimPrefix(node.HTTPURL, "https://"), tlsConfig)
			if err != nil {
				return false
			}
			defer connection.Close()
			return connection.ConnectionState().PeerCertificates[0].Equal(expected.Certificate)
		})
	}
}

func TestCertificatesAndTokensChangeWithoutRestart(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	ctx, company := newTestContext(t), testCluster.Companies[0]
	node, pid := company.Nodes[0], company.Nodes[0].GetPID()
	writer := startLoad(t, company.ProfileFile, "")

	clustertest.RunCommand(t, testCluster, "company", "renew", "--days", "30", "--dir", company.Files.Directory)
	waitForCertificates(t, company)

	profileFiles, tokens := map[string]string{}, map[string]string{}
	for _, level := range []string{"read", "write"} {
		profileFiles[level] = filepath.Join(t.TempDir(), "profile.toml")
		clustertest.RunCommand(t, testCluster, "token", "issue", level, "--level", level, "--output", profileFiles[level],
			"--dir", company.Files.Directory)
		profile, err := client.LoadProfile(profileFiles[level])
		require.NoError(t, err)
		tokens[level] = profile.Token
	}
	getStatusCode := func(path, token string) int {
		return clustertest.RequestHTTP(t, node, token, path, "").StatusCode
	}
	waitUntil(t, "the tokens work", func() bool { return getStatusCode("/metrics", tokens["write"]) == http.StatusOK })
	clustertest.RunCommand(t, testCluster, "record", "put", "key", "value", "--profile", profileFiles["write"])
	clustertest.RunCommand(t, testCluster, "record", "get", "key", "--profile", profileFiles["read"])
	_, err := testCluster.RunCommand(ctx, "record", "put", "key", "other", "--profile", profileFiles["read"])
	require.ErrorContains(t, err, "write")
	_, err = testCluster.RunCommand(ctx, "node", "add", "intruder", "127.0.0.1:1", "--profile", profileFiles["write"])
	require.ErrorContains(t, err, "admin")
	_, err = testCluster.RunCommand(ctx, "governance", "set", "carrier1", "--quota", "5", "--profile",
		profileFiles["write"])
	require.ErrorContains(t, err, "admin")

	require.Equal(t, http.StatusOK, getStatusCode("/healthz", ""))
	require.Equal(t, http.StatusOK, getStatusCode("/readyz", ""))
	require.Equal(t, http.StatusUnauthorized, getStatusCode("/metrics", ""))
	require.Equal(t, http.StatusForbidden, getStatusCode("/debug/pprof/heap", tokens["write"]))
	require.Equal(t, http.StatusOK, getStatusCode("/debug/pprof/heap", company.Profile.Token))

	certificateFile := filepath.Join(t.TempDir(), "client.pem")
	clustertest.RunCommand(t, testCluster, "token", "issue", "gate", "--certificate", "--output", certificateFile, "--dir",
		company.Files.Directory)
	certificate, err := tls.LoadX509KeyPair(certificateFile, certificateFile)
	require.NoError(t, err)
	httpClient, err := company.NewHTTPClient()
	require.NoError(t, err)
	httpClient.Transport.(*http.Transport).TLSClientConfig.Certificates = []tls.Certificate{certificate}
	waitUntil(t, "the client certificate works", func() bool {
		response, err := httpClient.Get(node.HTTPURL + "/v1/status")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})

	clustertest.RunCommand(t, testCluster, "token", "revoke", "write", "--dir", company.Files.Directory)
	waitUntil(t, "the token is revoked", func() bool {
		return getStatusCode("/v1/status", tokens["write"]) == http.StatusUnauthorized
	})
	require.Equal(t, http.StatusOK, getStatusCode("/v1/status", tokens["read"]))
	writer.verify(node)
	require.Equal(t, pid, node.GetPID())
}

func TestRevocationWithATypoTakesEffectAndIsReported(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	company := testCluster.Companies[0]
	request := func(path, bearerToken string) clustertest.HTTPResponse {
		return clustertest.RequestHTTP(t, company.Nodes[0], bearerToken, path, "")
	}
	tokensFile := company.Files.GetPath(founding.TokensFileName)
	original, err := os.ReadFile(tokensFile)
	require.NoError(t, err)
	revoked, err := token.Issue(tokensFile, token.Grant{Name: "gate", Level: token.LevelRead})
	require.NoError(t, err)
	waitUntil(t, "the token works", func() bool { return request("/v1/status", revoked).StatusCode == http.StatusOK })

	require.NoError(t, configfile.Write(tokensFile, append(original, "[[tokens]]\nname = 'gate'\n"...), 0o600))
	waitUntil(t, "the token is refused", func() bool {
		return request("/v1/status", revoked).StatusCode == http.StatusServiceUnavailable
	})
	require.Regexp(t, `nerova_tokens_file_invalid\S* 1`, request("/metrics", company.Profile.Token).Body)
	require.Contains(t, clustertest.RunCommand(t, testCluster, "status", "--profile", company.ProfileFile),
		"invalid tokens file")

	require.NoError(t, configfile.Write(tokensFile, original, 0o600))
	waitUntil(t, "the file is valid", func() bool {
		return request("/v1/status", revoked).StatusCode == http.StatusUnauthorized
	})
	require.Regexp(t, `nerova_tokens_file_invalid\S* 0`, request("/metrics", company.Profile.Token).Body)
}

// expireAuthority gives a company a CA certificate that expired an hour ago, and returns a member file that has it.
func expireAuthority(t *testing.T, company *founding.Company) string {
	authority, err := pki.LoadKeyPair(company.GetPath("authority.pem"))
	require.NoError(t, err)
	expired, err := pki.RenewAuthority(authority, time.Now().Add(-time.Hour))
	require.NoError(t, err)
	pair, err := expired.EncodePEM()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(company.GetPath("authority.pem"), pair, 0o600))

	member, err := founding.ReadMember(company.GetPath(founding.MemberFileName))
	require.NoError(t, err)
	member.CACertificates = string(pki.EncodeCertificate(expired.Certificate))
	data, err := json.Marshal(member)
	require.NoError(t, err)
	memberFile := filepath.Join(t.TempDir(), "member.json")
	require.NoError(t, os.WriteFile(memberFile, data, 0o600))
	return memberFile
}

func TestEverythingRestartsAfterAnAuthorityExpires(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 3})
	ctx, company := newTestContext(t), testCluster.Companies[0]
	enactChange(t, testCluster, testCluster.Companies, "update-company", expireAuthority(t, company.Files))
	require.NoError(t, testCluster.Down(ctx))
	expired, err := pki.LoadKeyPair(company.Files.GetPath("authority.pem"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(company.Profile.CAFile, pki.EncodeCertificate(expired.Certificate), 0o600))

	// With two companies, a handoff needs the vote of the one whose CA has expired.
	require.NoError(t, testCluster.Start(ctx, testCluster.ListNodes()...))
	writer := startLoad(t, testCluster.Companies[1].ProfileFile, company.Name)

	// Its own clients use stock TLS verification, and need the renewed CA certificate. No governance change is needed.
	_, err = testCluster.RunCommand(ctx, "status", "--profile", company.ProfileFile)
	require.ErrorContains(t, err, "expired")
	require.Contains(t, clustertest.RunCommand(t, testCluster, "company", "renew", "--dir", company.Files.Directory),
		"CA certificate was extended")
	waitForCertificates(t, company)
	require.NoError(t, testCluster.RestartInTurn(ctx, company.Nodes...))
	writer.verify(testCluster.ListNodes()...)
}

// The steps of docs/operate/runbooks.md for a node that is no longer trusted.
func TestRemovedNodeLosesAccessWithTheRotations(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
	ctx, company := newTestContext(t), testCluster.Companies[0]
	removed, oldToken := company.Nodes[2], company.Profile.Token
	editCompany := func(arguments ...string) {
		clustertest.RunCommand(t, testCluster, append(arguments, "--dir", company.Files.Directory)...)
	}
	publishMember := func() {
		enactChange(t, testCluster, testCluster.Companies, "update-company", company.Files.GetPath(founding.MemberFileName))
	}
	clustertest.RunCommand(t, testCluster, "node", "remove", removed.Name, "--profile", company.ProfileFile)
	require.NoError(t, testCluster.Stop(ctx, removed))
	waitUntil(t, "the removal alone ends the node's access", func() bool {
		_, err := testCluster.RunCommand(ctx, "backup", "create", "--config", removed.ConfigFile, t.TempDir())
		return err != nil && strings.Contains(err.Error(), "was removed at")
	})
	editCompany("company", "remove-node", removed.Name)
	remaining := *company
	remaining.Nodes = company.Nodes[:2]
	output := clustertest.RunCommand(t, testCluster, "company", "rotate", "--dir", company.Files.Directory)
	require.Contains(t, output, "cannot be replaced:\n  - the company secret")
	publishMember()

	// The copy trusts both CAs, so only the other nodes can refuse it.
	copyDirectory := t.TempDir()
	for _, name := range []string{"common", removed.Name} {
		require.NoError(t, os.CopyFS(filepath.Join(copyDirectory, name), os.DirFS(company.Files.GetPath(name))))
	}
	editCompany("company", "rotate-ca", "activate")
	waitForCertificates(t, &remaining)
	createBackup := func() error {
		_, err := testCluster.RunCommand(ctx, "backup", "create", "--config",
			filepath.Join(copyDirectory, removed.Name, "node.toml"), filepath.Join(t.TempDir(), "backup"))
		return err
	}
	require.ErrorContains(t, createBackup(), "was removed at")

	editCompany("company", "rotate-ca", "retire")
	publishMember()
	waitUntil(t, "the certificate is refused", func() bool {
		err := createBackup()
		return err != nil && strings.Count(err.Error(), "bad certificate") == len(remaining.Nodes)
	})

	editCompany("token", "issue", "admin2", "--level", "admin", "--output", company.Files.GetPath("new.toml"))
	require.NoError(t, os.Rename(company.Files.GetPath("new.toml"), company.ProfileFile))
	editCompany("token", "revoke", "admin")
	waitUntil(t, "the old token is revoked", func() bool {
		return clustertest.RequestHTTP(t, company.Nodes[0], oldToken, "/v1/status", "").StatusCode == http.StatusUnauthorized
	})
	clustertest.RunCommand(t, testCluster, "record", "put", "key", "value", "--profile", company.ProfileFile)
}
