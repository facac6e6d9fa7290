package founding

import (
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/internal/platform/strict"
)

// A node's listeners use consecutive ports, at these offsets from its first port.
const (
	grpcPortOffset = iota
	httpPortOffset
	companyPortOffset
	consortiumPortOffset
	// PortCount is the number of ports that a node uses.
	PortCount
)

const (
	// DefaultPort is the first port of a node whose specification gives none.
	DefaultPort = 7400

	nodeConfigFileName  = "node.toml"
	certificateFileName = "node.pem"
)

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9]([A-Za-z0-9.-]*[A-Za-z0-9])?$`)

// isHost reports whether text is a DNS name or a specific IP address.
func isHost(text string) bool {
	if address := net.ParseIP(text); address != nil {
		return !address.IsUnspecified()
	}
	return hostNamePattern.MatchString(text)
}

// Node is the name and location of one node.
type Node struct {
	Name string `toml:"name"`
	// Host is the DNS name or IP address at which clients and other nodes reach the node.
	Host string `toml:"host"`
	// Port is the first of PortCount consecutive ports.
	Port int `toml:"port"`
}

// ParseNode parses NAME=HOST or NAME=HOST:PORT.
func ParseNode(text string) (Node, error) {
	name, address, isComplete := strings.Cut(text, "=")
	if !isComplete {
		return Node{}, fmt.Errorf("node is %q, expected NAME=HOST or NAME=HOST:PORT", text)
	}
	node := Node{Name: name, Host: address, Port: DefaultPort}
	if host, port, err := net.SplitHostPort(address); err == nil {
		node.Host = host
		if node.Port, err = strconv.Atoi(port); err != nil {
			return Node{}, fmt.Errorf("node %s: port is %q, expected a number", name, port)
		}
	}
	return node, nil
}

func (n Node) validate(others []Node) error {
	if err := config.CheckName(n.Name); err != nil {
		return fmt.Errorf("name %w", err)
	}
	if n.Name == commonDirectoryName {
		return fmt.Errorf("name %q is reserved", n.Name)
	}
	if !isHost(n.Host) {
		return fmt.Errorf("host is %q, expected the DNS name or IP address at which others reach the node", n.Host)
	}
	if highest := math.MaxUint16 + 1 - PortCount; n.Port < 1 || n.Port > highest {
		return fmt.Errorf("port is %d, expected 1 to %d", n.Port, highest)
	}
	for _, other := range others {
		if other.Name == n.Name {
			return fmt.Errorf("name %q is already in use", n.Name)
		}
		if other.Host == n.Host && max(n.Port-other.Port, other.Port-n.Port) < PortCount {
			return fmt.Errorf("ports %d to %d of %s overlap those of %s", n.Port, n.Port+PortCount-1, n.Name, other.Name)
		}
	}
	return nil
}

func (n Node) getAddress(portOffset int) string {
	return net.JoinHostPort(n.Host, strconv.Itoa(n.Port+portOffset))
}

// getListenAddress binds all interfaces for a DNS name, which may resolve differently on the node itself.
func (n Node) getListenAddress(portOffset int) string {
	if net.ParseIP(n.Host) == nil && n.Host != "localhost" {
		n.Host = ""
	}
	return n.getAddress(portOffset)
}

// GetCompanyAddress returns the address at which the company's other nodes reach the node.
func (n Node) GetCompanyAddress() string { return n.getAddress(companyPortOffset) }

// GetHTTPURL returns the base URL of the node's REST API.
func (n Node) GetHTTPURL() string { return "https://" + n.getAddress(httpPortOffset) }

// GetConfigFile returns the path of the named node's configuration.
func (c *Company) GetConfigFile(node string) string { return c.GetPath(node, nodeConfigFileName) }

// FindNode returns the named node.
func (c *Company) FindNode(name string) (Node, error) {
	for _, node := range c.Nodes {
		if node.Name == name {
			return node, nil
		}
	}
	return Node{}, fmt.Errorf("company %s has no node named %q", c.Name, name)
}

func (c *Company) listConsortiumAddresses() []string {
	var addresses []string
	for _, node := range c.Nodes {
		addresses = append(addresses, node.getAddress(consortiumPortOffset))
	}
	return addresses
}

func (c *Company) listProfileNodes() []client.Node {
	var nodes []client.Node
	for _, node := range c.Nodes {
		nodes = append(nodes,
			client.Node{Name: node.Name, GRPCAddress: node.getAddress(grpcPortOffset), HTTPURL: node.GetHTTPURL()})
	}
	return nodes
}

func (c *Company) buildNodeConfig(node Node) *config.Node {
	nodeConfig := config.NewNode()
	nodeConfig.Company, nodeConfig.Name, nodeConfig.LocalEngine = c.Name, node.Name, c.LocalEngine
	nodeConfig.MinCommitInterval, nodeConfig.CacheSize = c.MinCommitInterval, c.CacheSize
	nodeConfig.DataDirectory, nodeConfig.GenesisFile = "data", "../"+GenesisFileName
	if c.DataRoot != "" {
		nodeConfig.DataDirectory = filepath.Join(c.DataRoot, c.Name, node.Name)
	}
	nodeConfig.Listen = config.Listen{
		ClientGRPC: node.getListenAddress(grpcPortOffset),
		ClientHTTP: node.getListenAddress(httpPortOffset),
		Company:    node.getListenAddress(companyPortOffset),
		Consortium: node.getListenAddress(consortiumPortOffset),
	}
	nodeConfig.Keys = config.Keys{
		CAFile:              "../" + caFileName,
		CertificateFile:     certificateFileName,
		SigningKeyDirectory: "../" + signingKeyDirectoryName,
		CompanySecretFile:   "../" + secretFileName,
		TokensFile:          "../" + TokensFileName,
	}
	for _, peer := range c.Nodes {
		nodeConfig.Peers = append(nodeConfig.Peers, config.Peer{Name: peer.Name, Address: peer.GetCompanyAddress()})
	}
	return nodeConfig
}

// copyCommonSettings gives nodeConfig the settings that must be equal on all nodes, from the first other node whose
// configuration is still in the company's directory.
func (c *Company) copyCommonSettings(nodeConfig *config.Node) error {
	for _, other := range c.Nodes {
		path := c.GetConfigFile(other.Name)
		if _, err := os.Stat(path); other.Name == nodeConfig.Name || errors.Is(err, os.ErrNotExist) {
			continue
		}
		source := config.NewNode()
		err := strict.DecodeTOMLFile(path, source)
		nodeConfig.Storage, nodeConfig.Archive = source.Storage, source.Archive
		nodeConfig.RequestIDWindow, nodeConfig.LocalEngine = source.RequestIDWindow, source.LocalEngine
		return err
	}
	return nil
}

func (c *Company) writeNode(authority *pki.KeyPair, node Node) error {
	nodeConfig := c.buildNodeConfig(node)
	if err := c.copyCommonSettings(nodeConfig); err != nil {
		return err
	}
	data, err := toml.Marshal(nodeConfig)
	if err != nil {
		return err
	}
	if err := configfile.Write(c.GetConfigFile(node.Name), data, publicFileMode); err != nil {
		return err
	}
	return c.writeNodeCertificate(authority, node, time.Now().Add(pki.DefaultValidity))
}

// AddNode generates the directory of a new node, and adds the node to the admin profile and the member file. It does
// not change the membership of the running company. It replaces the configuration and certificate of a removed node.
func (c *Company) AddNode(node Node) error {
	if err := c.addNode(node, c.ReadReplicas); err != nil {
		return err
	}
	return c.updatePeersOfFormerSoleVoter(node.Name)
}

// AddReadReplica is AddNode, but keeps the peers of a sole voter.
func (c *Company) AddReadReplica(node Node) error {
	return c.addNode(node, append(slices.Clone(c.ReadReplicas), node.Name))
}

// PromoteNode records that a read replica will vote. It does not change the membership of the running company.
func (c *Company) PromoteNode(name string) error {
	// Beside several voters, a read replica of release 0.4.0 is listed as a voter already.
	if _, err := c.FindNode(name); err != nil || !slices.Contains(c.ReadReplicas, name) {
		return err
	}
	c.removeReadReplica(name)
	return errors.Join(c.updatePeersOfFormerSoleVoter(name), c.writeSettings())
}

// inferReadReplicas migrates settings of release 0.4.0, which has no ReadReplicas. If the only peer in a node's
// configuration is that node, it is the sole voter.
func (c *Company) inferReadReplicas() {
	if len(c.ReadReplicas) > 0 {
		return
	}
	voterIndex := slices.IndexFunc(c.Nodes, func(node Node) bool {
		nodeConfig := config.NewNode()
		err := strict.DecodeTOMLFile(c.GetConfigFile(node.Name), nodeConfig) // The file may have moved to its node.
		return err == nil && len(nodeConfig.Peers) == 1 && nodeConfig.Peers[0].Name == node.Name
	})
	for index, node := range c.Nodes {
		if voterIndex >= 0 && index != voterIndex {
			c.ReadReplicas = append(c.ReadReplicas, node.Name)
		}
	}
}

// AdoptReadReplicas lists the nodes for which isReadReplica holds, for the next change to store. Beside several voters,
// only the running company knows a read replica of release 0.4.0.
func (c *Company) AdoptReadReplicas(isReadReplica func(name string) bool) {
	for _, node := range c.listVoters() {
		if isReadReplica(node.Name) {
			c.ReadReplicas = append(c.ReadReplicas, node.Name)
		}
	}
}

func (c *Company) removeReadReplica(name string) {
	c.ReadReplicas = slices.DeleteFunc(slices.Clone(c.ReadReplicas), func(other string) bool { return other == name })
}

func (c *Company) listVoters() []Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node Node) bool {
		return slices.Contains(c.ReadReplicas, node.Name)
	})
}

// updatePeersOfFormerSoleVoter is called after addedName has become a voter.
func (c *Company) updatePeersOfFormerSoleVoter(addedName string) error {
	others := slices.DeleteFunc(c.listVoters(), func(node Node) bool { return node.Name == addedName })
	if len(others) != 1 {
		return nil
	}
	return c.updatePeers(others[0])
}

func (c *Company) addNode(node Node, readReplicas []string) error {
	updated := *c
	updated.Nodes, updated.ReadReplicas = append(slices.Clone(c.Nodes), node), readReplicas
	if err := updated.validate(); err != nil {
		return err
	}
	isRemoved := c.findRemovedCertificate(node.Name) != nil
	if _, err := os.Stat(c.GetPath(node.Name)); err == nil && !isRemoved {
		return fmt.Errorf("%s already exists; delete it or choose another node name", c.GetPath(node.Name))
	}
	authority, err := c.loadAuthority()
	if err != nil {
		return err
	}
	*c = updated
	if err := c.writeNode(authority, node); err != nil {
		return err
	}
	if err := forbidBootstrap(c.GetConfigFile(node.Name)); err != nil {
		return err
	}
	return c.writeNodeList()
}

// updatePeers lists the voters as the peers in the configuration of node, if that is still in the company's directory.
// A sole voter takes from them whether it is the only one.
func (c *Company) updatePeers(node Node) error {
	path := c.GetConfigFile(node.Name)
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	nodeConfig := config.NewNode()
	if err := strict.DecodeTOMLFile(path, nodeConfig); err != nil {
		return err
	}
	nodeConfig.Peers = slices.DeleteFunc(c.buildNodeConfig(node).Peers, func(peer config.Peer) bool {
		return slices.Contains(c.ReadReplicas, peer.Name)
	})
	nodeConfig.PreferredLeaders = slices.DeleteFunc(nodeConfig.PreferredLeaders, func(name string) bool {
		return name != node.Name
	})
	data, err := toml.Marshal(nodeConfig)
	if err != nil {
		return err
	}
	return configfile.Write(path, data, publicFileMode)
}

func getBootstrapMarker(configFile string) string {
	return strings.TrimSuffix(configFile, filepath.Ext(configFile)) + ".bootstrapped"
}

func forbidBootstrap(configFile string) error {
	text := "The company of this node has been founded. With an empty data directory, the node copies its peers.\n"
	return configfile.Write(getBootstrapMarker(configFile), []byte(text), publicFileMode)
}

// BootstrapOnce calls bootstrap unless the node was bootstrapped before or was added to a running company. A second
// bootstrap after a lost disk would let the node vote under its old replica id with an empty log, so the marker is
// beside the configuration and outlasts the data directory.
func BootstrapOnce(configFile string, bootstrap func() error) error {
	marker := getBootstrapMarker(configFile)
	if _, err := os.Stat(marker); err == nil {
		return fmt.Errorf("%s shows that the company is already founded; start the node with \"nerova node run\", and it "+
			"will copy its peers", marker)
	}
	// The marker comes last, because bootstrap can be killed while it waits for the peers.
	if err := bootstrap(); err != nil {
		return err
	}
	err := forbidBootstrap(configFile)
	if configfile.IsReadOnlyError(err) {
		return nil // The peers still refuse a second bootstrap, and so does the node's own log.
	}
	return err
}

// RemoveNode removes a node from the settings, the admin profile and the member file. Its directory stays.
func (c *Company) RemoveNode(name string) error {
	if _, err := c.FindNode(name); err != nil {
		return err
	}
	isVoter := !slices.Contains(c.ReadReplicas, name)
	if isVoter && len(c.listVoters()) == 1 {
		return fmt.Errorf("node %q is the last node of %s that votes", name, c.Name)
	}
	c.Nodes = slices.DeleteFunc(slices.Clone(c.Nodes), func(node Node) bool { return node.Name == name })
	c.removeReadReplica(name)
	if voters := c.listVoters(); len(voters) == 1 {
		return errors.Join(c.updatePeers(voters[0]), c.writeNodeList())
	}
	return c.writeNodeList()
}

func (c *Company) writeNodeList() error {
	var profile client.Profile // decoded directly, because client.LoadProfile rewrites relative paths
	if err := strict.DecodeTOMLFile(c.GetPath(ProfileFileName), &profile); err != nil {
		return err
	}
	profile.Nodes = c.listProfileNodes()
	return errors.Join(
		profile.Save(c.GetPath(ProfileFileName)),
		c.updateMember(func(member *consortium.Member) { member.Addresses = c.listConsortiumAddresses() }),
		c.writeSettings(),
	)
}
