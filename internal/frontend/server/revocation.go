package server

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/config/token"
)

// credentialCheckInterval is the time between the checks of an open call's credential.
const credentialCheckInterval = time.Second

// monitorCredential runs check every credentialCheckInterval until ctx ends, and passes each error to handleRefusal.
// An idle call would otherwise outlive its credential.
func monitorCredential(ctx context.Context, check func() error, handleRefusal func(error)) {
	time.AfterFunc(credentialCheckInterval, func() {
		if ctx.Err() != nil {
			return
		}
		if err := check(); err != nil {
			handleRefusal(err)
		}
		monitorCredential(ctx, check, handleRefusal)
	})
}

// endOnRevocation returns the context for the transport of a gRPC call. The first failed check ends c.authorized, so
// that a streaming handler returns the refusal. The second ends a call that still waits for its client to send or read.
// A unary call whose request has arrived is left to answer, because it may have written.
func (c *call) endOnRevocation(ctx context.Context, check func() error) context.Context {
	ctx, endCall := context.WithCancel(ctx)
	var revoke context.CancelCauseFunc
	c.authorized, revoke = context.WithCancelCause(ctx)
	monitorCredential(ctx, check, func(refusal error) {
		if c.authorized.Err() != nil && !c.hasUnaryRequest.Load() {
			endCall()
		}
		revoke(refusal)
	})
	return ctx
}

// endResponseOnRevocation is endOnRevocation for an HTTP request with ctx. The first failed check calls revoke, and the
// second fails a write that waits for the client. The caller must call stop before its handler returns.
func (c *call) endResponseOnRevocation(
	ctx context.Context, revoke context.CancelCauseFunc, writer http.ResponseWriter,
) (stop func()) {
	var mutex sync.Mutex // writer must not be used after stop.
	running, cancel := context.WithCancel(context.WithoutCancel(ctx))
	monitorCredential(running, func() error { return c.credential.checkLevel(token.LevelRead) }, func(refusal error) {
		mutex.Lock()
		defer mutex.Unlock()
		if running.Err() == nil && ctx.Err() != nil {
			_ = http.NewResponseController(writer).SetWriteDeadline(time.Now()) // It fails only on a closed connection.
		}
		revoke(refusal)
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		cancel()
	}
}
