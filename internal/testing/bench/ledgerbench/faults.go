package ledgerbench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/nerova-freight/ledger/internal/testing/bench"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
)

// AllFaults stands for every kind in Options.Faults.
const AllFaults = "all"

const (
	// A stuttering node is paused for stutterPause, and then runs for stutterRun.
	stutterPause, stutterRun = 300 * time.Millisecond, 50 * time.Millisecond
	// A starved node has a tenth of the time, as under a processor quota.
	starvedPause, starvedRun = 90 * time.Millisecond, 10 * time.Millisecond
	slowDiskDelay            = 50 * time.Millisecond
	slowRouteDelay           = 150 * time.Millisecond
	narrowRouteRate          = 50_000
	// One in proposerFaultInterval faults is at the proposer, and the others at any honest voter.
	proposerFaultInterval = 3
)

// faultSite is where a fault starts.
type faultSite struct {
	*cluster.Cluster
	company *cluster.Company
	// nodes is one node of company, or all nodes of the companies of an outage.
	nodes []*cluster.Node
}

// listOutsiders returns the nodes of the other companies.
func (s faultSite) listOutsiders() []*cluster.Node { return s.ListOtherNodes(s.company.Nodes) }

// faultKind is one kind of fault. An outage has no role.
type faultKind struct {
	role string
	// losesQuorum extends an outage to f + 1 companies.
	losesQuorum bool
	// start may return a function that must run before the site's faults are cleared.
	start func(context.Context, faultSite) (stop func(context.Context) error, err error)
}

// withoutStop adapts a fault that cluster.Cluster.ClearFaults ends.
func withoutStop(
	start func(context.Context, faultSite) error,
) func(context.Context, faultSite) (func(context.Context) error, error) {
	return func(ctx context.Context, site faultSite) (func(context.Context) error, error) {
		return nil, start(ctx, site)
	}
}

var faultKinds = buildFaultKinds()

func buildFaultKinds() map[string]faultKind {
	isolate := withoutStop(func(ctx context.Context, s faultSite) error {
		return s.Partition(ctx, s.nodes, s.ListOtherNodes(s.nodes))
	})
	kinds := map[string]faultKind{
		"company-outage": {start: isolate},
		"quorum-outage":  {start: isolate, losesQuorum: true},
		"leader-slow-route": {role: cluster.RoleLeader, start: withoutStop(func(ctx context.Context, s faultSite) error {
			return s.SetDelay(ctx, s.nodes, s.listOutsiders(), slowRouteDelay)
		})},
		"leader-narrow-route": {role: cluster.RoleLeader, start: withoutStop(func(ctx context.Context, s faultSite) error {
			return s.SetBandwidth(ctx, s.nodes, s.listOutsiders(), narrowRouteRate)
		})},
		"leader-one-way-route": {role: cluster.RoleLeader, start: withoutStop(func(ctx context.Context, s faultSite) error {
			return s.PartitionOneWay(ctx, s.nodes, s.listOutsiders())
		})},
		"follower-narrow-link": {role: cluster.RoleFollower, start: withoutStop(func(ctx context.Context, s faultSite) error {
			return s.SetBandwidth(ctx, s.nodes, s.ListOtherNodes(slices.Concat(s.nodes, s.listOutsiders())), narrowRouteRate)
		})},
	}
	for _, role := range []string{cluster.RoleLeader, cluster.RoleFollower} {
		kinds[role+"-kill"] = faultKind{role: role, start: killNode}
		kinds[role+"-stutter"] = faultKind{role: role, start: withoutStop(starveNode(stutterPause, stutterRun))}
		kinds[role+"-starved"] = faultKind{role: role, start: withoutStop(starveNode(starvedPause, starvedRun))}
		kinds[role+"-pause"] = faultKind{role: role, start: withoutStop(func(_ context.Context, s faultSite) error {
			return s.Pause(s.nodes...)
		})}
		kinds[role+"-slow-disk"] = faultKind{role: role, start: withoutStop(func(ctx context.Context, s faultSite) error {
			return s.SetDiskDelay(ctx, slowDiskDelay, s.nodes...)
		})}
	}
	return kinds
}

// ListFaultKinds returns the values of Options.Faults, apart from AllFaults.
func ListFaultKinds() []string { return slices.Sorted(maps.Keys(faultKinds)) }

func killNode(ctx context.Context, site faultSite) (stop func(context.Context) error, err error) {
	return func(ctx context.Context) error { return site.Start(ctx, site.nodes...) }, site.Kill(ctx, site.nodes...)
}

