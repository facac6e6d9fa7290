package resolver

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nerova-freight/ledger/contract/custody"
)

// Values holds the shared fields of a move as text. It is comparable.
type Values struct {
	EventType string `json:"event_type,omitempty"`
	// EventTime is in RFC 3339. In a Fact it lacks the UTC offset if the file has none.
	EventTime string `json:"event_time,omitempty"`
	Location  string `json:"location,omitempty"`
	Load      string `json:"load,omitempty"`
	// Seals has one seal on each line.
	Seals        string `json:"seals,omitempty"`
	Remark       string `json:"remark,omitempty"`
	OutsideParty string `json:"outside_party,omitempty"`
	Vessel       string `json:"vessel,omitempty"`
	Voyage       string `json:"voyage,omitempty"`
	Facility     string `json:"facility,omitempty"`
}

// Field is the index of a field of Values.
type Field int

// The fields that need special handling, and the number of all fields.
const (
	FieldEventType    Field = 0
	FieldEventTime    Field = 1
	FieldSeals        Field = 4
	FieldOutsideParty Field = 6
	FieldCount        Field = 10
)

// String returns the field's name in the API.
func (f Field) String() string {
	return [FieldCount]string{
		"event_type", "event_time", "location", "load", "seals", "remark", "outside_party", "vessel", "voyage", "facility",
	}[f]
}

func (v *Values) getPointer(field Field) *string {
	return [FieldCount]*string{
		&v.EventType, &v.EventTime, &v.Location, &v.Load, &v.Seals, &v.Remark, &v.OutsideParty, &v.Vessel, &v.Voyage,
		&v.Facility,
	}[field]
}

// GetField returns the text of field.
func (v *Values) GetField(field Field) string { return *v.getPointer(field) }

// SetField sets the text of field.
func (v *Values) SetField(field Field, text string) { *v.getPointer(field) = text }

// HasEqualField compares field in v and other. The order of seals and the UTC offset of an instant do not count.
func (v *Values) HasEqualField(other *Values, field Field) bool {
	switch left, right := v.GetField(field), other.GetField(field); {
	case left == right || left == "" || right == "":
		return left == right
	case field == FieldEventTime:
		return ParseTime(left).UnixMilli == ParseTime(right).UnixMilli
	case field == FieldSeals && strings.Contains(left, "\n"):
		return FormatSeals(v.ListSeals()) == FormatSeals(other.ListSeals())
	}
	return false
}

// ListDifferences returns the fields for which HasEqualField is false.
func (v *Values) ListDifferences(other *Values) (fields []Field) {
	if *v == *other {
		return nil
	}
	for field := range FieldCount {
		if !v.HasEqualField(other, field) {
			fields = append(fields, field)
		}
	}
	return fields
}

// normalizeFields returns equal results for values without differences.
func (v *Values) normalizeFields() Values {
	normalized := *v
	normalized.EventTime = strconv.FormatInt(ParseTime(v.EventTime).UnixMilli, 10)
	normalized.Seals = FormatSeals(v.ListSeals())
	return normalized
}

// IsSubsetOf reports whether other has every value of v.
func (v *Values) IsSubsetOf(other *Values) bool {
	return !slices.ContainsFunc(v.ListDifferences(other), func(field Field) bool { return v.GetField(field) != "" })
}

// MergeFields copies the fields that change has, and empties those that clearedNames lists.
func (v *Values) MergeFields(change *Values, clearedNames []string) {
	for field := range FieldCount {
		if text := change.GetField(field); text != "" || slices.Contains(clearedNames, field.String()) {
			v.SetField(field, text)
		}
	}
}

// ListSeals splits Seals.
func (v *Values) ListSeals() []string {
	if v.Seals == "" {
		return nil
	}
	return strings.Split(v.Seals, "\n")
}

// FormatSeals returns the same text for the same seals in any order.
func FormatSeals(seals []string) string {
	return strings.Join(slices.Sorted(slices.Values(seals)), ", ")
}

// NewValues converts event.
func NewValues(event *custody.Event) Values {
	values := Values{
		EventType: event.Type, Location: event.Location, Load: [...]string{"", "laden", "empty"}[event.Load],
		Seals: strings.Join(event.Seals, "\n"), Remark: event.Remark, OutsideParty: event.OutsideParty,
		Vessel: event.Vessel, Voyage: event.Voyage, Facility: event.Facility,
	}
	if !event.Time.IsZero() {
		values.EventTime = event.Time.ToTime().Format(time.RFC3339Nano)
	}
	return values
}

// ParseTime reads a time in RFC 3339. Any other text gives the zero value.
func ParseTime(text string) custody.EventTime {
	if text == "" {
		return custody.EventTime{}
	}
	parsed, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return custody.EventTime{}
	}
	return custody.NewEventTime(parsed)
}

const (
	minuteMilliseconds = 60 * 1000
	dayMilliseconds    = 24 * 60 * minuteMilliseconds
)

// getClockTime returns what the sender's clock showed at eventTime, in milliseconds.
func getClockTime(eventTime custody.EventTime) int64 {
	return eventTime.UnixMilli + int64(eventTime.OffsetMinutes)*minuteMilliseconds
}

// HasTimeOfDay reports whether eventTime can identify a move. A date alone is read as its midnight.
func HasTimeOfDay(eventTime custody.EventTime) bool {
	return getClockTime(eventTime)%dayMilliseconds != 0
}

// IsDateOf reports whether the event time date has no time of day, and is the date of eventTime, which can be local.
func IsDateOf(date, eventTime string) bool {
	day, _, _ := strings.Cut(date, "T")
	return date != "" && !HasTimeOfDay(ParseTime(date)) && strings.HasPrefix(eventTime, day)
}

// isTruncation reports whether one of two times in milliseconds is the other, truncated to one of units.
func isTruncation(left, right int64, units ...int64) bool {
	coarse, precise := min(left, right), max(left, right)
	return slices.ContainsFunc(units, func(unit int64) bool { return coarse == precise-precise%unit })
}

// IsSameInstant reports whether two times differ at most by the seconds that one of them lacks.
func IsSameInstant(left, right custody.EventTime) bool {
	return !left.IsZero() && isTruncation(left.UnixMilli, right.UnixMilli, 1, 1000, minuteMilliseconds)
}

// IsSameReading reports whether two times differ at most by their UTC offsets, and by the seconds that one lacks.
func IsSameReading(left, right custody.EventTime) bool {
	return IsSameInstant(left, right) ||
		(!left.IsZero() && isTruncation(getClockTime(left), getClockTime(right), 1, 1000, minuteMilliseconds))
}
