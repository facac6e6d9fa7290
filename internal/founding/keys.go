package founding

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
)

// nextAuthorityFileName holds the new CA between PrepareAuthority and ActivateAuthority.
const nextAuthorityFileName = "next-authority.pem"

func generateSigningKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // the default random source never fails
	return key
}

func getPublicKey(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }

func (c *Company) getSigningKeyFile(key ed25519.PublicKey) string {
	return c.getKeyFile(signingKeyDirectoryName, key)
}

func (c *Company) writeSigningKey(key ed25519.PrivateKey, restoreID consortium.RestoreID) error {
	return writePrivateKey(c.getSigningKeyFile(getPublicKey(key)), key, config.FormatRestoreIDLine(restoreID))
}

// AddSigningKey generates a signing key, names it in the member file and returns the path of its file. Nodes sign
// with the old key until governance approves the new one.
func (c *Company) AddSigningKey() (string, error) {
	member, err := ReadMember(c.GetPath(MemberFileName))
	if err != nil {
		return "", err
	}
	member.RestoreID = c.selectRestoreID(member.RestoreID)
	key := generateSigningKey()
	if err := c.writeSigningKey(key, member.RestoreID); err != nil {
		return "", err
	}
	member.SigningKey = getPublicKey(key)
	return c.getSigningKeyFile(member.SigningKey), c.writeMember(member)
}

// RotateKeys generates a successor for each key of a node that can have one: the signing key, the encryption key and,
// with PrepareAuthority, the CA behind the node's certificate.
func (c *Company) RotateKeys() error {
	if _, err := c.AddSigningKey(); err != nil {
		return err
	}
	if _, err := c.AddEncryptionKey(); err != nil {
		return err
	}
	return c.PrepareAuthority()
}

func writeKeyPair(path string, pair *pki.KeyPair) error {
	data, err := pair.EncodePEM()
	if err != nil {
		return err
	}
	return configfile.Write(path, data, privateFileMode)
}

func (c *Company) loadAuthority() (*pki.KeyPair, error) {
	return pki.LoadKeyPair(c.GetPath(authorityFileName))
}

func (c *Company) writeNodeCertificate(authority *pki.KeyPair, node Node, expiry time.Time) error {
	hosts := append([]string{node.Host}, c.CertificateHosts...)
	if net.ParseIP(node.Host).IsLoopback() {
		hosts = append(hosts, "localhost")
	}
	return c.writeHostCertificate(authority, node.Name, hosts, expiry)
}

func (c *Company) writeHostCertificate(authority *pki.KeyPair, name string, hosts []string, expiry time.Time) error {
	pair, err := pki.IssueNodeCertificate(authority, pki.Identity{Company: c.Name, Node: name}, hosts, expiry)
	if err != nil {
		return err
	}
	return writeKeyPair(c.GetPath(name, certificateFileName), pair)
}

// findRemovedCertificate returns the certificate in the directory that RemoveNode has left of the named node, or nil.
func (c *Company) findRemovedCertificate(name string) *x509.Certificate {
	pair, err := pki.LoadKeyPair(c.GetPath(name, certificateFileName))
	if _, findErr := c.FindNode(name); err != nil || findErr == nil {
		return nil
	}
	if owner, _ := pki.GetIdentity(pair.Certificate); owner != (pki.Identity{Company: c.Name, Node: name}) {
		return nil
	}
	return pair.Certificate
}

// renewRemovedCertificates lets the removed nodes whose directories remain be added again.
func (c *Company) renewRemovedCertificates(expiry time.Time) error {
	authority, err := c.loadAuthority()
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(c.Directory)
	for _, entry := range entries {
		if certificate := c.findRemovedCertificate(entry.Name()); certificate != nil {
			hosts := certificate.DNSNames
			for _, address := range certificate.IPAddresses {
				hosts = append(hosts, address.String())
			}
			err = errors.Join(err, c.writeHostCertificate(authority, entry.Name(), hosts, expiry))
		}
	}
	return err
}

// RenewCertificates is renewListedCertificates, also for the removed nodes.
func (c *Company) RenewCertificates(expiry time.Time) (isAuthorityRenewed bool, err error) {
	if isAuthorityRenewed, err = c.renewListedCertificates(expiry); err != nil {
		return false, err
	}
	return isAuthorityRenewed, c.renewRemovedCertificates(expiry)
}

