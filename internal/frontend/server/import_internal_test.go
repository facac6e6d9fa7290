package server

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestCancelledImportSubmitsNothing(t *testing.T) {
	ctx, cancel := context.WithCancel(context.WithValue(t.Context(), callKey{}, &call{}))
	cancel()
	_, err := (&importNode{}).Submit(ctx, "", nil)
	require.Equal(t, codes.Canceled, status.Code(err), err)
}

func TestImportWaitsForAnOverloadOnlyWhileTheQuotaDebtFalls(t *testing.T) {
	const overloadDuration = 3 * importSubmitTimeout
	for name, test := range map[string]struct {
		getDebt      func(elapsed time.Duration) time.Duration
		expectedCode codes.Code
		expectedWait time.Duration
	}{
		"falling debt": {
			func(elapsed time.Duration) time.Duration { return overloadDuration - elapsed }, codes.OK, overloadDuration,
		},
		"constant debt": {
			func(time.Duration) time.Duration { return time.Minute }, codes.ResourceExhausted, importSubmitTimeout,
		},
		"no debt": {
			func(elapsed time.Duration) time.Duration { return -elapsed }, codes.ResourceExhausted, importSubmitTimeout,
		},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			start := time.Now()
			getDebt := func() time.Duration { return test.getDebt(time.Since(start)) }
			err := retryWhileOverloaded(t.Context(), getDebt, func() error {
				if time.Since(start) < overloadDuration {
					return status.Error(codes.ResourceExhausted, "node is overloaded")
				}
				return nil
			})
			require.Equal(t, test.expectedCode, status.Code(err), name)
			require.InDelta(t, test.expectedWait, time.Since(start), float64(time.Second), name)
		})
	}
}
