package leadership

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/network/peercall"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	idleSlotPollInterval = 20 * time.Millisecond
	idleSlotRetryDelay   = 200 * time.Millisecond
	// idleQueryRetryDelay repeats a request, which expires, and which a new connection or epoch may have lost.
	idleQueryRetryDelay = time.Second
	// idleQueryTimeout exceeds the wait for an idle slot under the slowest clock that a proposer may have.
	idleQueryTimeout = agent.ClockTolerance + 2*time.Second
)

// idleSlotService responds with the result of waitForIdleSlot.
var idleSlotService = peercall.Service[peercall.None, wire.IdleSlot]{Name: "idle-slot", Timeout: time.Minute}

func newFastClockError(leadMilliseconds int64) error {
	return fmt.Errorf("the clock of this node is about %s ahead of the voters' clocks, expected at most %s",
		(time.Duration(leadMilliseconds) * time.Millisecond).Round(time.Second), agent.ClockTolerance)
}

// WaitForProposedBlocks is the argument of server.Server.HandleFeed. It returns once the node has applied the result of
// selectIdleSlot.
func (p *AgentProxy) WaitForProposedBlocks(ctx context.Context, unixMilli int64) error {
	slot, err := selectIdleSlot(ctx, unixMilli, p.fetchIdleSlot)
	if err == nil {
		_, err = p.Service.WaitForProgress(ctx,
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

func (p *AgentProxy) fetchIdleSlot(ctx context.Context) (idle wire.IdleSlot, isKnown bool) {
	idle, err := callLeader(ctx, p, idleSlotService, p.waitForIdleSlot)
	return idle, err == nil
}

// FetchIdleSlot answers a participant's query, which only a voter can.
func (p *AgentProxy) FetchIdleSlot(ctx context.Context) (idle wire.IdleSlot, isKnown bool) {
	if progress := p.Service.GetProgress(); !progress.Keyring.Config.IsVoter(progress.Company) {
		return idle, false
	}
	ctx, cancel := context.WithTimeout(ctx, idleQueryTimeout)
	defer cancel()
	return p.fetchIdleSlot(ctx)
}

// waitForIdleSlot returns the first result of agent.Runner.FindIdleSlot for the time of the call.
func (p *AgentProxy) waitForIdleSlot(ctx context.Context, _ string, _ peercall.None) (wire.IdleSlot, error) {
	startTime, runner := time.Now(), p.GetAgent()
	for queryTime := startTime; runner != nil && runner == p.GetAgent() && timing.Sleep(ctx, idleSlotPollInterval); {
		if now := time.Now(); now.After(queryTime) {
			queryTime = now.Add(idleQueryRetryDelay)
			runner.RequestIdleTime()
		}
		progress := p.Service.GetProgress()
		if idle, isKnown := runner.FindIdleSlot(startTime, progress.Applied.Slot, progress.GetPresentSharedTime()); isKnown {
			return idle, nil
		}
	}
	return wire.IdleSlot{}, cmp.Or(ctx.Err(), errNoAgent)
}
