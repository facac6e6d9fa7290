// Package config reads and validates a node's configuration file, and loads the key material that the file names.
// Every error names the file and the field.
package config

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/logoutput"
	"github.com/nerova-freight/ledger/internal/platform/strict"
)

// FormatVersion is the version of the node configuration format.
const FormatVersion = 1

// InitialAddressesFileName is the file beside the genesis file that holds, as a JSON list, the addresses with which the
// company has joined.
const InitialAddressesFileName = "initial-addresses.json"

// maxCommitInterval limits Node.MinCommitInterval. A slower proposer would be replaced.
const maxCommitInterval = 5 * time.Millisecond

// Node is the contents of a node's TOML configuration file. Relative paths in the file are relative to its directory;
// Load makes them absolute.
type Node struct {
	Version       int    `toml:"version"`
	Company       string `toml:"company"`
	Name          string `toml:"name"`
	DataDirectory string `toml:"data_directory"`
	GenesisFile   string `toml:"genesis_file"`
	LocalEngine   string `toml:"local_engine" comment:"The same on all nodes of the company."`
	// RequestIDWindow is how long the outcome of a request is remembered.
	RequestIDWindow Duration `toml:"request_id_window"`
	// MinCommitInterval is the least mean time between log entries while this node leads, and
	// about five times that between its blocks. It saves CPU and adds latency while the disk and the
	// processors are mostly idle; busy ones lengthen the interval anyway, so it is off by default.
	// Set it where processor time or disk operations are billed (journal/queueing-pacing.md).
	MinCommitInterval Duration `toml:"min_commit_interval,omitempty"`
	// PreferredLeaders names the nodes that should lead while they are healthy. A node looks only for its own name.
	PreferredLeaders []string `toml:"preferred_leaders,omitempty"`
	// LinkCongestionControl names the TCP algorithm toward other companies. If it is empty, links with long round trips
	// use BBR where the kernel allows it, and all others the system's default (journal/links.md).
	LinkCongestionControl string `toml:"link_congestion_control,omitempty"`
	// CacheSize bounds the state cache. Zero selects the state store's default.
	CacheSize ByteSize   `toml:"cache_size,omitempty"`
	LogLevel  slog.Level `toml:"log_level"`

	Listen    Listen    `toml:"listen"`
	Keys      Keys      `toml:"keys"`
	Storage   Storage   `toml:"storage,omitempty"`
	Archive   Archive   `toml:"archive,omitempty"`
	AccessLog AccessLog `toml:"access_log,omitempty"`

	Peers []Peer `toml:"peers" comment:"The company's nodes that this node contacts first. The company log holds the membership."`

	// File is the absolute path that the configuration was loaded from.
	File string `toml:"-"`
}

// Listen holds the host:port addresses that a node binds.
type Listen struct {
	ClientGRPC string `toml:"client_grpc"`
	ClientHTTP string `toml:"client_http"`
	Company    string `toml:"company"`
	Consortium string `toml:"consortium"`
}

// Keys holds the paths of a node's key material. All but the company secret are reloaded when they change.
type Keys struct {
	CAFile              string `toml:"ca_file"`
	CertificateFile     string `toml:"certificate_file"`
	SigningKeyDirectory string `toml:"signing_key_directory"`
	CompanySecretFile   string `toml:"company_secret_file"`
	TokensFile          string `toml:"tokens_file"`
}

// Peer is a node of the same company, with the address at which its company listener is reached.
type Peer struct {
	Name    string `toml:"name"`
	Address string `toml:"address"`
}

// NewNode returns a configuration that has only the defaults.
func NewNode() *Node {
	return &Node{Version: FormatVersion, LocalEngine: "raft", RequestIDWindow: Duration(24 * time.Hour)}
}

// Load reads and validates the configuration file at path.
func Load(path string) (*Node, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	node := NewNode()
	if err := strict.DecodeTOMLFile(path, node); err != nil {
		return nil, err
	}
	if err := node.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	node.File = path
	node.Archive.resolvePaths(filepath.Dir(path))
	for _, field := range node.listPathFields() {
		if !filepath.IsAbs(*field.value) {
			*field.value = filepath.Join(filepath.Dir(path), *field.value)
		}
	}
	return node, nil
}

type namedField struct {
	name  string
	value *string
}

