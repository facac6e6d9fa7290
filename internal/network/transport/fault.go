package transport

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/nerova-freight/ledger/internal/network/pki"
)

// shapedWriteBytes is the most that is written at once under an injected bandwidth limit.
const shapedWriteBytes = 1500

// Condition is an injected network fault between this node and one peer.
type Condition struct {
	// DropsSend and DropsReceive discard messages in one direction. With both set, keepalives and handshakes fail too.
	DropsSend, DropsReceive bool
	// Delay is added to each message that this node sends.
	Delay time.Duration
	// BytesPerSecond, unless 0, limits what this node sends on all its connections to the peer together.
	BytesPerSecond int64
}

func (c Condition) isPartitioned() bool { return c.DropsSend && c.DropsReceive }

// Faults supplies injected conditions. It is nil unless fault injection is enabled, and is called for each message.
// A connection that has dropped a message is closed when the fault ends, so that the layers above resend.
type Faults interface {
	GetCondition(peer pki.Identity) Condition
}

func (c *connection) getCondition() Condition {
	if c.endpoint.Faults == nil {
		return Condition{}
	}
	return c.endpoint.Faults.GetCondition(c.peer)
}

// waitForBandwidth returns how many of byteCount bytes may be written now, after waiting for an injected limit. It
// waits once for each shapedWriteBytes, because TCP would put small messages that queue up into one packet.
func (c *connection) waitForBandwidth(ctx context.Context, byteCount int) (int, error) {
	bytesPerSecond := c.getCondition().BytesPerSecond
	if bytesPerSecond == 0 {
		return byteCount, nil
	}
	if c.grantedBytes == 0 {
		if err := c.getBandwidthLimiter(bytesPerSecond).WaitN(ctx, shapedWriteBytes); err != nil {
			return 0, err
		}
		c.grantedBytes = shapedWriteBytes
	}
	byteCount = min(byteCount, c.grantedBytes)
	c.grantedBytes -= byteCount
	return byteCount, nil
}

func (c *connection) getBandwidthLimiter(bytesPerSecond int64) *rate.Limiter {
	value, _ := c.endpoint.bandwidthLimiters.LoadOrStore(c.peer, rate.NewLimiter(1, shapedWriteBytes))
	limiter := value.(*rate.Limiter)
	limiter.SetLimit(rate.Limit(bytesPerSecond))
	limiter.SetBurst(max(shapedWriteBytes, int(bytesPerSecond/200))) // 5 ms covers a late timer.
	return limiter
}

// shouldDrop records an injected drop. It closes the connection if an earlier message was dropped and the fault has
// ended, because the layers above assume that a connection has no gaps.
func (c *connection) shouldDrop(isDropped bool) bool {
	if isDropped {
		c.hasDropped.Store(true)
		return true
	}
	if c.hasDropped.Load() {
		if condition := c.getCondition(); !condition.DropsSend && !condition.DropsReceive {
			c.close(errFaultEnded)
			return true
		}
	}
	return false
}
