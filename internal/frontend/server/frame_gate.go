package server

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// maxGatedFrameBytes exempts the frames of clients that batch. They are few, and would hold a slot for long.
	maxGatedFrameBytes = 16 << 10
	// The node is overloaded once every wait for a slot has exceeded targetGateDelay for gateOverloadTime. A refusal
	// costs nearly as much as a write, so it first asks clients to pause, for pauseFactor times the excess.
	// gateOverloadTime exceeds the burst that follows a change of leader.
	targetGateDelay  = 25 * time.Millisecond
	gateOverloadTime = time.Second
	pauseFactor      = 4
)

// frameGate lets half of the processors start small frames and small unary writes. The Go scheduler has no priorities,
// so thousands of clients would otherwise keep the commits and the replies from running (journal/admission.md).
type frameGate struct {
	slots     chan struct{}
	startTime time.Time
	// lastShortWait is the time after startTime at which a wait last ended within targetGateDelay.
	lastShortWait atomic.Int64
	// overloadEnd is when the overload ends, unless another wait is long before then.
	overloadEnd atomic.Int64
}

func newFrameGate() *frameGate {
	return &frameGate{slots: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)), startTime: time.Now()}
}

// acquireSlot waits for a slot, which the caller must release. It returns the pause to ask of the client, and the
// refusal for the frame's calls, if any.
func (g *frameGate) acquireSlot() (pause time.Duration, refusal error) {
	arrival := time.Since(g.startTime)
	g.slots <- struct{}{}
	now := time.Since(g.startTime)
	delay := now - arrival
	if delay <= targetGateDelay {
		g.lastShortWait.Store(int64(now))
		return 0, nil
	}
	isLasting := arrival-time.Duration(g.lastShortWait.Load()) > gateOverloadTime
	if !isLasting && now > time.Duration(g.overloadEnd.Load()) {
		return 0, nil
	}
	g.overloadEnd.Store(int64(now + gateOverloadTime))
	return pauseFactor * (delay - targetGateDelay), admission.ProcessorDelay.CheckDuration(delay)
}

func (g *frameGate) releaseSlot() { <-g.slots }

// delayRefusal applies a pause to a unary call, within its deadline. Clients that retry at once would otherwise keep
// the queue long, and all be refused.
func delayRefusal(ctx context.Context, pause time.Duration) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		pause = min(pause, time.Until(deadline)/2-replyMargin)
	}
	if pause > 0 {
		timing.Sleep(ctx, min(pause, pauseFactor*admission.ProcessorDelay.GetDuration()))
	}
}
