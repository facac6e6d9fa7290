package transport

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/dialer"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = time.Second
)

// waitToRedial waits for a random time between half of delay and delay. It returns false if ctx has ended.
func waitToRedial(ctx context.Context, delay time.Duration) bool {
	return timing.Sleep(ctx, delay/2+rand.N(delay/2+1)) && ctx.Err() == nil
}

func increaseRedialDelay(delay time.Duration) time.Duration {
	return min(max(2*delay, minRedialDelay), maxRedialDelay)
}

// dialAny returns the first connection to own.target that one of addresses gives.
func (e *endpoint) dialAny(ctx context.Context, addresses []string, protocol string, own hello) (*connection, error) {
	if len(addresses) == 0 {
		return nil, fmt.Errorf("%q has no known address", own.target)
	}
	dial := func(ctx context.Context, address string) (*connection, error) {
		return e.dial(ctx, address, protocol, own)
	}
	return dialer.DialAny(ctx, addresses, dial, func(c *connection) error { return c.socket.Close() })
}
