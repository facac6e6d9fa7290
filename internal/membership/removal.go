package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/network/peercall"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// A node is removed only after one remaining node has proved that it needs nothing from the removed node's disk. That
// can take hours, so the check outlasts the calls of RemoveNode, each of which waits for a part of it.

const (
	// progressInterval is how long one call waits for the check.
	progressInterval = 5 * time.Second
	// abandonedCheckTimeout cancels a check, or drops its result, after the last call.
	abandonedCheckTimeout = time.Minute
)

// ErrCheckIsRunning means that the caller must repeat RemoveNode.
var ErrCheckIsRunning = errors.New("the remaining nodes are checking their ledgers, and nothing has changed yet")

// ErrOutcomeUnknown means that a removal may still take effect.
var ErrOutcomeUnknown = errors.New("this node has stopped waiting")

// RemovalOptions are what Removals reads and calls.
type RemovalOptions struct {
	NodeName string
	Log      Log
	Mesh     peercall.Network
	// CommitRemoval is companylog.Log.RemoveNode.
	CommitRemoval func(ctx context.Context, name, keptName string) error
	// UseLedger calls use while the node's ledger is open.
	UseLedger func(ctx context.Context, use func(context.Context, catchup.Ledger) error) error
}

// Removals removes nodes from the company, and checks this node's ledger for the removals that others make.
type Removals struct {
	RemovalOptions
	// ctx limits the checks that this node has started.
	ctx context.Context

	// mutex also guards the reports of each check.
	mutex sync.Mutex
	// checks holds, by the name of the removed node, those whose result no call has taken yet.
	checks map[string]*removalCheck
}

type removalCheck struct {
	// ctx ends with the first proof, after the last failure, or when expiryTimer fires.
	ctx         context.Context
	cancel      context.CancelFunc
	expiryTimer *time.Timer
	// reports is indexed by the name of each remaining node.
	reports map[string]checkReport
}

// NewRemovals must be called before the mesh runs. Its checks end with ctx.
func NewRemovals(ctx context.Context, options RemovalOptions) *Removals {
	r := &Removals{RemovalOptions: options, ctx: ctx, checks: map[string]*removalCheck{}}
	localRangesService.Handle(r.Mesh, func(ctx context.Context, _ string, _ peercall.None) (catchup.LocalRanges, error) {
		return r.listLocalRanges(ctx), nil
	})
	ledgerCheckService.HandleWithProgress(r.Mesh, r.reportLedgerCheck)
	return r
}

// RemoveNode removes the node called name. It returns early if this node is removed first, since it may then never
// learn the result, so that the caller repeats the call at another node.
func (r *Removals) RemoveNode(ctx context.Context, name string, acceptsLostSegments bool) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if name != r.NodeName {
		go r.cancelAtOwnRemoval(ctx, cancel)
	}
	var keptName string
	if !acceptsLostSegments {
		keptName, err = r.waitForProof(ctx, name)
	}
	if err == nil {
		err = r.CommitRemoval(ctx, name, keptName)
	}
	switch {
	case errors.Is(err, companylog.ErrKeptNodeIsLeaving): // The next call checks the other nodes.
		return fmt.Errorf("%w (node %s %w)", ErrCheckIsRunning, keptName, companylog.ErrKeptNodeIsLeaving)
	case err != nil && ctx.Err() != nil:
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return err
}

func (r *Removals) cancelAtOwnRemoval(ctx context.Context, cancel context.CancelFunc) {
	defer cancel()
	isStaying := func(member companylog.MemberStatus) bool { return member.Name == r.NodeName && !member.IsLeaving }
	for slices.ContainsFunc(r.Log.Status().Members, isStaying) && timing.Sleep(ctx, pollInterval) {
	}
}

// waitForProof returns a node that has all that the member removedName has, or ErrCheckIsRunning until that is known.
func (r *Removals) waitForProof(ctx context.Context, removedName string) (string, error) {
	if _, err := r.Log.ReadIndex(ctx); err != nil { // The membership must be current.
		return "", err
	}
	if status := r.Log.Status(); !status.HasMember(removedName) || len(status.Members) == 1 {
		return "", nil // The log does nothing, or refuses.
	}
	check := r.continueCheck(removedName)
	select {
	case <-check.ctx.Done():
	case <-time.After(progressInterval):
	case <-ctx.Done():
		return "", ctx.Err()
	}
	if r.ctx.Err() != nil {
		return "", companylog.ErrStopped
	}
	r.mutex.Lock()
	reports, isRunning := maps.Clone(check.reports), check.ctx.Err() == nil
	r.mutex.Unlock()
	advice := fmt.Sprintf(`"nerova node remove %s --accept-lost-segments" skips this check`, removedName)
	if isRunning {
		return "", fmt.Errorf("%w (%s); %s", ErrCheckIsRunning, describeReports(reports), advice)
	}
	r.dropCheck(removedName, check)
	for name, report := range reports {
		if report.IsDone && report.Failure == "" {
			return name, nil
		}
	}
	if _, err := r.Log.ReadIndex(ctx); err != nil { // The others refuse this node if it has been removed meanwhile.
		return "", err
	}
	return "", fmt.Errorf("node %s may have the only intact copy of some entries, because no remaining node has a "+
		"complete ledger (%s); let it run until their repairs have ended, and try again; %s",
		removedName, describeReports(reports), advice)
}

// continueCheck returns the check for removedName, which it starts if there is none.
func (r *Removals) continueCheck(removedName string) *removalCheck {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if check := r.checks[removedName]; check != nil && check.expiryTimer.Reset(abandonedCheckTimeout) {
		return check
	}
	check := &removalCheck{reports: map[string]checkReport{}}
	check.ctx, check.cancel = context.WithCancel(r.ctx)
	check.expiryTimer = time.AfterFunc(abandonedCheckTimeout, func() { r.dropCheck(removedName, check) })
	for _, member := range r.Log.Status().Members {
		if member.Name != removedName && !member.IsLeaving {
			check.reports[member.Name] = checkReport{}
		}
	}
	r.checks[removedName] = check
	go r.runCheck(check, removedName, slices.Collect(maps.Keys(check.reports)))
	return check
}

func (r *Removals) dropCheck(removedName string, check *removalCheck) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	check.cancel()
	check.expiryTimer.Stop()
	if r.checks[removedName] == check {
		delete(r.checks, removedName)
	}
}

func (r *Removals) runCheck(check *removalCheck, removedName string, remainingNames []string) {
	defer check.cancel()
	ranges := r.fetchLocalRanges(check.ctx, removedName)
	var calls sync.WaitGroup
	for _, name := range remainingNames {
		storeReport := func(report checkReport) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if check.reports[name] = report; report.IsDone && report.Failure == "" {
				check.cancel()
			}
		}
		calls.Go(func() {
			report, err := r.requestLedgerCheck(check.ctx, name, ranges, storeReport)
			if err != nil {
				report = checkReport{IsDone: true, Failure: err.Error()}
			}
			storeReport(report)
		})
	}
	calls.Wait()
}

func describeReports(reports map[string]checkReport) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		report := reports[name]
		progress := fmt.Sprintf("%d of %d segments", report.CheckedCount, report.SegmentCount)
		parts = append(parts, name+": "+cmp.Or(report.Failure, progress))
	}
	return strings.Join(parts, "; ")
}
