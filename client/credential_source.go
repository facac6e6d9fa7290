package client

import (
	"crypto/tls"
	"log/slog"

	"github.com/nerova-freight/ledger/internal/platform/configfile"
)

// credentialSource follows the files that a profile names. While one is invalid, its last valid contents stay in use.
type credentialSource struct {
	tlsConfig *configfile.Reloader[tls.Config]
	token     *configfile.Reloader[string]
}

// newCredentialSource fails unless the files of getProfile's result are valid now.
func newCredentialSource(getProfile func() *Profile) (*credentialSource, error) {
	tlsConfig, err := configfile.NewReloader(
		func() (*tls.Config, error) { return getProfile().LoadTLSConfig() }, slog.Default())
	if err != nil {
		return nil, err
	}
	token, err := configfile.NewReloader(func() (*string, error) {
		token, err := getProfile().LoadToken()
		return &token, err
	}, slog.Default())
	return &credentialSource{tlsConfig, token}, err
}

// getIdentity returns a text that changes with the token or the certificate.
func (s *credentialSource) getIdentity() string {
	identity := *s.token.Get()
	for _, certificate := range s.tlsConfig.Get().Certificates {
		identity += string(certificate.Certificate[0])
	}
	return identity
}

// reloadFiles reads the files at once.
func (s *credentialSource) reloadFiles() {
	s.tlsConfig.Refresh()
	s.token.Refresh()
}
