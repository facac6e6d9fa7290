package pki_test

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/network/pki/pkitest"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

var testIdentity = pki.Identity{Company: "carrier1", Node: "node1"}

func TestRenewalAppliesWithoutReopening(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		authority, path := pkitest.NewAuthority(t, "carrier1"), filepath.Join(t.TempDir(), "node.pem")
		authority.WriteCertificate(t, "node1", path, time.Now().Add(time.Hour))
		credentials, err := pki.LoadCredentials(testIdentity, path, authority.CAFile, slog.New(slog.DiscardHandler))
		require.NoError(t, err)

		expiry := time.Now().Add(48 * time.Hour)
		authority.WriteCertificate(t, "node1", path, expiry)
		time.Sleep(configfile.ReloadInterval)
		require.WithinDuration(t, expiry, credentials.GetExpiry(), 0)

		authority.WriteCertificate(t, "node2", path, expiry.Add(time.Hour))
		time.Sleep(configfile.ReloadInterval)
		require.WithinDuration(t, expiry, credentials.GetExpiry(), 0, "another node's certificate must be ignored")
	})
}

func TestExpiredAuthorityIsTrustedAndExpiredNodeCertificateIsNot(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		authority, path := pkitest.NewAuthority(t, "carrier1"), filepath.Join(t.TempDir(), "node.pem")
		authority.WriteCertificate(t, "node1", path, time.Now().Add(pki.DefaultValidity))
		time.Sleep(2 * pki.AuthorityValidity)
		_, err := pki.LoadCredentials(testIdentity, path, authority.CAFile, nil)
		require.ErrorContains(t, err, "expired")

		authority.KeyPair, err = pki.RenewAuthority(authority.KeyPair, time.Now().Add(pki.AuthorityValidity))
		require.NoError(t, err)
		authority.WriteCertificate(t, "node1", path, time.Now().Add(pki.DefaultValidity))
		_, err = pki.LoadCredentials(testIdentity, path, authority.CAFile, nil) // CAFile still holds the expired certificate
		require.NoError(t, err)
	})
}

func TestClientCertificateNamesNoNode(t *testing.T) {
	pair, err := pki.IssueClientCertificate(pkitest.NewAuthority(t, "carrier1").KeyPair, "node1",
		time.Now().Add(time.Hour))
	require.NoError(t, err)
	_, err = pki.GetIdentity(pair.Certificate)
	require.Error(t, err)
}

func TestBundleWithAPrivateKeyOrAMalformedBlockIsRefused(t *testing.T) {
	authority := pkitest.NewAuthority(t, "carrier1")
	withKey, err := authority.EncodePEM()
	require.NoError(t, err)
	_, err = pki.ParseTrustAnchors(withKey)
	require.ErrorContains(t, err, `"PRIVATE KEY"`)

	certificate := string(pki.EncodeCertificate(authority.Certificate))
	_, err = pki.ParseTrustAnchors([]byte(certificate + strings.Replace(certificate, "\n", "\n> ", 2)))
	require.ErrorContains(t, err, "1 of the 2 PEM blocks are malformed")
	_, err = pki.ParseTrustAnchors([]byte("# old\n" + certificate + "# new\r\n" +
		strings.ReplaceAll(certificate, "\n", "\r\n")))
	require.NoError(t, err)
}

// crypto/tls skips VerifyPeerCertificate and ClientCAs when it resumes a session, but not VerifyConnection.
func TestResumedSessionIsCheckedAgainstTheCurrentAuthority(t *testing.T) {
	retired, current := pkitest.NewAuthority(t, "carrier1"), pkitest.NewAuthority(t, "carrier1")
	currentBundle := pki.EncodeCertificate(current.Certificate)
	require.NoError(t,
		os.WriteFile(current.CAFile, append(pki.EncodeCertificate(retired.Certificate), currentBundle...), 0o600))
	credentials := current.NewCredentials(t, "node1")
	listener, err := tls.Listen("tcp", "127.0.0.1:0", credentials.NewClientListenerConfig())
	require.NoError(t, err)
	defer listener.Close()
	pair, err := pki.IssueClientCertificate(retired.KeyPair, "gate", time.Now().Add(time.Hour))
	require.NoError(t, err)
	dialer := tls.Dialer{Config: &tls.Config{
		RootCAs: x509.NewCertPool(), ClientSessionCache: tls.NewLRUClientSessionCache(1),
		Certificates: []tls.Certificate{{Certificate: [][]byte{pair.Certificate.Raw}, PrivateKey: pair.Key}},
	}}
	dialer.Config.RootCAs.AddCert(current.Certificate)
	runHandshake := func() (isResumed bool, err error) {
		var clientGroup sync.WaitGroup
		defer clientGroup.Wait()
		clientGroup.Go(func() {
			if connection, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String()); err == nil {
				_, _ = io.ReadAll(connection) // Reading stores the session ticket.
				_ = connection.Close()
			}
		})
		accepted, err := listener.Accept()
		require.NoError(t, err)
		defer accepted.Close()
		server := accepted.(*tls.Conn)
		err = server.HandshakeContext(t.Context())
		return server.ConnectionState().DidResume, err
	}
	for _, isResumptionExpected := range []bool{false, true} {
		isResumed, err := runHandshake()
		require.NoError(t, err)
		require.Equal(t, isResumptionExpected, isResumed)
	}

	require.NoError(t, os.WriteFile(current.CAFile, currentBundle, 0o600))
	require.Eventually(t, func() bool {
		return credentials.GetTrustAnchors().VerifyCertificate(pair.Certificate) != nil
	}, time.Minute, 10*time.Millisecond)
	isResumed, err := runHandshake()
	require.True(t, isResumed)
	require.ErrorContains(t, err, "unknown authority")
}
