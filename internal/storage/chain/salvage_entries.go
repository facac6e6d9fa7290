package chain

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// SalvageEntries calls visit for each entry from start on that the closed chain in directory has in an intact block,
// also after mark, which may be nil. If it had to skip entries, it then returns an error that lists them.
// It omits redacted entries, which are no error.
func SalvageEntries(
	ctx context.Context, fs vfs.FS, directory string, mark *Mark, salt SaltFunc, start uint64,
	visit func(uint64, []byte) error,
) error {
	names, err := fs.List(directory)
	slices.Sort(names)
	reader := &entrySalvager{next: start, mark: mark, visit: visit}
	for _, name := range names {
		if number, isSegment := parseSegmentName(name); isSegment && err == nil {
			scan := &blockScan{salt: salt}
			if segment, err := (Files{FS: fs, Directory: directory}).ReadRecord(number); err == nil {
				scan.knownBoundaries = readBoundaries(ctx, fs, directory, segment)
			} else if mark != nil {
				scan.knownBoundaries = map[boundary]bool{{index: mark.tail.start, offset: mark.activeBytes}: true}
			}
			err = cmp.Or(ctx.Err(), reader.visitSegment(GetLocalCopy(fs, directory, number), scan))
		}
	}
	if err == nil {
		err = cmp.Or(reader.visitTailBefore(MaxSize), reader.visitBlock(&block{start: reader.rejectedEnd}))
	}
	if err == nil && len(reader.skippedRanges) > 0 {
		return damage.Errorf("%s lacks the entries %s", directory, strings.Join(reader.skippedRanges, ", "))
	}
	return err
}

type entrySalvager struct {
	next          uint64
	mark          *Mark
	visit         func(index uint64, entry []byte) error
	skippedRanges []string
	// rejectedEnd is the highest end of a frame that may be part of an entry.
	rejectedEnd uint64
}

func (s *entrySalvager) visitSegment(open OpenCopyFunc, scan *blockScan) (err error) {
	scan.salvager = &blockSalvager{open: open, end: MaxSize}
	if _, hasHeader := scan.salvager.findOwnHeader(); !hasHeader {
		scan.salvager.start = 0
	}
	isGenuine := map[int64]bool{}
	for _, found := range scan.listBlocks() {
		if isGenuine[found.offset] = found.isGenuine; !found.isGenuine {
			s.rejectedEnd = max(s.rejectedEnd, found.end)
		}
	}
	_ = scan.salvager.close() // The second read reports the error, after it has visited the earlier entries.
	salvager, decoded := &blockSalvager{open: open, end: MaxSize}, new(block)
	for frame := salvager.peekFrame(); frame != nil && err == nil; frame = salvager.peekFrame() {
		if isGenuine[salvager.bufferStart+int64(salvager.offset)] && decoded.decode(frame) == nil {
			err = cmp.Or(s.visitTailBefore(decoded.start), s.visitBlock(decoded))
		}
		salvager.offset += len(frame)
	}
	return cmp.Or(err, salvager.close())
}

// visitTailBefore visits the entries in the mark, if they start before index.
func (s *entrySalvager) visitTailBefore(index uint64) error {
	if s.mark == nil || s.mark.tail.start >= index {
		return nil
	}
	return s.visitBlock(&s.mark.tail)
}

func (s *entrySalvager) visitBlock(visited *block) error {
	if s.next < visited.start {
		s.skippedRanges = append(s.skippedRanges, fmt.Sprintf("%d to %d", s.next, visited.start-1))
		s.next = visited.start
	}
	for ; s.next < visited.getEnd(); s.next++ {
		if visited.isRedacted(s.next) {
			continue
		}
		if err := s.visit(s.next, visited.getEntry(s.next)); err != nil {
			return err
		}
	}
	return nil
}
