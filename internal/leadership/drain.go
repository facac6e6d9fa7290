package leadership

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/company/companylog"
)

// drainTimeout bounds the leadership transfer and the wait for unanswered requests at a stop.
const drainTimeout = 3 * time.Second

var errMajorityDisconnected = errors.New("no majority of the voters is connected")

// MarkStopping makes the node unfit to lead, for good.
func (m *Monitor) MarkStopping() { m.isStopping.Store(true) }

// IsStopping reports whether MarkStopping has been called.
func (m *Monitor) IsStopping() bool { return m.isStopping.Load() }

// Drain stops taking requests, hands leadership over, and lets the requests in flight finish. Both need a majority, so
// it ends when the whole company stops.
func (m *Monitor) Drain(ctx context.Context) {
	m.Service.Stop("it is stopping")
	ctx, cancelTimeout := context.WithTimeout(ctx, drainTimeout)
	defer cancelTimeout()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for m.isMajorityConnected() {
			select {
			case <-m.connectionChanges:
			case <-ctx.Done():
				return
			}
		}
		cancel(errMajorityDisconnected)
	}()
	if status := m.Log.Status(); status.Role == companylog.RoleLeader && hasOtherFollower(status) {
		if err := m.Log.TransferLeadership(ctx, ""); err != nil {
			if ctx.Err() != nil {
				err = context.Cause(ctx)
			}
			m.Logger.Warn("stopping without a leadership transfer", "error", err)
		}
	}
	m.Service.WaitUntilIdle(ctx)
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		m.Logger.Warn("the drain timed out; open requests are answered as pending", "timeout", drainTimeout.String())
	}
}

// isMajorityConnected counts this node as connected.
func (m *Monitor) isMajorityConnected() bool {
	voterCount, connectedCount := 0, 0
	for _, member := range m.Log.Status().Members {
		if member.IsVoter {
			voterCount++
			if member.Name == m.Config.Name || m.Mesh.IsConnected(member.Name) {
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
