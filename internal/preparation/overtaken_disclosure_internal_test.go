package preparation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestMissedDisclosureIsRetriedThroughALongOutage(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		outageEnd := time.Now().Add(time.Hour)
		require.NoError(t, retryTransientFailures(t.Context(), func() error {
			if time.Now().Before(outageEnd) {
				return service.ErrUnavailable
			}
			return nil
		}))
		err := retryTransientFailures(t.Context(), func() error { return service.ErrInvalid })
		require.ErrorIs(t, err, service.ErrInvalid)
	})
}

func TestMissedDisclosureWaitsForALateCertificate(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		startTime := time.Now()
		_, isFinal := pollUntilFinal(t.Context(), func() (service.Response, error) {
			if time.Since(startTime) < time.Minute {
				return service.Response{}, service.ErrUnavailable
			}
			return service.Response{IsPending: time.Since(startTime) < time.Hour}, nil
		})
		require.True(t, isFinal)
		require.GreaterOrEqual(t, time.Since(startTime), time.Hour)
		_, isFinal = pollUntilFinal(t.Context(), func() (service.Response, error) {
			return service.Response{}, service.ErrRequestExpired
		})
		require.False(t, isFinal)
	})
}
