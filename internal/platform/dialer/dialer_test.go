package dialer_test

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/dialer"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

const nameserverTimeout = 5 * time.Second

type answer struct {
	delay time.Duration
	ip    string
	err   error
}

// newResolver returns a Resolver whose lookups have the given answers in turn, and the count of its lookups.
func newResolver(answers ...answer) (*dialer.Resolver, *atomic.Int64) {
	lookupCount := new(atomic.Int64)
	return &dialer.Resolver{LookupHost: func(context.Context, string) ([]string, error) {
		next := answers[lookupCount.Add(1)-1]
		if time.Sleep(next.delay); next.err != nil {
			return nil, next.err
		}
		return []string{next.ip}, nil
	}}, lookupCount
}

func resolveWithin(t *testing.T, resolver *dialer.Resolver, timeout time.Duration) ([]string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return resolver.ResolveAddress(ctx, "node1.test:7400")
}

func TestCallersWithShortTimeoutsResolveANameWhileTheFirstNameserverIsDown(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		resolver, lookupCount := newResolver(answer{nameserverTimeout, "127.0.0.2", nil},
			answer{nameserverTimeout, "127.0.0.3", nil}, answer{nameserverTimeout, "127.0.0.3", nil})
		_, err := resolveWithin(t, resolver, 3*time.Second)
		require.EqualError(t, err, "lookup node1.test: no nameserver has answered yet")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		for _, timeout := range []time.Duration{3 * time.Second, time.Second, time.Millisecond} {
			addresses, err := resolveWithin(t, resolver, timeout)
			require.NoError(t, err)
			require.Equal(t, []string{"127.0.0.2:7400"}, addresses)
		}
		require.EqualValues(t, 2, lookupCount.Load())

		time.Sleep(nameserverTimeout)
		addresses, err := resolveWithin(t, resolver, time.Second)
		require.NoError(t, err)
		require.Equal(t, []string{"127.0.0.3:7400"}, addresses)
		time.Sleep(nameserverTimeout)
	})
}

func TestPreviousAnswerOutlastsAFailureButNotADenial(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		failure, denial := &net.DNSError{IsTemporary: true}, &net.DNSError{IsNotFound: true}
		resolver, _ := newResolver(answer{ip: "127.0.0.2"}, answer{ip: "::1"}, answer{err: failure}, answer{err: denial},
			answer{err: failure})
		for _, expected := range []string{"127.0.0.2:7400", "[::1]:7400", "[::1]:7400"} {
			addresses, err := resolveWithin(t, resolver, time.Second)
			require.NoError(t, err)
			require.Equal(t, []string{expected}, addresses)
		}
		for _, expected := range []error{denial, failure} {
			_, err := resolveWithin(t, resolver, time.Second)
			require.ErrorIs(t, err, expected)
		}
	})
}

func TestDialPassesOverASilentAndARefusingAddress(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	_, port, err := net.SplitHostPort(listener.Addr().String())
	require.NoError(t, err)
	resolver := &dialer.Resolver{LookupHost: func(context.Context, string) ([]string, error) {
		return []string{"127.0.0.2", "127.0.0.3", "127.0.0.1"}, nil
	}}
	var socketDialer net.Dialer
	socketDialer.ControlContext = func(ctx context.Context, _, address string, _ syscall.RawConn) error {
		switch address {
		case "127.0.0.2:" + port:
			<-ctx.Done()
			return ctx.Err()
		case "127.0.0.3:" + port:
			return syscall.ECONNREFUSED
		}
		return nil
	}
	socket, err := resolver.WrapDialer(&socketDialer)(t.Context(), "tcp", "node1.test:"+port)
	require.NoError(t, err)
	require.Equal(t, listener.Addr().String(), socket.RemoteAddr().String())
	require.NoError(t, socket.Close())

	require.NoError(t, listener.Close())
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = resolver.WrapDialer(&socketDialer)(ctx, "tcp", "node1.test:"+port)
	require.Error(t, err)
}
