package viewlog

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/table"
	"github.com/nerova-freight/ledger/ledger"
)

// DefaultFillEntryCount entries take about 0.2 s to index.
const DefaultFillEntryCount = 256 << 10

var (
	progressKey = []byte{FilledKeyspace, gapTag}

	errStepEnded = errors.New("the step has ended")
)

// appendGapKey appends the key of the gap that ends at the chain size end. Its row is the follower at its start.
func appendGapKey(buffer []byte, end uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, PageKeyspace, gapTag), end)
}

// follower derives the pages from the entries of the shared chain, without executing them.
type follower struct {
	appender
	// size is the index of the next entry.
	size uint64
	// isOpen reports that the last slot had a trailer.
	isOpen bool
	// memberIDs has the view members of the next slot.
	memberIDs map[string]consortium.MemberID
	pages     []table.Row
}

// encode needs the end of a slot.
func (f *follower) encode() []byte {
	buffer := codec.AppendBool(codec.AppendUint(nil, f.size), f.isOpen)
	buffer = codec.AppendMap(buffer, f.memberIDs, func(buffer []byte, id consortium.MemberID) []byte {
		return codec.AppendUint(buffer, uint64(id))
	})
	return codec.AppendList(buffer, f.heads, func(buffer []byte, encoded head) []byte {
		return codec.AppendBytes(buffer, appendHead(nil, &encoded))
	})
}

func decodeFollower(row []byte) (*follower, error) {
	reader := codec.NewReader(row)
	decoded := &follower{size: reader.ReadUint(), isOpen: reader.ReadBool()}
	decoded.memberIDs = codec.ReadMap(reader, func(reader *codec.Reader) consortium.MemberID {
		return consortium.MemberID(reader.ReadUint())
	})
	decoded.heads = codec.ReadList(reader, ledger.MaxLogCount, func(reader *codec.Reader) head {
		next, err := decodeHead(reader.ReadBytes())
		if err != nil {
			reader.Fail("%v", err)
		}
		return next
	})
	return decoded, reader.Finish()
}

func (f *follower) setRows(rows []consortium.Participant) {
	for _, row := range rows {
		if delete(f.memberIDs, row.Name); row.IsViewMember() {
			f.memberIDs[row.Name] = row.ID
		}
	}
}

func (f *follower) setEncodedRows(encoded []byte) error {
	config, rows, err := consortium.ParseConfigAndRows(encoded)
	if config != nil {
		clear(f.memberIDs)
	}
	f.setRows(rows)
	return err
}

func (f *follower) addEntry(index uint64, data []byte) error {
	entry, err := ledger.DecodeEntry(data)
	switch f.size = index + 1; {
	case err != nil:
		return err
	case entry.Kind == ledger.KindSlotHeader:
		if !f.isOpen { // The last slot may have converted the last view member, and so have had no table change.
			f.discardPending()
			clear(f.memberIDs)
		}
		f.isOpen = false
		f.addBatchRecords(index, &entry, func(origin string) consortium.MemberID { return f.memberIDs[origin] })
	case len(entry.ViewPart) > 0:
		f.addTransaction(index, entry.ViewPart, data)
	case entry.Kind == ledger.KindTableChange:
		f.addPublicEntry(index, data)
		return f.setEncodedRows(entry.Config)
	case entry.Kind == ledger.KindPublicImage:
		return f.setEncodedRows(entry.PublicImage.Config)
	case entry.Kind == ledger.KindConfiguration && f.isOpen:
		f.addPublicEntry(index, data)
		f.appendRecords()
	case entry.Kind == ledger.KindTrailer:
		f.isOpen = true
		f.appendRecords()
	}
	return nil
}

func (f *follower) appendRecords() {
	f.appendPending(nil, func(id consortium.MemberID, number uint64, value []byte) {
		f.pages = append(f.pages, table.Row{Key: appendPageKey(nil, FilledKeyspace, id, number), Value: value})
	})
}

// Gap is a run of slots that the node does not execute.
type Gap struct {
	// Start and End are sizes of the shared chain, and EndSlot is the last of the slots.
	Start, End, EndSlot uint64
	// Table is that of the first slot.
	Table *consortium.Participants
}

// LoadAfterGap is Load for a store that a snapshot has moved over gap. It leaves a row from which FillGaps starts.
func (l *Logs) LoadAfterGap(gap Gap) error {
	start := &follower{
		appender: appender{heads: l.heads}, size: gap.Start, isOpen: gap.Table.HasViewRows(),
		memberIDs: map[string]consortium.MemberID{},
	}
	start.setRows(gap.Table.ListRows())
	err := l.Load(gap.EndSlot)
	if err == nil && len(l.heads) > 0 {
		l.store.Put(appendGapKey(nil, gap.End), start.encode())
	}
	return err
}

// ReadEntriesFunc is the Read of the shared chain.Chain.
type ReadEntriesFunc func(ctx context.Context, start, end uint64, visit func(index uint64, entry []byte) error) error

// FillGaps stores the pages of about entryCount further entries of the flushed gaps in tree. isDone reports that there
// were none. Its calls must not overlap.
func FillGaps(ctx context.Context, tree *lsm.Tree, read ReadEntriesFunc, entryCount uint64) (isDone bool, _ error) {
	filler, end, err := loadFollower(tree)
	if err != nil || filler == nil {
		return err == nil, err
	}
	stepEnd := filler.size + entryCount
	err = read(ctx, filler.size, end, func(index uint64, data []byte) error {
		if index >= stepEnd && ledger.GetEntryKind(data) == ledger.KindSlotHeader {
			return errStepEnded
		}
		return filler.addEntry(index, data)
	})
	if err != nil && !errors.Is(err, errStepEnded) {
		return false, fmt.Errorf("index shared entry %d for the view members: %w", filler.size, err)
	}
	rows := append(filler.pages, table.Row{Key: progressKey, Value: filler.encode()})
	slices.SortFunc(rows, func(a, b table.Row) int { return bytes.Compare(a.Key, b.Key) })
	return false, tree.Commit(&lsm.Batch{LaneIndex: lsm.NoLane, Rows: func(yield func(table.Row, error) bool) {
		for index := 0; index < len(rows) && yield(rows[index], nil); index++ {
		}
	}})
}

// loadFollower returns the follower of the first unfilled gap, with that gap's end. It returns nil if there is none.
func loadFollower(tree *lsm.Tree) (_ *follower, end uint64, err error) {
	version := tree.AcquireVersion()
	defer version.Release()
	progress := &follower{}
	row, err := version.ReadRow(progressKey)
	if err == nil && !row.IsDeleted {
		progress, err = decodeFollower(row.Value)
	}
	if err != nil {
		return nil, 0, err
	}
	gaps := version.NewIterator(appendGapKey(nil, progress.size+1), []byte{PageKeyspace, gapTag + 1})
	defer func() { err = errors.Join(err, gaps.Close()) }()
	if !gaps.Next() {
		return nil, 0, nil
	}
	end = binary.BigEndian.Uint64(gaps.GetRow().Key[len(progressKey):])
	start, err := decodeFollower(gaps.GetRow().Value)
	if err == nil && start.size < progress.size {
		return progress, end, nil
	}
	return start, end, err
}
