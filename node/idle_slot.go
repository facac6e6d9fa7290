package node

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"time"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// idleSlotService is the mesh service on which a leader sends the result of waitForIdleSlot: the slot and then the
	// time, each in 8 big-endian bytes.
	idleSlotService      = "idle-slot"
	idleSlotPollInterval = 20 * time.Millisecond
	idleSlotRetryDelay   = 200 * time.Millisecond
	// idleQueryRetryDelay repeats a request, which expires, and which a new connection or epoch may have lost.
	idleQueryRetryDelay = time.Second
	// idleQueryTimeout exceeds the wait for an idle slot under the slowest clock that a proposer may have.
	idleQueryTimeout = agent.ClockTolerance + 2*time.Second
)

func newFastClockError(leadMilliseconds int64) error {
	return fmt.Errorf("the clock of this node is about %s ahead of the voters' clocks, expected at most %s",
		(time.Duration(leadMilliseconds) * time.Millisecond).Round(time.Second), agent.ClockTolerance)
}

// waitForProposedBlocks is the argument of server.Server.HandleFeed. It returns once the node has applied the result of
// selectIdleSlot.
func (n *node) waitForProposedBlocks(ctx context.Context, unixMilli int64) error {
	slot, err := selectIdleSlot(ctx, unixMilli, n.fetchIdleSlot)
	if err == nil {
		_, err = n.service.WaitForProgress(ctx,
			func(progress *replica.Progress) bool { return progress.Applied.Slot >= slot })
	}
	return err
}

// selectIdleSlot returns the first result of fetch whose time has reached unixMilli. So the node's clock can lengthen
// the wait, but not shorten it.
func selectIdleSlot(
	ctx context.Context, unixMilli int64, fetch func(context.Context) (wire.IdleSlot, bool),
) (uint64, error) {
	for {
		switch idle, isKnown := fetch(ctx); {
		case isKnown && idle.Time >= unixMilli:
			return idle.Slot, nil
		case isKnown && unixMilli-idle.Time > agent.ClockTolerance.Milliseconds():
			return 0, newFastClockError(unixMilli - idle.Time)
		case !timing.Sleep(ctx, idleSlotRetryDelay):
			return 0, ctx.Err()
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
	var fields [2]uint64
	err = binary.Read(stream, binary.BigEndian, &fields)
	idle = wire.IdleSlot{Slot: fields[0], Time: int64(fields[1])}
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

// waitForIdleSlot returns the first result of agent.Runner.FindIdleSlot for the time of the call.
func (n *node) waitForIdleSlot(ctx context.Context) (idle wire.IdleSlot, isKnown bool) {
	startTime, runner := time.Now(), n.agent.Load()
	for queryTime := startTime; runner != nil && runner == n.agent.Load() && timing.Sleep(ctx, idleSlotPollInterval); {
		if now := time.Now(); now.After(queryTime) {
			queryTime = now.Add(idleQueryRetryDelay)
			runner.RequestIdleTime()
		}
		progress := n.service.GetProgress()
		if idle, isKnown = runner.FindIdleSlot(startTime, progress.Applied.Slot, progress.GetPresentSharedTime()); isKnown {
			break
		}
	}
	return idle, isKnown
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
