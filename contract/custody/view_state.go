package custody

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// A view member executes nothing. It builds its custody state from the rows of its records.

// viewStatusPrefix + number: in the state of a view only, the container's ViewStatus unless that is ViewOutside.
const viewStatusPrefix = "V"

// ViewStatus says what a view knows of a container.
type ViewStatus uint8

const (
	// ViewOutside means that any rows of the container are outdated.
	ViewOutside ViewStatus = iota
	// ViewInspected means that the rows are those at the member's last KindInspect, and show no hold.
	ViewInspected
	// ViewCurrent means that the member is a stakeholder, and has all rows.
	ViewCurrent
)

// viewReader supplies the rows that no record has.
type viewReader struct {
	contract.Reader
	config *consortium.Config
}

// NewViewReader returns the state of a view as queries and forecasts need it.
func NewViewReader(state contract.Reader, config *consortium.Config) contract.Reader {
	return viewReader{state, config}
}

var fullBitmapRow = append([]byte{rowFormat2}, bytes.Repeat([]byte{0xff}, len(disclosureBitmap{}))...)

func (r viewReader) Get(key []byte) ([]byte, bool) {
	switch key[0] {
	case memberPrefix[0]:
		name := r.config.GetMemberName(consortium.MemberID(binary.BigEndian.Uint16(key[1:])))
		return append([]byte{rowFormat2}, name...), name != ""
	case disclosureBitmapPrefix[0]:
		return fullBitmapRow, true
	}
	return r.Reader.Get(key)
}

// GetViewContainer returns the container number in the view of member at clock. It is zero for ViewOutside.
func GetViewContainer(state contract.Reader, clock Clock, member, number string) (Container, ViewStatus, error) {
	status := loadViewStatus(state, number)
	if status == ViewOutside {
		return Container{}, ViewOutside, nil
	}
	container, _, err := GetContainer(NewViewReader(state, clock.Config), number)
	// An offer expires, and a prefix is released, with no entry.
	if err != nil || (status == ViewCurrent && !container.hasViewStakeholder(state, clock, member)) {
		return Container{}, ViewOutside, err
	}
	return container, status, nil
}

func loadViewStatus(state contract.Reader, number string) ViewStatus {
	if value, found := state.Get(appendKey(nil, viewStatusPrefix, number)); found {
		return ViewStatus(value[1])
	}
	return ViewOutside
}

func (c *Container) hasViewStakeholder(state contract.Reader, clock Clock, member string) bool {
	return slices.Contains(c.appendViewStakeholders(nil, state, clock, FindPrefixOwner(clock.Config, c.Number)), member)
}

// EvictFromView must follow each change of the participant row of member, from previous to that of clock. It makes
// each container ViewOutside unless member is a stakeholder under both, because it can have missed or can miss records.
func EvictFromView(
	state contract.State, scan contract.ScanFunc, previous *consortium.Config, clock Clock, member string,
) error {
	var numbers []string
	err := scan.ScanPrefix(viewStatusPrefix, "", func(number, _ []byte) bool {
		numbers = append(numbers, string(number))
		return true
	})
	for position := 0; err == nil && position < len(numbers); position++ {
		var container Container
		container, _, err = GetContainer(NewViewReader(state, clock.Config), numbers[position])
		if err == nil && (!container.hasViewStakeholder(state, Clock{Config: previous, Time: clock.Time}, member) ||
			!container.hasViewStakeholder(state, clock, member)) {
			deleteContainerRows(state, &container)
		}
	}
	return err
}

// ApplyRecord writes the rows of the custody entry at index to the state of the view of member. config is that of the
// entry's slot. It deletes no row of the container table.
func ApplyRecord(
	state contract.State, config *consortium.Config, member string, index uint64, entry *ledger.Entry,
) error {
	if !entry.Outcome.IsCommitted() {
		return nil
	}
	decoded, err := DecodeEntry(index, entry)
	if err != nil {
		return err
	}
	containerRows := map[string][]byte{}
	for row := range entry.ViewPart.GetRows().Iterate() {
		if decoded.Operation.Container != "" && hasAnyPrefix(row.Key, containerRowPrefixes) {
			containerRows[string(row.Key)] = row.Value
		} else {
			putOrDelete(state, row.Key, row.Value)
		}
	}
	if decoded.Operation.Container == "" {
		return nil
	}
	clock := Clock{Config: config, Time: entry.Time}
	if err := applyContainerRows(state, clock, member, &decoded, containerRows); err != nil {
		return fmt.Errorf("the record of shared:%d does not fit the view: %w", index, err)
	}
	return nil
}

func putOrDelete(state contract.State, key, value []byte) {
	if value == nil {
		state.Delete(key)
	} else {
		state.Put(key, value)
	}
}

// applyContainerRows takes the container rows of the record of entry, in which nil marks an absent row.
func applyContainerRows(
	state contract.State, clock Clock, member string, entry *HistoryEntry, rows map[string][]byte,
) (err error) {
	number, reader := entry.Operation.Container, NewViewReader(state, clock.Config)
	_, isImage := rows[containerPrefix+number]
	_, hasHoldsRow := rows[holdsPrefix+number]
	isPublicImage := entry.Operation.Kind == KindInspect && !hasHoldsRow
	if isPublicImage && entry.Origin != member {
		return nil
	}
	var stored Container
	storedStatus := loadViewStatus(state, number)
	if storedStatus != ViewOutside {
		if stored, _, err = GetContainer(reader, number); err != nil {
			return err
		}
	}
	isChange := !isImage && storedStatus == ViewCurrent && restoreTableRow(&stored, entry, rows)
	if storedStatus != ViewOutside && !isChange {
		deleteContainerRows(state, &stored)
	}
	if !isChange && !isImage {
		return nil
	}
	next := bufferedState{reader, maps.Clone(rows)}
	container, _, err := GetContainer(next, number)
	status := ViewCurrent
	switch {
	case err != nil:
		return err
	case container.hasViewStakeholder(next, clock, member):
	case entry.Operation.Kind == KindInspect && entry.Origin == member:
		status = ViewInspected
	default:
		deleteContainerRows(state, &stored)
		return nil
	}
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		putOrDelete(state, []byte(key), rows[key])
	}
	state.Put(appendKey(nil, viewStatusPrefix, number), []byte{rowFormat2, byte(status)})
	return nil
}

// restoreTableRow gives the table row among the rows of a change its hiddenFlags. It reports whether there is one, and
// stored is the container just before entry.
func restoreTableRow(stored *Container, entry *HistoryEntry, rows map[string][]byte) bool {
	key := string(appendTableKey(nil, stored.tableKey))
	if len(rows[key]) != TableRowBytes {
		return false
	}
	rows[key] = toggleHiddenFlags(rows[key], stored.flags)
	lastIndex := decodeIndex(rows[key][headsOffset:])
	return stored.LastIndex == lastIndex || (lastIndex == entry.Index && stored.LastIndex == entry.Output.PreviousIndex)
}

// deleteContainerRows makes stored, which may be zero, ViewOutside.
func deleteContainerRows(state contract.State, stored *Container) {
	if stored.Number == "" {
		return
	}
	public, hidden := stored.listRowKeys(state)
	for _, key := range slices.Concat(public, hidden, [][]byte{appendKey(nil, viewStatusPrefix, stored.Number)}) {
		state.Delete(key)
	}
}
