package client

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/pelletier/go-toml/v2"

	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/internal/platform/strict"
)

// Profile describes how to reach and authenticate to one company's nodes. Its file format is TOML:
//
//	company = "carrier1"
//	ca_file = "ca.pem"
//	token = "..."
//
//	[[nodes]]
//	name = "node1"
//	grpc_address = "ledger1.example.com:7400"
//	http_url = "https://ledger1.example.com:7401"
type Profile struct {
	// Company is the name of the company that runs the nodes. If it is set, a node of another
	// company refuses every call.
	Company string `toml:"company"`
	// CAFile is the PEM file of the CA that issued the nodes' certificates. If it is empty, the
	// system's roots are used.
	CAFile string `toml:"ca_file,omitempty"`
	// ServerName is the name to verify in the nodes' certificates. It defaults to the dialed host.
	ServerName string `toml:"server_name,omitempty"`
	// Token is the bearer token. It takes precedence over TokenFile.
	Token string `toml:"token,omitempty"`
	// TokenFile is a file that contains the bearer token.
	TokenFile string `toml:"token_file,omitempty"`
	// CertificateFile is a PEM file with a client certificate and its key. A token takes precedence.
	CertificateFile string `toml:"certificate_file,omitempty"`
	// Nodes lists the company's nodes. The client fails over among them.
	Nodes []Node `toml:"nodes"`

	file *profileFile // Nil unless LoadProfile returned the profile.
}

// profileFile is the file that a Profile was loaded from. Copies of the Profile share it.
type profileFile struct {
	initial *Profile
	latest  *configfile.Reloader[Profile]
	// credential is nil until the first Client is created.
	credential atomic.Pointer[credentialSource]
}

// Node is one node's client endpoints.
type Node struct {
	// Name is the node's name in its company. The client uses it to find the leader.
	Name string `toml:"name"`
	// GRPCAddress is the host:port of the gRPC listener.
	GRPCAddress string `toml:"grpc_address"`
	// HTTPURL is the base URL of the REST API and the console.
	HTTPURL string `toml:"http_url,omitempty"`
}

// LoadProfile reads and validates the profile at path. Relative file names in it are resolved
// against the profile's directory. A Client follows later changes to the file; see GetLatest.
func LoadProfile(path string) (*Profile, error) {
	initial, err := readProfile(path)
	if err != nil {
		return nil, err
	}
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return initial, nil //nolint:nilerr // A pipe, or a file that was deleted meanwhile, cannot be read again.
	}
	latest, err := configfile.NewReloader(func() (*Profile, error) {
		changed, err := readProfile(path)
		if err == nil && changed.Company != initial.Company {
			return nil, fmt.Errorf(
				"profile %s: company is %q, expected it to stay %q",
				path,
				changed.Company,
				initial.Company,
			)
		}
		if err == nil && !changed.Equal(initial) {
			_, err = changed.openFixedCredentialSource()
		}
		return changed, err
	}, slog.Default())
	if err != nil {
		return nil, err
	}
	return initial.attachFile(latest), nil
}

// attachFile returns a copy of p that follows latest until its caller changes a field.
func (p *Profile) attachFile(latest *configfile.Reloader[Profile]) *Profile {
	profile := *p
	profile.Nodes, profile.file = slices.Clone(p.Nodes), &profileFile{initial: p, latest: latest}
	return &profile
}

// GetLatest returns what the profile's file held at most a second ago. If the file has become
// invalid, it logs that and returns the last valid contents. It returns p itself if p has no file,
// or if the caller has changed one of its fields. The result must not be modified.
func (p *Profile) GetLatest() *Profile {
	if !p.isFollowingFile() {
		return p
	}
	return p.file.latest.Get()
}

func (p *Profile) isFollowingFile() bool { return p.file != nil && p.Equal(p.file.initial) }

// openCredentialSource returns a current credentialSource. The Clients of one loaded profile share it, or
// thousands of them would each parse the CA file once a second.
func (p *Profile) openCredentialSource() (*credentialSource, error) {
	if !p.isFollowingFile() {
		return p.openFixedCredentialSource()
	}
	file := p.file
	source, err := newCredentialSource(file.latest.Get)
	if err != nil || file.credential.CompareAndSwap(nil, source) {
		return source, err
	}
	source = file.credential.Load()
	source.reloadFiles()
	return source, nil
}

// openFixedCredentialSource follows the files that p names now.
func (p *Profile) openFixedCredentialSource() (*credentialSource, error) {
	fixed := *p
	return newCredentialSource(func() *Profile { return &fixed })
}

