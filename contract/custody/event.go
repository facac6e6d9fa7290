package custody

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
	"unsafe"

	"github.com/nerova-freight/ledger/codec"
)

// Limits of an Event's fields.
const (
	MaxSealCount         = 8
	MaxSealBytes         = 32
	MaxRemarkBytes       = 1000
	MaxOutsidePartyBytes = 100
	// MaxLabelBytes limits Vessel, Voyage and Facility.
	MaxLabelBytes = 64

	maxOffsetMinutes = 18 * 60
	// maxTime is 9999-12-30T00:00:00Z, so that every offset formats as RFC 3339.
	maxTime = 253_402_128_000_000
)

// eventTypes lists the DCSA equipment event codes. The encoding stores an index
// into it, so only append to it.
var eventTypes = []string{"LOAD", "DISC", "GTIN", "GTOT", "STUF", "STRP", "PICK", "DROP", "INSP", "RSEA", "RMVD"}

// LoadStatus is DCSA's emptyIndicatorCode.
type LoadStatus uint8

// The values of LoadStatus.
const (
	LoadUnknown LoadStatus = iota
	LoadLaden
	LoadEmpty
)

// EventTime is the time that the sender claims for an event, with its UTC
// offset. The zero value means that none was given.
type EventTime struct {
	UnixMilli     int64
	OffsetMinutes int
}

// NewEventTime converts value, keeping its offset. The zero time gives the zero EventTime.
func NewEventTime(value time.Time) EventTime {
	if value.IsZero() {
		return EventTime{}
	}
	_, offsetSeconds := value.Zone()
	return EventTime{UnixMilli: value.UnixMilli(), OffsetMinutes: offsetSeconds / 60}
}

// IsZero reports whether no time was given.
func (t EventTime) IsZero() bool { return t == EventTime{} }

// ToTime is the inverse of NewEventTime.
func (t EventTime) ToTime() time.Time {
	if t.IsZero() {
		return time.Time{}
	}
	return time.UnixMilli(t.UnixMilli).In(time.FixedZone("", t.OffsetMinutes*60))
}

// Event holds the descriptive fields of an operation. All are optional. Every member of the consortium sees Type and
// Time. The others are the details, which the sender's node encrypts under rule version 2.
type Event struct {
	// Type is a DCSA equipment event code, such as "GTIN".
	Type string
	Time EventTime
	// Location is a UN/LOCODE.
	Location string
	Load     LoadStatus
	Seals    []string
	Remark   string
	// OutsideParty is a trucker or depot that the holder answers for.
	OutsideParty string
	// Vessel is an IMO number or a name, and Facility the code of a terminal or depot at Location.
	Vessel, Voyage, Facility string
}

// HasDetails reports whether any field other than Type and Time is set.
func (e *Event) HasDetails() bool {
	return e.Load != LoadUnknown || len(e.Seals)+len(e.Location)+len(e.Remark)+len(e.OutsideParty)+
		len(e.Vessel)+len(e.Voyage)+len(e.Facility) > 0
}

// IsDeparture reports whether the event states that the container leaves, or is with an outside party.
func (e *Event) IsDeparture() bool { return (&Operation{Event: *e}).getPublicEvent().isDeparture() }

// IsArrival reports whether the event states that the container arrives at a member.
func (e *Event) IsArrival() bool { return (&Operation{Event: *e}).getPublicEvent().isArrival() }

// isDepartureType reports whether a container leaves a place in an event of eventType.
func isDepartureType(eventType string) bool {
	return eventType == "GTOT" || eventType == "LOAD" || eventType == "PICK"
}

// isArrivalType reports whether a container reaches a place in an event of eventType.
func isArrivalType(eventType string) bool {
	return eventType == "DISC" || eventType == "GTIN" || eventType == "DROP"
}

// areSeparateEvents reports whether an offer or request and its acceptance, with these event types, describe two
// events, such as a gate-out and a gate-in. Otherwise the acceptance takes its missing fields from the other.
func areSeparateEvents(proposedType, acceptedType string) bool {
	return proposedType != "" && acceptedType != "" && proposedType != acceptedType
}

// normalize rewrites the fields that have several accepted spellings, and checks them.
func (e *Event) normalize() (err error) {
	e.Type = strings.ToUpper(strings.TrimSpace(e.Type))
	if e.Location, err = ParseLocation(e.Location); err != nil {
		return err
	}
	if e.Type != "" && !slices.Contains(eventTypes, e.Type) {
		return fmt.Errorf("event type %+.32q is not one of %s", e.Type, strings.Join(eventTypes, ", "))
	}
	return nil
}

