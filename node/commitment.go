package node

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/company/attest"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage"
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
			point := divergence.Certified.Point
			if peers := n.listIntactPeers(n.listRepairSources(), point); len(peers) > 0 {
				return fmt.Errorf("%w: %w; %w", errWrongState, divergence, wrongStateEvidence{point, peers})
			}
			if !timing.WaitForTick(n.ctx, intactStateInterval) {
				return nil
			}
		}
	}
}

// wrongStateEvidence names the peers whose shared state was intact at the Point at which this node's was wrong. It is
// stored as JSON with the discarded ledger.
type wrongStateEvidence struct {
	Point       commitment.Point
	IntactPeers []string
}

func (e wrongStateEvidence) Error() string {
	return fmt.Sprintf("it is intact on the nodes %q", e.IntactPeers)
}

// selectIntactSources limits the sources of the copy that replaces a wrong state, because a peer may have the same
// error and not have noticed it. A peer that has restarted cannot tell any more, so its earlier response counts.
func (n *node) selectIntactSources(sources []string) ([]string, error) {
	if n.pipeline.GetAppliedIndex() != 0 {
		return sources, nil
	}
	var evidence wrongStateEvidence
	encoded, err := storage.ReadWrongStateEvidence(n.FS, n.GetStorageDirectory())
	if err == nil && len(encoded) == 0 {
		return sources, nil
	}
	if err == nil {
		err = json.Unmarshal(encoded, &evidence)
	}
	if err != nil {
		n.Logger.Error("cannot read why the last ledger was discarded", "error", err)
		evidence.Point.Kind = commitment.KindTable
	}
	intact := n.listIntactPeers(sources, evidence.Point)
	if len(intact) == 0 {
		intact = slices.DeleteFunc(slices.Clone(sources),
			func(peer string) bool { return !slices.Contains(evidence.IntactPeers, peer) })
	}
	if len(intact) == 0 {
		return nil, fmt.Errorf("no node is known to have an intact shared state at size %d; wait for the next state "+
			"commitment, or move this node's discarded ledger away to copy from any node", evidence.Point.Size)
	}
	return intact, nil
}

func (n *node) listIntactPeers(peers []string, point commitment.Point) []string {
	return slices.DeleteFunc(slices.Clone(peers), func(peer string) bool { return !n.queryIntactState(peer, point) })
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
