package importfile

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timetext"
)

// zoneOffsets maps the abbreviation of a zone to the offsets that it has somewhere, in hours.
var zoneOffsets = map[string][]float64{
	"WET": {0}, "WEST": {1}, "BST": {1, 6}, "CET": {1}, "CEST": {2}, "MEZ": {1}, "MESZ": {2}, "EET": {2}, "EEST": {3},
	"MSK": {3}, "TRT": {3}, "WAT": {1}, "CAT": {2}, "SAST": {2}, "EAT": {3}, "GST": {4}, "PKT": {5}, "IST": {1, 2, 5.5},
	"ICT": {7}, "WIB": {7}, "SGT": {8}, "MYT": {8}, "HKT": {8}, "PHT": {8}, "JST": {9}, "KST": {9}, "AWST": {8},
	"AEST": {10}, "AEDT": {11}, "NZST": {12}, "NZDT": {13}, "BRT": {-3}, "ART": {-3}, "CLT": {-4}, "COT": {-5},
	"PET": {-5}, "AST": {-4, 3}, "ADT": {-3}, "EST": {-5}, "EDT": {-4}, "CST": {-6, -5, 8}, "CDT": {-5, -4},
	"MST": {-7}, "MDT": {-6}, "PST": {-8, 8}, "PDT": {-7}, "HST": {-10},
}

// cutZone splits a result of readTime into the time and the abbreviation of its zone, which may be empty.
func cutZone(text string) (timeText, abbreviation string) {
	timeText = strings.TrimRightFunc(text, func(character rune) bool { return character >= 'A' })
	if abbreviation = text[len(timeText):]; slices.Contains([]string{"Z", "UTC", "GMT"}, abbreviation) {
		return timeText + "Z", ""
	}
	return timeText, abbreviation
}

// parseMoveTime is parseEventTime for a result of readTime. Several zones share an abbreviation, so --timezone gives
// the offset, and the abbreviation must agree with it.
func (p *messageParser) parseMoveTime(text string) (string, error) {
	timeText, abbreviation := cutZone(text)
	eventTime, err := parseEventTime(p.times, timeText)
	if err != nil || abbreviation == "" || abbreviation == "L" || abbreviation == "LT" {
		return eventTime, err
	}
	parsed, err := p.times.Parse(timeText)
	name, offsetSeconds := parsed.Zone()
	hours, offsets := float64(offsetSeconds)/3600, zoneOffsets[abbreviation]
	// A fixed offset also decides for an unknown abbreviation, and for that of standard time in summer.
	isChosen := name == "" && (offsets == nil || slices.Contains(offsets, hours-1))
	if name != abbreviation && !slices.Contains(offsets, hours) && !isChosen {
		return "", fmt.Errorf("the time %s has the zone %s, but --timezone has the offset %s at that time; "+
			"give --timezone the sender's zone, or its offset such as +09:00", timeText, abbreviation,
			parsed.Format("-07:00"))
	}
	return eventTime, err
}

// listZoneOffsets returns the offsets in hours that abbreviation can have. location, which may be nil, selects one if
// it has that abbreviation or one of its offsets in year.
func listZoneOffsets(abbreviation string, location *time.Location, year int) []float64 {
	offsets := zoneOffsets[abbreviation]
	if len(offsets) == 1 || abbreviation == "" || location == nil {
		return offsets
	}
	var selected []float64
	for _, month := range []time.Month{time.January, time.July} {
		name, offsetSeconds := time.Date(year, month, 1, 0, 0, 0, 0, location).Zone()
		if hours := float64(offsetSeconds) / 3600; name == abbreviation {
			return []float64{hours}
		} else if slices.Contains(offsets, hours) {
			selected = append(selected, hours)
		}
	}
	return slices.Compact(selected)
}

