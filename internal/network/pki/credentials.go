package pki

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/configfile"
)

// Credentials is a node's TLS material. Replaced files apply to new handshakes within configfile.ReloadInterval.
type Credentials struct {
	identity Identity
	material *configfile.Reloader[material]
}

type material struct {
	certificate tls.Certificate
	anchors     *TrustAnchors
}

// LoadCredentials loads the key pair in certificateFile and checks that a CA in caFile issued it to identity.
func LoadCredentials(identity Identity, certificateFile, caFile string, logger *slog.Logger) (*Credentials, error) {
	value, err := configfile.NewReloader(func() (*material, error) {
		return loadMaterial(identity, certificateFile, caFile)
	}, logger)
	if err != nil {
		return nil, err
	}
	return &Credentials{identity, value}, nil
}

func loadMaterial(identity Identity, certificateFile, caFile string) (*material, error) {
	bundle, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("ca_file: %w", err)
	}
	anchors, err := ParseTrustAnchors(bundle)
	if err != nil {
		return nil, fmt.Errorf("ca_file %s: %w", caFile, err)
	}
	certificate, err := tls.LoadX509KeyPair(certificateFile, certificateFile)
	if err != nil {
		return nil, fmt.Errorf("certificate_file %s: %w", certificateFile, err)
	}
	actual, err := GetIdentity(certificate.Leaf)
	if err != nil {
		return nil, fmt.Errorf("certificate_file %s: %w", certificateFile, err)
	}
	if actual != identity {
		return nil, fmt.Errorf("certificate_file %s: issued to node %q of company %q, expected node %q of company %q",
			certificateFile, actual.Node, actual.Company, identity.Node, identity.Company)
	}
	if err := anchors.VerifyCertificate(certificate.Leaf); err != nil {
		return nil, fmt.Errorf("certificate_file %s: not valid under ca_file %s: %w", certificateFile, caFile, err)
	}
	return &material{certificate, anchors}, nil
}

// StartReloading reads the files in the background until ctx ends, so that no other method waits for a read.
func (c *Credentials) StartReloading(ctx context.Context) { c.material.StartReloading(ctx) }

// GetIdentity returns the node that the credentials belong to.
func (c *Credentials) GetIdentity() Identity { return c.identity }

// GetCertificate returns the node's current certificate and key.
func (c *Credentials) GetCertificate() *tls.Certificate { return &c.material.Get().certificate }

// GetExpiry returns when the node's current certificate expires.
func (c *Credentials) GetExpiry() time.Time { return c.GetCertificate().Leaf.NotAfter }

// GetTrustAnchors returns the current CAs of the node's own company.
func (c *Credentials) GetTrustAnchors() *TrustAnchors { return c.material.Get().anchors }

// NewClientListenerConfig returns the TLS configuration of the listeners that serve clients. A client certificate is
// optional, and one that the company's CA did not issue fails the handshake.
func (c *Credentials) NewClientListenerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		ClientAuth:     tls.RequestClientCert,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.GetCertificate(), nil },
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 {
				return nil
			}
			return c.GetTrustAnchors().VerifyCertificate(state.PeerCertificates[0])
		},
	}
}
