package continuous

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// A sealed segment with a lost block stays out of its chain's archive, where it would count as intact. The leader
// stores its file in the directory of getDamagedCopyDirectory instead, under a keyed digest, so that no copy replaces
// a better one. Like the segments, these objects never expire.

func getDamagedCopyDirectory(id storage.ChainID, segment chain.Segment) string {
	return fmt.Sprintf("%s/%s-%010d-%x", damagedDirectory, id, segment.Number, segment.Root[:16])
}

// segmentFileReader is the io.ReaderAt of a segment's file.
type segmentFileReader struct {
	ctx  context.Context
	file chain.SegmentFile
}

func (r segmentFileReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := r.file.ReadAt(r.ctx, buffer, offset); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

// uploadSegment archives a local segment of source, or else stores its damaged copy.
func (r *Repository) uploadSegment(
	ctx context.Context, id storage.ChainID, source *chain.Chain, segment chain.Segment, shouldVerify bool,
) (isArchived bool, _ error) {
	err := r.segments[id].CopySegment(ctx, source, segment)
	if errors.Is(err, archive.ErrSourceDamaged) {
		return false, r.uploadDamagedCopy(ctx, id, source, segment, shouldVerify)
	}
	return err == nil, err
}

// uploadDamagedCopy stores what is readable of a local segment of source, unless the archive has those bytes. With
// shouldVerify, it reads them to know that.
func (r *Repository) uploadDamagedCopy(
	ctx context.Context, id storage.ChainID, source *chain.Chain, segment chain.Segment, shouldVerify bool,
) error {
	file, err := source.OpenLocalSegment(segment.Number)
	if err != nil {
		return ignoreCorruption(damage.ClassifyReadError(err))
	}
	data := make([]byte, file.GetSize())
	_, err = damage.SalvagingReader{File: segmentFileReader{ctx, file}}.ReadAt(data, 0)
	if err := errors.Join(err, file.Close()); err != nil || chain.MayBeOutdated(data, segment) {
		return err
	}
	name := path.Join(getDamagedCopyDirectory(id, segment), r.getFileID(sha256.Sum256(data)))
	if err = r.objects.FindObject(ctx, name); err == nil && shouldVerify {
		_, err = r.objects.ReadObject(ctx, name)
	}
	if !errors.Is(err, chain.ErrDamaged) {
		return err
	}
	return r.writeObject(ctx, name, data)
}

// SalvageSegments gives the closed ledger in destination the stored blocks of its sealed segments with lostNumbers.
func (r *Repository) SalvageSegments(
	ctx context.Context, destination Destination, lostNumbers [len(storage.ChainIDs)][]uint64,
) error {
	job := restoreJob{Repository: r, Destination: destination}
	opened, err := job.openStorage()
	if err != nil {
		return err
	}
	var lost segmentLists
	for _, id := range storage.ChainIDs {
		for _, number := range lostNumbers[id] {
			if segment, err := opened.GetChain(id).GetSegment(number); err == nil { // No copy has a name without it.
				lost[id] = append(lost[id], segment)
			}
		}
	}
	if err := opened.Close(); err != nil {
		return err
	}
	return job.salvageLostSegments(ctx, lost)
}

// salvageLostSegments gives the restored ledger the intact blocks of lostSegments, as damaged local files.
func (j *restoreJob) salvageLostSegments(ctx context.Context, lostSegments segmentLists) error {
	for _, id := range storage.ChainIDs {
		for _, segment := range lostSegments[id] {
			copies, err := j.readDamagedCopies(ctx, id, segment)
			if err == nil && len(copies) > 0 {
				err = j.salvageSegment(ctx, id, segment, copies)
			}
			if err != nil {
				return fmt.Errorf("salvage segment %d of the %s chain: %w", segment.Number, id, err)
			}
		}
	}
	return nil
}

func (j *restoreJob) readDamagedCopies(
	ctx context.Context, id storage.ChainID, segment chain.Segment,
) (copies []chain.OpenCopyFunc, _ error) {
	directory := getDamagedCopyDirectory(id, segment)
	objects, err := j.objects.ListObjects(ctx, archive.KeyRange{Directory: directory})
	for _, object := range objects {
		switch data, err := j.objects.ReadObject(ctx, path.Join(directory, object.Name)); {
		case err == nil:
			copies = append(copies, chain.GetBytesCopy(data))
		case ignoreCorruption(err) == nil:
			j.Logger.Warn("a copy of the intact blocks of a lost segment is corrupt", "error", err)
		default:
			return nil, err
		}
	}
	return copies, err
}

func (j *restoreJob) salvageSegment(
	ctx context.Context, id storage.ChainID, segment chain.Segment, copies []chain.OpenCopyFunc,
) error {
	opened, err := j.openStorage()
	if err != nil {
		return err
	}
	target, hasBlocks := opened.GetChain(id), true
	if err = target.RepairSegment(ctx, segment.Number, copies...); errors.Is(err, chain.ErrDamaged) {
		hasBlocks, err = target.RepairPartly(ctx, segment.Number, copies...)
	}
	if hasBlocks && err == nil {
		j.Logger.Warn("restored the intact blocks of a lost segment", "chain", id.String(), "segment", segment.Number)
	}
	return errors.Join(ignoreCorruption(err), opened.Close())
}
