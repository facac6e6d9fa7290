// Package timetext reads times as people and spreadsheets write them. Where a text has two readings it
// returns an error instead of a guess.
package timetext

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // A static binary cannot rely on the system's zone database.
)

// The errors for a text that needs the user's decision.
var (
	ErrNoOffset      = errors.New("has no UTC offset")
	ErrAmbiguousDate = errors.New("has an ambiguous date")
)

// DateOrder is the order of the parts of a date that does not start with a four-digit year.
type DateOrder string

// The values of DateOrder. With the zero value, only a date with a single valid reading is accepted.
const (
	DayFirst   DateOrder = "dmy"
	MonthFirst DateOrder = "mdy"
	YearFirst  DateOrder = "ymd"
)

// Parser holds the user's decisions. The zero Parser accepts only unambiguous texts.
type Parser struct {
	// Location applies to a time without an offset.
	Location  *time.Location
	DateOrder DateOrder
}

const zoneExpression = ` *(Z|UTC|GMT|(?:UTC|GMT)? *[+-]\d\d?(?::?\d\d)?)?$`

var (
	clockPattern = regexp.MustCompile(`(?i)^(.+?)(?:T|,? +(?:at +)?)(\d{1,2}):(\d\d)(?::(\d\d)(?:[.,](\d{1,9}))?)?` +
		` *(?:([AP])\.?M\.?)?` + zoneExpression)
	// compactPattern matches a time of day without colons. It has the groups of clockPattern.
	compactPattern = regexp.MustCompile(
		`(?i)^((?:19|20)\d\d-?\d\d-?\d\d)[T ]?(\d\d)(\d\d)(\d\d)?()()` + zoneExpression)
	// compactClockPattern matches a time of day without colons after any date. It has the groups of clockPattern.
	compactClockPattern = regexp.MustCompile(`(?i)^(.+?),? (\d\d)(\d\d)(\d\d)?()()` + zoneExpression)
	// numericDatePattern and shortYearPattern match the dates whose order is in doubt.
	numericDatePattern = regexp.MustCompile(`^(\d{1,2})[./-] ?(\d{1,2})[./-] ?(\d{4}|\d\d)$`)
	shortYearPattern   = regexp.MustCompile(`^(\d{1,2})[ ./-]*([A-Za-z]{3})[ ./-]*(\d\d)$`)
	offsetPattern      = regexp.MustCompile(`([+-])(\d\d?):?(\d\d)?$`)
	weekdayPattern     = regexp.MustCompile(`(?i)^(mon|tue|wed|thu|fri|sat|sun)[a-z]*,? +`)
	separatorPattern   = regexp.MustCompile(`[ ,./-]+`)
	// dateLayouts apply after the separators have become spaces.
	dateLayouts = []string{
		"20060102", "2006 1 2",
		"2 Jan 2006", "2 January 2006", "Jan 2 2006", "January 2 2006", "2006 Jan 2", "2Jan2006",
	}
)

// ParseLocation reads an IANA zone name, such as Europe/Amsterdam, or a fixed offset, such as +02:00.
func ParseLocation(text string) (*time.Location, error) {
	if offsetPattern.FindString(text) == text && text != "" {
		return parseOffset(text)
	}
	location, err := time.LoadLocation(text)
	if err != nil {
		return nil, fmt.Errorf("%.80q is not a time zone such as Europe/Amsterdam, UTC or +02:00", text)
	}
	return location, nil
}

func parseOffset(text string) (*time.Location, error) {
	match := offsetPattern.FindStringSubmatch(text)
	if match == nil {
		return time.UTC, nil
	}
	hours, minutes := parseDigits(match[2]), parseDigits(match[3])
	if hours > 18 || minutes > 59 {
		return nil, fmt.Errorf("%q is not a UTC offset", text)
	}
	seconds := hours*3600 + minutes*60
	if match[1] == "-" {
		seconds = -seconds
	}
	return time.FixedZone("", seconds), nil
}

// parseDigits converts a submatch of digits, or returns 0 for an empty one.
func parseDigits(text string) int {
	number, _ := strconv.Atoi(text)
	return number
}

// Parse reads a date with an optional time of day and offset. A date alone means its midnight.
func (p Parser) Parse(text string) (time.Time, error) {
	parsed, err := p.parse(strings.Join(strings.Fields(text), " "))
	if err != nil {
		return time.Time{}, fmt.Errorf("%.80q %w", text, err)
	}
	return parsed, nil
}

var errSyntax = errors.New("is not a time such as 2026-07-01T14:00:00+02:00")

