package node

import (
	"context"
	"encoding/binary"
	"net"
	"time"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// idleSlotService is the mesh service on which a leader sends the result of waitForIdleSlot: the slot and then the
	// time, each in 8 big-endian bytes. Earlier releases omit the time.
	idleSlotService      = "idle-slot"
	idleSlotPollInterval = 20 * time.Millisecond
	idleSlotRetryDelay   = 200 * time.Millisecond
	// idleQueryRetryDelay repeats a participant's query, which a new connection or epoch may have lost.
	idleQueryRetryDelay = time.Second
	// idleQueryTimeout exceeds the wait for an idle slot under the slowest clock that a proposer may have.
	idleQueryTimeout = agent.ClockTolerance + 2*time.Second
)

// waitForProposedBlocks is the argument of server.Server.HandleFeed. It writes nothing, except on a participant whose
// voters may run a release that ignores its query.
func (n *node) waitForProposedBlocks(ctx context.Context) error {
	if n.getConsortiumConfig().IsVoter(n.Config.Company) {
		return n.applyIdleSlot(ctx)
	}
	queryContext, cancel := context.WithTimeout(ctx, idleQueryTimeout)
	defer cancel()
	if n.applyIdleSlot(queryContext) == nil {
		return nil
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return n.service.SendEmptyBatch(ctx)
}

// applyIdleSlot returns once the node has applied a result of fetchIdleSlot that covers the call, on this node's clock.
// The leader's may be behind that, but no block is dated over agent.ClockTolerance back.
func (n *node) applyIdleSlot(ctx context.Context) error {
	for startTime := time.Now(); ; {
		isAnyTimeEnough := time.Since(startTime) > agent.ClockTolerance
		if idle, isKnown := n.fetchIdleSlot(ctx); isKnown && (isAnyTimeEnough || idle.Time >= startTime.UnixMilli()) {
			_, err := n.service.WaitForProgress(ctx,
				func(progress *replica.Progress) bool { return progress.Applied.Slot >= idle.Slot })
			return err
		}
		if !timing.Sleep(ctx, idleSlotRetryDelay) {
			return ctx.Err()
		}
	}
}

// fetchIdleSlot runs waitForIdleSlot on the leader.
func (n *node) fetchIdleSlot(ctx context.Context) (idle wire.IdleSlot, isKnown bool) {
	leader := n.getLeader()
	if leader == "" || leader == n.Config.Name {
		return n.waitForIdleSlot(ctx)
	}
	stream, err := n.mesh.DialStream(ctx, leader, idleSlotService)
	if err != nil {
		return idle, false
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	idle.Time = time.Now().UnixMilli()
	err = binary.Read(stream, binary.BigEndian, &idle.Slot)
	if err == nil {
		_ = binary.Read(stream, binary.BigEndian, &idle.Time) // A failure leaves it unchanged.
	}
	return idle, err == nil
}

// fetchIdleSlotForParticipants implements relay.Options.FetchIdleSlot.
func (n *node) fetchIdleSlotForParticipants() (idle wire.IdleSlot, isKnown bool) {
	if !n.getConsortiumConfig().IsVoter(n.Config.Company) {
		return idle, false
	}
	ctx, cancel := context.WithTimeout(n.ctx, idleQueryTimeout)
	defer cancel()
	return n.fetchIdleSlot(ctx)
}

// waitForIdleSlot returns a slot after which no block can be dated before the call.
func (n *node) waitForIdleSlot(ctx context.Context) (idle wire.IdleSlot, isKnown bool) {
	startTime, runner := time.Now(), n.agent.Load()
	for queryTime := startTime; runner != nil && runner == n.agent.Load() && timing.Sleep(ctx, idleSlotPollInterval); {
		if now := time.Now(); now.After(queryTime) {
			queryTime = now.Add(idleQueryRetryDelay)
			runner.RequestIdleTime()
		}
		if slot, idleTime := runner.GetIdleSlot(); idleTime.After(startTime) {
			return wire.IdleSlot{Slot: slot, Time: startTime.UnixMilli()}, true
		}
	}
	return idle, false
}

func (n *node) serveIdleSlot(_ string, stream net.Conn) {
	ctx, cancel := context.WithCancel(n.ctx)
	go func() {
		defer cancel()
		_, _ = stream.Read(make([]byte, 1)) // It returns once either node has closed the stream.
	}()
	if idle, isKnown := n.waitForIdleSlot(ctx); isKnown {
		_ = binary.Write(stream, binary.BigEndian, [2]uint64{idle.Slot, uint64(idle.Time)}) // The follower asks again.
	}
}
