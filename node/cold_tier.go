package node

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/company/coldtier"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/storage/cold"
)

// coldTierName is among the versions of a node that has an archive.
const coldTierName = "cold-tier"

func (s *settings) addColdTierVersion(versions identity.Versions) identity.Versions {
	if s.Config.Archive.URL != "" {
		versions[coldTierName] = identity.Range{Min: 1, Max: 1}
	}
	return versions
}

// enableColdCache lets most new keys need no request. Only the running node uses the directory.
func (n *node) enableColdCache(options *cold.Options) {
	options.FS, options.Directory = n.FS, filepath.Join(n.Config.DataDirectory, "archive-cache", "cold")
	options.CacheBytes = int64(n.Config.Archive.GetFilterCacheSize())
	options.ReserveBytes = int64(n.Config.Storage.GetDiskReserve())
	options.OnDamage = n.maintenance.repairer.ReportObjectDamage
}

func (n *node) startColdTier() {
	settings, tier := &n.Config.Archive, &n.maintenance.coldTier
	lacksArchive := func(member companylog.MemberStatus) bool {
		return member.Name != n.Config.Name && n.mesh.GetPeerVersions(member.Name)[coldTierName].Max == 0
	}
	tier.Options = coldtier.Options{
		Replica: n.replica, Service: n.service, UseStorage: n.stateMachine.UseStorage, Logger: n.Logger,
		Flush: func(ctx context.Context) error { return n.stateMachine.flushUpTo(ctx, n.pipeline.GetAppliedIndex()) },

		ConfirmState:          n.stateMachine.confirmState,
		HaveAllNodesAnArchive: func() bool { return !slices.ContainsFunc(n.log.Status().Members, lacksArchive) },
		ExportInterval:        settings.GetExportInterval(), MinLocalBytes: int64(settings.GetMinExportedSize()),
		Retention: settings.GetBackupRetention(),
	}
	if uploader := n.backup.uploader; uploader != nil {
		tier.FindOldestBackupTime = func(ctx context.Context) (time.Time, error) {
			uploadTime, err := uploader.Repository.FindOldestBaseTime(ctx)
			return uploadTime.Add(-settings.GetBaseBackupInterval()), err // The state precedes the end of its upload.
		}
	}
	n.startTasks(tier.Run, func(ctx context.Context) error {
		return n.maintenance.repairer.RunObjectRepairs(ctx, n.stateMachine, tier.RepairObject, n.Logger)
	})
}

// listAvoidedNodes also sends clients to other nodes while this one lacks the filters that their writes need.
func (n *node) listAvoidedNodes() []string {
	if n.maintenance.coldTier.LacksFilters() {
		return append(slices.Clip(n.log.ListSlowNodes()), n.Config.Name)
	}
	return n.log.ListSlowNodes()
}