// Refresh reads the profile's file, if it has one, so that GetLatest returns nothing older than this call.
func (p *Profile) Refresh() {
	if p.file != nil {
		p.file.latest.Refresh()
	}
}

// Equal reports whether the exported fields of the two profiles are equal.
func (p *Profile) Equal(other *Profile) bool {
	left, right := *p, *other
	left.file, right.file = nil, nil
	return p == other || reflect.DeepEqual(left, right)
}

func readProfile(path string) (*Profile, error) {
	var profile Profile
	if err := strict.DecodeTOMLFile(path, &profile); err != nil {
		return nil, fmt.Errorf("read profile: %w", err)
	}
	for _, fileName := range []*string{&profile.CAFile, &profile.TokenFile, &profile.CertificateFile} {
		if *fileName != "" && !filepath.IsAbs(*fileName) {
			*fileName = filepath.Join(filepath.Dir(path), *fileName)
		}
	}
	if err := profile.Validate(); err != nil {
		return nil, fmt.Errorf("profile %s: %w", path, err)
	}
	return &profile, nil
}

// Save writes the profile to path, readable by its owner only.
func (p *Profile) Save(path string) error {
	data, err := toml.Marshal(p)
	if err != nil {
		return fmt.Errorf("encode profile: %w", err)
	}
	return configfile.Write(path, data, 0o600)
}

// Validate reports the first missing or malformed field.
func (p *Profile) Validate() error {
	if len(p.Nodes) == 0 {
		return errors.New("nodes: at least one node is required")
	}
	for index, node := range p.Nodes {
		if _, _, err := net.SplitHostPort(node.GRPCAddress); err != nil {
			return fmt.Errorf("nodes[%d].grpc_address: %q is not host:port", index, node.GRPCAddress)
		}
		if node.HTTPURL != "" && !strings.HasPrefix(strings.ToLower(node.HTTPURL), "https://") {
			return fmt.Errorf(
				"nodes[%d].http_url: %q does not start with https://, so it would send the token unencrypted",
				index,
				node.HTTPURL,
			)
		}
	}
	return nil
}

// SelectNode returns a copy of the profile that lists only the named node, so that a client made
// from it never fails over. The copy follows the profile's file, as long as that lists the node.
func (p *Profile) SelectNode(name string) (*Profile, error) {
	initial, err := p.copyWithNode(name)
	if err != nil || !p.isFollowingFile() {
		return initial, err
	}
	source := p.file.latest
	latest, err := configfile.NewReloader(
		func() (*Profile, error) { return source.Refresh().copyWithNode(name) }, slog.Default())
	if err != nil {
		return nil, err
	}
	return initial.attachFile(latest), nil
}

func (p *Profile) copyWithNode(name string) (*Profile, error) {
	for _, node := range p.Nodes {
		if node.Name == name {
			selected := *p
			selected.Nodes, selected.file = []Node{node}, nil
			return &selected, nil
		}
	}
	return nil, fmt.Errorf("the profile has no node named %q", name)
}

// LoadToken returns Token, or else the contents of TokenFile.
func (p *Profile) LoadToken() (string, error) {
	if p.Token != "" || p.TokenFile == "" {
		return p.Token, nil
	}
	data, err := os.ReadFile(p.TokenFile)
	if err != nil {
		return "", fmt.Errorf("token_file: %w", err)
	}
	token := strings.TrimSpace(strings.TrimPrefix(string(data), "\uFEFF"))
	if token == "" && p.CertificateFile == "" {
		return "", fmt.Errorf("token_file: %s is empty", p.TokenFile)
	}
	return token, nil
}

// LoadTLSConfig returns the TLS configuration for connections to the profile's nodes.
func (p *Profile) LoadTLSConfig() (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS13, ServerName: p.ServerName}
	if p.CertificateFile != "" {
		certificate, err := tls.LoadX509KeyPair(p.CertificateFile, p.CertificateFile)
		if err != nil {
			return nil, fmt.Errorf("certificate_file: %w", err)
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	if p.CAFile == "" {
		return config, nil
	}
	data, err := os.ReadFile(p.CAFile)
	if err != nil {
		return nil, fmt.Errorf("ca_file: %w", err)
	}
	config.RootCAs = x509.NewCertPool()
	if !config.RootCAs.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("ca_file: %s contains no PEM certificate", p.CAFile)
	}
	return config, nil
}
