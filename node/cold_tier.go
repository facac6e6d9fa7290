package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
)

const (
	// coldTierName is among the versions of a node that has an archive.
	coldTierName    = "cold-tier"
	coldTierVersion = 1

	coldStepInterval     = 500 * time.Millisecond
	maxColdRetryInterval = 30 * time.Second
	// exportsPerAllowance divides archive.local_index_size. The records and their histories each keep up to two exports.
	exportsPerAllowance = 4
	typicalRowBytes     = 20
)

// coldTier moves the old rows of the indexes to the archive. The leader uploads the tables, and every node purges
// its own disk.
type coldTier struct {
	// proposed is the record of an edit of the catalog with proposedSequence, or nil.
	proposed         []byte
	proposedSequence uint64
	failure          atomic.Pointer[error]
}

// getArchiveFailure returns why archiving has failed, or nil. It is safe for concurrent use.
func (n *node) getArchiveFailure() error {
	if err := n.maintenance.coldTier.failure.Load(); err != nil {
		return *err
	}
	return n.maintenance.archiver.Err()
}

func (s *settings) getExportBytes() int64 {
	return int64(s.config.Archive.GetLocalIndexSize()) / exportsPerAllowance
}

// getExportRowCount limits the rows that an index holds only in memory, where no export would see them.
func (s *settings) getExportRowCount() int { return int(s.getExportBytes() / typicalRowBytes) }

func (s *settings) addColdTierVersion(versions identity.Versions) identity.Versions {
	if s.coldStore != nil {
		versions[coldTierName] = identity.Range{Min: coldTierVersion, Max: coldTierVersion}
	}
	return versions
}

// listAvoidedNodes sends clients to other nodes while this one lacks the filters that their writes need.
func (n *node) listAvoidedNodes() []string {
	if n.coldStore.LacksSummaries() {
		return append(slices.Clip(n.log.ListSlowNodes()), n.config.Name)
	}
	return n.log.ListSlowNodes()
}

func (n *node) runColdTier() error {
	defer n.coldStore.CloseFiles()
	for interval := coldStepInterval; timing.Sleep(n.ctx, interval); {
		err := n.runColdStep()
		if err == nil || n.ctx.Err() != nil || errors.Is(err, context.Canceled) {
			interval = coldStepInterval
			n.maintenance.coldTier.failure.Store(nil)
			continue
		}
		interval = min(2*interval, maxColdRetryInterval)
		n.maintenance.coldTier.failure.Store(&err)
		n.logger.Warn("archiving the indexes failed; their rows stay on the local disk",
			"error", err, "retry_seconds", interval.Seconds())
	}
	return nil
}

func (n *node) runColdStep() error {
	tier, needsFlush := &n.maintenance.coldTier, false
	var purgeErr error
	err := n.stateMachine.UseStorage(n.ctx, func(ctx context.Context, opened *storage.Storage) error {
		maintainer := n.replica.NewColdMaintainer(opened, n.getExportBytes())
		needsFlush = maintainer.NeedsFlush() ||
			opened.Private.GetSize() > opened.Private.GetDurableSize()+uint64(n.getExportRowCount())
		if tier.proposedSequence != maintainer.Applied.Sequence {
			tier.proposed = nil
		}
		var edit *cold.Edit
		err := maintainer.UpdateDisk(ctx)
		if errors.Is(err, lsm.ErrNoDiskSpace) {
			// The next export lets the purge keep fewer rows.
			purgeErr, err = err, nil
		}
		if err == nil && tier.proposed == nil && n.mayEditCatalog(maintainer.Applied) {
			edit, err = maintainer.BuildEdit(ctx)
		}
		if edit != nil {
			err = n.confirmEdit(ctx, edit, maintainer.Applied)
		}
		return err
	})
	if tier.proposed != nil && n.mayEditCatalog(n.replica.GetColdCatalog()) {
		n.intake.AddLaneRecords([][]byte{tier.proposed})
	}
	if err == nil && needsFlush {
		err = n.stateMachine.flushUpTo(n.ctx, n.stateMachine.GetAppliedIndex())
	}
	return cmp.Or(err, purgeErr)
}

// confirmEdit accepts an edit of catalog once the other nodes have the same ledger, since all will rely on its rows.
func (n *node) confirmEdit(ctx context.Context, edit *cold.Edit, catalog *cold.Catalog) error {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	if err := n.log.ConfirmState(ctx, n.stateMachine.GetAppliedIndex()); err != nil {
		return err
	}
	n.maintenance.coldTier.proposed = replica.EncodeColdEditRecord(edit)
	n.maintenance.coldTier.proposedSequence = catalog.Sequence
	n.logger.Info("archived a part of an index", "edit", edit.String())
	return nil
}

// mayEditCatalog reports whether this node leads, and every member can apply an edit of catalog.
func (n *node) mayEditCatalog(catalog *cold.Catalog) bool {
	for _, member := range n.log.GetStatus().Members {
		isSupported := member.Name == n.config.Name ||
			n.mesh.GetPeerVersions(member.Name)[coldTierName].Contains(coldTierVersion)
		if !isSupported && !catalog.IsEnabled() {
			return false
		}
	}
	return n.getLeader() == n.config.Name
}
