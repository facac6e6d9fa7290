package catchup

import (
	"context"
	"log/slog"
	"maps"
	"time"

	"github.com/nerova-freight/ledger/internal/storage"
)

// ReportObjectDamage queues an object of the cold tier. It is a cold.Options.OnDamage.
func (r *Repairer) ReportObjectDamage(name string, cause error) {
	r.queueDamage(damagedPart{objectName: name}, cause, r.objectWakeup)
}

// RunObjectRepairs calls repair for each queued object of the cold tier, until ctx ends. It runs beside Run, because
// such a repair reads segments, and must not delay theirs.
func (r *Repairer) RunObjectRepairs(
	ctx context.Context, node Source, repair func(context.Context, *storage.Storage, string) error, logger *slog.Logger,
) error {
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-r.objectWakeup:
		case <-retry:
		}
		retry = nil
		damaged := r.listDamage()
		maps.DeleteFunc(damaged, func(part damagedPart, _ error) bool { return part.objectName == "" })
		for part, cause := range damaged {
			err := node.UseStorage(ctx,
				func(ctx context.Context, opened *storage.Storage) error { return repair(ctx, opened, part.objectName) })
			if ctx.Err() != nil {
				return nil
			} else if err != nil {
				logger.Error("a damaged table in the archive could not be repaired yet",
					"object", part.objectName, "damage", cause, "error", err)
				retry = time.After(repairInterval)
				continue
			}
			logger.Warn("the archive no longer depends on a damaged object", "object", part.objectName, "damage", cause)
			r.removeDamage(part)
		}
	}
}
