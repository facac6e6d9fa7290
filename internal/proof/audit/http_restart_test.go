package audit_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/proof/audit"
)

func TestHTTPSourceRepeatsARequestThatARestartHasCutOff(t *testing.T) {
	var requestCount atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", "7")
		switch requestCount.Add(1) {
		case 1:
			panic(http.ErrAbortHandler)
		case 2:
			_, _ = io.WriteString(writer, "sum")
		default:
			_, _ = io.WriteString(writer, "summary")
		}
	}))
	defer node.Close()
	source := audit.HTTPSource{Client: node.Client(), URL: node.URL}
	summary, err := source.ReadSummary(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, "summary", string(summary))
}
