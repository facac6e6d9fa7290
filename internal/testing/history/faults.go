package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/testing/bench/ledgerbench"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/internal/testing/fault"
)

const (
	// A fault lasts from minFaultTime to maxFaultTime, or until the progress that it must allow.
	minFaultTime = 500 * time.Millisecond
	maxFaultTime = 3 * time.Second
	pollInterval = 50 * time.Millisecond
	diskDelay    = 100 * time.Millisecond
	networkDelay = 100 * time.Millisecond
	// minMajorityNodeCount is the smallest company that tolerates the loss of a node.
	minMajorityNodeCount = 3

	maxListedNodeCount     = 4
	overlappingStepCount   = 40
	maxOverlappingStepTime = 300 * time.Millisecond
)

// injection is one fault being injected into one company, the victim.
type injection struct {
	*recorder
	*cluster.Cluster
	random *rand.Rand
	victim *cluster.Company
	leader *cluster.Node
	nodes  []*cluster.Node
	// downCompanies cannot write at all, and isolatedCompanies cannot write to the shared chain.
	downCompanies, isolatedCompanies []string
}

type faultKind struct {
	name string
	// needsMajority marks a fault that only a company of minMajorityNodeCount nodes survives.
	needsMajority bool
	inject        func(*injection, context.Context) error
}

var faultKinds = []faultKind{
	{"kill-leader", true, func(i *injection, ctx context.Context) error {
		return i.Kill(ctx, i.selectNodes(i.leader)...)
	}},
	{"kill-minority", true, func(i *injection, ctx context.Context) error { return i.Kill(ctx, i.selectMinority()...) }},
	{"kill-majority", false, func(i *injection, ctx context.Context) error {
		i.downCompanies = []string{i.victim.Name}
		return i.Kill(ctx, i.drawNodes(len(i.victim.Nodes)/2+1)...)
	}},
	{"kill-company", false, func(i *injection, ctx context.Context) error {
		return i.Kill(ctx, i.selectCompanies(i.victim)...)
	}},
	{"kill-proposer", false, (*injection).killProposer},
	{"kill-all", false, func(i *injection, ctx context.Context) error {
		return i.Kill(ctx, i.selectCompanies(i.Companies...)...)
	}},
	{"power-loss", true, func(i *injection, ctx context.Context) error {
		return i.CutPower(ctx, i.selectCompanies(i.victim)...)
	}},
	{"pause-leader", true, func(i *injection, _ context.Context) error { return i.Pause(i.selectNodes(i.leader)...) }},
	{"isolate-leader", true, func(i *injection, ctx context.Context) error {
		return i.Partition(ctx, i.selectNodes(i.leader), i.ListOtherNodes(i.nodes))
	}},
	{"isolate-leader-one-way", true, func(i *injection, ctx context.Context) error {
		return i.PartitionOneWay(ctx, i.ListOtherNodes(i.selectNodes(i.leader)), i.nodes)
	}},
	{"isolate-companies", false, (*injection).isolateCompanies},
	{"slow-network", false, func(i *injection, ctx context.Context) error {
		return i.SetDelay(ctx, i.selectNodes(i.victim.Nodes...), i.ListOtherNodes(i.nodes), networkDelay)
	}},
	{"slow-disk", false, func(i *injection, ctx context.Context) error {
		return i.SetDiskDelay(ctx, diskDelay, i.selectNodes(i.leader)...)
	}},
	{"wipe-minority", true, func(i *injection, ctx context.Context) error {
		return errors.Join(i.Wipe(ctx, i.selectMinority()...), i.Start(ctx, i.nodes...))
	}},
	{"restore-old-disk", true, func(i *injection, ctx context.Context) error {
		if err := i.CopyDisk(i.drawNodes(1)...); err != nil {
			return err
		}
		timing.Sleep(ctx, minFaultTime)
		return errors.Join(i.RestoreDisk(ctx, i.nodes...), i.Start(ctx, i.nodes...))
	}},
	{"full-disk", true, func(i *injection, ctx context.Context) error {
		if err := i.SetDiskFull(ctx, true, i.drawNodes(1)...); err != nil {
			return err
		}
		// A node stops by itself after a failed write. Killing it makes that certain before the restart.
		timing.Sleep(ctx, minFaultTime)
		return i.Kill(ctx, i.nodes...)
	}},
	{"byzantine", false, (*injection).misbehave},
	{"overlapping", true, (*injection).injectOverlappingFaults},
}

