package chain

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// Files are the files of a chain, which may be closed and damaged.
type Files struct {
	FS        vfs.FS
	Directory string
	// Archive may be nil.
	Archive Archive
	// FetchRecord, unless nil, returns the catalog record of a segment from another node.
	FetchRecord func(number uint64) (Segment, error)
}

// ReadRecord returns the catalog record of a sealed segment.
func (f Files) ReadRecord(number uint64) (Segment, error) {
	catalog, err := f.FS.Open(f.FS.PathJoin(f.Directory, catalogFileName))
	if err != nil {
		return Segment{Number: number}, damage.ClassifyReadError(err)
	}
	defer catalog.Close()
	return f.attachRevision(readCatalogRecord(catalog, number))
}

// GetFileBytes returns the length of a segment's local file, or zero if there is none.
func (f Files) GetFileBytes(number uint64) int64 {
	if info, err := f.FS.Stat(getSegmentPath(f.FS, f.Directory, number)); err == nil {
		return info.Size()
	}
	return 0
}

// VisitSegments calls visit with each of the sealedCount sealed segments, the last one first. isRecovered reports that
// its catalog record is damaged. A segment whose record it cannot recover is left out, and causes an error.
func (f Files) VisitSegments(
	ctx context.Context, sealedCount uint64, visit func(segment Segment, isRecovered bool) error,
) (failures error) {
	for next := (Segment{Number: sealedCount}); next.Number > 0 && ctx.Err() == nil; {
		segment, err := f.ReadRecord(next.Number - 1)
		isDamaged := errors.Is(err, ErrDamaged)
		if isDamaged {
			segment, err = f.recoverRecord(ctx, next)
		}
		if isDamaged && err == nil {
			segment = f.recoverRevision(ctx, segment)
		}
		if err == nil {
			err = visit(segment, isDamaged)
		} else {
			segment = Segment{Number: next.Number - 1}
		}
		if next = segment; failures == nil && err != nil {
			failures = fmt.Errorf("catalog record of segment %d: %w", segment.Number, err)
		}
	}
	return errors.Join(failures, ctx.Err())
}

// recoverRecord returns the record of the segment before next. next.End is zero if next has no known record.
func (f Files) recoverRecord(ctx context.Context, next Segment) (Segment, error) {
	segment, err := f.deriveRecord(ctx, next)
	if err == nil || f.FetchRecord == nil {
		return segment, err
	}
	segment, fetchErr := f.FetchRecord(next.Number - 1)
	if fetchErr != nil {
		return segment, errors.Join(err, fetchErr)
	}
	return segment, nil
}

// recoverRevision returns segment with the latest revision that the revisions file or its local file shows. Without
// both, it asks another node.
func (f Files) recoverRevision(ctx context.Context, segment Segment) Segment {
	recorded, recordErr := f.readRevisionRecord(segment)
	stored, fileErr := f.readLocalRevision(ctx, segment)
	segment.Revision = selectLaterRevision(segment.Revision, selectLaterRevision(recorded, stored))
	if recordErr != nil && fileErr != nil && f.FetchRecord != nil {
		if fetched, err := f.FetchRecord(segment.Number); err == nil && fetched.Root == segment.Root {
			segment.Revision = selectLaterRevision(segment.Revision, fetched.Revision)
		}
	}
	return segment
}

// deriveRecord takes the end and the root from the header of next, or else from the segment's own trailer. It takes
// the start from the previous record, or else from the segment's own header.
func (f Files) deriveRecord(ctx context.Context, next Segment) (Segment, error) {
	segment := Segment{Number: next.Number - 1}
	end, endErr := f.readStartTree(ctx, next)
	if endErr == nil {
		segment.End, segment.Root = end.size, end.computeRoot()
	}
	if segment.Number > 0 {
		previous, _ := f.ReadRecord(segment.Number - 1) // Its End is zero after an error.
		segment.Start = previous.End
	}
	if segment.Start == 0 {
		start, err := f.readStartTree(ctx, segment)
		if err != nil {
			return segment, err
		}
		segment.Start = start.size
	}
	if endErr != nil {
		return f.completeFromTrailer(ctx, segment)
	}
	if segment.Start >= segment.End {
		return segment, damage.Errorf("segment %d starts at index %d, and the next one at %d",
			segment.Number, segment.Start, segment.End)
	}
	return segment, nil
}

// readStartTree returns the frontier in the header of a segment. The archive's copy needs segment.End and Root.
func (f Files) readStartTree(ctx context.Context, segment Segment) (frontier, error) {
	tree, err := readCopyHeader(GetLocalCopy(f.FS, f.Directory, segment.Number))
	if err != nil && f.Archive != nil && segment.End > 0 {
		return readCopyHeader(GetArchivedCopy(ctx, f.Archive, segment))
	}
	return tree, err
}

func readCopyHeader(open OpenCopyFunc) (frontier, error) {
	salvager := &blockSalvager{open: open}
	tree, isIntact := salvager.findOwnHeader()
	if err := salvager.close(); !isIntact {
		return tree, errors.Join(damage.Errorf("the header of a segment is damaged or missing"), err)
	}
	return tree, nil
}

// completeFromTrailer sets End and Root from the local file of segment.
func (f Files) completeFromTrailer(ctx context.Context, segment Segment) (Segment, error) {
	file, err := OpenFile(f.FS, getSegmentPath(f.FS, f.Directory, segment.Number))
	if err != nil {
		return segment, err
	}
	defer file.Close()
	trailer := make([]byte, trailerBytes)
	if err := file.ReadAt(ctx, trailer, max(0, file.GetSize()-trailerBytes)); err != nil {
		return segment, err
	}
	segment.End, segment.Root = byteOrder.Uint64(trailer), Hash(trailer[8:])
	_, err = readFooter(ctx, file, segment)
	return segment, err
}

// RebuildCatalog replaces each damaged catalog record with one that follows from the segments, or else with the
// result of fetchRecord, which may be nil.
func (c *Chain) RebuildCatalog(ctx context.Context, fetchRecord func(number uint64) (Segment, error)) error {
	c.mutex.Lock()
	sealedCount := c.active.number
	c.mutex.Unlock()
	files := Files{FS: c.fs, Directory: c.directory, Archive: c.options.Archive, FetchRecord: fetchRecord}
	return files.VisitSegments(ctx, sealedCount, func(segment Segment, isRecovered bool) error {
		if !isRecovered {
			return nil
		}
		return c.RepairCatalog(segment)
	})
}
