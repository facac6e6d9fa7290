package node

import (
	"fmt"
	"path/filepath"

	"github.com/nerova-freight/ledger/internal/company/attest"
	"github.com/nerova-freight/ledger/internal/platform/timing"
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
// repairs the node only if the leader is known to have the right state, so that a company never discards all copies.
func (n *node) compareSharedState() error {
	for {
		divergence := n.committer.WaitForDivergence(n.ctx, n.service)
		if divergence == nil {
			return nil
		}
		if divergence.IsNodeAlone {
			return fmt.Errorf("%w: %w", errWrongState, divergence)
		}
		if err := n.pipeline.ReportDivergence(divergence); err != nil || !timing.WaitForTick(n.ctx, supervisionInterval) {
			return err
		}
	}
}
