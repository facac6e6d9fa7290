// Package cluster runs a whole consortium on one machine, with one process for each node, and injects faults into it.
//
// A cluster directory holds cluster.json, genesis.json and one company directory (see package founding) for each
// company. All state is in those files and in the node processes, so any number of controllers can share a cluster.
package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
)

const (
	manifestFileName = "cluster.json"
	manifestVersion  = 1
)

// ErrNotFound means that a directory holds no cluster.
var ErrNotFound = errors.New("no cluster found")

// Cluster is a cluster directory. Its methods are safe for concurrent use, apart from those that add or remove nodes.
type Cluster struct {
	// Directory is an absolute path.
	Directory string
	// Spec is what the cluster was created with.
	Spec      Spec
	Companies []*Company
	// Executable is the nerova binary. It defaults to the running program.
	Executable string
	// Environment holds additional KEY=VALUE pairs for the processes that the cluster starts.
	Environment []string
	// IsAttached makes the nodes that this process starts stop when it exits, even if it is killed.
	IsAttached bool

	portReservations []io.Closer
}

// Company is one company of a cluster.
type Company struct {
	Name string
	// ProfileFile is a client profile with an admin token; Profile is its contents.
	ProfileFile string
	Profile     *client.Profile
	Nodes       []*Node
	// Files is the company directory.
	Files *founding.Company
}

// Node is one node of a cluster. Its name is unique in the cluster.
type Node struct {
	Company       *Company
	Name          string
	ConfigFile    string
	DataDirectory string
	LogFile       string
	HTTPURL       string
}

func (n *Node) getIdentity() pki.Identity { return pki.Identity{Company: n.Company.Name, Node: n.Name} }

// manifest is the contents of cluster.json.
type manifest struct {
	Version int  `json:"version"`
	Spec    Spec `json:"spec"`
	// Companies lists the company directories.
	Companies []string `json:"companies"`
}

// New returns a Cluster for directory, on which the caller sets options and then calls Create or Load.
func New(directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	executable, err := os.Executable()
	return &Cluster{Directory: directory, Executable: executable}, err
}

// Open returns the existing cluster in directory.
func Open(directory string) (*Cluster, error) {
	cluster, err := New(directory)
	if err != nil {
		return nil, err
	}
	return cluster, cluster.Load()
}

// Load reads the cluster's files. It returns ErrNotFound if there are none.
func (c *Cluster) Load() error {
	path := filepath.Join(c.Directory, manifestFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w in %s: create one with \"nerova cluster up\"", ErrNotFound, c.Directory)
	}
	if err != nil {
		return err
	}
	var contents manifest
	if err := json.Unmarshal(data, &contents); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if contents.Version != manifestVersion {
		return fmt.Errorf("%s: version is %d, expected %d", path, contents.Version, manifestVersion)
	}
	c.Spec = contents.Spec
	return c.loadCompanies(contents.Companies)
}

func (c *Cluster) writeManifest() error {
	data, err := json.MarshalIndent(manifest{manifestVersion, c.Spec, c.ListCompanyNames()}, "", "  ")
	if err != nil {
		return err
	}
	return configfile.Write(filepath.Join(c.Directory, manifestFileName), data, 0o644)
}

func (c *Cluster) loadCompanies(names []string) error {
	c.Companies = nil
	for _, name := range names {
		files, err := founding.OpenCompany(filepath.Join(c.Directory, name))
		if err != nil {
			return err
		}
		company := &Company{Name: name, Files: files, ProfileFile: files.GetPath(founding.ProfileFileName)}
		if company.Profile, err = client.LoadProfile(company.ProfileFile); err != nil {
			return err
		}
		for _, node := range files.Nodes {
			nodeConfig, err := config.Load(files.GetConfigFile(node.Name))
			if err != nil {
				return err
			}
			company.Nodes = append(company.Nodes, &Node{
				Company: company, Name: node.Name, ConfigFile: nodeConfig.File, DataDirectory: nodeConfig.DataDirectory,
				LogFile: files.GetPath(node.Name, "node.log"), HTTPURL: node.GetHTTPURL(),
			})
		}
		c.Companies = append(c.Companies, company)
	}
	return nil
}

// GetGenesisFile returns the path of the genesis file.
func (c *Cluster) GetGenesisFile() string { return filepath.Join(c.Directory, "genesis.json") }

// ListCompanyNames returns the names of all companies.
func (c *Cluster) ListCompanyNames() []string {
	var names []string
	for _, company := range c.Companies {
		names = append(names, company.Name)
	}
	return names
}

// ListNodes returns all nodes.
func (c *Cluster) ListNodes() []*Node {
	var nodes []*Node
	for _, company := range c.Companies {
		nodes = append(nodes, company.Nodes...)
	}
	return nodes
}

// FindCompany returns the named company.
func (c *Cluster) FindCompany(name string) (*Company, error) {
	names := c.ListCompanyNames()
	if index := slices.Index(names, name); index >= 0 {
		return c.Companies[index], nil
	}
	return nil, fmt.Errorf("company is %q, expected one of %s", name, strings.Join(names, ", "))
}

// SelectNodes returns the nodes that the targets name, each once. A target is "all", a company, a node,
// COMPANY/leader or COMPANY/follower (the first one).
func (c *Cluster) SelectNodes(ctx context.Context, targets ...string) ([]*Node, error) {
	var selected []*Node
	for _, target := range targets {
		nodes, err := c.resolveTarget(ctx, target)
		if err != nil {
			return nil, err
		}
		selected = append(selected, subtractNodes(nodes, selected)...)
	}
	return selected, nil
}

func (c *Cluster) resolveTarget(ctx context.Context, target string) ([]*Node, error) {
	companyName, role, hasRole := strings.Cut(target, "/")
	if hasRole && (role == RoleLeader || role == RoleFollower) {
		company, err := c.FindCompany(companyName)
		if err != nil {
			return nil, err
		}
		node, err := company.WaitForRole(ctx, role)
		return []*Node{node}, err
	}
	nodes := slices.DeleteFunc(c.ListNodes(), func(node *Node) bool {
		return target != "all" && target != node.Name && target != node.Company.Name
	})
	if len(nodes) == 0 {
		return nil, fmt.Errorf("target is %q, expected \"all\", a company such as %q, a node such as %q, or COMPANY/leader",
			target, c.Companies[0].Name, c.Companies[0].Nodes[0].Name)
	}
	return nodes, nil
}

func subtractNodes(nodes, excluded []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *Node) bool { return slices.Contains(excluded, node) })
}
