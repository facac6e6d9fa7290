package chain

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

const segmentSuffix = ".segment"

func getSegmentPath(fs vfs.FS, directory string, number uint64) string {
	return fs.PathJoin(directory, fmt.Sprintf("%010d%s", number, segmentSuffix))
}

func parseSegmentName(name string) (number uint64, isSegment bool) {
	digits, hasSuffix := strings.CutSuffix(name, segmentSuffix)
	number, err := strconv.ParseUint(digits, 10, 64)
	return number, hasSuffix && err == nil
}

// Open opens the chain in directory and discards whatever was written after
// mark. A nil mark starts an empty chain. Damaged and missing files go to OnDamage, and do not
// prevent appends.
func Open(fs vfs.FS, directory string, mark *Mark, options Options) (*Chain, error) {
	c := &Chain{fs: fs, directory: directory, options: options, hasher: treeHasher{salt: options.Salt}}
	c.repairSlot = make(chan struct{}, 1)
	c.plans.Store(new(planList))
	c.entries.setLimit(options.EntryCacheBytes)
	var err error
	if mark == nil {
		err = c.create()
	} else {
		err = c.recover(mark)
	}
	if err != nil {
		if c.catalog != nil {
			err = errors.Join(err, c.catalog.Close())
		}
		return nil, fmt.Errorf("open chain %s: %w", directory, err)
	}
	if _, err := fs.Stat(fs.PathJoin(directory, revisionsFileName)); err == nil || c.HasPendingRevisions() {
		c.reportRevision()
	}
	return c, nil
}

func (c *Chain) create() (err error) {
	c.options.BlockBytes = cmp.Or(c.options.BlockBytes, DefaultBlockBytes)
	c.options.SegmentBytes = cmp.Or(c.options.SegmentBytes,
		min(DefaultSegmentBytes, int64(c.options.BlockBytes)*maxSegmentBlocks))
	if err := checkSizes(c.options.BlockBytes, c.options.SegmentBytes); err != nil {
		return err
	}
	if err := durable.CreateDirectory(c.fs, c.directory); err != nil {
		return err
	}
	if c.options.KeepsTruncatedBlocks {
		c.saveTruncatedBlocks(new(Mark), 0)
	}
	if err := c.removeSegmentsFrom(0); err != nil {
		return err
	}
	if c.catalog, err = durable.CreateFile(c.fs, c.fs.PathJoin(c.directory, catalogFileName)); err != nil {
		return err
	}
	c.hasNewFiles = true
	c.active, err = c.createSegment(0, &c.tree)
	return err
}

