package node

import (
	"context"
	"encoding/binary"
	"net"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// idleSlotService is the mesh service on which a leader sends the result of waitForIdleSlot, in 8 big-endian bytes.
	idleSlotService      = "idle-slot"
	idleSlotPollInterval = 20 * time.Millisecond
	idleSlotRetryDelay   = 200 * time.Millisecond
)

// waitForProposedBlocks implements server.Options.WaitForProposedBlocks. A voter writes nothing for that. A
// participant sees no proposals, so it needs a slot of its own.
func (n *node) waitForProposedBlocks(ctx context.Context) error {
	if !n.getConsortiumConfig().IsVoter(n.Config.Company) {
		return n.service.SendEmptyBatch(ctx)
	}
	for {
		if slot, isKnown := n.fetchIdleSlot(ctx); isKnown {
			_, err := n.service.WaitForProgress(ctx,
				func(progress *replica.Progress) bool { return progress.Applied.Slot >= slot })
			return err
		}
		if !timing.Sleep(ctx, idleSlotRetryDelay) {
			return ctx.Err()
		}
	}
}

// fetchIdleSlot runs waitForIdleSlot on the leader.
func (n *node) fetchIdleSlot(ctx context.Context) (slot uint64, isKnown bool) {
	leader := n.getLeader()
	if leader == "" || leader == n.Config.Name {
		return n.waitForIdleSlot(ctx)
	}
	stream, err := n.mesh.DialStream(ctx, leader, idleSlotService)
	if err != nil {
		return 0, false
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	err = binary.Read(stream, binary.BigEndian, &slot)
	return slot, err == nil
}

// waitForIdleSlot returns a slot that was the consortium's last one at some time after the call.
func (n *node) waitForIdleSlot(ctx context.Context) (slot uint64, isKnown bool) {
	startTime, runner := time.Now(), n.agent.Load()
	for runner != nil && runner == n.agent.Load() && timing.Sleep(ctx, idleSlotPollInterval) {
		if slot, idleTime := runner.GetIdleSlot(); idleTime.After(startTime) {
			return slot, true
		}
	}
	return 0, false
}

func (n *node) serveIdleSlot(_ string, stream net.Conn) {
	ctx, cancel := context.WithCancel(n.ctx)
	go func() {
		defer cancel()
		_, _ = stream.Read(make([]byte, 1)) // It returns once either node has closed the stream.
	}()
	if slot, isKnown := n.waitForIdleSlot(ctx); isKnown {
		_ = binary.Write(stream, binary.BigEndian, slot) // The follower asks again.
	}
}
