package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// Limits and defaults of a Spec.
const (
	DefaultCompanyCount = 9
	DefaultNodeCount    = 5
	MaxCompanyCount     = 100
	MaxNodeCount        = 9
	maxSyncDelay        = time.Second
)

// Spec describes a new cluster. A zero field takes its default.
type Spec struct {
	CompanyCount int `json:"company_count"`
	// ParticipantCount companies of one node write without a vote. They make RuleVersion default to 4.
	ParticipantCount int `json:"participant_count,omitempty"`
	// ParticipantQuota is the consortium.Member.Quota of each of them.
	ParticipantQuota int `json:"participant_quota,omitempty"`
	// NodeCount is the number of nodes in each company. With NodeCounts, Create sets it to the smallest of those.
	NodeCount int `json:"node_count"`
	// NodeCounts, if set, replace NodeCount, and are assigned to the companies in rotation.
	NodeCounts []int `json:"node_counts,omitempty"`
	// RoundTrips, if set, define regions, to which the companies are assigned in rotation.
	RoundTrips RoundTrips `json:"round_trips_ms,omitempty"`
	// SyncDelay is added to each disk sync of each node.
	SyncDelay time.Duration `json:"sync_delay_ns,omitempty"`
	// LocalEngines are assigned to the companies in rotation. The default is raft.
	LocalEngines []string `json:"local_engines"`
	// GlobalEngine defaults to pbft.
	GlobalEngine string `json:"global_engine"`
	// MinCommitInterval is each node's config.Node.MinCommitInterval.
	MinCommitInterval time.Duration `json:"min_commit_interval_ns,omitempty"`
	// CacheSize is each node's config.Node.CacheSize.
	CacheSize config.ByteSize `json:"cache_size,omitempty"`
	// RuleVersion and Limits default to those of `nerova genesis create`.
	RuleVersion int               `json:"rule_version,omitempty"`
	Limits      consortium.Limits `json:"limits,omitzero"`
	// EditHorizonSeconds is that of consortium.Config.
	EditHorizonSeconds int `json:"edit_horizon_seconds,omitempty"`
}

func (s *Spec) normalize() error {
	s.CompanyCount, s.NodeCount = cmp.Or(s.CompanyCount, DefaultCompanyCount), cmp.Or(s.NodeCount, DefaultNodeCount)
	s.GlobalEngine = cmp.Or(s.GlobalEngine, "pbft")
	if len(s.LocalEngines) == 0 {
		s.LocalEngines = []string{"raft"}
	}
	if s.CompanyCount < 1 || s.CompanyCount > MaxCompanyCount {
		return fmt.Errorf("company count is %d, expected 1 to %d", s.CompanyCount, MaxCompanyCount)
	}
	if s.ParticipantCount < 0 || s.ParticipantCount > MaxParticipantCount {
		return fmt.Errorf("participant count is %d, expected 0 to %d", s.ParticipantCount, MaxParticipantCount)
	}
	if s.ParticipantCount > 0 && s.RuleVersion != 0 && s.RuleVersion < consortium.RuleVersion4 {
		return fmt.Errorf("rule version is %d, but participants need rule version 4", s.RuleVersion)
	}
	if len(s.NodeCounts) > s.CompanyCount {
		return fmt.Errorf("the list has %d node counts for %d companies", len(s.NodeCounts), s.CompanyCount)
	}
	for _, nodeCount := range s.ListNodeCounts() {
		if nodeCount < 1 || nodeCount > MaxNodeCount {
			return fmt.Errorf("node count is %d, expected 1 to %d", nodeCount, MaxNodeCount)
		}
	}
	if s.SyncDelay < 0 || s.SyncDelay > maxSyncDelay {
		return fmt.Errorf("sync delay is %v, expected 0 to %v", s.SyncDelay, maxSyncDelay)
	}
	s.NodeCount = slices.Min(s.ListNodeCounts())
	return s.RoundTrips.validate()
}

