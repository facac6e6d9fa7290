package custody

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"github.com/nerova-freight/ledger/codec"
)

// Fields is a set of an Event's details.
type Fields uint8

// The details, in the order of their encoding.
const (
	FieldLoad Fields = 1 << iota
	FieldSeals
	FieldLocation
	FieldRemark
	FieldOutsideParty
	FieldVessel
	FieldVoyage
	FieldFacility
)

// maxPackedDigitCount is the length of the longest string of digits that appendCompactText stores as a number.
const maxPackedDigitCount = 17

var detailNames = []string{"load", "seals", "location", "remark", "outside_party", "vessel", "voyage", "facility"}

// ParseFields returns the details with names, such as "outside_party". It ignores case, and accepts hyphens.
func ParseFields(names []string) (Fields, error) {
	var fields Fields
	for _, name := range names {
		normalized := strings.ReplaceAll(strings.ToLower(strings.TrimSpace(name)), "-", "_")
		if normalized == "seal" {
			normalized = "seals"
		}
		index := slices.Index(detailNames, normalized)
		if index < 0 {
			return 0, fmt.Errorf("field %.40q is not one of %s", name, strings.Join(detailNames, ", "))
		}
		fields |= 1 << index
	}
	return fields, nil
}

// ListNames is the inverse of ParseFields.
func (f Fields) ListNames() (names []string) {
	for index, name := range detailNames {
		if f&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// listTextDetails returns the details from FieldLocation on, in the order of their bits.
func (e *Event) listTextDetails() [6]string {
	return [...]string{e.Location, e.Remark, e.OutsideParty, e.Vessel, e.Voyage, e.Facility}
}

// setTextDetails is the inverse of listTextDetails.
func (e *Event) setTextDetails(texts [6]string) {
	e.Location, e.Remark = texts[0], texts[1]
	e.OutsideParty, e.Vessel = texts[2], texts[3]
	e.Voyage, e.Facility = texts[4], texts[5]
}

func (e *Event) getDetailFields() (fields Fields) {
	if !e.HasDetails() {
		return 0
	}
	if e.Load != LoadUnknown {
		fields |= FieldLoad
	}
	if len(e.Seals) > 0 {
		fields |= FieldSeals
	}
	for index, text := range e.listTextDetails() {
		if text != "" {
			fields |= FieldLocation << index
		}
	}
	return fields
}

// copyDetails sets the details in fields to those of source.
func (e *Event) copyDetails(source *Event, fields Fields) {
	if fields&FieldLoad != 0 {
		e.Load = source.Load
	}
	if fields&FieldSeals != 0 {
		e.Seals = source.Seals
	}
	texts := e.listTextDetails()
	for index, text := range source.listTextDetails() {
		if fields&(FieldLocation<<index) != 0 {
			texts[index] = text
		}
	}
	e.setTextDetails(texts)
}

// appendDetails appends the Fields byte, then the present details in the order of the bits.
func appendDetails(buffer []byte, event *Event) []byte {
	fields := event.getDetailFields()
	buffer = append(buffer, byte(fields))
	if fields&FieldLoad != 0 {
		buffer = append(buffer, byte(event.Load))
	}
	if fields&FieldSeals != 0 {
		buffer = codec.AppendList(buffer, event.Seals, appendCompactText)
	}
	for _, text := range event.listTextDetails() {
		if text != "" {
			buffer = appendCompactText(buffer, text)
		}
	}
	return buffer
}

func readDetails(reader *codec.Reader, event *Event) {
	fields := Fields(reader.ReadUint8())
	if fields&FieldLoad != 0 {
		event.Load = LoadStatus(reader.ReadUint8())
	}
	if fields&FieldSeals != 0 {
		for range reader.ReadCount(MaxSealCount) {
			event.Seals = append(event.Seals, readCompactText(reader))
		}
	}
	var texts [6]string
	for index := range texts {
		if fields&(FieldLocation<<index) != 0 {
			texts[index] = readCompactText(reader)
		}
	}
	event.setTextDetails(texts)
}

// appendCompactText appends a varint, and possibly text. An even varint is twice the length of the text that follows.
// An odd one is 2n + 1, where n in decimal is the digit 1 and then the text, which halves a seal or an IMO number.
func appendCompactText(buffer []byte, text string) []byte {
	if len(text) > maxPackedDigitCount || strings.Trim(text, "0123456789") != "" {
		return append(codec.AppendCount(buffer, 2*len(text)), text...)
	}
	value := uint64(1)
	for index := range len(text) {
		value = value*10 + uint64(text[index]-'0')
	}
	return codec.AppendUint(buffer, 2*value+1)
}

// readCompactText returns a string that may alias the reader's input.
func readCompactText(reader *codec.Reader) string {
	value := reader.ReadUint()
	if value%2 == 0 {
		data := reader.ReadFixed(int(min(value/2, uint64(reader.Len())+1)))
		return unsafe.String(unsafe.SliceData(data), len(data))
	}
	digits := strconv.FormatUint(value/2, 10)
	if digits[0] != '1' {
		reader.Fail("packed digits do not start with 1")
	}
	return digits[1:]
}
