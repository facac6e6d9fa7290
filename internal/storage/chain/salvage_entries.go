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
func SalvageEntries(
	ctx context.Context, fs vfs.FS, directory string, mark *Mark, start uint64, visit func(uint64, []byte) error,
) error {
	names, err := fs.List(directory)
	slices.Sort(names)
	reader := &entrySalvager{next: start, mark: mark, visit: visit}
	for _, name := range names {
		if number, isSegment := parseSegmentName(name); isSegment && err == nil {
			err = cmp.Or(ctx.Err(), reader.visitSegment(GetLocalCopy(fs, directory, number)))
		}
	}
	if err == nil {
		err = reader.visitTailBefore(MaxSize)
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
}

func (s *entrySalvager) visitSegment(open OpenCopyFunc) (err error) {
	salvager, decoded := &blockSalvager{open: open, end: MaxSize}, new(block)
	for frame := salvager.peekFrame(); frame != nil && err == nil; frame = salvager.peekFrame() {
		if decoded.decode(frame) == nil {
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
		if err := s.visit(s.next, visited.getEntry(s.next)); err != nil {
			return err
		}
	}
	return nil
}
