package preparation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/service"
)

func TestWaitForTheTimeoutEndsWithThePreparation(t *testing.T) {
	var responses []service.Response
	r := &backgroundRequest{arrivalTime: time.Now(), timeout: time.Hour, responder: &responder{
		done: func(response service.Response, _ error) { responses = append(responses, response) },
	}}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	r.answerAtTimeout(ended, "")
	require.Empty(t, responses)

	r.timeout = 0
	r.answerAtTimeout(t.Context(), "")
	require.Equal(t, []service.Response{{IsPending: true}}, responses)
}
