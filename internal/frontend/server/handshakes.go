package server

import (
	"context"
	"crypto/tls"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nerova-freight/ledger/internal/platform/background"
)

const (
	// handshakeWork is the processor time of a new connection, up to its first call.
	handshakeWork = 600 * time.Microsecond
	// handshakeShare of the background budget admits at least 800 connections a second.
	handshakeShare = 1.0 / 3
)

// handshakeQueue charges TLS handshakes to the background budget, so that thousands of new clients do not delay the
// established ones. A connection enters it with its first message, so a silent one delays no other.
type handshakeQueue struct {
	budget *background.Budget
	turn   *semaphore.Weighted
}

func newHandshakeQueue(budget *background.Budget) handshakeQueue {
	return handshakeQueue{budget, semaphore.NewWeighted(1)}
}

// waitForTurn is a tls.Config.GetConfigForClient that changes no setting.
func (q handshakeQueue) waitForTurn(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	ctx, cancel := context.WithTimeout(hello.Context(), handshakeTimeout)
	defer cancel()
	if err := q.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer q.turn.Release(1)
	return nil, q.budget.Spend(ctx, handshakeWork, handshakeShare)
}
