package chain

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// Copy assembles another node's chain in a directory that Open can then open at
// the mark. A segment file appears there only after it has been verified, so a
// later Copy into the same directory resumes. Calls for different segments may
// run concurrently.
type Copy struct {
	fs        vfs.FS
	directory string
	mark      *Mark
	segments  []Segment
	salt      SaltFunc
	// exemptNumbers has the segments whose file Finish neither checks nor deletes.
	exemptNumbers sync.Map
}

// BeginCopy writes the catalog of segments, the sealed segments up to mark.
func BeginCopy(fs vfs.FS, directory string, mark *Mark, segments []Segment, salt SaltFunc) (*Copy, error) {
	if err := mark.CheckSalt(salt); err != nil {
		return nil, err
	}
	end := mark.gaps.extendSegment(Segment{}).End
	for number, segment := range segments {
		if segment.Number != uint64(number) || segment.Start != end || segment.End <= end {
			return nil, fmt.Errorf("%w: segment %d does not follow index %d", ErrDamaged, number, end)
		}
		end = mark.gaps.extendSegment(segment).End
	}
	if uint64(len(segments)) != mark.sealedCount || end != mark.activeStart {
		return nil, fmt.Errorf("%w: %d segments end at index %d, expected %d that end at %d",
			ErrDamaged, len(segments), end, mark.sealedCount, mark.activeStart)
	}
	if err := durable.CreateDirectory(fs, directory); err != nil {
		return nil, err
	}
	if err := (Files{FS: fs, Directory: directory}).writeRevisionRecords(segments...); err != nil {
		return nil, err
	}
	err := durable.WriteFile(fs, fs.PathJoin(directory, catalogFileName), func(writer io.Writer) error {
		for _, segment := range segments {
			if _, err := writer.Write(encodeCatalogRecord(segment)); err != nil {
				return err
			}
		}
		return nil
	})
	return &Copy{fs: fs, directory: directory, mark: mark, segments: segments, salt: salt}, err
}

// HasSegment reports whether the copy holds the sealed segment already. mustCheck is that of LinkSegment.
func (c *Copy) HasSegment(ctx context.Context, segment Segment, mustCheck bool) bool {
	return c.checkFile(ctx, c.directory, segment, mustCheck) == nil
}

// LinkSegment hard-links a sealed segment from the chain in directory, and reports whether that chain held it.
// flushed is a stored mark of that chain, or nil. With mustCheck all checksums are checked first; otherwise only those
// of the header and the index are.
func (c *Copy) LinkSegment(ctx context.Context, segment Segment, directory string, flushed *Mark, mustCheck bool) bool {
	if c.checkFile(ctx, directory, segment, mustCheck) != nil {
		return false
	}
	source, target := getSegmentPath(c.fs, directory, segment.Number), getSegmentPath(c.fs, c.directory, segment.Number)
	if err := c.fs.Remove(target); err != nil && !errors.Is(err, os.ErrNotExist) {
		return false
	}
	isDurable := flushed != nil && segment.Number < flushed.sealedCount
	return (isDurable || durable.RewriteFile(c.fs, source) == nil) && c.fs.Link(source, target) == nil
}

func (c *Copy) checkFile(ctx context.Context, directory string, segment Segment, mustCheck bool) error {
	file, err := OpenFile(c.fs, getSegmentPath(c.fs, directory, segment.Number))
	if err != nil {
		return err
	}
	if _, err = readFooter(ctx, file, segment); err == nil {
		_, err = readHeader(ctx, file, segment.Start)
	}
	if err == nil && segment.Revision.Number > 0 {
		var stored Revision
		if stored, err = readFileRevision(ctx, file, segment); err == nil && !stored.IsAtLeast(segment.Revision) {
			err = errOutdatedRevision
		}
	}
	if err == nil && mustCheck {
		err = checkSealedSegment(NewSegmentReader(ctx, file), segment, nil)
	}
	return errors.Join(err, file.Close())
}

// GetCommittedSegment returns segment with the last revision that the mark has committed.
func (c *Copy) GetCommittedSegment(segment Segment) Segment {
	segment.Revision = c.mark.plans.getTarget(segment)
	return segment
}

// WriteSegment verifies and stores the last committed revision of a sealed segment.
func (c *Copy) WriteSegment(segment Segment, copies []OpenCopyFunc) error {
	return newSealedBuilder(c.fs, c.directory, segment, c.mark.plans, c.salt).replaceFile(copies)
}

// WriteDamagedSegment stores a copy of a sealed segment that WriteSegment could not complete, and reports whether it
// has. The header and the index must be intact. A copy without any damage is refused, since WriteSegment can verify it.
func (c *Copy) WriteDamagedSegment(ctx context.Context, segment Segment, open OpenCopyFunc) bool {
	if c.writeUnverifiedFile(segment, open) == nil && c.HasSegment(ctx, segment, false) &&
		errors.Is(c.checkFile(ctx, c.directory, segment, true), ErrDamaged) {
		return true
	}
	_ = c.fs.Remove(getSegmentPath(c.fs, c.directory, segment.Number)) // It may be absent.
	return false
}

