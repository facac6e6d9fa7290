package continuous

import (
	"context"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerova-freight/ledger/internal/company/catchup"
)

// minBaseCount base backups outlast the retention, so that one corrupt object does not prevent a restore.
const minBaseCount = 2

// pruneObjects deletes what no restore to a time within retention needs. current is the company's own timeline.
// Base backups go first, so an interrupted call leaves only objects that nothing refers to.
func (r *Repository) pruneObjects(ctx context.Context, c *catalog, current Timeline, retention time.Duration) error {
	var err error
	if current.ancestry, err = r.readAncestry(ctx, current); err != nil {
		return err
	}
	// Either clock may be ahead.
	cutoff := slices.MinFunc([]time.Time{time.Now(), c.storeTime}, time.Time.Compare).Add(-retention)
	retained, horizon := c.selectRetainedBases(current, cutoff)
	var expiredBases, unreferenced []string
	for _, base := range c.bases {
		if !slices.Contains(retained, base) {
			expiredBases = append(expiredBases, base.getName())
		}
	}
	for _, object := range c.listUnreachableObjects(retained) {
		if object.time.Before(horizon) {
			unreferenced = append(unreferenced, object.getName())
		}
	}
	for _, info := range c.unparsed {
		isTemporary := strings.Contains(info.Name, ".log.") || strings.Contains(info.Name, ".base.")
		if isTemporary && info.ModificationTime.Before(cutoff) {
			unreferenced = append(unreferenced, info.Name)
		}
	}
	parts, err := r.listUnreferencedParts(ctx, retained)
	if err != nil {
		return err
	}
	for name, info := range parts {
		if info.ModificationTime.Before(cutoff) { // A newer one may belong to a base backup in progress.
			unreferenced = append(unreferenced, name)
		}
	}
	if err := r.deleteObjects(ctx, expiredBases); err != nil {
		return err
	}
	return r.deleteObjects(ctx, unreferenced)
}

// selectRetainedBases keeps the bases of current from the last one before cutoff on, whose time is horizon. Another
// timeline may hold the only copy of some writes. It stays whole until it ends before horizon, and thus for at least
// the retention after a restore or a rollback. One that current cannot supersede never expires.
func (c *catalog) selectRetainedBases(current Timeline, cutoff time.Time) (retained []baseBackup, horizon time.Time) {
	retained = slices.Clone(current.bases)
	if len(retained) == 0 {
		return c.bases, horizon
	}
	for index := 1; index+minBaseCount <= len(current.bases); index++ {
		if current.bases[index].time.Before(cutoff) {
			retained = slices.Clone(current.bases[index:])
		}
	}
	if !retained[0].time.Before(cutoff) {
		return c.bases, horizon
	}
	horizon = retained[0].time
	for _, other := range c.timelines {
		_, extendsCurrent := other.nextEdges[current.end]
		if !extendsCurrent && other.end != current.end && (!other.End.Before(horizon) || !current.canSupersede(other)) {
			retained = append(retained, other.bases...)
		}
	}
	for _, base := range c.bases {
		if !slices.Contains(current.bases, base) && (base.time.After(horizon) || base == c.addedBase) {
			retained = append(retained, base)
		}
	}
	return retained, horizon
}

func (r *Repository) listUnreferencedParts(ctx context.Context, retained []baseBackup) (partSet, error) {
	parts, err := r.listParts(ctx)
	if err != nil {
		return nil, err
	}
	for _, base := range retained {
		manifest, err := r.readManifest(ctx, base)
		if err != nil {
			return nil, ignoreCorruption(err) // An operator may yet recover that object, so no part is known to be unused.
		}
		for _, file := range r.listFiles(manifest) {
			for _, name := range file.listPartNames() {
				delete(parts, name)
			}
		}
	}
	return parts, nil
}

func (r *Repository) deleteObjects(ctx context.Context, names []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequests)
	for _, name := range names {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			err := r.objects.DeleteObject(ctx, name)
			isBase := path.Dir(name) == baseDirectory
			r.reportAccess(catchup.Access{Operation: "DeleteBackupObject", Resource: name, IsRecurring: !isBase}, err)
			return err
		})
	}
	return group.Wait()
}