func (c *Chain) recover(mark *Mark) (err error) {
	if err := mark.CheckSalt(c.options.Salt); err != nil {
		return err
	}
	c.options.BlockBytes, c.options.SegmentBytes = mark.blockBytes, mark.segmentBytes
	c.tree, c.activeWeight, c.durableCount = mark.tree, mark.activeWeight, mark.sealedCount
	c.tail = mark.tail.clone()
	c.gaps.Store(new(mark.gaps))
	c.plans.Store(new(mark.plans))
	c.durablePlans = mark.plans
	c.flushedSize, c.durableSize = mark.tail.start, mark.GetSize()

	if err := durable.CreateDirectory(c.fs, c.directory); err != nil { // It may have been lost with all its files.
		return err
	}
	c.catalog, err = c.fs.OpenReadWrite(c.fs.PathJoin(c.directory, catalogFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return damage.ClassifyReadError(err)
	}
	c.hasNewFiles = true // The catalog or the active segment may have been missing.
	if err := c.recoverActiveSegment(mark); err != nil {
		return err
	}
	if err := c.removeSegmentsFrom(mark.sealedCount + 1); err != nil {
		c.active.handle.release()
		return err
	}
	_, _ = c.GetSegment(mark.sealedCount - 1) // It reports a truncated catalog to OnDamage.
	return nil
}

// recoverActiveSegment checks the active segment up to mark, rebuilds its block
// index and removes the bytes after it.
func (c *Chain) recoverActiveSegment(mark *Mark) error {
	path := getSegmentPath(c.fs, c.directory, mark.sealedCount)
	file, err := c.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return damage.ClassifyReadError(err)
	}
	// A repair can have changed the file's length since the mark.
	scanner, err := scanSegment(io.NewSectionReader(file, 0, math.MaxInt64), mark.activeStart, mark.tail.start, nil)
	if err != nil && len(mark.gaps) > 0 && mark.activeStart == mark.GetSize() {
		// A later skip has replaced the file, which had only its header.
		if err = file.Close(); err == nil {
			c.active, err = c.createSegment(mark.sealedCount, &mark.tree)
		}
		return err
	}
	c.active = segmentView{number: mark.sealedCount, boundaries: scanner.boundaries}
	if err != nil {
		if err := c.reportDamage(mark.sealedCount, err); !errors.Is(err, ErrDamaged) {
			return errors.Join(err, file.Close())
		}
		if err := c.active.markRestDamaged(file, mark, c.options.Salt); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	if c.options.KeepsTruncatedBlocks {
		c.saveTruncatedBlocks(mark, c.active.getLast().offset)
	}
	if file, err = c.truncateFile(file, path, c.active.getLast().offset); err != nil {
		return err
	}
	c.active.handle, c.writeBehind = newSegmentHandle(localFile{File: file}),
		durable.NewWriteBehind(file, c.active.getLast().offset)
	return nil
}

// markRestDamaged adds a block for the damaged entries, and the intact blocks from there up to the tail of mark.
// Without those, it keeps the rest of file for a repair.
func (v *segmentView) markRestDamaged(file vfs.File, mark *Mark, salt SaltFunc) error {
	info, err := file.Stat()
	last, end := v.getLast(), mark.tail.start
	if err != nil || last.index >= end {
		return err
	}
	later := findFinalBlocks(localFile{File: file, size: info.Size()}, last, mark, salt)
	if len(later) > 0 && later[0].index == last.index { // The damage is in the header, or between two blocks.
		later = later[1:]
	}
	if len(later) == 0 {
		later = []boundary{{index: end, offset: max(last.offset, info.Size())}}
	}
	v.damagedStart, v.damagedEnd = last.index, later[0].index
	v.boundaries = append(v.boundaries, later...)
	return nil
}

// findFinalBlocks returns the boundaries of the last adjacent, intact blocks after from that reach the tail of mark. A
// block that is not part of such a run could be stale data of another file.
func findFinalBlocks(file localFile, from boundary, mark *Mark, salt SaltFunc) (final []boundary) {
	open := func() (io.ReadCloser, error) { return io.NopCloser(file.newSalvagingReader()), nil }
	scan := &blockScan{
		salvager: newTruncationSalvager(open, mark.activeStart), salt: salt,
		knownBoundaries: map[boundary]bool{{index: mark.tail.start, offset: mark.activeBytes}: true},
	}
	var run []boundary
	for _, found := range scan.listBlocks() {
		if !found.isGenuine || found.start < from.index || found.end > mark.tail.start {
			continue
		}
		if start := (boundary{index: found.start, offset: found.offset}); len(run) == 0 || run[len(run)-1] != start {
			run = []boundary{start}
		}
		run = append(run, boundary{index: found.end, offset: found.endOffset})
		if found.end == mark.tail.start && run[0].offset >= from.offset {
			final = run
		}
	}
	return final
}

// truncateFile returns a handle of the file cut to length, or closes file and
// returns an error. vfs.File has no Truncate, so where the implementation lacks
// it too, a copy replaces the file.
func (c *Chain) truncateFile(file vfs.File, path string, length int64) (vfs.File, error) {
	info, err := file.Stat()
	if err == nil && info.Size() > length {
		truncater, canTruncate := file.(interface{ Truncate(size int64) error })
		if !canTruncate {
			err := durable.WriteFile(c.fs, path, func(writer io.Writer) error {
				_, err := io.Copy(writer, io.NewSectionReader(file, 0, length))
				return err
			})
			if err := errors.Join(err, file.Close()); err != nil {
				return nil, err
			}
			return c.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		}
		err = truncater.Truncate(length)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// removeSegmentsFrom removes consecutive segment files. One that a crash leaves
// behind a gap is never read, and is replaced when the chain reaches it.
func (c *Chain) removeSegmentsFrom(number uint64) error {
	for ; ; number++ {
		path := getSegmentPath(c.fs, c.directory, number)
		if _, err := c.fs.Stat(path); errors.Is(err, os.ErrNotExist) {
			return nil
		}
		if err := c.fs.Remove(path); err != nil {
			return err
		}
	}
}
