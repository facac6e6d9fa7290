package server

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/network/pki/pkitest"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

// newCertificateCredential returns the credential of a listed certificate that is valid for an hour. verify stands for
// the company's CAs.
func newCertificateCredential(t *testing.T, verify func(tls.ConnectionState) error) credential {
	pair, err := pki.IssueClientCertificate(pkitest.NewAuthority(t, "carrier1").KeyPair, "gate", time.Now().Add(time.Hour))
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "tokens.toml")
	require.NoError(t, token.AddCertificate(path, token.Grant{Name: "gate", Level: token.LevelRead}, pair.Certificate))
	tokens, err := token.Open(path, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	server := &Server{options: Options{Tokens: tokens, TLSConfig: &tls.Config{VerifyConnection: verify}}}
	state := &tls.ConnectionState{PeerCertificates: []*x509.Certificate{pair.Certificate}}
	return server.newCredential("", state, &connection{})
}

func TestCertificateExpiresOnAnOpenConnection(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		presented := newCertificateCredential(t, func(tls.ConnectionState) error { return nil })
		require.NoError(t, presented.checkLevel(token.LevelRead))
		time.Sleep(2 * time.Hour)
		require.ErrorContains(t, presented.checkLevel(token.LevelRead), "expired")
	})
}

func TestCertificateOfARetiredAuthorityIsRefusedOnAnOpenConnection(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var refusal error
		presented := newCertificateCredential(t, func(tls.ConnectionState) error { return refusal })
		require.NoError(t, presented.checkLevel(token.LevelRead))
		refusal = errors.New("unknown authority")
		time.Sleep(time.Second)
		require.ErrorContains(t, presented.checkLevel(token.LevelRead), "unknown authority")
	})
}
