package dcsa

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nerova-freight/ledger/contract/custody"
)

const (
	defaultLimit = 100
	// maxLimit shortens a page that asks for more; Next-Page continues it.
	maxLimit = 10_000
)

// unmatchedParameters are the standard's filters on values that the shared chain does not hold.
var unmatchedParameters = []string{
	"carrierBookingReference", "bookingReference", "transportDocumentID", "transportDocumentReference", "scheduleID",
	"carrierServiceCode",
}

// callParameters gives the value of an event for each filter on its transport call.
var callParameters = map[string]func(*transportCall) string{
	"transportCallID":     func(call *transportCall) string { return call.TransportCallID },
	"vesselIMONumber":     func(call *transportCall) string { return call.Vessel.VesselIMONumber },
	"carrierVoyageNumber": func(call *transportCall) string { return call.CarrierVoyageNumber },
	"exportVoyageNumber":  func(call *transportCall) string { return call.ExportVoyageNumber },
}

// otherEventCodes holds the values of each filter on shipment and transport events. The whole list is the
// filter's default, which generated clients send, so only a part of it excludes equipment events.
var otherEventCodes = map[string][]string{
	"shipmentEventTypeCode":  strings.Fields("RECE DRFT PENA PENU REJE APPR ISSU SURR SUBM VOID CONF REQS CMPL HOLD RELS"),
	"documentTypeCode":       strings.Fields("CBR BKG SHI SRM TRD ARN VGM CAS CUS DGD OOG"),
	"transportEventTypeCode": strings.Fields("ARRI DEPA"),
}

// filter is a parsed query.
type filter struct {
	limit        int
	start        cursor
	container    string
	locationCode string
	eventCodes   []string
	// callValues holds the value of each of callParameters in the query.
	callValues map[string]string
	// earliest and latest bound the commit time, inclusively, in Unix milliseconds.
	earliest, latest int64
	matchesNothing   bool
}

func parseFilter(query url.Values) (*filter, error) {
	parsed := &filter{limit: defaultLimit, latest: math.MaxInt64, callValues: map[string]string{}}
	for name, values := range query {
		if err := parsed.parseParameter(name, strings.Join(values, ",")); err != nil {
			return nil, fmt.Errorf("%.80s: %w", name, err)
		}
	}
	return parsed, nil
}

// ListFilters returns the value of each valid filter in query. It omits unknown parameters and those of pagination.
func ListFilters(query url.Values) map[string]string {
	filters, parsed := map[string]string{}, &filter{callValues: map[string]string{}}
	for name, values := range query {
		switch value := strings.Join(values, ","); {
		case name == "limit" || name == "cursor" || name == "sort" || parsed.parseParameter(name, value) != nil:
		case name == "equipmentReference":
			filters[name] = parsed.container
		default:
			filters[name] = value
		}
	}
	return filters
}

func (f *filter) parseParameter(name, value string) (err error) {
	switch baseName, operator, _ := strings.Cut(name, ":"); {
	case strings.TrimSpace(value) == "":
		return errors.New("the value is empty; omit the parameter")
	case name == "limit":
		f.limit, err = strconv.Atoi(value)
		if err != nil || f.limit < 1 {
			return fmt.Errorf("%.40q is not a positive integer", value)
		}
		f.limit = min(f.limit, maxLimit)
	case name == "cursor":
		f.start, err = decodeCursor(value)
	case name == "sort":
		if value != "eventCreatedDateTime" && value != "eventCreatedDateTime:ASC" {
			return fmt.Errorf("%.40q is not supported; the only order is eventCreatedDateTime:ASC", value)
		}
	case name == "eventType":
		types, err := parseCodes(value, []string{"SHIPMENT", "TRANSPORT", eventTypeEquipment})
		f.matchesNothing = f.matchesNothing || !slices.Contains(types, eventTypeEquipment)
		return err
	case name == "equipmentEventTypeCode":
		f.eventCodes, err = parseCodes(value, strings.Fields("LOAD DISC GTIN GTOT STUF STRP PICK DROP INSP RSEA RMVD"))
	case name == "equipmentReference":
		f.container, err = custody.NormalizeMarking(value)
	case name == "UNLocationCode":
		f.locationCode, err = custody.ParseLocation(value)
	case baseName == "eventCreatedDateTime":
		return f.parseTimeBound(operator, value)
	case otherEventCodes[name] != nil:
		codes, err := parseCodes(value, otherEventCodes[name])
		f.matchesNothing = f.matchesNothing ||
			len(slices.Compact(slices.Sorted(slices.Values(codes)))) < len(otherEventCodes[name])
		return err
	case callParameters[name] != nil:
		f.callValues[name] = value
	case slices.Contains(unmatchedParameters, name):
		f.matchesNothing = true
	default:
		return fmt.Errorf("not a parameter of Track & Trace %s", apiVersion)
	}
	return err
}

func parseCodes(value string, known []string) ([]string, error) {
	codes := strings.Split(strings.ToUpper(value), ",")
	for _, code := range codes {
		if !slices.Contains(known, code) {
			return nil, fmt.Errorf("%.40q is not one of %s", code, strings.Join(known, ", "))
		}
	}
	return codes, nil
}

func (f *filter) parseTimeBound(operator, value string) error {
	// The + of an offset arrives as a space unless the client escapes it.
	bound, err := time.Parse(time.RFC3339Nano, strings.ReplaceAll(value, " ", "+"))
	if err != nil {
		return fmt.Errorf("%.80q is not a time such as 2026-07-01T14:00:00+02:00", value)
	}
	floor, ceiling := bound.UnixMilli(), bound.Add(time.Millisecond-1).UnixMilli()
	switch operator {
	case "gte":
		f.earliest = max(f.earliest, ceiling)
	case "gt":
		f.earliest = max(f.earliest, floor+1)
	case "lte":
		f.latest = min(f.latest, floor)
	case "lt":
		f.latest = min(f.latest, ceiling-1)
	case "", "eq":
		f.earliest, f.latest = max(f.earliest, ceiling), min(f.latest, floor)
	default:
		return fmt.Errorf("operator %.40q is not gte, gt, lte, lt or eq", operator)
	}
	return nil
}

func (f *filter) containsTime(commitTime int64) bool {
	return commitTime >= f.earliest && commitTime <= f.latest
}

// matches reports whether candidate can match. Only its event type is compared unless areDetailsKnown is set.
func (f *filter) matches(candidate *event, areDetailsKnown bool) bool {
	isTypeMatch := f.eventCodes == nil || slices.Contains(f.eventCodes, candidate.EquipmentEventTypeCode)
	if !isTypeMatch || !areDetailsKnown {
		return isTypeMatch
	}
	for name, value := range f.callValues {
		if callParameters[name](&candidate.TransportCall) != value {
			return false
		}
	}
	return f.locationCode == "" || f.locationCode == candidate.EventLocation.UNLocationCode
}