// ListFaultNames returns the values of Options.Faults.
func ListFaultNames() (names []string) {
	for _, kind := range faultKinds {
		names = append(names, kind.name)
	}
	return names
}

func (i *injection) selectNodes(nodes ...*cluster.Node) []*cluster.Node {
	i.nodes = nodes
	return nodes
}

func (i *injection) drawNodes(count int) []*cluster.Node {
	for _, index := range i.random.Perm(len(i.victim.Nodes))[:count] {
		i.nodes = append(i.nodes, i.victim.Nodes[index])
	}
	return i.nodes
}

func (i *injection) selectMinority() []*cluster.Node {
	return i.drawNodes((len(i.victim.Nodes) - 1) / 2)
}

// selectCompanies selects all nodes of companies, and counts those as down.
func (i *injection) selectCompanies(companies ...*cluster.Company) []*cluster.Node {
	for _, company := range companies {
		i.nodes, i.downCompanies = append(i.nodes, company.Nodes...), append(i.downCompanies, company.Name)
	}
	return i.nodes
}

func (i *injection) killProposer(ctx context.Context) error {
	voter := subtract(append([]string{i.victim.Name}, i.companies...), i.participants)[0]
	name, err := ledgerbench.FindProposer(ctx, i.clients[voter])
	if err != nil {
		return err
	}
	proposer, err := i.FindCompany(name)
	if err != nil {
		return err
	}
	return i.Kill(ctx, i.selectCompanies(proposer)...)
}

// isolateCompanies cuts off f + 1 voters, so that no side has a quorum.
func (i *injection) isolateCompanies(ctx context.Context) error {
	voters := slices.DeleteFunc(slices.Clone(i.Companies), func(company *cluster.Company) bool {
		return slices.Contains(i.participants, company.Name)
	})
	for _, index := range i.random.Perm(len(voters))[:i.faultCount+1] {
		i.nodes, i.isolatedCompanies = append(i.nodes, voters[index].Nodes...),
			append(i.isolatedCompanies, voters[index].Name)
	}
	return i.Partition(ctx, i.nodes, i.ListOtherNodes(i.nodes))
}

// misbehave makes companies lie, but never more than f voters and half of the participants over the whole
// recording.
func (i *injection) misbehave(ctx context.Context) error {
	flooders := i.participants[:len(i.participants)/2]
	i.end.DishonestCompanies = append(i.end.DishonestCompanies, subtract(flooders, i.end.DishonestCompanies)...)
	for _, index := range i.random.Perm(len(i.companies)) {
		if name := i.companies[index]; len(subtract(i.end.DishonestCompanies, i.participants)) < i.faultCount &&
			!slices.Contains(i.end.DishonestCompanies, name) && !slices.Contains(i.participants, name) {
			i.end.DishonestCompanies = append(i.end.DishonestCompanies, name)
		}
	}
	for _, company := range i.Companies {
		if slices.Contains(i.end.DishonestCompanies, company.Name) && !slices.Contains(i.permanentlyByzantine, company.Name) {
			i.nodes, i.isolatedCompanies = append(i.nodes, company.Nodes...), append(i.isolatedCompanies, company.Name)
			behavior := fault.Byzantine{
				Modes:       []string{drawItem(i.random, fault.ByzantineModes)},
				Accomplices: subtract(i.end.DishonestCompanies, []string{company.Name}),
			}
			if slices.Contains(flooders, company.Name) {
				behavior.Modes = []string{"flood"}
			}
			i.logf("%s misbehaves: %v.", company.Name, behavior.Modes)
			if err := i.SetByzantine(ctx, company.Name, behavior); err != nil {
				return err
			}
		}
	}
	return nil
}

