package audit_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/proof/audit"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

// refusingTransport answers with statusCode until recoveryTime, and with 200 afterwards.
type refusingTransport struct {
	statusCode   int
	recoveryTime time.Time
}

func (r refusingTransport) RoundTrip(*http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	if time.Now().Before(r.recoveryTime) {
		http.Error(recorder, "cause", r.statusCode)
	}
	return recorder.Result(), nil
}

func TestHTTPSourceRetriesOnlyRetryableRefusals(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		readPage := func(statusCode int, outage time.Duration) error {
			transport := refusingTransport{statusCode, time.Now().Add(outage)}
			source := audit.HTTPSource{Client: &http.Client{Transport: transport}}
			_, err := source.ReadPage(t.Context(), storage.PrivateChain, 0, 1)
			return err
		}
		require.NoError(t, readPage(http.StatusServiceUnavailable, 20*time.Second))
		require.NoError(t, readPage(http.StatusTooManyRequests, time.Second))
		require.ErrorContains(t, readPage(http.StatusServiceUnavailable, time.Hour), "cause")
		require.ErrorContains(t, readPage(http.StatusForbidden, time.Millisecond), "cause")
	})
}
