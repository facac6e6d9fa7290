package chain

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"syscall"
)

// CheckedFile is the file of a sealed or the active segment. It stays valid after the chain is closed.
type CheckedFile struct {
	SegmentFile
	chain *Chain
	// segment has no root unless isSealed is set.
	segment  Segment
	isSealed bool
}

// OpenCheckedFile opens a segment on the local disk, or else in the archive, with all its full blocks.
func (c *Chain) OpenCheckedFile(ctx context.Context, number uint64) (*CheckedFile, error) {
	c.mutex.Lock()
	mayBeQueued := number >= c.active.number
	c.mutex.Unlock()
	if mayBeQueued {
		c.writeQueue()
	}
	if file, err := c.openActiveFile(number); file != nil || err != nil {
		return file, err
	}
	segment, err := c.GetSegment(number)
	if err != nil {
		return nil, err
	}
	file, err := c.OpenSegment(ctx, segment)
	if err != nil {
		return nil, err
	}
	return &CheckedFile{SegmentFile: file, chain: c, segment: segment, isSealed: true}, nil
}

// openActiveFile returns nil if the segment is not the active one.
func (c *Chain) openActiveFile(number uint64) (*CheckedFile, error) {
	c.mutex.Lock()
	active := c.active
	c.mutex.Unlock()
	if number != active.number {
		return nil, nil
	}
	// The file is opened by its name, to find out whether it has been deleted.
	file, err := c.OpenLocalSegment(number)
	if err != nil {
		return nil, c.reportDamage(number, err)
	}
	segment := Segment{Number: number, Start: active.getStart(), End: active.getLast().index}
	return &CheckedFile{SegmentFile: file, chain: c, segment: segment}, nil
}

// CopyTo writes the whole file to output, with zeros for unreadable sectors. It checks the checksums meanwhile, which
// costs far less than VerifySegment, and passes damageErr to OnDamage too.
func (f *CheckedFile) CopyTo(ctx context.Context, output io.Writer) (damageErr, err error) {
	var source io.Reader
	if local, isLocal := f.SegmentFile.(localFile); isLocal {
		source = local.newSalvagingReader()
	} else {
		source = NewSegmentReader(ctx, f.SegmentFile)
	}
	if f.isSealed {
		err = checkSealedSegment(io.TeeReader(source, output), f.segment, nil)
	} else {
		_, err = scanSegment(io.TeeReader(source, output), f.segment.Start, f.segment.End, nil)
	}
	if errors.Is(err, ErrDamaged) {
		damageErr = f.chain.reportDamage(f.segment.Number, err)
	} else if err != nil {
		return nil, err
	}
	_, err = io.Copy(output, source)
	return damageErr, err
}

// CheckSegment checks the checksums of a segment, and reports damage to OnDamage. It writes the file to output,
// which can limit the rate.
func (c *Chain) CheckSegment(ctx context.Context, number uint64, output io.Writer) error {
	file, err := c.OpenCheckedFile(ctx, number)
	if err != nil {
		return err
	}
	damageErr, err := file.CopyTo(ctx, output)
	return errors.Join(damageErr, err, file.Close())
}

// CheckSegmentExists reports damage to OnDamage if a sealed segment is neither on the local disk nor in the archive.
// It does not read the segment.
func (c *Chain) CheckSegmentExists(ctx context.Context, number uint64) error {
	segment, err := c.GetSegment(number)
	if err != nil {
		return err
	}
	_, err = c.fs.Stat(getSegmentPath(c.fs, c.directory, number))
	if errors.Is(err, os.ErrNotExist) && c.options.Archive != nil {
		err = c.options.Archive.FindSegment(ctx, segment)
	}
	if err != nil {
		return c.reportDamage(number, err)
	}
	return nil
}

// CheckStoredSegment is CheckSegment before another copy of the segment is deleted. It trusts no cache of the archive.
func (c *Chain) CheckStoredSegment(ctx context.Context, number uint64, output io.Writer) error {
	_, err := c.fs.Stat(getSegmentPath(c.fs, c.directory, number))
	if err == nil || c.options.Archive == nil || number >= c.GetDurableSegmentCount() {
		return c.CheckSegment(ctx, number, output)
	}
	segment, err := c.GetSegment(number)
	if err != nil {
		return err
	}
	if err := c.options.Archive.VerifyCopy(ctx, c, segment); err != nil {
		return c.reportDamage(number, err)
	}
	return nil
}

// RemoveRedundantSegments deletes each segment of the closed chain in directory that c has intact, or has not reached.
// It reports the damage of the others to OnDamage. It writes the files that it checks to output.
func (c *Chain) RemoveRedundantSegments(ctx context.Context, directory string, output io.Writer) (failures error) {
	names, err := c.fs.List(directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		number, isSegment := parseSegmentName(name)
		if !isSegment {
			continue
		}
		path := c.fs.PathJoin(directory, name)
		var err error
		if !c.isLinkToSegment(path, number) {
			err = c.CheckStoredSegment(ctx, number, output)
		}
		if err == nil || errors.Is(err, ErrOutOfRange) {
			err = c.fs.Remove(path)
		}
		if failures = errors.Join(failures, err); err != nil && !errors.Is(err, ErrDamaged) {
			break
		}
	}
	return failures
}

func (c *Chain) isLinkToSegment(path string, number uint64) bool {
	own, ownErr := c.fs.Stat(getSegmentPath(c.fs, c.directory, number))
	other, otherErr := c.fs.Stat(path)
	if ownErr != nil || otherErr != nil {
		return false
	}
	// vfs wraps the results of os.Stat, so os.SameFile does not accept them.
	ownStat, hasInode := own.Sys().(*syscall.Stat_t)
	otherStat, _ := other.Sys().(*syscall.Stat_t)
	return hasInode && ownStat.Dev == otherStat.Dev && ownStat.Ino == otherStat.Ino
}
