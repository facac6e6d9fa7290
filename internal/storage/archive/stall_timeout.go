package archive

import (
	"context"
	"fmt"
	"io"
	"time"
)

var errStalled = fmt.Errorf("the archive has made no progress: %w", context.DeadlineExceeded)

// progressKey is the context key of the function that restarts the enclosing stall timeouts.
type progressKey struct{}

// WithStallTimeout returns a context that ends when the store's calls under it have made no progress for timeout.
func WithStallTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() { cancel(errStalled) })
	restartTimers := func() {
		if ctx.Err() == nil {
			timer.Reset(timeout)
			reportProgress(parent)
		}
	}
	return context.WithValue(ctx, progressKey{}, restartTimers), func() {
		cancel(nil)
		timer.Stop()
	}
}

func reportProgress(ctx context.Context) {
	if restartTimers, hasTimeout := ctx.Value(progressKey{}).(func()); hasTimeout {
		restartTimers()
	}
}

// progressReader reports each read of data as progress of ctx.
type progressReader struct {
	io.ReadCloser
	ctx context.Context
}

func (r progressReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	if count > 0 {
		reportProgress(r.ctx)
	}
	return count, err
}