// ListNodeCounts returns the node counts that are assigned to the companies in rotation.
func (s *Spec) ListNodeCounts() []int {
	if len(s.NodeCounts) == 0 {
		return []int{s.NodeCount}
	}
	return s.NodeCounts
}

// FormatNodeCounts returns ListNodeCounts as the value of --nodes.
func (s *Spec) FormatNodeCounts() string { return formatList(s.ListNodeCounts()) }

func (s *Spec) getNodeCount(companyIndex int) int {
	if companyIndex >= s.CompanyCount {
		return 1
	}
	counts := s.ListNodeCounts()
	return counts[companyIndex%len(counts)]
}

// generateCompanyNames returns carrier1-4, port1-3, customs1 and insurer1 for a count of 9. A count of 4 or more
// includes customs1.
func generateCompanyNames(count int) []string {
	firstKinds := []string{"carrier", "carrier", "port", "customs", "carrier", "port", "insurer", "carrier", "port"}
	countsByKind := map[string]int{}
	for index := range count {
		if index < len(firstKinds) {
			countsByKind[firstKinds[index]]++
		} else {
			countsByKind[[]string{"port", "carrier"}[index%2]]++
		}
	}
	var names []string
	for _, kind := range []string{"carrier", "port", "customs", "insurer"} {
		for index := range countsByKind[kind] {
			names = append(names, fmt.Sprint(kind, index+1))
		}
	}
	return names
}

// Create founds a consortium in the cluster directory, which must be empty or absent, by the same steps that separate
// companies take. It starts no node, and leaves the directory empty if it fails.
func (c *Cluster) Create(ctx context.Context, spec Spec) error {
	if err := spec.normalize(); err != nil {
		return err
	}
	if err := durable.CheckDirectoryIsEmpty(vfs.Default, c.Directory); err != nil {
		return fmt.Errorf("%w; expected an empty directory, or a cluster with its %s", err, manifestFileName)
	}
	c.Spec = spec
	names := append(generateCompanyNames(spec.CompanyCount), spec.ListParticipantNames()...)
	err := c.foundConsortium(ctx, names)
	if err != nil {
		for _, name := range append(names, filepath.Base(c.GetGenesisFile())) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(c.Directory, name)))
		}
	}
	return err
}

func (c *Cluster) foundConsortium(ctx context.Context, names []string) (err error) {
	firstPorts := make([]int, len(names))
	for index := range names {
		if firstPorts[index], err = c.reservePorts(c.Spec.getNodeCount(index) * founding.PortCount); err != nil {
			return err
		}
	}
	if err := runForEach(names, func(name string) error {
		index := slices.Index(names, name)
		return c.createCompany(name, c.Spec.LocalEngines[index%len(c.Spec.LocalEngines)], c.Spec.getNodeCount(index),
			firstPorts[index], names)
	}); err != nil {
		return err
	}
	if err := c.loadCompanies(names); err != nil {
		return err
	}
	// The executable assembles the genesis file and bootstraps the nodes, because only it knows its engines.
	arguments := []string{
		"genesis", "create", "--name", "sandbox", "--global-engine", c.Spec.GlobalEngine, "--output", c.GetGenesisFile(),
	}
	arguments = append(arguments, fmt.Sprint("--link-mbit-per-second=", c.Spec.Limits.LinkMbitPerSecond),
		fmt.Sprint("--quota=", c.Spec.Limits.Quota), fmt.Sprint("--registration-limit=", c.Spec.Limits.RegistrationLimit))
	if c.Spec.EditHorizonSeconds != 0 {
		arguments = append(arguments, fmt.Sprint("--edit-horizon-seconds=", c.Spec.EditHorizonSeconds))
	}
	if c.Spec.RuleVersion != 0 {
		arguments = append(arguments, "--rule-version", fmt.Sprint(c.Spec.RuleVersion))
	}
	for _, company := range c.ListFounders() {
		if strings.HasPrefix(company.Name, "customs") {
			arguments = append(arguments, "--roles", company.Name+"="+consortium.RoleCustoms)
		}
		arguments = append(arguments, company.Files.GetPath(founding.MemberFileName))
	}
	if _, err := c.RunCommand(ctx, arguments...); err != nil {
		return err
	}
	if err := runForEach(c.Companies, func(company *Company) error {
		return c.bootstrapCompany(ctx, company)
	}); err != nil {
		return err
	}
	if err := c.assignDelays(ctx); err != nil {
		return err
	}
	return c.writeManifest()
}

