package custody

import (
	"errors"
	"slices"
	"sort"
	"sync"
)

// MaxOutlineRowCount limits the entries that one query adds to an Outline or examines in it.
const MaxOutlineRowCount = 1 << 18

// errNoOutline means that a query must read the history itself.
var errNoOutline = errors.New("the outline does not cover the query")

// Outline caches a few public fields of consecutive entries of one container's history. With it, a HistoryReader reads
// only the entries that decide a query. It belongs to one chain. The zero value is empty, and safe for concurrent use.
type Outline struct {
	mutex sync.Mutex
	// rows is oldest first. Its elements never change.
	rows []outlineRow
	// previousIndex is the entry before the first row, or 0.
	previousIndex uint64
	// effects holds those of the corrections of often corrected events, by their indexes.
	effects map[uint64]correctionEffect
}

type outlineRow struct {
	index uint64
	// reference is the ending transfer of a movement, and Output.Reference otherwise.
	reference             uint64
	commitTime, eventTime int64
	payloadBytes          uint32
	action                Action
	kind                  Kind
	departure             departureFields
}

// departureFields holds the public fields of an event, or of its correction, that can make it a departure.
type departureFields uint8

const (
	setsType departureFields = 1 << iota
	hasDepartureType
	setsOutsideParty
	isWithOutsideParty
)

func (o *Operation) getDepartureFields() (fields departureFields) {
	if isDepartureType(o.Event.Type) {
		fields = setsType | hasDepartureType
	} else if o.Event.Type != "" {
		fields = setsType
	}
	if o.HasOutsideParty() {
		fields |= setsOutsideParty | isWithOutsideParty
	} else if o.ClearedFields&FieldOutsideParty != 0 {
		fields |= setsOutsideParty
	}
	return fields
}

// completeWith adds the fields of an earlier version of the event that f does not set.
func (f departureFields) completeWith(earlier departureFields) departureFields {
	if f&setsType == 0 {
		f |= earlier & (setsType | hasDepartureType)
	}
	if f&setsOutsideParty == 0 {
		f |= earlier & (setsOutsideParty | isWithOutsideParty)
	}
	return f
}

func (f departureFields) isDeparture() bool { return f&(hasDepartureType|isWithOutsideParty) != 0 }

// GetRowCount returns the size of the outline in rows of 40 bytes.
func (o *Outline) GetRowCount() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return len(o.rows) + 3*len(o.effects)
}

// readOutlineRows returns the rows, oldest first, from startIndex back until continues returns false, with the index
// before them. The argument of continues is valid only during its call.
func (r *HistoryReader) readOutlineRows(
	number string, startIndex uint64, continues func(row *outlineRow, previousIndex uint64) bool,
) (rows []outlineRow, previousIndex uint64, err error) {
	meter := projectionMeter{reader: r}
	err = HistoryAll.Walk(meter.readEntry, number, startIndex, func(entry HistoryEntry) bool {
		row := outlineRow{
			index: entry.Index, reference: entry.Output.Reference, commitTime: entry.Time, action: entry.Output.Action,
			eventTime: entry.Operation.Event.Time.UnixMilli, payloadBytes: uint32(meter.lastBytes), kind: entry.Operation.Kind,
			departure: entry.Operation.getDepartureFields(),
		}
		if row.kind == KindMovement {
			row.reference = entry.GetEndingTransferIndex()
		}
		rows, previousIndex = append(rows, row), entry.Output.PreviousIndex
		return continues(&rows[len(rows)-1], previousIndex) && len(rows) < MaxOutlineRowCount
	})
	slices.Reverse(rows)
	return rows, previousIndex, err
}

// extendOutline returns the contents of r.Outline once they reach at least lastIndex.
func (r *HistoryReader) extendOutline(number string, lastIndex uint64) (_ []outlineRow, previousIndex uint64, _ error) {
	o := r.Outline
	o.mutex.Lock()
	rows, previousIndex := o.rows, o.previousIndex
	o.mutex.Unlock()
	endIndex := lastIndex - 1
	if len(rows) > 0 {
		endIndex = rows[len(rows)-1].index
	}
	if lastIndex <= endIndex {
		return rows, previousIndex, nil
	}
	newer, gapIndex, err := r.readOutlineRows(number, lastIndex,
		func(_ *outlineRow, previousIndex uint64) bool { return previousIndex > endIndex })
	if err != nil {
		return nil, 0, err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.rows) == 0 || o.rows[len(o.rows)-1].index < gapIndex {
		o.rows, o.previousIndex = newer, gapIndex
	} else { // A concurrent query can have added some of them.
		o.rows = append(o.rows, newer[countRowsThrough(newer, o.rows[len(o.rows)-1].index):]...)
	}
	return o.rows, o.previousIndex, nil
}

func countRowsThrough(rows []outlineRow, lastIndex uint64) int {
	return sort.Search(len(rows), func(position int) bool { return rows[position].index > lastIndex })
}

// walkOutline visits the rows from lastIndex backwards until visit returns false, and returns those, oldest first.
func (r *HistoryReader) walkOutline(
	number string, lastIndex uint64, visit func(*outlineRow) bool,
) (visited []outlineRow, _ error) {
	rows, previousIndex, err := r.extendOutline(number, lastIndex)
	if err != nil {
		return nil, err
	}
	visited = rows[:countRowsThrough(rows, lastIndex)]
	for position := len(visited) - 1; position >= 0; position-- {
		if !visit(&visited[position]) {
			return visited[position:], nil
		}
	}
	if previousIndex == 0 {
		return visited, nil
	}
	if lastIndex < previousIndex && len(rows) >= MaxOutlineRowCount {
		return nil, errNoOutline
	}
	isComplete := false
	older, olderIndex, err := r.readOutlineRows(number, previousIndex, func(row *outlineRow, previousIndex uint64) bool {
		isComplete = (row.index <= lastIndex && !visit(row)) || previousIndex == 0
		return !isComplete && len(rows) < MaxOutlineRowCount
	})
	if err != nil {
		return nil, err
	}
	o := r.Outline
	o.mutex.Lock()
	defer o.mutex.Unlock()
	// The rows of an incomplete walk stay too, unless the outline is full, so that the next query does not read them.
	if o.previousIndex == previousIndex && (isComplete || len(rows) < MaxOutlineRowCount) {
		o.rows, o.previousIndex = slices.Concat(older, o.rows), olderIndex
	}
	if !isComplete {
		return nil, errNoOutline
	}
	return slices.Concat(older[:countRowsThrough(older, lastIndex)], visited), nil
}
