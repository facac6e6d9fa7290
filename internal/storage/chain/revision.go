package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// A revision passes these steps on each copy of a chain. See journal/segment-revisions.md.
//
//	CommitRevision    reads return the redacted entries, repairs store them, and marks hold the plan
//	RewriteSegment    the local file is replaced
//	CompleteRevision  the catalog has the revision, so earlier ones are refused, and marks no longer hold the plan

// CommitRevision makes a result of PlanRevision take effect, unless another plan with its revision number has. Like
// Append, it must be called at the same point on every copy of the chain. It reads no file.
func (c *Chain) CommitRevision(plan *RevisionPlan) {
	c.writeQueue()
	c.mutex.Lock()
	plans := *c.plans.Load()
	last := plans.findLastPlan(plan.Segment.Number)
	isNew := plan.Segment.Number < c.active.number &&
		(last == nil || last.Segment.Revision.Number < plan.Segment.Revision.Number)
	if isNew {
		c.plans.Store(new(append(slices.Clip(plans), plan)))
	}
	c.mutex.Unlock()
	if isNew {
		c.dropCachedEntries(plan.Segment)
		c.reportRevision()
	}
}

func (c *Chain) reportRevision() {
	if c.options.OnRevision != nil {
		c.options.OnRevision()
	}
}

// GetCommittedRevision returns the last committed revision of a result of GetSegment.
func (c *Chain) GetCommittedRevision(segment Segment) Revision {
	return c.plans.Load().getTarget(segment)
}

// dropCachedEntries must follow a change of c.plans, which keeps the reads in progress from adding to the caches.
func (c *Chain) dropCachedEntries(segment Segment) {
	c.cache.removeBlocks(segment.Start, segment.End)
	c.entries.removeEntries(segment.Start, segment.End)
}

// HasPendingRevisions reports whether a committed revision is not complete.
func (c *Chain) HasPendingRevisions() bool { return len(*c.plans.Load()) > 0 }

// HasUnflushedRevisions reports whether a flush would add to ListPendingRevisions.
func (c *Chain) HasUnflushedRevisions() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	plans := *c.plans.Load()
	return len(plans) > 0 && !slices.Contains(c.durablePlans, plans[len(plans)-1])
}

// ListPendingRevisions returns each segment whose last committed revision is flushed but not complete, with that
// revision. Before the flush, a restart would replay earlier operations against the revised file.
func (c *Chain) ListPendingRevisions() (segments []Segment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	plans := *c.plans.Load()
	for _, plan := range c.durablePlans {
		if plans.findLastPlan(plan.Segment.Number) == plan {
			segments = append(segments, plan.Segment)
		}
	}
	return segments
}

// RewriteSegment makes the local file of a sealed segment have at least the last committed revision, and returns the
// segment with the file's revision. It deletes the previous file as a whole, and reads the archive's copy if there is
// none. It writes the entries that it decodes and encodes to output, which can limit the rate.
func (c *Chain) RewriteSegment(ctx context.Context, number uint64, output io.Writer) (Segment, error) {
	segment, err := c.GetSegment(number)
	if err != nil {
		return segment, err
	}
	target := c.GetCommittedRevision(segment)
	stored, err := c.getFiles().readLocalRevision(ctx, segment)
	if target.Number > 0 && (err != nil || !stored.IsAtLeast(target)) {
		if err = c.repairSegment(ctx, number, output, func(segmentEncoding) []OpenCopyFunc { return nil }); err == nil {
			stored, err = c.getFiles().readLocalRevision(ctx, segment)
		}
	}
	if err != nil {
		return segment, c.reportDamage(number, err)
	}
	segment.Revision = stored
	return segment, nil
}

