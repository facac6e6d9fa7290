// Package oidctest runs an OpenID Connect issuer on the loopback interface.
package oidctest

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/stretchr/testify/require"
)

// Audience is that of each token, unless its claims name another.
const Audience = "nerova"

// Issuer publishes one key at a time.
type Issuer struct {
	URL string
	// IsDown makes each request fail.
	IsDown       atomic.Bool
	RequestCount atomic.Int64
	key          atomic.Pointer[jose.JSONWebKey]
}

// StartIssuer returns an Issuer that runs until the test ends.
func StartIssuer(t testing.TB) *Issuer {
	issuer := &Issuer{}
	issuer.RotateKey(t)
	server := httptest.NewUnstartedServer(issuer)
	issuer.URL = "http://" + server.Listener.Addr().String()
	server.Start()
	t.Cleanup(server.Close)
	return issuer
}

func (i *Issuer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	i.RequestCount.Add(1)
	document, isKnown := map[string]map[string]any{
		"/.well-known/openid-configuration": {"issuer": i.URL, "jwks_uri": i.URL + "/keys"},
		"/keys":                             {"keys": []any{map[string]string{"kty": "unknown"}, i.key.Load().Public()}},
	}[request.URL.Path]
	if !isKnown || i.IsDown.Load() {
		writer.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(writer).Encode(document) // The client reports a failure.
}

// RotateKey replaces the issuer's key.
func (i *Issuer) RotateKey(t testing.TB) { i.ReplaceKey(t, rand.Text()) }

// GetKeyID returns the id of the issuer's key.
func (i *Issuer) GetKeyID() string { return i.key.Load().KeyID }

// ReplaceKey gives the issuer a new key with keyID.
func (i *Issuer) ReplaceKey(t testing.TB, keyID string) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	i.key.Store(&jose.JSONWebKey{Key: key, KeyID: keyID, Use: "sig"})
}

// SignToken returns a JWT of the subject "user1" that is valid for an hour, with the additions and changes in claims.
func (i *Issuer) SignToken(t testing.TB, claims map[string]any) string {
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.RS256, Key: i.key.Load()}, nil)
	require.NoError(t, err)
	defaults := map[string]any{"iss": i.URL, "aud": Audience, "sub": "user1", "exp": time.Now().Add(time.Hour).Unix()}
	token, err := jwt.Signed(signer).Claims(defaults).Claims(claims).Serialize()
	require.NoError(t, err)
	return token
}