// requireRevision returns a copy that fails to open if MayBeOutdated is true for open.
func requireRevision(open OpenCopyFunc, segment Segment) OpenCopyFunc {
	if segment.Revision.Number == 0 {
		return open
	}
	return func() (io.ReadCloser, error) {
		source, err := open()
		if err != nil {
			return nil, err
		}
		defer source.Close()
		data, err := io.ReadAll(source)
		if err != nil {
			return nil, err
		}
		if MayBeOutdated(data, segment) {
			return nil, errOutdatedRevision
		}
		return GetBytesCopy(data)()
	}
}

// MayBeOutdated reports whether a possibly damaged copy of a revised segment has an intact block of an earlier
// revision, or no intact block.
func MayBeOutdated(data []byte, segment Segment) bool {
	hasBlock := func(isCurrent bool) bool {
		accepts := func(revision Revision) bool { return revision.IsAtLeast(segment.Revision) == isCurrent }
		return (&blockSalvager{open: GetBytesCopy(data), end: MaxSize, acceptsRevision: accepts}).peekFrame() != nil
	}
	return segment.Revision.Number > 0 && (!hasBlock(true) || hasBlock(false))
}

func (c *Copy) writeUnverifiedFile(segment Segment, open OpenCopyFunc) error {
	source, err := requireRevision(open, segment)()
	if err != nil {
		return err
	}
	defer source.Close()
	return durable.WriteFile(c.fs, getSegmentPath(c.fs, c.directory, segment.Number), func(output io.Writer) error {
		_, err := io.Copy(output, source)
		return err
	})
}

// KeepArchivedSegment makes Finish keep the file of a segment before its firstLocal.
func (c *Copy) KeepArchivedSegment(number uint64) { c.exemptNumbers.Store(number, true) }

func (c *Copy) isExempt(number uint64) bool {
	_, isExempt := c.exemptNumbers.Load(number)
	return isExempt
}

// WriteActiveSegment verifies and stores the active segment up to the mark.
func (c *Copy) WriteActiveSegment(copies []OpenCopyFunc) error {
	builder := segmentBuilder{
		fs: c.fs, path: getSegmentPath(c.fs, c.directory, c.mark.sealedCount), salt: c.salt,
		start: c.mark.activeStart, end: c.mark.tail.start, laterBlocks: []block{c.mark.tail}, root: c.mark.GetRoot(),
	}
	return builder.replaceFile(copies)
}

// FetchEntriesFunc calls visit for the entries from start on of the chain with the given size and root.
type FetchEntriesFunc = func(ctx context.Context, start, size uint64, root Hash, visit func(uint64, []byte) error) error

// FetchProofFunc is EntrySource.FetchProof.
type FetchProofFunc = func(ctx context.Context, start, size uint64, root Hash) ([]Hash, error)

// GetFetchedCopy returns a copy of a sealed or the active segment that is encoded from the entries of fetch. It takes
// the segment's header from headerCopy, or else from fetchProof, which may be nil.
func (c *Copy) GetFetchedCopy(
	ctx context.Context, number uint64, headerCopy OpenCopyFunc, fetch FetchEntriesFunc, fetchProof FetchProofFunc,
) OpenCopyFunc {
	encoding := segmentEncoding{
		segment:   Segment{Number: number, Start: c.mark.activeStart, End: c.mark.GetSize(), Root: c.mark.GetRoot()},
		blocksEnd: c.mark.tail.start, endTree: &c.mark.tree, blockBytes: c.mark.blockBytes, salt: c.salt,
	}
	if number < c.mark.sealedCount {
		encoding.segment, encoding.blocksEnd = c.segments[number], c.segments[number].End
	}
	return encoding.getFetchedCopy(ctx, headerCopy, fetch, fetchProof)
}

// Finish checks that each segment from number firstLocal on is present and
// starts from its predecessor's root, so that the mark's root commits to all of
// them. Earlier segments are in the archive. It skips those of WriteRemainder.
func (c *Copy) Finish(ctx context.Context, firstLocal uint64) error {
	for number := firstLocal; number <= c.mark.sealedCount; number++ {
		if c.isExempt(number) {
			continue
		}
		previous := Segment{Root: new(frontier).computeRoot()}
		if number > 0 {
			previous = c.segments[number-1]
		}
		if err := c.checkStart(ctx, number, c.mark.gaps.extendSegment(previous)); err != nil {
			return fmt.Errorf("segment %d: %w", number, err)
		}
	}
	names, err := c.fs.List(c.directory)
	for _, name := range names {
		// An earlier Copy may have left a partial file, which would hide the archive's.
		number, isSegment := parseSegmentName(name)
		isCatalog := name == catalogFileName || name == revisionsFileName
		if !isCatalog && (!isSegment || number < firstLocal && !c.isExempt(number)) {
			err = errors.Join(err, c.fs.Remove(c.fs.PathJoin(c.directory, name)))
		}
	}
	return errors.Join(err, durable.SyncDirectory(c.fs, c.directory))
}

func (c *Copy) checkStart(ctx context.Context, number uint64, previous Segment) error {
	path := getSegmentPath(c.fs, c.directory, number)
	file, err := OpenFile(c.fs, path)
	if err != nil {
		return err
	}
	tree, err := readHeader(ctx, file, previous.End)
	if err = errors.Join(err, file.Close()); err == nil && tree.computeRoot() != previous.Root {
		err = fmt.Errorf("%w: the header does not match the previous segment's root", ErrDamaged)
	}
	if err != nil {
		return errors.Join(err, c.fs.Remove(path)) // The next Copy fetches it again.
	}
	return nil
}
