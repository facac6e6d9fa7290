package httpclient

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestRetryLeavesSilentHTTP2Connection(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const requestTimeout = 3 * time.Second
		var dialCount atomic.Int32
		piped := newTransport()
		piped.Proxy, piped.Protocols = nil, new(http.Protocols)
		piped.Protocols.SetUnencryptedHTTP2(true)
		piped.DialContext = func(context.Context, string, string) (net.Conn, error) {
			dialCount.Add(1)
			local, remote := net.Pipe()
			t.Cleanup(func() { _ = remote.Close() })
			go func() { _, _ = io.Copy(io.Discard, remote) }()
			// An empty SETTINGS frame is the server's last one.
			go func() { _, _ = remote.Write([]byte{0, 0, 0, 4, 0, 0, 0, 0, 0}) }()
			return local, nil
		}
		client := New(requestTimeout)
		client.Transport = piped
		for range 2*pingTimeout/requestTimeout + 2 {
			response, err := client.Get("http://localhost/")
			if err == nil {
				_ = response.Body.Close()
			}
			require.Error(t, err)
		}
		require.EqualValues(t, 2, dialCount.Load())
	})
}
