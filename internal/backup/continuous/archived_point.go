package continuous

import (
	"cmp"
	"context"
	"slices"

	"github.com/nerova-freight/ledger/internal/storage/archive"
)

// logRange is a part of this node's log that the archive holds. That of a base backup is empty.
type logRange struct {
	startIndex uint64
	end        point
}

// findArchivedPoint looks up the last point of this node's log at which an object ends. It first uploads the earlier
// entries that a leader has skipped because its own log lacked them, as after a copy of the ledger.
func (u *Uploader) findArchivedPoint(ctx context.Context, trimIndex, lastIndex uint64, isUploading bool) error {
	found := u.getState().archived
	if !u.isCommitted(found) {
		found = point{}
	}
	ranges, err := u.listArchivedRanges(ctx, found, trimIndex, lastIndex, isUploading)
	isListed := err == nil
	for _, next := range ranges {
		if found.index != 0 && found.index < next.startIndex {
			if err = u.uploadRange(ctx, found, next.startIndex); isLogUnreadable(err) {
				err = nil
			} else if err != nil {
				break
			}
		}
		if next.end.index > found.index {
			found = next.end
		}
	}
	// After a failed upload, a leader goes on from the gap, so that it prunes a store that is full.
	u.updateState(func(s *uploaderState) {
		if s.isUploading = isUploading && isListed; err == nil || s.isUploading {
			s.archived = found
		}
	})
	return err
}

// listArchivedRanges returns those that end after known, which can be zero, in the order of their starts.
func (u *Uploader) listArchivedRanges(
	ctx context.Context, known point, trimIndex, lastIndex uint64, isUploading bool,
) (ranges []logRange, _ error) {
	ctx, cancel := archive.WithStallTimeout(ctx, requestTimeout)
	defer cancel()
	addRange := func(startIndex uint64, end point) {
		if end.index > known.index && u.isCommitted(end) {
			ranges = append(ranges, logRange{startIndex, end})
		}
	}
	log, err := listDirectory(ctx, u.Repository, archive.KeyRange{
		Directory: logDirectory, After: formatLogBound(max(trimIndex, known.index)), Before: formatLogBound(lastIndex + 1),
	}, parseLogName)
	if err != nil {
		return nil, err
	}
	for _, object := range log.objects {
		addRange(object.start.index, object.end)
	}
	// A base backup may start the log, or be all that follows a gap. A node that uploads needs no end for a gap.
	if len(ranges) == 0 && (known.index == 0 || !isUploading) {
		bases, err := u.Repository.listBases(ctx)
		if err != nil {
			return nil, err
		}
		for _, base := range bases.objects {
			addRange(base.point.index, base.point)
		}
	}
	slices.SortFunc(ranges, func(a, b logRange) int { return cmp.Compare(a.startIndex, b.startIndex) })
	return ranges, nil
}
