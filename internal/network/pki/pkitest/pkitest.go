// Package pkitest creates TLS credentials for tests.
package pkitest

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/network/pki"
)

// Authority is the CA of one company.
type Authority struct {
	*pki.KeyPair
	Company string
	// CAFile holds the CA's certificate as PEM.
	CAFile string
}

// NewAuthority creates a CA.
func NewAuthority(t testing.TB, company string) *Authority {
	t.Helper()
	pair, err := pki.CreateAuthority(company, time.Now().Add(pki.AuthorityValidity))
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(path, pki.EncodeCertificate(pair.Certificate), 0o600))
	return &Authority{pair, company, path}
}

// WriteCertificate issues a certificate for 127.0.0.1 to node and writes it, with its key, to path.
func (a *Authority) WriteCertificate(t testing.TB, node, path string, expiry time.Time) {
	t.Helper()
	pair, err := pki.IssueNodeCertificate(a.KeyPair, pki.Identity{Company: a.Company, Node: node},
		[]string{"127.0.0.1"}, expiry)
	require.NoError(t, err)
	data, err := pair.EncodePEM()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

// NewCredentials returns the credentials of a node of the company.
func (a *Authority) NewCredentials(t testing.TB, node string) *pki.Credentials {
	t.Helper()
	path := filepath.Join(t.TempDir(), "node.pem")
	a.WriteCertificate(t, node, path, time.Now().Add(pki.DefaultValidity))
	credentials, err := pki.LoadCredentials(pki.Identity{Company: a.Company, Node: node}, path, a.CAFile,
		slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return credentials
}