// createCompany generates a company directory with standing agreements to accept containers from partners.
func (c *Cluster) createCompany(name, localEngine string, nodeCount, firstPort int, partners []string) error {
	settings := founding.Settings{
		Name: name, LocalEngine: localEngine, MinCommitInterval: config.Duration(c.Spec.MinCommitInterval),
	}
	settings.CacheSize = c.Spec.CacheSize
	for index := range nodeCount {
		settings.Nodes = append(settings.Nodes,
			founding.Node{Name: formatNodeName(name, index+1), Host: loopbackHost, Port: firstPort + index*founding.PortCount})
	}
	terms := consortium.Member{AcceptsFrom: slices.DeleteFunc(slices.Clone(partners), func(other string) bool {
		return other == name
	})}
	if c.Spec.ParticipantCount > 0 {
		terms.AcceptsFrom = []string{"*"}
	}
	if slices.Contains(c.Spec.ListParticipantNames(), name) {
		terms.Quota = c.Spec.ParticipantQuota
	}
	if strings.HasPrefix(name, "customs") {
		terms.Roles = []string{consortium.RoleCustoms}
	}
	_, err := founding.CreateCompany(filepath.Join(c.Directory, name), settings, terms)
	return err
}

func formatNodeName(company string, number int) string {
	return fmt.Sprintf("%s-node%d", company, number)
}

func (c *Cluster) bootstrapCompany(ctx context.Context, company *Company) error {
	genesis, err := config.ReadGenesis(c.GetGenesisFile())
	if err != nil {
		return err
	}
	if _, err := company.Files.InstallGenesis(genesis, genesis.ComputeID().String()); err != nil {
		return err
	}
	for _, node := range company.Nodes {
		if _, err := c.RunCommand(ctx, "node", "bootstrap", "--assume-new", "--config", node.ConfigFile); err != nil {
			return err
		}
	}
	return nil
}

// CreateCompany generates and bootstraps a company that is not a member yet, and reloads the cluster. Governance must
// then add it.
func (c *Cluster) CreateCompany(ctx context.Context, name string) (*Company, error) {
	firstPort, err := c.reservePorts(c.Spec.NodeCount * founding.PortCount)
	if err != nil {
		return nil, err
	}
	names := c.ListCompanyNames()
	if err := c.createCompany(name, c.Spec.LocalEngines[0], c.Spec.NodeCount, firstPort, names); err != nil {
		return nil, err
	}
	if err := c.loadCompanies(append(names, name)); err != nil {
		return nil, err
	}
	company := c.Companies[len(names)]
	if err := c.bootstrapCompany(ctx, company); err != nil {
		return nil, err
	}
	return company, errors.Join(c.assignDelays(ctx), c.writeManifest())
}

// CreateNode generates the directory of one more node of a company, and reloads the cluster. The caller must then add
// it to the company's membership and start it.
func (c *Cluster) CreateNode(companyName string) (*Node, error) {
	company, err := c.FindCompany(companyName)
	if err != nil {
		return nil, err
	}
	node := founding.Node{Host: loopbackHost}
	if node.Port, err = c.reservePorts(founding.PortCount); err != nil {
		return nil, err
	}
	for number := 1; err == nil; number++ {
		node.Name = formatNodeName(companyName, number)
		_, err = os.Stat(company.Files.GetPath(node.Name))
	}
	if err := company.Files.AddNode(node); err != nil {
		return nil, err
	}
	if err := c.Load(); err != nil {
		return nil, err
	}
	nodes, err := c.resolveTarget(context.Background(), node.Name)
	if err != nil {
		return nil, err
	}
	return nodes[0], c.assignDelays(context.Background())
}
