package preparation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/service"
)

func TestDeferredRequestGetsOnlyAnErrorThatTheLogHasDecided(t *testing.T) {
	for cause, isLogged := range map[error]bool{
		service.ExpiredError{}: false, service.ErrUnavailable: false,
		service.ErrInvalid: true, service.ErrRequestConflict: true,
	} {
		for _, isSent := range []bool{false, true} {
			var response service.Response
			var err error
			r := &responder{done: func(answered service.Response, answeredErr error) { response, err = answered, answeredErr }}
			r.deferral.isSent.Store(isSent)
			r.answer(service.Response{}, cause)
			require.Equal(t, isSent && !isLogged, response.IsPending, cause)
			require.Equal(t, response.IsPending, err == nil, cause)
		}
	}
}
