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
