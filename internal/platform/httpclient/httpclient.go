// Package httpclient creates the clients for external HTTP services, such as an issuer of JWTs or a webhook.
package httpclient

import (
	"net/http"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/dialer"
)

// pingTimeout is both the silence of an HTTP/2 connection before a ping, and the wait for its answer.
const pingTimeout = 10 * time.Second

// transport closes an HTTP/2 connection that has gone silent. The timeout of a request resets only its stream, so
// every retry would use that connection again. With HTTP/1, the timeout closes the connection.
var transport = newTransport()

func newTransport() *http.Transport {
	created := http.DefaultTransport.(*http.Transport).Clone()
	created.DialContext = dialer.DialContext
	created.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout}
	return created
}

// New returns a client whose requests end after timeout. It follows no redirect, which could turn a POST into a GET or
// lead to another host.
func New(timeout time.Duration) *http.Client {
	return &http.Client{
		Transport: transport, Timeout: timeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}