// injectOverlappingFaults crashes, pauses, cuts off and revives nodes of any
// company in quick succession, so that faults meet elections, view changes and
// recoveries in progress. No company has to make progress meanwhile.
func (i *injection) injectOverlappingFaults(ctx context.Context) error {
	i.selectCompanies(i.Companies...)
	var paused []*cluster.Node
	for range overlappingStepCount {
		company, other := drawItem(i.random, i.Companies), drawItem(i.random, i.Companies)
		node, shuffled := drawItem(i.random, company.Nodes), slices.Clone(company.Nodes)
		i.random.Shuffle(len(shuffled), func(left, right int) {
			shuffled[left], shuffled[right] = shuffled[right], shuffled[left]
		})
		if i.random.IntN(2) == 0 {
			node = cmp.Or(findLeader(ctx, company, paused), node)
		}
		// A paused node confirms a network fault only when it resumes, so the step does not wait for that.
		stepCtx, cancel := context.WithTimeout(ctx, time.Duration(i.random.Int64N(int64(maxOverlappingStepTime))))
		var err error
		switch choice := i.random.IntN(12); {
		case choice < 2:
			err = i.Kill(ctx, node)
		case choice < 3:
			err = i.CutPower(ctx, shuffled[:1+i.random.IntN(len(shuffled))]...)
		case choice < 5 && node.GetPID() != 0:
			paused, err = append(paused, node), i.Pause(node)
		case choice < 6 && len(shuffled) > 1:
			err = i.Partition(stepCtx, shuffled[:len(shuffled)/2], shuffled[len(shuffled)/2+i.random.IntN(2):])
		case choice < 7 && other != company:
			err = i.PartitionOneWay(stepCtx, company.Nodes, other.Nodes)
		case choice < 10:
			paused, err = nil, errors.Join(i.Resume(paused...), i.Start(ctx, i.nodes...))
		default:
			err = i.UpdateFaults(stepCtx, i.nodes, i.clearInjectedFaults)
		}
		<-stepCtx.Done()
		cancel()
		if err != nil && (ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded)) {
			return err
		}
	}
	return nil
}

// findLeader returns a node of company that claims to lead and is not among paused, or nil.
func findLeader(ctx context.Context, company *cluster.Company, paused []*cluster.Node) *cluster.Node {
	for _, node := range company.Nodes {
		if !slices.Contains(paused, node) && node.GetStatus(ctx).Role == cluster.RoleLeader {
			return node
		}
	}
	return nil
}

func subtract(names, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(excluded, name) })
}

// runFaults injects Options.Faults one at a time, in shuffled rounds, until
// Options.Duration has passed. The last entry is a period with no fault, in
// which every company must make progress.
func (r *recorder) runFaults(ctx context.Context) error {
	random, kinds := rand.New(rand.NewPCG(r.options.Seed, 0)), []faultKind(nil)
	for _, kind := range faultKinds {
		if !slices.Contains(r.options.Faults, kind.name) {
			continue
		}
		if nodeCount := r.options.Load.Cluster.Spec.NodeCount; kind.needsMajority && nodeCount < minMajorityNodeCount {
			r.logf("Skipping the fault %s: a company of %d nodes does not tolerate it.", kind.name, nodeCount)
			continue
		}
		kinds = append(kinds, kind)
	}
	isOver := func() bool { return r.options.Duration > 0 && time.Since(r.startTime) >= r.options.Duration }
	for isFirstRound := true; len(kinds) > 0 && !isOver() &&
		(isFirstRound || r.options.Duration > 0); isFirstRound = false {
		for _, index := range random.Perm(len(kinds)) {
			if isOver() {
				break
			}
			if hasRecovered, err := r.runFault(ctx, kinds[index], random); err != nil || !hasRecovered {
				return err
			}
		}
	}
	select {
	case <-time.After(r.options.Duration - time.Since(r.startTime)):
	case <-r.options.Stop:
	case <-ctx.Done():
	}
	healthy := &Fault{Name: "none", PrivateCompanies: r.companies, SharedCompanies: r.companies}
	r.holdFault(ctx, healthy, 0)
	r.output.writeLine(line{Fault: healthy})
	return nil
}

