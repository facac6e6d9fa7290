package server_test

import (
	"context"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/config/token/oidctest"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func waitForStatusCode(t *testing.T, node *cluster.Node, bearerToken string, expected int) {
	require.Eventually(t, func() bool {
		return clustertest.RequestHTTP(t, node, bearerToken, "/v1/status", "").StatusCode == expected
	}, clustertest.Timeout, 20*time.Millisecond)
}

// requireExpiredWatch opens a watch that gets no entry, so that only its credential's expiry ends it.
func requireExpiredWatch(t *testing.T, profile *client.Profile) {
	connection, err := client.Dial(profile, profile.Nodes[0])
	require.NoError(t, err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	watch, err := nerovav1.NewLedgerClient(connection).Watch(ctx, &nerovav1.WatchRequest{After: "carrier1:1000000"})
	require.NoError(t, err)
	_, err = watch.Recv()
	require.Equal(t, codes.Unauthenticated, status.Code(err), err)
	require.ErrorContains(t, err, "expired at")
}

func TestTokenExpiryEndsItsStream(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	company := testCluster.Companies[0]
	issueToken := func(name, expiry string) *client.Profile {
		path := filepath.Join(t.TempDir(), "profile.toml")
		clustertest.RunCommand(t, testCluster, "token", "issue", name, "--expires", expiry, "--output", path,
			"--dir", company.Files.Directory)
		profile, err := client.LoadProfile(path)
		require.NoError(t, err)
		return profile
	}
	expiring, valid := issueToken("visitor", "3s"), issueToken("gate", "90d")
	waitForStatusCode(t, company.Nodes[0], valid.Token, http.StatusOK)
	requireExpiredWatch(t, expiring)
	require.Contains(t, clustertest.RequestHTTP(t, company.Nodes[0], expiring.Token, "/v1/status", "").Body, "expired at")
	for _, expiry := range []string{"0d", "-1h", "90", "2020-01-01T00:00:00Z"} {
		_, err := testCluster.RunCommand(t.Context(), "token", "issue", "invalid", "--expires="+expiry,
			"--output", filepath.Join(t.TempDir(), "profile.toml"), "--dir", company.Files.Directory)
		require.ErrorContains(t, err, "--expires is")
	}
}

func TestJWTsSurviveAKeyRotationAndAnOutageOfTheIssuer(t *testing.T) {
	t.Parallel()
	testCluster, issuer := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}), oidctest.StartIssuer(t)
	company := testCluster.Companies[0]
	node, profile := company.Nodes[0], *company.Profile
	for _, flags := range [][]string{{"--group", "audit=read"}, {"--group", "cn=gate=write", "--prefix", "gate/"}} {
		clustertest.RunCommand(t, testCluster, append([]string{"oidc", "add", "--issuer", issuer.URL,
			"--audience", oidctest.Audience, "--dir", company.Files.Directory}, flags...)...)
	}
	claims := map[string]any{"groups": []string{"cn=gate"}}
	getStatusCode := func(bearerToken string) int {
		return clustertest.RequestHTTP(t, node, bearerToken, "/v1/status", "").StatusCode
	}
	first := issuer.SignToken(t, claims)
	waitForStatusCode(t, node, first, http.StatusOK)
	require.Equal(t, http.StatusForbidden, getStatusCode(issuer.SignToken(t, nil)))
	require.Equal(t, http.StatusForbidden, clustertest.RequestHTTP(t, node, first, "/v1/records/booking", "").StatusCode)

	issuer.IsDown.Store(true)
	issuer.RotateKey(t)
	second := issuer.SignToken(t, claims)
	require.Equal(t, http.StatusServiceUnavailable, getStatusCode(second))
	require.Equal(t, http.StatusOK, getStatusCode(first))
	issuer.IsDown.Store(false)
	require.Equal(t, http.StatusOK, getStatusCode(second))
	waitForStatusCode(t, node, first, http.StatusUnauthorized)

	issuer.RotateKey(t)
	profile.Token = issuer.SignToken(t, claims)
	writer := clustertest.NewClient(t, &cluster.Company{Profile: &profile})
	position := clustertest.Commit(t, writer, client.Put("gate/1", []byte("1"))).Position
	entry := clustertest.RequestHTTP(t, node, company.Profile.Token, "/v1/entries/"+position, "")
	require.Contains(t, entry.Body, `"credential":"oidc:user1"`)

	expiring := *company.Profile
	expiring.Token = issuer.SignToken(t, map[string]any{"groups": "audit", "exp": time.Now().Unix() + 2})
	requireExpiredWatch(t, &expiring)
	clustertest.RunCommand(t, testCluster, "token", "revoke", "cn=gate@nerova@"+strings.TrimPrefix(issuer.URL, "http://"),
		"--dir", company.Files.Directory)
	waitForStatusCode(t, node, profile.Token, http.StatusForbidden)
}
