package transport

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = time.Second
	// nextAddressDelay is how long dialAny waits for one address before it tries the next as well.
	nextAddressDelay = 300 * time.Millisecond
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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections, failures := make(chan *connection), make(chan error, len(addresses))
	dialAddress := func(address string) {
		c, err := e.dial(ctx, address, protocol, own)
		if err != nil {
			failures <- err
			return
		}
		select {
		case connections <- c:
		case <-ctx.Done():
			_ = c.socket.Close()
			failures <- ctx.Err()
		}
	}
	var errs []error
	for startedCount := 0; len(errs) < len(addresses); {
		var nextAttempt <-chan time.Time
		if startedCount < len(addresses) {
			go dialAddress(addresses[startedCount])
			startedCount++
			nextAttempt = time.After(nextAddressDelay)
		}
		select {
		case c := <-connections:
			return c, nil
		case err := <-failures:
			errs = append(errs, err)
		case <-nextAttempt:
		}
	}
	if len(errs) == 0 {
		return nil, fmt.Errorf("%q has no known address", own.target)
	}
	return nil, errors.Join(errs...)
}
