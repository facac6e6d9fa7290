package service

import (
	"cmp"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/internal/company/companylog"
)

// leaderlessTimeout is how long a node without a leader holds new writes. It
// covers an election; after it, a refusal sends clients to another node.
const leaderlessTimeout = 500 * time.Millisecond

var (
	errStarting   = fmt.Errorf("%w: it is starting", ErrUnavailable)
	errRecovering = fmt.Errorf("%w: it is recovering", ErrUnavailable)
)

// View is what a node knows of its company's leader and of its own availability.
type View struct {
	// Leader is empty while there is no leader.
	Leader string
	Term   uint64
	// changeTime is the time of the last leader change.
	changeTime time.Time
	// statusErr follows the company log, and stopErr is permanent.
	statusErr, stopErr error
}

// IsLeaderChange reports whether status starts or ends a leadership term. The driver then restarts the intake
// and the agent before it calls HandleStatus.
func (v *View) IsLeaderChange(status companylog.Status) bool {
	return status.Leader != v.Leader || (status.Leader != "" && status.Term != v.Term)
}

// CheckAvailable returns an error that wraps ErrUnavailable unless the node serves.
func (v *View) CheckAvailable() error { return cmp.Or(v.stopErr, v.statusErr) }

// CheckLeader returns an error that wraps ErrUnavailable if the node has had no leader for longer than timeout.
func (v *View) CheckLeader(now time.Time, timeout time.Duration) error {
	if duration := now.Sub(v.changeTime); v.Leader == "" && duration > timeout {
		return fmt.Errorf("%w: it has had no leader for %s", ErrUnavailable, duration.Round(time.Millisecond))
	}
	return nil
}

// HandleStatus follows the company log's leader and readiness.
func (c *Core) HandleStatus(now time.Time, status companylog.Status) {
	if c.IsLeaderChange(status) {
		c.Leader, c.Term = status.Leader, status.Term
		c.changeTime = now
		c.restartDeliveries(false)
	}
	c.statusErr = nil
	if !status.IsReady || status.Role == companylog.RoleRecovering {
		c.statusErr = errRecovering
		c.abandonCalls(func(call *Call) bool { return !call.survivesRecovery || call.isLogged() })
		c.resendCalls(func(*Call) bool { return false }) // This removes the answered calls from the queue.
	}
}

// HandleConnected reports a new connection to the node called peer. The previous one may have lost messages.
func (c *Core) HandleConnected(peer string) {
	if peer == c.Leader {
		for _, call := range c.calls {
			call.needsOffer = call.hasFingerprint()
		}
		c.restartDeliveries(false)
	}
}

// Stop refuses new calls for good, with reason.
func (c *Core) Stop(reason string) { c.stopErr = fmt.Errorf("%w: %s", ErrUnavailable, reason) }
