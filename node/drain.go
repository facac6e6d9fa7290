package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// drainTimeout bounds the leadership transfer and the wait for unanswered
	// requests at a stop.
	drainTimeout      = 3 * time.Second
	drainPollInterval = 20 * time.Millisecond
)

var errMajorityDisconnected = errors.New("no majority of the voters is connected")

// drain lets the open lists finish. It then stops taking requests, hands leadership over, and lets the requests in
// flight finish. Both need a majority, so it ends when the whole company stops.
func (n *node) drain() {
	defer n.uploadLastEntries()
	n.leadership.isStopping.Store(true)
	n.server.DrainLists(n.ctx)
	n.service.Stop("it is stopping")
	ctx, cancelTimeout := context.WithTimeout(n.ctx, drainTimeout)
	defer cancelTimeout()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for timing.Sleep(ctx, drainPollInterval) {
			if !n.isMajorityConnected() {
				cancel(errMajorityDisconnected)
			}
		}
	}()
	if status := n.log.Status(); status.Role == companylog.RoleLeader && hasOtherFollower(status) {
		if err := n.log.TransferLeadership(ctx, ""); err != nil {
			if ctx.Err() != nil {
				err = context.Cause(ctx)
			}
			n.Logger.Warn("stopping without a leadership transfer", "error", err)
		}
	}
	n.service.WaitUntilIdle(ctx)
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		n.Logger.Warn("the drain timed out; open requests are answered as pending", "timeout", drainTimeout.String())
	}
}

// isMajorityConnected counts this node as connected.
func (n *node) isMajorityConnected() bool {
	voterCount, connectedCount := 0, 0
	for _, member := range n.log.Status().Members {
		if member.IsVoter {
			voterCount++
			if member.Name == n.Config.Name || n.mesh.IsConnected(member.Name) {
				connectedCount++
			}
		}
	}
	return 2*connectedCount > voterCount
}

func hasOtherFollower(status companylog.Status) bool {
	return slices.ContainsFunc(
		status.Members,
		func(member companylog.MemberStatus) bool { return member.Role == companylog.RoleFollower },
	)
}
