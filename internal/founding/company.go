// Package founding creates and maintains a company's keys and node configurations, and assembles a genesis file from
// the companies' public member files.
//
// A company directory holds:
//
//	member.json     the public member file; the only file that leaves the company
//	company.toml    the settings from which node configurations are generated
//	authority.pem   the CA's private key; no node needs it
//	profile.toml    a client profile with an admin token
//	common/         what every node needs: ca.pem, genesis.json, tokens.toml, company-secret, signing-keys/,
//	                encryption-keys/, recovery-key-records/
//	recovery-keys/  the keys that sign an offline recovery; no node needs them
//	NODE/           what one node needs: node.toml, node.pem
package founding

import (
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pelletier/go-toml/v2"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/platform/strict"
)

// Paths relative to the company directory.
const (
	MemberFileName  = "member.json"
	ProfileFileName = "profile.toml"
	TokensFileName  = commonDirectoryName + "/tokens.toml"
	GenesisFileName = commonDirectoryName + "/genesis.json"

	commonDirectoryName     = "common"
	settingsFileName        = "company.toml"
	authorityFileName       = "authority.pem"
	caFileName              = commonDirectoryName + "/ca.pem"
	secretFileName          = commonDirectoryName + "/company-secret"
	signingKeyDirectoryName = commonDirectoryName + "/signing-keys"

	settingsVersion = 1
	privateFileMode = 0o600
	publicFileMode  = 0o644
)

// Settings is the contents of company.toml.
type Settings struct {
	Version     int    `toml:"version"`
	Name        string `toml:"name"`
	LocalEngine string `toml:"local_engine"`
	// MinCommitInterval and CacheSize are copied to each new node's configuration.
	MinCommitInterval config.Duration `toml:"min_commit_interval,omitempty"`
	CacheSize         config.ByteSize `toml:"cache_size,omitempty"`
	// DataRoot is the parent of each node's data directory. If it is empty, the data is in the node's directory.
	DataRoot string `toml:"data_root,omitempty"`
	// CertificateHosts are DNS names or IP addresses that every node's certificate has beside the node's own.
	CertificateHosts []string `toml:"certificate_hosts,omitempty"`
	// ReadReplicas names the Nodes that do not vote.
	ReadReplicas []string `toml:"read_replicas,omitempty"`
	Nodes        []Node   `toml:"nodes"`
}

// Company is a company directory.
type Company struct {
	Directory string
	Settings
	// FindRestoreID returns the company's restore ID for a new signing key, or 0 to keep that of the member file. Nil
	// selects ReadLocalRestoreID.
	FindRestoreID func() consortium.RestoreID
}

// GetPath returns the path of a file in the company directory.
func (c *Company) GetPath(name ...string) string {
	return filepath.Join(append([]string{c.Directory}, name...)...)
}

// CreateCompany generates a company's keys, node configurations and member file in directory, which must be empty or
// absent. It takes the roles, prefixes, quota and standing agreements from terms.
func CreateCompany(directory string, settings Settings, terms consortium.Member) (*Company, error) {
	if err := durable.CheckDirectoryIsEmpty(vfs.Default, directory); err != nil {
		return nil, fmt.Errorf("%w; existing keys are never overwritten", err)
	}
	settings.Version = settingsVersion
	company := &Company{Directory: directory, Settings: settings}
	if err := company.validate(); err != nil {
		return nil, err
	}
	authority, err := pki.CreateAuthority(settings.Name, time.Now().Add(pki.AuthorityValidity))
	if err != nil {
		return nil, err
	}
	signingKey := generateSigningKey()
	member := terms
	member.Name, member.SigningKey, member.Addresses = settings.Name, getPublicKey(signingKey),
		company.listConsortiumAddresses()
	member.CACertificates = string(pki.EncodeCertificate(authority.Certificate))
	if err := member.Validate(); err != nil {
		return nil, err
	}

	secret := make([]byte, config.SecretSize)
	_, _ = rand.Read(secret) // never fails
	if err := errors.Join(
		writeKeyPair(company.GetPath(authorityFileName), authority),
		configfile.Write(company.GetPath(caFileName), []byte(member.CACertificates), publicFileMode),
		configfile.Write(company.GetPath(secretFileName), []byte(hex.EncodeToString(secret)+"\n"), privateFileMode),
		company.writeSigningKey(signingKey, 0),
		company.writeMember(member),
	); err != nil {
		return nil, err
	}
	if _, err := company.AddMissingKeys(); err != nil {
		return nil, err
	}
	for _, node := range settings.Nodes {
		if err := company.writeNode(authority, node); err != nil {
			return nil, err
		}
	}
	if err := company.IssueToken(token.Grant{Name: "admin", Level: token.LevelAdmin},
		company.GetPath(ProfileFileName)); err != nil {
		return nil, err
	}
	return company, company.writeSettings()
}

