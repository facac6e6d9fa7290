package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/storage/chain"
)

const (
	// archiveQueryTimeout keeps a slow archive from delaying a copy. A listing gets listedSegmentTimeout for each segment.
	archiveQueryTimeout  = 3 * time.Second
	listedSegmentTimeout = time.Millisecond
)

// findSkippedSegments reports for each sealed segment whether the copy leaves it to the archive. The archive can lack
// any of them, because a damaged one is not uploaded.
func (i *Incoming) findSkippedSegments(ctx context.Context, id ChainID) (isSkipped []bool) {
	segments, options := i.inventory.Segments[id], i.options
	archive, isSkipped := options.Archives[id], make([]bool, len(segments))
	if archive == nil {
		return isSkipped
	}
	movedCount := 0
	for movedCount < len(segments) && segments[movedCount].Size == 0 {
		isSkipped[movedCount] = true
		movedCount++
	}
	candidates := listOlderSegments(segments[movedCount:], options.RecentBytes)
	listed, startTime := i.selectListedSegments(id, candidates), time.Now()
	lookupContext, cancelLookup := context.WithTimeout(ctx, archiveQueryTimeout)
	defer cancelLookup()
	if movedCount > 0 {
		// While the archive is down, the source could not supply the segments that it has moved there either.
		err := archive.FindSegment(lookupContext, segments[movedCount-1].Segment)
		isMissing := errors.Is(err, chain.ErrNotArchived)
		if isMissing && (options.IsLostAtSource == nil || !options.IsLostAtSource(id, segments[movedCount-1].Number)) {
			return make([]bool, len(segments))
		}
		if i.unlisted[id] = segments[:movedCount]; err != nil && !isMissing {
			i.isArchiveDown.Store(true)
		}
	}
	if len(candidates) == 0 {
		return isSkipped
	}
	missing, err := listMissingSegments(ctx, archive, listed, startTime)
	if err != nil {
		i.skipMovedSegments(id, segments[movedCount:], isSkipped)
		return isSkipped
	}
	for _, segment := range candidates {
		isSkipped[segment.Number] = true
	}
	for _, segment := range missing {
		isSkipped[segment.Number] = false
	}
	return isSkipped
}

// selectListedSegments returns those of segments that a node's copy looks up in the archive: the recent ones, and any
// of which a node has a file. It could not obtain another one anyway. The continuous backup's check covers those.
func (i *Incoming) selectListedSegments(id ChainID, segments []chain.Segment) (selected []chain.Segment) {
	sealed := i.inventory.Segments[id]
	for _, segment := range segments {
		isRecent := segment.Number+chain.RecentSegmentCount >= uint64(len(sealed))
		if isRecent || sealed[segment.Number].Size > 0 || i.isStoredElsewhere(id, segment) {
			selected = append(selected, segment)
		}
	}
	return selected
}

func listMissingSegments(
	ctx context.Context, archive chain.Archive, segments []chain.Segment, startTime time.Time,
) ([]chain.Segment, error) {
	ctx, cancel := context.WithDeadline(ctx,
		startTime.Add(archiveQueryTimeout+time.Duration(len(segments))*listedSegmentTimeout))
	defer cancel()
	return archive.ListMissingSegments(ctx, segments)
}

// ListUnarchivedSegments returns skipped segments that neither the source nor the archive has. Another node may have
// them. In an outage it returns those that another node has, since the source may have lost them.
func (i *Incoming) ListUnarchivedSegments(ctx context.Context, id ChainID) (unarchived []SegmentSize) {
	if len(i.unlisted[id]) == 0 {
		return nil
	}
	segments := i.selectListedSegments(id, omitSizes(i.unlisted[id]))
	var missing []chain.Segment
	err := chain.ErrArchiveUnavailable
	if !i.isArchiveDown.Load() {
		missing, err = listMissingSegments(ctx, i.options.Archives[id], segments, time.Now())
	}
	if err != nil {
		missing = slices.DeleteFunc(segments, func(segment chain.Segment) bool { return !i.isStoredElsewhere(id, segment) })
	}
	for _, segment := range missing {
		unarchived = append(unarchived, i.unlisted[id][segment.Number])
	}
	return unarchived
}

func (i *Incoming) isStoredElsewhere(id ChainID, segment chain.Segment) bool {
	return i.options.IsStoredElsewhere != nil && i.options.IsStoredElsewhere(id, segment)
}

// skipMovedSegments sets isSkipped, in an outage, for those of segments of which no node has a file. The source moves
// the oldest first, so it may have lost one that follows an intact file. That one is skipped only if all nodes respond.
func (i *Incoming) skipMovedSegments(id ChainID, segments []SegmentSize, isSkipped []bool) {
	if i.options.IsStoredElsewhere == nil {
		return
	}
	hasNoFile := func(segment SegmentSize) bool { return segment.Size == 0 }
	for index, segment := range segments {
		if hasNoFile(segment) {
			isSkipped[segment.Number] = !i.isStoredElsewhere(id, segment.Segment)
		} else if !slices.ContainsFunc(segments[index:], hasNoFile) ||
			!i.options.HaveAllNodesResponded() && !i.options.IsDamagedAtSource(id, segment.Segment) {
			return
		}
	}
}