// renewListedCertificates gives each node a new key and a certificate that expires at expiry. If the CA's certificate
// would expire first, it is extended under the same key, which needs no governance change.
func (c *Company) renewListedCertificates(expiry time.Time) (isAuthorityRenewed bool, err error) {
	authority, err := c.loadAuthority()
	if err != nil {
		return false, err
	}
	if isAuthorityRenewed = authority.Certificate.NotAfter.Before(expiry); isAuthorityRenewed {
		if authority, err = pki.RenewAuthority(authority, expiry.Add(pki.AuthorityValidity)); err != nil {
			return false, err
		}
		if err := c.writeTrustAnchors(authority.Certificate, true); err != nil {
			return false, err
		}
		if err := writeKeyPair(c.GetPath(authorityFileName), authority); err != nil {
			return false, err
		}
	}
	for _, node := range c.Nodes {
		if err := c.writeNodeCertificate(authority, node, expiry); err != nil {
			return false, err
		}
	}
	return isAuthorityRenewed, nil
}

// writeTrustAnchors puts certificate in the CA file and the member file, optionally with the CAs of other keys.
func (c *Company) writeTrustAnchors(certificate *x509.Certificate, keepsOthers bool) error {
	bundle := pki.EncodeCertificate(certificate)
	if keepsOthers {
		data, err := os.ReadFile(c.GetPath(caFileName))
		if err != nil {
			return err
		}
		others, err := pki.ParseCertificates(data)
		if err != nil {
			return fmt.Errorf("%s: %w", c.GetPath(caFileName), err)
		}
		for _, other := range others {
			if string(other.RawSubjectPublicKeyInfo) != string(certificate.RawSubjectPublicKeyInfo) {
				bundle = append(bundle, pki.EncodeCertificate(other)...)
			}
		}
	}
	if err := configfile.Write(c.GetPath(caFileName), bundle, publicFileMode); err != nil {
		return err
	}
	return c.updateMember(func(member *consortium.Member) { member.CACertificates = string(bundle) })
}

// PrepareAuthority is step 1 of a CA rotation: it generates a CA and trusts it beside the current one.
func (c *Company) PrepareAuthority() error {
	next, err := pki.LoadKeyPair(c.GetPath(nextAuthorityFileName))
	if errors.Is(err, fs.ErrNotExist) {
		if next, err = pki.CreateAuthority(c.Name, time.Now().Add(pki.AuthorityValidity)); err == nil {
			err = writeKeyPair(c.GetPath(nextAuthorityFileName), next)
		}
	}
	if err != nil {
		return err
	}
	return c.writeTrustAnchors(next.Certificate, true)
}

// ActivateAuthority is step 2, once everyone trusts the prepared CA: it reissues the node certificates under it.
// It also completes an interrupted call.
func (c *Company) ActivateAuthority() error {
	err := os.Rename(c.GetPath(nextAuthorityFileName), c.GetPath(authorityFileName))
	if err != nil && (!errors.Is(err, fs.ErrNotExist) || c.checkNodeCertificates() == nil) {
		return fmt.Errorf("no CA has been prepared: %w", err)
	}
	_, err = c.renewListedCertificates(time.Now().Add(pki.DefaultValidity))
	return err
}

// checkNodeCertificates returns an error unless the current CA has issued the certificate of each node in the company's
// directory.
func (c *Company) checkNodeCertificates() error {
	authority, err := c.loadAuthority()
	if err != nil {
		return err
	}
	for _, node := range c.Nodes {
		path := c.GetPath(node.Name, certificateFileName)
		pair, err := pki.LoadKeyPair(path)
		if err == nil {
			err = pair.Certificate.CheckSignatureFrom(authority.Certificate)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf(`%s is not of the current CA; repeat "nerova company rotate-ca activate": %w`, path, err)
		}
	}
	return nil
}

// RetireAuthorities is step 3, once every node has its new certificate: it stops trusting the earlier CAs.
func (c *Company) RetireAuthorities() error {
	if _, err := os.Stat(c.GetPath(nextAuthorityFileName)); err == nil {
		return errors.New("the prepared CA has not been activated")
	}
	if err := c.checkNodeCertificates(); err != nil {
		return err
	}
	authority, err := c.loadAuthority()
	if err != nil {
		return err
	}
	return c.writeTrustAnchors(authority.Certificate, false)
}

// IssueClientCertificate writes a client certificate with its key to path, and adds it to the tokens file.
func (c *Company) IssueClientCertificate(grant token.Grant, path string) error {
	authority, err := c.loadAuthority()
	if err != nil {
		return err
	}
	pair, err := pki.IssueClientCertificate(authority, grant.Name, time.Now().Add(pki.DefaultValidity))
	if err != nil {
		return err
	}
	if err := token.AddCertificate(c.GetPath(TokensFileName), grant, pair.Certificate); err != nil {
		return err
	}
	return writeKeyPair(path, pair)
}