func (n *Node) listPathFields() []namedField {
	fields := []namedField{
		{"data_directory", &n.DataDirectory},
		{"genesis_file", &n.GenesisFile},
		{"keys.ca_file", &n.Keys.CAFile},
		{"keys.certificate_file", &n.Keys.CertificateFile},
		{"keys.signing_key_directory", &n.Keys.SigningKeyDirectory},
		{"keys.company_secret_file", &n.Keys.CompanySecretFile},
		{"keys.tokens_file", &n.Keys.TokensFile},
	}
	if n.AccessLog != (AccessLog{}) {
		fields = append(fields, namedField{"access_log.file", &n.AccessLog.File})
	}
	return fields
}

// Validate returns an error that names each invalid field. It opens no file.
func (n *Node) Validate() error {
	var problems []error
	checkField := func(name string, err error) {
		if err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", name, err))
		}
	}
	if n.Version != FormatVersion {
		checkField("version", fmt.Errorf("is %d, expected %d", n.Version, FormatVersion))
	}
	checkField("company", CheckName(n.Company))
	checkField("name", CheckName(n.Name))
	checkField("local_engine", CheckName(n.LocalEngine))
	for _, field := range n.listPathFields() {
		if *field.value == "" {
			checkField(field.name, errors.New("is required"))
		}
	}
	if window := time.Duration(n.RequestIDWindow); window < time.Second {
		checkField("request_id_window", fmt.Errorf("is %s, expected at least 1s", window))
	}
	if interval := time.Duration(n.MinCommitInterval); interval < 0 || interval > maxCommitInterval {
		checkField("min_commit_interval", fmt.Errorf("is %s, expected 0 to %s", interval, maxCommitInterval))
	}
	for index, name := range n.PreferredLeaders {
		checkField(fmt.Sprintf("preferred_leaders[%d]", index), CheckName(name))
	}
	if n.CacheSize < 0 {
		checkField("cache_size", fmt.Errorf("is %d, expected a positive size", n.CacheSize))
	}
	checkField("access_log.max_size", n.AccessLog.checkMaxSize())
	n.Storage.validate(checkField)
	n.Archive.validate(checkField)
	fieldsByValue := map[string]string{}
	checkUnique := func(name, value string) {
		if other, isDuplicate := fieldsByValue[value]; isDuplicate && value != "" {
			checkField(name, fmt.Errorf("%q is also the value of %s", value, other))
		}
		fieldsByValue[value] = name
	}
	for _, field := range []namedField{
		{"listen.client_grpc", &n.Listen.ClientGRPC},
		{"listen.client_http", &n.Listen.ClientHTTP},
		{"listen.company", &n.Listen.Company},
		{"listen.consortium", &n.Listen.Consortium},
	} {
		checkField(field.name, CheckAddress(*field.value))
		checkUnique(field.name, *field.value)
	}
	clear(fieldsByValue)
	for index, peer := range n.Peers {
		prefix := fmt.Sprintf("peers[%d].", index)
		checkField(prefix+"name", CheckName(peer.Name))
		checkUnique(prefix+"name", peer.Name)
		checkField(prefix+"address", CheckAddress(peer.Address))
		checkUnique(prefix+"address", peer.Address)
	}
	if _, isListed := n.GetPeerAddresses()[n.Name]; !isListed {
		checkField("peers", fmt.Errorf("has no entry for this node, %q", n.Name))
	}
	return errors.Join(problems...)
}

// NewLogger returns the logger that writes the node's JSON lines to standard error, in the background.
func (n *Node) NewLogger() *slog.Logger {
	return slog.New(slog.NewJSONHandler(logoutput.Stderr, &slog.HandlerOptions{Level: n.LogLevel})).
		With("company", n.Company, "node", n.Name)
}

// GetPeerAddresses returns the company listener address of each configured node, this one included, by name.
func (n *Node) GetPeerAddresses() map[string]string {
	addresses := make(map[string]string, len(n.Peers))
	for _, peer := range n.Peers {
		addresses[peer.Name] = peer.Address
	}
	return addresses
}

// GetLogDirectory returns where the company log is in a node's data directory.
func GetLogDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "log") }

var namePattern = regexp.MustCompile(`^[a-z][a-z0-9-]{0,62}$`)

// CheckName validates the name of a company, node or engine.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("is %q, expected 1 to 63 lower-case letters, digits or hyphens, starting with a letter", name)
	}
	return nil
}

// CheckAddress validates a host:port address.
func CheckAddress(address string) error {
	_, port, err := net.SplitHostPort(address)
	if number, parseErr := strconv.ParseUint(port, 10, 16); err != nil || parseErr != nil || number == 0 {
		return fmt.Errorf("is %q, expected host:port with a port from 1 to 65535", address)
	}
	return nil
}
