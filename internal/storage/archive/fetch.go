package archive

import (
	"context"
	"errors"
	"slices"

	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// FetchRecent fetches some of what makes the reads of archived segments fast, newest first, and reports whether there
// may be more: whole segments while they fit in three quarters of LocalBytes, and the edges of the others while the
// cache has room.
func (a *Archiver) FetchRecent(ctx context.Context) (hasMore bool) {
	err := a.useLocalSegments(ctx, func(ctx context.Context, chains []*localSegments) (err error) {
		slices.SortFunc(chains, compareTotalBytes)
		freeBytes := a.LocalBytes*3/4 - chains[0].totalBytes - chains[1].totalBytes
		for _, local := range chains {
			restoredBytes, restoreErr := a.restoreSegments(ctx, local, freeBytes)
			freeBytes -= restoredBytes
			indexedCount, indexErr := a.fetchEdges(ctx, local)
			hasMore = hasMore || restoredBytes > 0 || indexedCount > 0
			err = errors.Join(err, restoreErr, indexErr)
		}
		return err
	})
	if err != nil {
		a.Logger.Debug("recent segments could not be fetched from the archive", "error", err)
	}
	return hasMore
}

func (a *Archiver) restoreSegments(ctx context.Context, local *localSegments, freeBytes int64) (int64, error) {
	var restoredBytes int64
	for range maxRestoredSegmentCount {
		index, end := local.findArchivedEnd()
		if end == 0 {
			break
		}
		segment, err := local.chain.GetSegment(end - 1)
		if err != nil || restoredBytes >= freeBytes {
			return restoredBytes, err
		}
		file, err := a.Archives[local.id].OpenSegment(ctx, segment)
		if err != nil {
			return restoredBytes, err
		}
		if err := file.Close(); err != nil || restoredBytes+file.GetSize() > freeBytes {
			return restoredBytes, err
		}
		if err := local.chain.RepairSegment(ctx, segment.Number); err != nil {
			return restoredBytes, err
		}
		local.numbers = slices.Insert(local.numbers, index, segment.Number)
		restoredBytes += file.GetSize()
	}
	return restoredBytes, nil
}

// findArchivedEnd returns the number after the last archived segment, and the count of requested copies before it.
func (l *localSegments) findArchivedEnd() (copyCount int, end uint64) {
	recent := *l
	for len(recent.numbers) > 0 && l.chain.IsRequestedCopy(recent.numbers[0]) {
		recent.numbers = recent.numbers[1:]
	}
	copyCount, end = len(l.numbers)-len(recent.numbers), recent.getFirstNumber()
	for copyCount > 0 && l.numbers[copyCount-1] == end-1 {
		copyCount, end = copyCount-1, end-1
	}
	return copyCount, end
}

func (a *Archiver) fetchEdges(ctx context.Context, local *localSegments) (fetchedCount int, err error) {
	archive, indexed := a.Archives[local.id], &a.indexed[local.id]
	if first := local.getFirstNumber(); indexed.end == 0 {
		indexed.start, indexed.end = first, first
	}
	for ; indexed.start > 0 && archive.Cache.hasRoom() && fetchedCount < maxIndexedSegmentCount; indexed.start-- {
		segment, err := local.chain.GetSegment(indexed.start - 1)
		if err == nil && !archive.Cache.hasEdges(archive.getKey(segment)) {
			_, err = archive.OpenSegment(ctx, segment)
			fetchedCount++
		}
		if err != nil && !errors.Is(err, errOfflineObject) && !errors.Is(err, chain.ErrDamaged) {
			return 0, err
		}
	}
	return fetchedCount, nil
}
