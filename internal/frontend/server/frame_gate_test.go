package server

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestUnaryAndRESTWritesPassTheGate(t *testing.T) {
	t.Parallel()
	gate := admission.NewWriteQueue(admission.ProcessorShare{})
	server := startTestServer(t, func(server *Server) { server.policy.Processors.UnaryWrites = gate })
	postMalformedBody := func() int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
			"https://"+server.httpAddress+"/v1/submit", strings.NewReader("{"))
		require.NoError(t, err)
		headers, _ := metadata.FromOutgoingContext(server.ctx)
		request.Header.Set("Authorization", headers.Get("authorization")[0])
		response, err := (&http.Transport{TLSClientConfig: server.tlsConfig}).RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	stub := nerovav1.NewLedgerClient(server.openConnection(t).ClientConn)
	submitEmptyRequest := func() int {
		_, err := stub.Submit(server.ctx, &nerovav1.SubmitRequest{})
		return runtime.HTTPStatusFromCode(status.Code(err))
	}
	for _, sendRequest := range []func() int{postMalformedBody, submitEmptyRequest} {
		require.Equal(t, http.StatusBadRequest, sendRequest())
		// Only a lasting overload causes a refusal, so the request is sent again with a longer block.
		statusCode := 0
		maxDelay := admission.ProcessorDelay.GetDuration()
		for block := 3 * maxDelay; statusCode != http.StatusTooManyRequests && block < time.Minute; block *= 2 {
			_, _ = gate.AcquireSlot() // It blocks if a request has kept the only slot.
			time.Sleep(block)
			time.AfterFunc(block, gate.ReleaseSlot)
			statusCode = sendRequest()
		}
		require.Equal(t, http.StatusTooManyRequests, statusCode)
		_, _ = gate.AcquireSlot()
		gate.ReleaseSlot()
	}
}

func TestDelayedRefusalKeepsItsDeadline(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		startTime := time.Now()
		delayRefusal(ctx, time.Second)
		require.Equal(t, time.Second, time.Since(startTime))
		delayRefusal(ctx, time.Minute)
		require.NoError(t, ctx.Err())
	})
}