// validate leaves Type to normalize and readEventType.
func (e *Event) validate() error {
	switch {
	case e.Time.UnixMilli < 0 || e.Time.UnixMilli > maxTime:
		return fmt.Errorf("event time of %d Unix milliseconds is outside the years 1970 to 9999", e.Time.UnixMilli)
	case e.Time.OffsetMinutes < -maxOffsetMinutes || e.Time.OffsetMinutes > maxOffsetMinutes:
		return fmt.Errorf("event time has an offset of %d minutes, limit is %d", e.Time.OffsetMinutes, maxOffsetMinutes)
	case e.Location != "" && !isLocation(e.Location):
		return fmt.Errorf("location %+.32q is not a UN/LOCODE", e.Location)
	case e.Load > LoadEmpty:
		return fmt.Errorf("load status %d is not laden or empty", e.Load)
	case len(e.Seals) > MaxSealCount:
		return fmt.Errorf("event has %d seals, limit is %d", len(e.Seals), MaxSealCount)
	}
	for _, seal := range e.Seals {
		if err := checkSeal(seal); err != nil {
			return err
		}
	}
	if !e.HasDetails() {
		return nil
	}
	return cmp.Or(
		checkText("outside party", e.OutsideParty, MaxOutsidePartyBytes, ""),
		checkText("remark", e.Remark, MaxRemarkBytes, "\t\r\n"),
		checkText("vessel", e.Vessel, MaxLabelBytes, ""),
		checkText("voyage", e.Voyage, MaxLabelBytes, ""),
		checkText("facility", e.Facility, MaxLabelBytes, ""),
	)
}

func checkSeal(seal string) error {
	if seal == "" {
		return fmt.Errorf("seal is empty, expected 1 to %d bytes", MaxSealBytes)
	}
	return checkText("seal", seal, MaxSealBytes, "")
}

// checkText refuses control characters other than allowedControls, because the
// text is shown on other companies' terminals.
func checkText(field, text string, maxBytes int, allowedControls string) error {
	if len(text) > maxBytes {
		return fmt.Errorf("%s has %d bytes, limit is %d", field, len(text), maxBytes)
	}
	if isPrintableASCII(text) {
		return nil
	}
	if !utf8.ValidString(text) {
		return fmt.Errorf("%s is not valid UTF-8", field)
	}
	for _, character := range text {
		if unicode.IsControl(character) && !strings.ContainsRune(allowedControls, character) {
			return fmt.Errorf("%s contains the control character %U", field, character)
		}
	}
	return nil
}

func isPrintableASCII(text string) bool {
	for index := range len(text) {
		if text[index] < ' ' || text[index] > '~' {
			return false
		}
	}
	return true
}

func appendEventType(buffer []byte, eventType string) []byte {
	return append(buffer, byte(slices.Index(eventTypes, eventType)))
}

func readEventType(reader *codec.Reader) string {
	index := int(reader.ReadUint8())
	if index >= len(eventTypes) {
		reader.Fail("event has unknown type %d", index)
		return ""
	}
	return eventTypes[index]
}

func appendEventTime(buffer []byte, eventTime EventTime) []byte {
	return codec.AppendInt(codec.AppendInt(buffer, eventTime.UnixMilli), int64(eventTime.OffsetMinutes))
}

func readEventTime(reader *codec.Reader) EventTime {
	unixMilli := reader.ReadInt()
	// Clamped so that the conversion gives the same result on 32-bit nodes.
	offsetMinutes := int(min(max(reader.ReadInt(), -2*maxOffsetMinutes), 2*maxOffsetMinutes))
	return EventTime{UnixMilli: unixMilli, OffsetMinutes: offsetMinutes}
}

// readSeals reads a list of seals. Unless keepSeals is set, it checks and drops them, which avoids an allocation.
func readSeals(reader *codec.Reader, keepSeals bool) (seals []string) {
	for range reader.ReadCount(MaxSealCount) {
		seal := readText(reader)
		if err := checkSeal(seal); err != nil {
			reader.Fail("%v", err)
		} else if keepSeals {
			seals = append(seals, seal)
		}
	}
	return seals
}

// readText returns a string that aliases the reader's input. Apply uses it
// only while the input is unchanged, and exported decoders copy the input first.
func readText(reader *codec.Reader) string {
	data := reader.ReadBytes()
	return unsafe.String(unsafe.SliceData(data), len(data))
}