// OpenCompany reads an existing company directory.
func OpenCompany(directory string) (*Company, error) {
	company := &Company{Directory: directory}
	path := company.GetPath(settingsFileName)
	if err := strict.DecodeTOMLFile(path, &company.Settings); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a company directory: it has no %s", directory, settingsFileName)
	} else if err != nil {
		return nil, err
	}
	if err := company.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	company.inferReadReplicas()
	return company, nil
}

func (c *Company) validate() error {
	if c.Version != settingsVersion {
		return fmt.Errorf("version is %d, expected %d", c.Version, settingsVersion)
	}
	if err := consortium.ValidateCompanyName(c.Name); err != nil {
		return err
	}
	if len(c.Nodes) == 0 || len(c.Nodes) > consortium.MaxAddressCount {
		return fmt.Errorf("nodes has %d entries, expected 1 to %d", len(c.Nodes), consortium.MaxAddressCount)
	}
	if c.DataRoot != "" && !filepath.IsAbs(c.DataRoot) {
		return fmt.Errorf("data_root is %q, expected an absolute path", c.DataRoot)
	}
	for index, host := range c.CertificateHosts {
		if !isHost(host) {
			return fmt.Errorf("certificate_hosts[%d] is %q, expected a DNS name or IP address without a port", index, host)
		}
	}
	for index, name := range c.ReadReplicas {
		if _, err := c.FindNode(name); err != nil {
			return fmt.Errorf("read_replicas[%d]: %w", index, err)
		}
	}
	for index, node := range c.Nodes {
		if err := node.validate(c.Nodes[:index]); err != nil {
			return fmt.Errorf("nodes[%d]: %w", index, err)
		}
	}
	return c.buildNodeConfig(c.Nodes[0]).Validate()
}

// SetCertificateHosts replaces Settings.CertificateHosts for the certificates that are issued from now on.
func (c *Company) SetCertificateHosts(hosts []string) error {
	updated := *c
	updated.CertificateHosts = hosts
	if err := updated.validate(); err != nil {
		return err
	}
	*c = updated
	return c.writeSettings()
}

func (c *Company) writeSettings() error {
	data, err := toml.Marshal(c.Settings)
	if err != nil {
		return err
	}
	return configfile.Write(c.GetPath(settingsFileName), data, publicFileMode)
}

func (c *Company) writeMember(member consortium.Member) error {
	return writePublicJSON(c.GetPath(MemberFileName), MemberFile{member, c.endorseKeys(&member)})
}

// updateMember rewrites the member file.
func (c *Company) updateMember(update func(*consortium.Member)) error {
	member, err := ReadMember(c.GetPath(MemberFileName))
	if err != nil {
		return err
	}
	update(&member)
	return c.writeMember(member)
}

func writePublicJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return configfile.Write(path, append(data, '\n'), publicFileMode)
}

// IssueToken adds a bearer token to the company's tokens file, and writes a client profile that uses it to
// profileFile. The profile names the CA file by a path relative to itself.
func (c *Company) IssueToken(grant token.Grant, profileFile string) error {
	profileDirectory, err := filepath.Abs(filepath.Dir(profileFile))
	if err != nil {
		return err
	}
	caFile, err := filepath.Abs(c.GetPath(caFileName))
	if err != nil {
		return err
	}
	profile := &client.Profile{Company: c.Name, Nodes: c.listProfileNodes()}
	if profile.CAFile, err = filepath.Rel(profileDirectory, caFile); err != nil {
		return err
	}
	if profile.Token, err = token.Issue(c.GetPath(TokensFileName), grant); err != nil {
		return err
	}
	if err := profile.Save(profileFile); err != nil {
		return errors.Join(err, token.Revoke(c.GetPath(TokensFileName), grant.Name))
	}
	return nil
}
