// Package pki creates and verifies a company's X.509 certificates.
//
// Each company has its own certificate authority (CA). A node's certificate names it in one URI subject alternative
// name, nerova://COMPANY/node/NAME, and serves on all of the node's listeners. Client certificates have no such URI,
// so they never authenticate a node.
package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"net/url"
	"time"
)

const (
	// AuthorityValidity is the lifetime of a CA certificate.
	AuthorityValidity = 10 * 365 * 24 * time.Hour
	// DefaultValidity is the default lifetime of a node or client certificate.
	DefaultValidity = 365 * 24 * time.Hour

	// clockSkewAllowance backdates certificates, so that a peer whose clock is behind accepts a new one.
	clockSkewAllowance = 24 * time.Hour
	identityScheme     = "nerova"
	nodePathPrefix     = "/node/"
)

// Identity names a node.
type Identity struct {
	Company string
	Node    string
}

// KeyPair is a certificate with its private key.
type KeyPair struct {
	Certificate *x509.Certificate
	Key         crypto.Signer
}

// CreateAuthority returns a new CA for company that expires at expiry.
func CreateAuthority(company string, expiry time.Time) (*KeyPair, error) {
	return createKeyPair(&x509.Certificate{
		// The random suffix distinguishes the CAs of one company during a rotation.
		Subject:               pkix.Name{Organization: []string{company}, CommonName: "Nerova CA " + rand.Text()[:8]},
		NotAfter:              expiry,
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
	}, nil)
}

// RenewAuthority returns the CA with the same name and key and a new expiry. Certificates that either version issued
// verify under both.
func RenewAuthority(authority *KeyPair, expiry time.Time) (*KeyPair, error) {
	template := *authority.Certificate
	template.SerialNumber, template.NotAfter = nil, expiry
	return signCertificate(&template, authority.Key, nil)
}

// IssueNodeCertificate returns a new key and certificate for a node. Clients verify hosts, which are DNS names or IP
// addresses; other nodes verify identity.
func IssueNodeCertificate(authority *KeyPair, identity Identity, hosts []string, expiry time.Time) (*KeyPair, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{Organization: []string{identity.Company}, CommonName: identity.Node},
		URIs:        []*url.URL{{Scheme: identityScheme, Host: identity.Company, Path: nodePathPrefix + identity.Node}},
		NotAfter:    expiry,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return createKeyPair(template, authority)
}

// IssueClientCertificate returns a new key and certificate for the named client.
func IssueClientCertificate(authority *KeyPair, name string, expiry time.Time) (*KeyPair, error) {
	return createKeyPair(&x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		NotAfter:    expiry,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}, authority)
}

// createKeyPair uses P-256 because browsers do not accept Ed25519 certificates.
func createKeyPair(template *x509.Certificate, issuer *KeyPair) (*KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	return signCertificate(template, key, issuer)
}

// signCertificate self-signs if issuer is nil.
func signCertificate(template *x509.Certificate, key crypto.Signer, issuer *KeyPair) (*KeyPair, error) {
	template.NotBefore = time.Now().Add(-clockSkewAllowance)
	if issuer == nil {
		issuer = &KeyPair{template, key}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.Certificate, key.Public(), issuer.Key)
	if err != nil {
		return nil, fmt.Errorf("create certificate for %q: %w", template.Subject.CommonName, err)
	}
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	return &KeyPair{certificate, key}, nil
}

// EncodePEM returns the certificate followed by the private key. One file holds both so that a renewal is atomic.
func (p *KeyPair) EncodePEM() ([]byte, error) {
	key, err := EncodePrivateKey(p.Key)
	if err != nil {
		return nil, err
	}
	return append(EncodeCertificate(p.Certificate), key...), nil
}

// LoadKeyPair reads a file that holds the output of EncodePEM.
func LoadKeyPair(path string) (*KeyPair, error) {
	pair, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", path, err)
	}
	key, ok := pair.PrivateKey.(crypto.Signer)
	if !ok {
		return nil, fmt.Errorf("load %s: key type %T cannot sign", path, pair.PrivateKey)
	}
	return &KeyPair{pair.Leaf, key}, nil
}

// EncodeCertificate returns certificate as PEM.
func EncodeCertificate(certificate *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})
}

// EncodePrivateKey returns key as PKCS #8 PEM.
func EncodePrivateKey(key crypto.PrivateKey) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), nil
}