func (p Parser) parse(text string) (time.Time, error) {
	match := compactPattern.FindStringSubmatch(text)
	if match == nil {
		match = clockPattern.FindStringSubmatch(text)
	}
	if match == nil {
		match = []string{1: text, 7: ""}
	}
	date, err := p.parseDate(match[1])
	// Four final digits are a time of day only if they are not the date's year.
	if errors.Is(err, errSyntax) && match[1] == text {
		if match = compactClockPattern.FindStringSubmatch(text); match != nil {
			date, err = p.parseDate(match[1])
		}
	}
	if err != nil {
		return time.Time{}, err
	}
	hour, minute := parseDigits(match[2]), parseDigits(match[3])
	second, meridiem := parseDigits(match[4]), strings.ToUpper(match[6])
	if hour > 23 || minute > 59 || second > 59 || meridiem != "" && (hour < 1 || hour > 12) {
		return time.Time{}, errSyntax
	}
	if meridiem != "" {
		if hour %= 12; meridiem == "P" {
			hour += 12
		}
	}
	location := p.Location
	if match[7] != "" {
		if location, err = parseOffset(match[7]); err != nil {
			return time.Time{}, errSyntax
		}
	}
	if location == nil {
		return time.Time{}, ErrNoOffset
	}
	nanosecond := parseDigits((match[5] + "000000000")[:9])
	wallClock := time.Date(date.Year(), date.Month(), date.Day(), hour, minute, second, nanosecond, time.UTC)
	return ResolveWallClock(wallClock, location)
}

// ListInstants returns the instants at which clocks in location show what wallClock shows in UTC, earliest first.
func ListInstants(wallClock time.Time, location *time.Location) (instants []time.Time) {
	for _, probe := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, offset := wallClock.Add(probe).In(location).Zone()
		candidate := wallClock.Add(-time.Duration(offset) * time.Second).In(location)
		if _, actualOffset := candidate.Zone(); actualOffset == offset {
			instants = append(instants, candidate)
		}
	}
	return slices.CompactFunc(instants, time.Time.Equal)
}

// ResolveWallClock returns the only result of ListInstants.
func ResolveWallClock(wallClock time.Time, location *time.Location) (time.Time, error) {
	switch instants := ListInstants(wallClock, location); len(instants) {
	case 0:
		return time.Time{}, fmt.Errorf("does not exist in %s, where the clocks go forward", location)
	case 1:
		return instants[0], nil
	}
	return time.Time{}, fmt.Errorf("occurs twice in %s, where the clocks go back; add its UTC offset", location)
}

func (p Parser) parseDate(text string) (time.Time, error) {
	text = weekdayPattern.ReplaceAllString(text, "")
	if match := numericDatePattern.FindStringSubmatch(text); match != nil {
		return p.parseNumericDate(match[1], match[2], match[3])
	}
	if match := shortYearPattern.FindStringSubmatch(text); match != nil {
		return p.parseShortYearDate(strings.Join(match[1:], " "))
	}
	text = separatorPattern.ReplaceAllString(text, " ")
	for _, layout := range dateLayouts {
		if date, err := time.Parse(layout, text); err == nil {
			return date, nil
		}
	}
	return time.Time{}, errSyntax
}

// parseShortYearDate reads a date such as "27 Jan 05", in which either number can be the year.
func (p Parser) parseShortYearDate(text string) (time.Time, error) {
	switch p.DateOrder {
	case YearFirst:
		return p.parseUniqueDate(text, "06 Jan 02")
	case DayFirst, MonthFirst:
		return p.parseUniqueDate(text, "2 Jan 06")
	}
	return p.parseUniqueDate(text, "06 Jan 02", "2 Jan 06")
}

func (p Parser) parseNumericDate(first, second, third string) (time.Time, error) {
	if len(third) == 2 {
		switch p.DateOrder {
		case YearFirst:
			return p.parseUniqueDate("20"+first+" "+second+" "+third, "2006 1 2")
		case DayFirst, MonthFirst:
			third = "20" + third
		default:
			return time.Time{}, ErrAmbiguousDate
		}
	}
	switch text := first + " " + second + " " + third; p.DateOrder {
	case DayFirst:
		return p.parseUniqueDate(text, "2 1 2006")
	case MonthFirst:
		return p.parseUniqueDate(text, "1 2 2006")
	default:
		return p.parseUniqueDate(text, "2 1 2006", "1 2 2006")
	}
}

// parseUniqueDate returns the one date that text is under any of layouts.
func (p Parser) parseUniqueDate(text string, layouts ...string) (time.Time, error) {
	var found time.Time
	for _, layout := range layouts {
		date, err := time.Parse(layout, text)
		if err != nil {
			continue
		}
		if !found.IsZero() && !found.Equal(date) {
			return time.Time{}, ErrAmbiguousDate
		}
		found = date
	}
	switch {
	case !found.IsZero():
		return found, nil
	case p.DateOrder != "":
		return found, fmt.Errorf("has no valid date in the order %s", p.DateOrder)
	}
	return found, errSyntax
}

// ParseDuration reads what time.ParseDuration reads, or a number of days of 24 hours, such as 2d.
func ParseDuration(text string) (time.Duration, error) {
	if days, hasDayUnit := strings.CutSuffix(text, "d"); hasDayUnit {
		if dayCount, err := strconv.ParseInt(days, 10, 16); err == nil {
			return time.Duration(dayCount) * 24 * time.Hour, nil
		}
	}
	return time.ParseDuration(text)
}

// ParseWithOffset is Parse of the zero Parser, with a fast path for RFC 3339.
func ParseWithOffset(text string) (time.Time, error) {
	if parsed, err := time.Parse(time.RFC3339Nano, text); err == nil {
		return parsed, nil
	}
	return Parser{}.Parse(text)
}
