package node

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/company/attest"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// intactStateService takes the big-endian fields of a commitment.Point on the mesh, and responds with the result of
	// attest.Committer.HasIntactState.
	intactStateService  = "intact-state"
	intactStateTimeout  = 5 * time.Second
	intactStateInterval = time.Second
)

func (s *settings) newSnapshotFiles() *attest.SnapshotFiles {
	return &attest.SnapshotFiles{
		FS: s.FS, Directory: filepath.Join(s.Config.DataDirectory, "join-snapshots"),
		ReserveBytes: uint64(s.Config.Storage.GetDiskReserve()),
	}
}

func (n *node) startCommitter() {
	n.group.Go(func() error {
		n.committer.HashCaptures(n.ctx)
		return nil
	})
	n.group.Go(n.compareSharedState)
}

// compareSharedState stops the node from answering with a shared state that differs from the certified one. It
// repairs the node only once a peer has an intact state, so that a company never discards all copies.
func (n *node) compareSharedState() error {
	for {
		divergence := n.committer.WaitForDivergence(n.ctx, n.service)
		if divergence == nil {
			return nil
		}
		if err := n.pipeline.ReportDivergence(divergence); err != nil {
			return err
		}
		// The pause ends if the node installs a copy of the ledger for another reason.
		for n.service.GetProgress().SharedPause != nil {
			isIntact := func(peer string) bool { return n.queryIntactState(peer, divergence.Certified.Point) }
			if slices.ContainsFunc(n.listRepairSources(), isIntact) {
				return fmt.Errorf("%w: %w", errWrongState, divergence)
			}
			if !timing.WaitForTick(n.ctx, intactStateInterval) {
				return nil
			}
		}
	}
}

// selectIntactSources returns the sources whose shared state is intact at point, because another may have the same
// error and not have noticed it yet. It returns all if none can tell, as after their restart.
func (n *node) selectIntactSources(sources []string, point commitment.Point) []string {
	intact := slices.DeleteFunc(slices.Clone(sources), func(peer string) bool { return !n.queryIntactState(peer, point) })
	if len(intact) == 0 {
		return sources
	}
	return intact
}

// queryIntactState calls the intactStateService of peer. It returns false if peer does not respond.
func (n *node) queryIntactState(peer string, point commitment.Point) bool {
	ctx, cancel := context.WithTimeout(n.ctx, intactStateTimeout)
	defer cancel()
	request, _ := binary.Append(nil, binary.BigEndian, point) // A Point has a fixed size.
	isIntact, err := n.queryPeer(ctx, peer, intactStateService, request)
	return err == nil && isIntact
}

func (n *node) serveIntactState(_ string, stream net.Conn) {
	ctx, cancel := context.WithTimeout(n.ctx, intactStateTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	var point commitment.Point
	if binary.Read(stream, binary.BigEndian, &point) == nil {
		// The caller repeats a query that gets no response.
		_ = binary.Write(stream, binary.BigEndian, n.committer.HasIntactState(ctx, n.service, point))
	}
}