// formatIssueTime returns a result of readTime as the value of ImportReport.IssueTime, or "" if it is only a date.
func formatIssueTime(text string, location *time.Location) string {
	timeText, abbreviation := cutZone(text)
	offset := strings.TrimLeft(timeText, digits)
	clock := strings.TrimSuffix(timeText, offset)
	if len(clock) < len(issueTimeLayout) {
		return ""
	}
	year, _ := strconv.Atoi(clock[:len("CCYY")])
	switch offsets := listZoneOffsets(abbreviation, location, year); {
	case len(offsets) == 1:
		offset = time.Time{}.In(time.FixedZone("", int(offsets[0]*3600))).Format("-0700")
	case offset == "Z":
		offset = "+0000"
	case len(offset) == len("+HH"):
		offset += "00"
	}
	return clock + offset
}

const issueTimeLayout = "200601021504"

// IssueTime is a parsed ImportReport.IssueTime.
type IssueTime struct {
	// Time is zero if the report has none.
	Time time.Time
	// Uncertainty is the distance to the second instant of a clock time that occurs twice, or 0.
	Uncertainty time.Duration
	HasSeconds  bool
	// LacksZone means that neither the text nor the source has a zone. Time is then the clock time, as if in UTC.
	LacksZone bool
	hasOffset bool
}

// ParseIssueTime reads text, which is in location unless it has an offset. location can be nil.
func ParseIssueTime(text string, location *time.Location) IssueTime {
	offset := strings.TrimLeft(text, digits)
	parsed := IssueTime{HasSeconds: len(text)-len(offset) > len(issueTimeLayout), hasOffset: offset != ""}
	layout := issueTimeLayout
	if parsed.HasSeconds {
		layout += "05"
	}
	if parsed.hasOffset {
		layout += "-0700"
	}
	parsed.Time, _ = time.ParseInLocation(layout, text, cmp.Or(location, time.UTC)) // An unreadable time orders nothing.
	parsed.LacksZone = location == nil && !parsed.hasOffset && !parsed.Time.IsZero()
	if wallClock, err := time.Parse(layout, text); err == nil && !parsed.hasOffset && location != nil {
		if instants := timetext.ListInstants(wallClock, location); len(instants) == 2 {
			parsed.Time, parsed.Uncertainty = instants[0], instants[1].Sub(instants[0])
		}
	}
	return parsed
}

// GetUncertainty returns how much later than Time the message can have been issued, on the sender's clock. Each zone
// that sets its clocks back repeats an hour between 21:00 and 04:00, and the dates differ by country and year.
func (t IssueTime) GetUncertainty() time.Duration {
	if hour := t.Time.Hour(); t.LacksZone && (hour >= 21 || hour < 4) {
		return time.Hour
	}
	return t.Uncertainty
}

// NeedsZoneToCompare reports whether Compare can have the wrong order because neither time has a zone.
func (t IssueTime) NeedsZoneToCompare(other IssueTime) bool {
	return t.LacksZone && other.LacksZone && t.Compare(other) != 0 &&
		t.Time.Sub(other.Time).Abs() < min(t.GetUncertainty(), other.GetUncertainty())
}

// Compare returns -1 if t is before other, 1 if it is after, and 0 if their precision cannot tell.
func (t IssueTime) Compare(other IssueTime) int {
	// Earlier releases stored a time without its offset, and most senders write all their times in one zone.
	if (t.hasOffset != other.hasOffset || t.LacksZone || other.LacksZone) && !t.Time.IsZero() {
		_, leftOffset := t.Time.Zone()
		_, rightOffset := other.Time.Zone()
		t.Time = t.Time.Add(time.Duration(leftOffset-rightOffset) * time.Second)
	}
	left, right := t.Time, other.Time
	if left.IsZero() || right.IsZero() {
		return 0
	}
	if !t.HasSeconds || !other.HasSeconds {
		left, right = left.Truncate(time.Minute), right.Truncate(time.Minute)
	}
	if !left.Add(t.Uncertainty).Before(right) && !right.Add(other.Uncertainty).Before(left) {
		return 0
	}
	return left.Compare(right)
}
