package server

import (
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/network/pki/pkitest"
)

func TestCertificateExpiresOnAnOpenConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair, err := pki.IssueClientCertificate(
			pkitest.NewAuthority(t, "carrier1").KeyPair,
			"gate",
			time.Now().Add(time.Hour),
		)
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), "tokens.toml")
		require.NoError(
			t,
			token.AddCertificate(path, token.Grant{Name: "gate", Level: token.LevelRead}, pair.Certificate),
		)
		tokens, err := token.Open(path, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		presented := &credential{tokens: tokens, certificate: pair.Certificate}
		require.NoError(t, presented.checkLevel(token.LevelRead))
		time.Sleep(2 * time.Hour)
		require.ErrorContains(t, presented.checkLevel(token.LevelRead), "expired")
	})
}
