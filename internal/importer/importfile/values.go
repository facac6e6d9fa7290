package importfile

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/platform/timetext"
)

// eventTypes and loadStatuses map normalised spellings to the API's values.
var (
	eventTypes = indexSpellings(map[string]string{
		"GTIN": "gtin gatein gatedin ingate in", "GTOT": "gtot gateout gatedout outgate out",
		"DISC": "disc discharge discharged discharging", "LOAD": "load loaded loading",
		"STUF": "stuf stuffed stuffing", "STRP": "strp stripped stripping", "PICK": "pick pickup pickedup",
		"DROP": "drop dropoff droppedoff", "INSP": "insp inspected inspection", "RSEA": "rsea resealed",
		"RMVD": "rmvd removed",
	})
	loadStatuses = indexSpellings(map[string]string{"laden": "laden full f fcl lcl", "empty": "empty e mt mty"})
)

var errEmptyContainer = errors.New("container is empty")

func indexSpellings(spellings map[string]string) map[string]string {
	values := map[string]string{}
	for value, list := range spellings {
		for spelling := range strings.FieldsSeq(list) {
			values[spelling] = value
		}
	}
	return values
}

func parseEventType(text string) (string, error) {
	eventType := eventTypes[normalizeName(text)]
	if eventType == "" && text != "" {
		codes := slices.Compact(slices.Sorted(maps.Values(eventTypes)))
		return "", fmt.Errorf("event type %.32q is not one of %s", text, strings.Join(codes, ", "))
	}
	return eventType, nil
}

func parseLoad(text string) (string, error) {
	load := loadStatuses[normalizeName(text)]
	if load == "" && text != "" {
		return "", fmt.Errorf("load is %.40q, expected laden, empty, F or E", text)
	}
	return load, nil
}

func splitSeals(text string) (seals []string) {
	isSeparator := func(character rune) bool { return strings.ContainsRune(",;|\n", character) }
	for seal := range strings.FieldsFuncSeq(text, isSeparator) {
		if seal = strings.TrimSpace(seal); seal != "" {
			seals = append(seals, seal)
		}
	}
	return seals
}

// parseEventTime returns text, unless it is empty, in RFC 3339.
func parseEventTime(parser timetext.Parser, text string) (string, error) {
	if text == "" {
		return "", nil
	}
	parsed, err := parser.Parse(text)
	switch {
	case errors.Is(err, timetext.ErrNoOffset):
		return "", fmt.Errorf("event_time %w; name the zone with --timezone", err)
	case errors.Is(err, timetext.ErrAmbiguousDate):
		return "", fmt.Errorf("event_time %w; add --date-order dmy, mdy or ymd", err)
	case err != nil:
		return "", fmt.Errorf("event_time %w", err)
	case mayBeTimeRange(text, parsed, parser.Location):
		return "", fmt.Errorf("event_time %.80q can be a range of times; give one time, or write it as %s",
			text, parsed.Format(time.RFC3339))
	}
	return parsed.Format(time.RFC3339Nano), nil
}

var (
	timeRangePattern = regexp.MustCompile(` \d\d?:?\d\d(:\d\d)? *-\d\d?(:?\d\d)?$`)
	// usualOffsetPattern matches the forms in which programs write offsets: after seconds, or without the time's colon.
	usualOffsetPattern = regexp.MustCompile(`:\d\d:\d\d *-|:\d\d *-\d{4}$`)
	// separateOffsetPattern matches an ending that only a space before the minus sign tells from that of a night shift.
	separateOffsetPattern = regexp.MustCompile(`\d +-\d[\d:]*$`)
)

// mayBeTimeRange reports whether text, as in "2026-07-01 10:00-12:00", ends with a later time of day, or the end of a
// night shift, that is not the offset of location or, without one, of any port.
func mayBeTimeRange(text string, parsed time.Time, location *time.Location) bool {
	const minPortOffsetSeconds, maxShiftSeconds, daySeconds = -11 * 3600, 12 * 3600, 24 * 3600
	_, offsetSeconds := parsed.Zone()
	durationSeconds := -offsetSeconds - parsed.Hour()*3600 - parsed.Minute()*60
	isNightShift := durationSeconds+daySeconds <= maxShiftSeconds && !separateOffsetPattern.MatchString(text)
	if (durationSeconds <= 0 && !isNightShift) || !timeRangePattern.MatchString(text) ||
		(offsetSeconds >= minPortOffsetSeconds && usualOffsetPattern.MatchString(text)) {
		return false
	}
	if location == nil {
		return offsetSeconds < minPortOffsetSeconds
	}
	_, expectedSeconds := parsed.In(location).Zone()
	return offsetSeconds != expectedSeconds
}

// normalizeContainer gives the container of shared its one spelling.
func normalizeContainer(shared *nerovav1.CustodyOperation) error {
	if shared.Container == "" {
		return errEmptyContainer
	}
	number, err := custody.NormalizeMarking(shared.Container)
	if err == nil {
		shared.Container = number
	}
	return err
}

// setError makes row invalid, unless err is nil.
func setError(row *nerovav1.ImportRow, err error) {
	if err != nil {
		row.Error = err.Error()
		row.Shared = &nerovav1.CustodyOperation{Container: fmt.Sprintf("%.64s", row.Shared.GetContainer())}
		row.PrivateCells, row.Text = nil, nil
	}
}

// isLocalTime reports whether text, which parser reads, has no UTC offset.
func isLocalTime(parser timetext.Parser, text string) bool {
	if parser.Location == nil || text == "" {
		return false
	}
	_, err := timetext.Parser{DateOrder: parser.DateOrder}.Parse(text)
	return errors.Is(err, timetext.ErrNoOffset)
}
