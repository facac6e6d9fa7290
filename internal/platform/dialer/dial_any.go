package dialer

import (
	"context"
	"errors"
	"time"
)

// NextAddressDelay is how long DialAny waits for one address before it tries the next as well, as in RFC 8305.
const NextAddressDelay = 300 * time.Millisecond

// DialAny returns the first connection that dial gives for one of addresses, which must not be empty. It closes any
// later ones with closeConnection.
func DialAny[Connection any](
	ctx context.Context, addresses []string,
	dial func(ctx context.Context, address string) (Connection, error), closeConnection func(Connection) error,
) (none Connection, _ error) {
	if len(addresses) == 1 {
		return dial(ctx, addresses[0])
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections, failures := make(chan Connection), make(chan error, len(addresses))
	dialAddress := func(address string) {
		connection, err := dial(ctx, address)
		if err != nil {
			failures <- err
			return
		}
		select {
		case connections <- connection:
		case <-ctx.Done():
			_ = closeConnection(connection)
			failures <- ctx.Err()
		}
	}
	var errs []error
	for startedCount := 0; len(errs) < len(addresses); {
		var nextAttempt <-chan time.Time
		if startedCount < len(addresses) {
			go dialAddress(addresses[startedCount])
			startedCount++
			nextAttempt = time.After(NextAddressDelay)
		}
		select {
		case connection := <-connections:
			return connection, nil
		case err := <-failures:
			errs = append(errs, err)
		case <-nextAttempt:
		}
	}
	return none, errors.Join(errs...)
}
