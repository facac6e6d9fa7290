package archive

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// s3AttemptCount is low, so that a call fails quickly when the store is down.
	s3AttemptCount = 3
	// throttlingTimeout is how long a call is repeated while the store asks for a lower request rate, as S3 does while
	// it adapts to a new load.
	throttlingTimeout = 2 * time.Minute
	// The delay after a throttled attempt doubles up to maxThrottlingDelay, which is below each caller's stall timeout.
	// A random part of up to half of it is omitted, so that throttled calls do not return together.
	minThrottlingDelay = 100 * time.Millisecond
	maxThrottlingDelay = 5 * time.Second
)

var errThrottled = errors.New("the store asks for a lower request rate")

// throttlingCodes are those of AWS and MinIO. Any other code with status 503 is an outage.
var throttlingCodes = []string{
	"SlowDown", "SlowDownRead", "SlowDownWrite",
	"Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled",
}

func isThrottled(err error) bool {
	response := minio.ToErrorResponse(err)
	return errors.Is(err, errThrottled) || response.StatusCode == http.StatusTooManyRequests ||
		slices.Contains(throttlingCodes, response.Code)
}

// retryRequest calls send until it succeeds or the store has given an answer about the object. An attempt fails after
// stallTimeout without progress. The limits on attempts and on throttling start again whenever send has advanced.
//
// It replaces the library's retries, which treat throttling like an outage, and repeat no stalled or interrupted body.
func retryRequest(
	ctx context.Context, stallTimeout time.Duration, send func(context.Context) (hasAdvanced bool, _ error),
) error {
	failureCount, delay, startTime := 0, minThrottlingDelay, time.Now()
	for {
		attemptCtx, cancel := WithStallTimeout(ctx, stallTimeout)
		hasAdvanced, err := send(attemptCtx)
		if cancel(); err == nil || getObjectError(err) != nil {
			return err
		}
		if hasAdvanced {
			failureCount, delay, startTime = 0, minThrottlingDelay, time.Now()
		} else if !isThrottled(err) {
			failureCount++ // The library has slept for up to 200 ms, if it deems the failure transient.
		}
		if failureCount == s3AttemptCount || ctx.Err() != nil {
			return err
		}
		if isThrottled(err) {
			if time.Since(startTime) >= throttlingTimeout || !timing.Sleep(ctx, delay-rand.N(delay/2)) {
				return err
			}
			delay = min(2*delay, maxThrottlingDelay)
		}
	}
}
