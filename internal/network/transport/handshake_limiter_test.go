package transport

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// idleConnection comes from host, and sends nothing.
type idleConnection struct {
	net.Conn
	host     string
	isClosed bool
}

func (c *idleConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.host)} }

func (c *idleConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestIdleConnectionsPreventNoHandshakeOfAnotherHost(t *testing.T) {
	for _, addressFormat := range []string{"192.0.2.%[1]d", "2001:db8:%d::%d"} {
		limiter := handshakeLimiter{limit: 200}
		addIdleConnections := func() {
			for index := range 1000 {
				limiter.addHandshake(&idleConnection{host: fmt.Sprintf(addressFormat, index%20, index)})
			}
			require.Len(t, limiter.pending, limiter.limit)
		}
		addIdleConnections()
		voter := &idleConnection{host: "198.51.100.1"}
		require.True(t, limiter.addHandshake(voter))
		addIdleConnections()
		require.False(t, voter.isClosed)
		for len(limiter.pending) > 0 {
			limiter.removeHandshake(limiter.pending[0].tcp)
		}
		require.Empty(t, limiter.countsByHost)
	}
}

func TestIdleConnectionsPreventNoHandshakeOfTheSameHost(t *testing.T) {
	const proxy = "192.0.2.1"
	limiter := handshakeLimiter{limit: maxHandshakeCount}
	addIdleConnections := func() {
		for range 2 * maxHandshakeCountPerHost {
			limiter.addHandshake(&idleConnection{host: proxy})
		}
		require.Len(t, limiter.pending, maxHandshakeCountPerHost)
	}
	addIdleConnections()
	voter := &idleConnection{host: proxy}
	require.True(t, limiter.addHandshake(voter))
	limiter.recordHello(voter)
	addIdleConnections()
	require.False(t, voter.isClosed)
}