func (r *recorder) runFault(ctx context.Context, kind faultKind, random *rand.Rand) (hasRecovered bool, err error) {
	// The load runs for a while first, so that the fault meets writes in flight.
	r.holdFault(ctx, &Fault{PrivateCompanies: r.companies, SharedCompanies: r.companies}, minFaultTime)
	i := &injection{recorder: r, Cluster: r.options.Load.Cluster, random: random}
	injectCtx, cancel := context.WithTimeout(ctx, r.options.RecoveryTimeout)
	defer cancel()
	victims := r.companies
	if kind.needsMajority {
		victims = subtract(victims, i.Spec.ListParticipantNames()) // Each has one node.
	}
	if i.victim, err = i.FindCompany(drawItem(random, victims)); err != nil {
		return false, err
	}
	if i.leader, err = i.victim.WaitForRole(injectCtx, cluster.RoleLeader); err != nil {
		return false, err
	}
	record := &Fault{Name: kind.name}
	if err = kind.inject(i, injectCtx); err == nil {
		for _, node := range i.nodes {
			record.Nodes = append(record.Nodes, node.Name)
		}
		r.logf("Fault %s: %s", kind.name, describeNodes(record.Nodes))
		record.PrivateCompanies = subtract(r.companies, i.downCompanies)
		shared := subtract(record.PrivateCompanies, i.isolatedCompanies)
		if len(subtract(shared, r.participants)) >= len(i.Companies)-len(r.participants)-r.faultCount {
			record.SharedCompanies = shared
		}
		r.holdFault(ctx, record, minFaultTime+time.Duration(random.Int64N(int64(maxFaultTime-minFaultTime))))
	}
	// The cluster is healed even if the recording was interrupted.
	healCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), r.options.RecoveryTimeout)
	defer cancel()
	if err := i.heal(healCtx); err != nil {
		record.RecoveryError = err.Error()
	}
	r.logf("Fault %s ended after %.1f s; recovery took %.1f s. %s", kind.name, (record.End - record.Start).Seconds(),
		(time.Since(r.startTime) - record.End).Seconds(), record.RecoveryError)
	r.output.writeLine(line{Fault: record})
	return record.RecoveryError == "", errors.Join(err, ctx.Err())
}

// holdFault waits for minDuration and for the progress that record expects, and sets its Start and End.
func (r *recorder) holdFault(ctx context.Context, record *Fault, minDuration time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, r.options.RecoveryTimeout)
	defer cancel()
	record.Start = time.Since(r.startTime)
	for delay := minDuration; timing.Sleep(ctx, delay); delay = pollInterval {
		if r.hasProgress(record.PrivateCompanies, false, record.Start) &&
			r.hasProgress(record.SharedCompanies, true, record.Start) {
			break
		}
	}
	record.End = time.Since(r.startTime)
}

func (i *injection) clearInjectedFaults(node *cluster.Node, state *fault.State) {
	state.DropsTo, state.DropsFrom, state.Delays, state.DiskDelay, state.IsDiskFull = nil, nil, nil, 0, false
	if !slices.Contains(i.permanentlyByzantine, node.Company.Name) {
		state.Byzantine = fault.Byzantine{}
	}
}

// heal ends the fault, and waits until every node serves and votes.
func (i *injection) heal(ctx context.Context) error {
	if err := errors.Join(i.Resume(i.nodes...), i.UpdateFaults(ctx, i.ListNodes(), i.clearInjectedFaults),
		i.Start(ctx, i.nodes...)); err != nil {
		return err
	}
	for _, node := range i.ListNodes() {
		if err := WaitUntilVoting(ctx, node); err != nil {
			return err
		}
	}
	return nil
}

// WaitUntilVoting waits until node serves as a leader or a follower. It fails at once if the node has no process.
func WaitUntilVoting(ctx context.Context, node *cluster.Node) error {
	for {
		status := node.GetStatus(ctx)
		if status.IsReady && (status.Role == cluster.RoleLeader || status.Role == cluster.RoleFollower) {
			return nil
		}
		if status.PID == 0 || !timing.Sleep(ctx, pollInterval) {
			return fmt.Errorf("node %s has the role %s (%s); its log ends with:\n%s", node.Name, status.Role, status.Detail,
				node.ReadLogTail())
		}
	}
}

func describeNodes(names []string) string {
	if len(names) > maxListedNodeCount {
		return fmt.Sprintf("%s and %d more nodes", names[0], len(names)-1)
	}
	return strings.Join(names, ", ")
}