// listOlderSegments omits the newest files of segments, up to recentBytes. A value of 0 omits all files.
func listOlderSegments(segments []SegmentSize, recentBytes int64) (older []chain.Segment) {
	var keptBytes int64
	for _, segment := range slices.Backward(segments) {
		if segment.Size > 0 && (recentBytes == 0 || keptBytes < recentBytes) {
			keptBytes += segment.Size
		} else {
			older = append(older, segment.Segment)
		}
	}
	slices.Reverse(older)
	return older
}

// ListRequiredSegments returns the sealed segments that the copy must hold locally.
func (i *Incoming) ListRequiredSegments(id ChainID) []SegmentSize { return i.required[id] }

// ListUnconfirmedSegments returns the segments that the copy leaves to the archive, apart from those that a listing
// confirms and of which the copy replaces no local file.
func (i *Incoming) ListUnconfirmedSegments(ctx context.Context, id ChainID) (unconfirmed []SegmentSize) {
	if len(i.skipped[id]) == 0 || i.isArchiveDown.Load() {
		return i.skipped[id]
	}
	missing, err := listMissingSegments(ctx, i.options.Archives[id], omitSizes(i.skipped[id]), time.Now())
	if err != nil {
		return i.skipped[id]
	}
	localNames := i.layout.listLocalNames()
	for _, segment := range i.skipped[id] {
		isMissing := len(missing) > 0 && missing[0] == segment.Segment
		if isMissing {
			missing = missing[1:]
		}
		if isMissing || i.hasLocalFile(localNames, id, segment.Number) {
			unconfirmed = append(unconfirmed, segment)
		}
	}
	return unconfirmed
}

func (i *Incoming) hasLocalFile(localNames []string, id ChainID, number uint64) bool {
	return slices.ContainsFunc(localNames, func(name string) bool {
		return chain.Files{FS: i.layout.fs, Directory: i.layout.getChainPath(name, id)}.GetFileBytes(number) > 0
	})
}

// CanSkipSegment looks up a skipped segment, and reads it if the copy would replace a local file of it. If the
// archive has lost it, the result is false, and the caller must store it. In an outage, it keeps the local file, or
// else is false if another node has one. If the current storage has only a part of the segment, the caller must then
// store all of it, or fail with outageErr.
func (i *Incoming) CanSkipSegment(
	ctx context.Context, id ChainID, segment chain.Segment,
) (canSkip bool, outageErr error) {
	isLocal := i.hasLocalFile(i.layout.listLocalNames(), id, segment.Number)
	err := chain.ErrArchiveUnavailable
	if !i.isArchiveDown.Load() {
		err = i.checkArchivedCopy(ctx, id, segment, isLocal)
	}
	if errors.Is(err, ErrDamaged) {
		i.chains[id].KeepArchivedSegment(segment.Number)
		return false, nil
	}
	if err == nil {
		return true, nil
	}
	if i.isArchiveDown.Store(true); isLocal && i.ReuseSegment(ctx, id, segment, true) {
		i.chains[id].KeepArchivedSegment(segment.Number)
		return true, nil
	}
	if mark := i.localMarks[currentName][id]; mark != nil {
		index, isStored := i.chains[id].FindStoredEntry(ctx, segment, i.layout.getChainPath(currentName, id), mark)
		if isStored {
			outageErr = fmt.Errorf("%s may hold the last copy of %s entry %d, which no node supplies; keep it, and use "+
				"another directory until the archive is reachable: %w", i.layout.directory, id, index, err)
		}
	}
	if outageErr == nil && !i.isStoredElsewhere(id, segment) {
		return true, nil
	}
	i.chains[id].KeepArchivedSegment(segment.Number)
	return false, outageErr
}

// MayBeArchived reports whether an outage of the archive hides whether it has segment.
func (i *Incoming) MayBeArchived(ctx context.Context, id ChainID, segment chain.Segment) bool {
	if i.options.Archives[id] == nil {
		return false
	}
	if i.isArchiveDown.Load() {
		return true
	}
	err := i.checkArchivedCopy(ctx, id, segment, false)
	return err != nil && !errors.Is(err, ErrDamaged)
}

func (i *Incoming) checkArchivedCopy(ctx context.Context, id ChainID, segment chain.Segment, shouldRead bool) error {
	lookupContext, cancel := context.WithTimeout(ctx, archiveQueryTimeout)
	defer cancel()
	if err := i.options.Archives[id].FindSegment(lookupContext, segment); err != nil || !shouldRead {
		return err
	}
	file, err := i.options.Archives[id].OpenSegment(ctx, segment)
	if err != nil {
		return err
	}
	err = chain.VerifySegment(chain.NewSegmentReader(ctx, file), segment, i.options.GetSalt(id))
	return errors.Join(err, file.Close())
}