// OpenLocalRevision opens the local file of a result of RewriteSegment, unless that has been replaced since.
func (c *Chain) OpenLocalRevision(ctx context.Context, segment Segment) (SegmentFile, error) {
	file, err := c.OpenLocalSegment(segment.Number)
	if err != nil {
		return nil, err
	}
	stored, err := readFileRevision(ctx, file, segment)
	if err == nil && stored != segment.Revision {
		err = fmt.Errorf("segment %d has revision %d, expected %d", segment.Number, stored.Number, segment.Revision.Number)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// CompleteRevision records a result of ListPendingRevisions in the catalog. The caller has put the revision into the
// archive, if there is one. It first rewrites and checks the local file, with the output of RewriteSegment.
func (c *Chain) CompleteRevision(ctx context.Context, segment Segment, output io.Writer) error {
	if c.options.Archive == nil || c.HasLocalSegment(segment.Number) {
		if _, err := c.RewriteSegment(ctx, segment.Number, output); err != nil {
			return err
		}
		if err := c.CheckSegment(ctx, segment.Number, output); err != nil {
			return err
		}
	}
	return c.storeRevision(ctx, segment)
}

// AdoptRevision records a revision that the caller has verified in the archive, and deletes a local file of an earlier
// one. It is for a chain that has missed the commit, such as a restored one.
func (c *Chain) AdoptRevision(ctx context.Context, segment Segment) error {
	if c.options.Archive == nil {
		return fmt.Errorf("adopt a revision of segment %d: no archive is configured", segment.Number)
	}
	if err := c.checkDurable(segment.Number); err != nil {
		return err
	}
	return c.storeRevision(ctx, segment)
}

// HasLocalSegment reports false only if the segment's file is known to be absent.
func (c *Chain) HasLocalSegment(number uint64) bool {
	_, err := c.fs.Stat(getSegmentPath(c.fs, c.directory, number))
	return !errors.Is(err, os.ErrNotExist)
}

// storeRevision raises the catalog's revision to that of revised, and drops the plans up to it.
func (c *Chain) storeRevision(ctx context.Context, revised Segment) error {
	unlock, err := c.lockRepairs(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	segment, err := c.GetSegment(revised.Number)
	if err != nil {
		return err
	}
	if segment.Root != revised.Root {
		return fmt.Errorf("segment %d has the root %s, but its revision has %s", segment.Number, segment.Root, revised.Root)
	}
	segment.Revision = selectLaterRevision(segment.Revision, revised.Revision)
	if err := c.removeOutdatedFiles(ctx, segment); err != nil {
		return err
	}
	if err := c.replaceCatalogRecord(segment); err != nil {
		return err
	}
	c.cache.invalidateSegment(segment.Number)
	c.mutex.Lock()
	isStored := func(plan *RevisionPlan) bool {
		return plan.Segment.Number == segment.Number && plan.Segment.Revision.Number <= segment.Revision.Number
	}
	c.plans.Store(new(slices.DeleteFunc(slices.Clone(*c.plans.Load()), isStored)))
	c.durablePlans = slices.DeleteFunc(slices.Clone(c.durablePlans), isStored)
	c.mutex.Unlock()
	c.dropCachedEntries(segment)
	return nil
}

// removeOutdatedFiles removes the temporary file of an interrupted repair, and a file that the archive supersedes.
func (c *Chain) removeOutdatedFiles(ctx context.Context, segment Segment) error {
	path := getSegmentPath(c.fs, c.directory, segment.Number)
	paths := []string{path + durable.TemporarySuffix}
	if stored, err := c.getFiles().readLocalRevision(ctx, segment); err != nil || !stored.IsAtLeast(segment.Revision) {
		if c.options.Archive == nil {
			return c.reportDamage(segment.Number, cmp.Or(err, errOutdatedRevision))
		}
		paths = append(paths, path)
	}
	for _, removed := range paths {
		if err := c.fs.Remove(removed); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return durable.SyncDirectory(c.fs, c.directory)
}

func (c *Chain) getFiles() Files { return Files{FS: c.fs, Directory: c.directory} }

func (f Files) readLocalRevision(ctx context.Context, segment Segment) (Revision, error) {
	file, err := OpenFile(f.FS, getSegmentPath(f.FS, f.Directory, segment.Number))
	if err != nil {
		return Revision{}, err
	}
	defer file.Close()
	return readFileRevision(ctx, file, segment)
}

// raiseToLocalRevision returns segment with the revision of its local file, if that is readable and later.
func (f Files) raiseToLocalRevision(ctx context.Context, segment Segment) Segment {
	stored, _ := f.readLocalRevision(ctx, segment) // It is the zero value after an error.
	segment.Revision = selectLaterRevision(segment.Revision, stored)
	return segment
}

// readFileRevision returns the revision of the first intact block that the index of file locates.
func readFileRevision(ctx context.Context, file SegmentFile, segment Segment) (Revision, error) {
	boundaries, err := readFooter(ctx, file, segment)
	view := segmentView{handle: &segmentHandle{file: file}, boundaries: boundaries}
	for number := 0; number+1 < len(boundaries); number++ {
		var frame []byte
		if frame, _, err = view.readFrames(ctx, nil, boundaries[number].index, 0, 0); err == nil {
			header, err := checkFrame(frame)
			return header.revision, err
		}
	}
	return Revision{}, err
}