func starveNode(pause, run time.Duration) func(context.Context, faultSite) error {
	return func(ctx context.Context, site faultSite) error { return site.Starve(ctx, pause, run, site.nodes...) }
}

// ExpandFaults validates Options.Faults, and replaces AllFaults.
func ExpandFaults(names []string) (expanded []string, err error) {
	for _, name := range names {
		if _, isKnown := faultKinds[name]; isKnown {
			expanded = append(expanded, name)
		} else if name == AllFaults {
			expanded = append(expanded, ListFaultKinds()...)
		} else {
			return nil, fmt.Errorf("fault is %q, expected %s or one of %s", name, AllFaults,
				strings.Join(ListFaultKinds(), ", "))
		}
	}
	return expanded, nil
}

// faultSchedule draws the faults of a Session. Each kind occurs once before any occurs again. Equal seeds give equal
// kinds and companies, but the system chooses its leaders and its proposer.
type faultSchedule struct {
	session *Session
	random  *rand.Rand
	kinds   []string
	// companies are the honest voters.
	companies  []*cluster.Company
	faultCount int
	remaining  []string
}

func newFaultSchedule(session *Session, faultCount int) (*faultSchedule, error) {
	options := &session.options
	kinds, err := ExpandFaults(options.Faults)
	s := &faultSchedule{session: session, kinds: kinds, faultCount: faultCount}
	s.random = rand.New(rand.NewPCG(options.Config.Seed, 0))
	for _, company := range options.Cluster.ListFounders() {
		if slices.Contains(session.target.names, company.Name) && session.modesByCompany[company.Name] == nil {
			s.companies = append(s.companies, company)
		}
	}
	if len(s.companies) <= faultCount+1 {
		return nil, fmt.Errorf("faults need over %d honest voters, but there are %d", faultCount+1, len(s.companies))
	}
	for _, kind := range kinds {
		for _, company := range s.companies {
			if faultKinds[kind].role == cluster.RoleFollower && len(company.Nodes) < 2 {
				return nil, fmt.Errorf("the fault %s needs a follower, but %s has one node", kind, company.Name)
			}
		}
	}
	return s, err
}

// drawCompanies returns the honest voters, with the company of the next fault first.
func (s *faultSchedule) drawCompanies(ctx context.Context) ([]*cluster.Company, error) {
	companies := slices.Clone(s.companies)
	s.random.Shuffle(len(companies), func(i, j int) { companies[i], companies[j] = companies[j], companies[i] })
	if s.random.IntN(proposerFaultInterval) != 0 {
		return companies, nil
	}
	target := s.session.target
	proposer, err := FindProposer(ctx, target.clients[target.findCompany(companies[0].Name)][0])
	index := slices.IndexFunc(companies, func(company *cluster.Company) bool { return company.Name == proposer })
	if index > 0 {
		companies[0], companies[index] = companies[index], companies[0]
	}
	return companies, err
}

// startFault implements bench.Runner.StartFault.
func (s *faultSchedule) startFault(ctx context.Context) (bench.Fault, error) {
	if len(s.remaining) == 0 {
		s.remaining = slices.Clone(s.kinds)
	}
	index := s.random.IntN(len(s.remaining))
	fault, kind := bench.Fault{Name: s.remaining[index]}, faultKinds[s.remaining[index]]
	s.remaining = slices.Delete(s.remaining, index, index+1)
	companies, err := s.drawCompanies(ctx)
	if err != nil {
		return fault, err
	}
	site := faultSite{s.session.options.Cluster, companies[0], companies[0].Nodes}
	fault.Company, fault.Target = site.company.Name, site.company.Name
	if kind.role != "" {
		node, err := site.company.WaitForRole(ctx, kind.role)
		if err != nil {
			return fault, err
		}
		site.nodes, fault.Target = []*cluster.Node{node}, node.Name
	} else if kind.losesQuorum {
		for _, company := range companies[1 : s.faultCount+1] {
			site.nodes, fault.Target = slices.Concat(site.nodes, company.Nodes), fault.Target+","+company.Name
		}
	}
	stop, err := kind.start(ctx, site)
	fault.End = func(ctx context.Context) (err error) {
		if stop != nil {
			err = stop(ctx)
		}
		return errors.Join(err, site.ClearFaults(ctx, site.nodes...))
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
		return fault, errors.Join(err, fault.End(ctx))
	}
	fmt.Fprintf(s.session.options.Log, "Fault: %s of %s.\n", fault.Name, fault.Target)
	return fault, nil
}
