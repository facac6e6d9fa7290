package server

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestSilentHTTP1CallSendsProgressOnlyIfItIsAskedTo(t *testing.T) {
	for headerValue, expectedCount := range map[string]int{"true": 40, "": 0} {
		virtualtime.RunTest(t, func(t *testing.T) {
			listener := bufconn.Listen(1 << 16)
			server := &http.Server{Handler: sendProgress(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				writer.Header().Set(nerovav1.PositionHeader, "shared:1")
				time.Sleep(40*progressInterval + time.Second)
				http.Error(writer, "failure", http.StatusServiceUnavailable)
				time.Sleep(2 * progressInterval)
			}))}
			go func() { _ = server.Serve(listener) }()
			defer server.Close()

			progressCount := 0
			ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{
				Got1xxResponse: func(_ int, header textproto.MIMEHeader) error {
					progressCount += 1 + len(header)
					return nil
				},
			})
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://node/", nil)
			require.NoError(t, err)
			request.Header.Set(nerovav1.ProgressHeader, headerValue)
			dial := func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.DialContext(ctx) }
			response, err := (&http.Transport{DialContext: dial, DisableKeepAlives: true}).RoundTrip(request)
			require.NoError(t, err)
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.Equal(t, "failure\n", string(body))
			require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
			require.Equal(t, "shared:1", response.Header.Get(nerovav1.PositionHeader))
			require.Equal(t, expectedCount, progressCount)
		})
	}
}
