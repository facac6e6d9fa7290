package node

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

	"github.com/nerova-freight/ledger/internal/company/companylog"
)

// A node is removed only after one remaining node has proved that it needs nothing from the removed node's disk. That
// can take hours, so the check outlasts the calls of RemoveNode, each of which waits for a part of it.

const (
	// progressInterval is how long one call waits for the check.
	progressInterval = 5 * time.Second
	// abandonedCheckTimeout cancels a check, or drops its result, after the last call.
	abandonedCheckTimeout = time.Minute
)

var errCheckIsRunning = errors.New("the remaining nodes are checking their ledgers, and nothing has changed yet")

// removalChecks holds the checks whose result no call has taken yet.
type removalChecks struct {
	// mutex also guards the reports of each check.
	mutex sync.Mutex
	// checks is indexed by the name of the removed node.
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

// waitForProof returns a node that has all that the member removedName has, or errCheckIsRunning until that is known.
func (r *removalChecks) waitForProof(ctx context.Context, n *node, removedName string) (string, error) {
	if _, err := n.log.ReadIndex(ctx); err != nil { // The membership must be current.
		return "", err
	}
	if status := n.log.Status(); !isMember(status, removedName) || len(status.Members) == 1 {
		return "", nil // The log does nothing, or refuses.
	}
	check := r.continueCheck(n, removedName)
	select {
	case <-check.ctx.Done():
	case <-time.After(progressInterval):
	case <-ctx.Done():
		return "", ctx.Err()
	}
	if n.ctx.Err() != nil {
		return "", companylog.ErrStopped
	}
	r.mutex.Lock()
	reports, isRunning := maps.Clone(check.reports), check.ctx.Err() == nil
	r.mutex.Unlock()
	advice := fmt.Sprintf(`"nerova node remove %s --accept-lost-segments" skips this check`, removedName)
	if isRunning {
		return "", fmt.Errorf("%w (%s); %s", errCheckIsRunning, describeReports(reports), advice)
	}
	r.dropCheck(removedName, check)
	for name, report := range reports {
		if report.IsDone && report.Failure == "" {
			return name, nil
		}
	}
	if _, err := n.log.ReadIndex(ctx); err != nil { // The others refuse this node if it has been removed meanwhile.
		return "", err
	}
	return "", fmt.Errorf("node %s may have the only intact copy of some entries, because no remaining node has a "+
		"complete ledger (%s); let it run until their repairs have ended, and try again; %s",
		removedName, describeReports(reports), advice)
}

// continueCheck returns the check for removedName, which it starts if there is none.
func (r *removalChecks) continueCheck(n *node, removedName string) *removalCheck {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if check := r.checks[removedName]; check != nil && check.expiryTimer.Reset(abandonedCheckTimeout) {
		return check
	}
	check := &removalCheck{reports: map[string]checkReport{}}
	check.ctx, check.cancel = context.WithCancel(n.ctx)
	check.expiryTimer = time.AfterFunc(abandonedCheckTimeout, func() { r.dropCheck(removedName, check) })
	for _, member := range n.log.Status().Members {
		if member.Name != removedName && !member.IsLeaving {
			check.reports[member.Name] = checkReport{}
		}
	}
	if r.checks == nil {
		r.checks = map[string]*removalCheck{}
	}
	r.checks[removedName] = check
	go r.runCheck(n, check, removedName, slices.Collect(maps.Keys(check.reports)))
	return check
}

func (r *removalChecks) dropCheck(removedName string, check *removalCheck) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	check.cancel()
	check.expiryTimer.Stop()
	if r.checks[removedName] == check {
		delete(r.checks, removedName)
	}
}

func (r *removalChecks) runCheck(n *node, check *removalCheck, removedName string, remainingNames []string) {
	defer check.cancel()
	ranges := n.fetchLocalRanges(check.ctx, removedName)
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
			if err := n.requestLedgerCheck(check.ctx, name, ranges, storeReport); err != nil {
				storeReport(checkReport{IsDone: true, Failure: err.Error()})
			}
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
