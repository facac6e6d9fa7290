package server

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/admission"
)

func TestGatePausesClientsAndThenRefusesOnlyUnderALastingOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := &frameGate{slots: make(chan struct{}, 1), startTime: time.Now()}
		_, err := gate.acquireSlot()
		require.NoError(t, err)
		requireWait := func(delay, expectedPause time.Duration, expectedRefusal error) {
			t.Helper()
			time.AfterFunc(delay, gate.releaseSlot)
			pause, refusal := gate.acquireSlot()
			require.Equal(t, expectedPause, pause)
			require.Equal(t, expectedRefusal, refusal)
		}
		requireWait(time.Second, 0, nil) // One stall is no overload.
		requireWait(0, 0, nil)
		requireWait(2*gateOverloadTime, 0, nil)
		requireWait(2*targetGateDelay, pauseFactor*targetGateDelay, nil)
		requireWait(time.Second+targetGateDelay, pauseFactor*time.Second,
			admission.OverloadError{Limit: admission.ProcessorDelay, Usage: 1025})
		requireWait(0, 0, nil)
	})
}

func TestUnaryAndRESTWritesPassTheGate(t *testing.T) {
	t.Parallel()
	gate := &frameGate{slots: make(chan struct{}, 1), startTime: time.Now()}
	server := startTestServer(t, func(server *Server) { server.unaryGate = gate })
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
		gate.overloadEnd.Store(0)
		require.Equal(t, http.StatusBadRequest, sendRequest())
		require.Empty(t, gate.slots)
		// A request that arrives late does not wait long enough, so it is sent again with a longer block.
		gate.overloadEnd.Store(int64(time.Hour))
		statusCode := 0
		maxDelay := admission.ProcessorDelay.GetDuration()
		for block := 2 * maxDelay; statusCode != http.StatusTooManyRequests && block < time.Minute; block *= 2 {
			gate.slots <- struct{}{}
			time.AfterFunc(block, gate.releaseSlot)
			statusCode = sendRequest()
		}
		require.Equal(t, http.StatusTooManyRequests, statusCode)
		require.Empty(t, gate.slots)
	}
}

func TestDelayedRefusalKeepsItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		startTime := time.Now()
		delayRefusal(ctx, time.Second)
		require.Equal(t, time.Second, time.Since(startTime))
		delayRefusal(ctx, time.Minute)
		require.NoError(t, ctx.Err())
	})
}
