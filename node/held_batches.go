package node

import (
	"context"
	"io"
	"net"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/agent/wire"
)

const (
	// heldBatchesService is the mesh service on which a leader sends a bool that reports whether its agent has answered,
	// and then the map of agent.Core.ListHeldBatches.
	heldBatchesService = "held-batches"
	heldBatchesTimeout = 5 * time.Second
)

// fetchHeldBatches implements relay.Options.FetchHeldBatches.
func (n *node) fetchHeldBatches() map[string]wire.HeldBatch {
	ctx, cancel := context.WithTimeout(n.ctx, heldBatchesTimeout)
	defer cancel()
	leader := n.getLeader()
	if leader == "" || leader == n.Config.Name {
		return n.listHeldBatches(ctx)
	}
	stream, err := n.mesh.DialStream(ctx, leader, heldBatchesService)
	if err != nil {
		return nil
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	data, _ := io.ReadAll(stream) // The decoder notices an incomplete answer.
	return decodeHeldBatches(data)
}

// decodeHeldBatches returns nil unless data is a complete answer.
func decodeHeldBatches(data []byte) map[string]wire.HeldBatch {
	reader := codec.NewReader(data)
	isKnown, heldBatches := reader.ReadBool(), codec.ReadMap(reader, wire.ReadHeldBatch)
	if !isKnown || reader.Finish() != nil {
		return nil
	}
	return heldBatches
}

func (n *node) listHeldBatches(ctx context.Context) map[string]wire.HeldBatch {
	if runner := n.agent.Load(); runner != nil {
		return runner.ListHeldBatches(ctx)
	}
	return nil
}

func (n *node) serveHeldBatches(_ string, stream net.Conn) {
	ctx, cancel := context.WithTimeout(n.ctx, heldBatchesTimeout)
	defer cancel()
	heldBatches := n.listHeldBatches(ctx)
	data := codec.AppendMap(codec.AppendBool(nil, heldBatches != nil), heldBatches, wire.AppendHeldBatch)
	_, _ = stream.Write(data) // The follower asks again.
}
