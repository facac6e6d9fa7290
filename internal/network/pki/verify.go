package pki

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"strings"
	"time"
)

// TrustAnchors is the set of CAs of one company; it has two during a rotation.
//
// A CA is trusted because the configuration lists it, so its own validity period is ignored. Otherwise an expired CA
// would prevent the governance change that replaces it. The validity of node certificates is enforced, since a
// company can renew those alone.
type TrustAnchors struct {
	pool *x509.CertPool
}

// ParseTrustAnchors parses one or more PEM certificates.
func ParseTrustAnchors(bundle []byte) (*TrustAnchors, error) {
	certificates, err := ParseCertificates(bundle)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		if !certificate.IsCA {
			return nil, fmt.Errorf("certificate %q is not a CA", certificate.Subject.CommonName)
		}
		certificate.NotBefore = time.Time{}
		certificate.NotAfter = time.Date(9999, time.December, 31, 0, 0, 0, 0, time.UTC)
		pool.AddCert(certificate)
	}
	return &TrustAnchors{pool}, nil
}

// ParseCertificates returns the certificates in a PEM bundle, which must have at least one and no other block.
// A bundle is given to others, and a CA's own file holds its private key next to its certificate.
func ParseCertificates(bundle []byte) ([]*x509.Certificate, error) {
	var certificates []*x509.Certificate
	for block, rest := pem.Decode(bundle); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			return nil,
				fmt.Errorf("found a PEM block of type %.40q, expected only certificates; a private key must stay out of it",
					block.Type)
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		certificates = append(certificates, certificate)
	}
	if len(certificates) == 0 {
		return nil, errors.New("no PEM certificate found")
	}
	// pem.Decode skips a malformed block without an error.
	if blockCount := bytes.Count(bundle, []byte("-----BEGIN")); blockCount != len(certificates) {
		return nil, fmt.Errorf("%d of the %d PEM blocks are malformed", blockCount-len(certificates), blockCount)
	}
	return certificates, nil
}

// IsEqual reports whether both sets hold the same CAs.
func (a *TrustAnchors) IsEqual(other *TrustAnchors) bool { return a.pool.Equal(other.pool) }

// VerifyCertificate checks that one of the CAs issued certificate directly and that it is valid now.
func (a *TrustAnchors) VerifyCertificate(certificate *x509.Certificate) error {
	_, err := certificate.Verify(x509.VerifyOptions{
		Roots: a.pool, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
	return err
}

// GetIssueTime returns when certificate was issued, in whole seconds on its issuer's clock.
func GetIssueTime(certificate *x509.Certificate) time.Time {
	return certificate.NotBefore.Add(clockSkewAllowance)
}

// GetIdentity returns the node that certificate claims to name. The claim holds only after VerifyCertificate has
// succeeded with the trust anchors of the claimed company.
func GetIdentity(certificate *x509.Certificate) (Identity, error) {
	for _, uri := range certificate.URIs {
		if name, ok := strings.CutPrefix(uri.Path, nodePathPrefix); ok && uri.Scheme == identityScheme {
			return Identity{Company: uri.Host, Node: name}, nil
		}
	}
	return Identity{}, fmt.Errorf("certificate %q has no %s://COMPANY%sNAME URI", certificate.Subject.CommonName,
		identityScheme, nodePathPrefix)
}
