package importfile

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/platform/edifact"
	"github.com/nerova-freight/ledger/internal/platform/timetext"
)

// maxReferenceKindCount limits the different RFF qualifiers in a group.
const maxReferenceKindCount = 32

var (
	// otherEquipmentQualifiers are the values of data element 8053 for break bulk, chassis, generators, rail cars and
	// trailers.
	otherEquipmentQualifiers = []string{"BB", "CH", "RG", "RR", "TE"}
	// fullnessLoads maps data element 8169. Codes 1 to 3 give only the free volume.
	fullnessLoads = map[string]string{
		"": "", "1": "", "2": "", "3": "", "4": "empty", "5": "laden", "6": "laden", "7": "laden", "8": "laden",
	}
	// timeFormats maps data element 2379 to the pattern of its values.
	timeFormats = map[string]*regexp.Regexp{
		"102": regexp.MustCompile(`^\d{8}$`), "201": regexp.MustCompile(`^\d{10}$`),
		"203": regexp.MustCompile(`^\d{12}$`), "204": regexp.MustCompile(`^\d{14}$`),
		"205": regexp.MustCompile(`^\d{12}[+-]\d{4}$`),
		"303": regexp.MustCompile(`^\d{12}([+-]\d\d(\d\d)?|[A-Z]{1,4})$`),
		"304": regexp.MustCompile(`^\d{14}([+-]\d\d(\d\d)?|[A-Z]{1,4})$`),
	}
	// singleValueSources locate a move's time, location, voyage and operator.
	singleValueSources = []valueSource{
		{"DTM", "7", 1, 1}, {"DTM", "203", 1, 1}, {"LOC", "165", 2, 0}, {"LOC", "175", 2, 0}, {"TDT", "20", 2, 0},
		{"NAD", "CF", 2, 0},
	}
	referenceNames = map[string]string{"BN": "booking", "BM": "bill_of_lading"}
	// These match values of data element 8067, whose second digit only refines the mode: rail and road; sea; and sea,
	// inland water or none.
	landModePattern  = regexp.MustCompile(`^[23]\d?$`)
	seaModePattern   = regexp.MustCompile(`^1\d?$`)
	waterModePattern = regexp.MustCompile(`^([18]\d?)?$`)
	imoNumberPattern = regexp.MustCompile(`^\d{7}$`)
)

// valueSource locates a value in the segments with one tag and qualifier.
type valueSource struct {
	tag, qualifier     string
	element, component int
}

// group is a message's header, or an EQD with the segments that follow it.
type group []edifact.Segment

func (g group) listSegments(tag string) iter.Seq[edifact.Segment] {
	return func(yield func(edifact.Segment) bool) {
		for _, segment := range g {
			if segment.GetTag() == tag && !yield(segment) {
				return
			}
		}
	}
}

// findSegment returns the first segment with tag and the earliest of qualifiers that occurs, or the zero Segment.
func (g group) findSegment(tag string, qualifiers ...string) edifact.Segment {
	for _, qualifier := range qualifiers {
		for segment := range g.listSegments(tag) {
			if segment.GetValue(1, 0) == qualifier {
				return segment
			}
		}
	}
	return edifact.Segment{}
}

// checkSingleValues fails if two segments state different values for one of sources.
func (g group) checkSingleValues(sources ...valueSource) error {
	for _, source := range sources {
		first := g.findSegment(source.tag, source.qualifier).GetValue(source.element, source.component)
		for segment := range g.listSegments(source.tag) {
			value := segment.GetValue(source.element, source.component)
			if segment.GetValue(1, 0) == source.qualifier && value != first {
				return segment.WrapError(fmt.Errorf("its value %.40q contradicts %.40q in an earlier %s+%s",
					value, first, source.tag, source.qualifier))
			}
		}
	}
	return nil
}

// checkSinglePort fails if two LOC segments with qualifier name different ports. One with only a terminal names none.
func (g group) checkSinglePort(qualifier string, locations locationCodes) error {
	ports := slices.DeleteFunc(slices.Collect(g.listSegments("LOC")), func(segment edifact.Segment) bool {
		location := locations.readLocation(segment)
		return location.code == "" && location.err == nil
	})
	return group(ports).checkSingleValues(valueSource{"LOC", qualifier, 2, 0})
}

// groupValues holds what can stand both in a message's header and in an equipment group.
type groupValues struct {
	// timeText is from DTM+7 or DTM+203, and otherTimeText from the other of the two.
	timeText, otherTimeText string
	// activityLocation is LOC+165 or LOC+175, and port the port of discharge or of loading, which stands in for it.
	// oppositePort is the other of those two ports.
	activityLocation, port, oppositePort moveLocation
	vessel, voyage                       string
	operatorCode, carrierCode            string
	inlandCarrier, inlandVehicle         string
	references                           []*nerovav1.ImportCell
	// portErr and carrierErr report two values for port and carrierCode. Each counts only if a move uses that field.
	portErr, carrierErr error
}

// checkFallbacks fails if a move takes its location or its operator from segments that contradict each other.
// The group's own port selects one of the header's, and no gate move uses its operator.
func checkFallbacks(eventType string, header, equipment *groupValues) (err error) {
	if cmp.Or(equipment.activityLocation, header.activityLocation) == (moveLocation{}) {
		if err = equipment.portErr; equipment.port.code == "" {
			err = cmp.Or(err, header.portErr)
		}
	}
	switch {
	case equipment.operatorCode+header.operatorCode != "" || (eventType != "DISC" && eventType != "LOAD"):
		return err
	case equipment.carrierCode != "":
		return cmp.Or(err, equipment.carrierErr)
	}
	return cmp.Or(err, header.carrierErr)
}

func (g group) readValues(eventType string, locations locationCodes) (groupValues, error) {
	readLocation := locations.readLocation
	mainCarriage, inland := g.findSegment("TDT", "20"), g.findSegment("TDT", "1", "30", "10")
	mainCarrierCode := mainCarriage.GetValue(5, 0)
	if inland.GetValue(1, 0) != "1" && seaModePattern.MatchString(inland.GetValue(3, 0)) {
		inland = edifact.Segment{} // A feeder's line does not take the container through the gate.
	}
	if inland.Number == 0 && landModePattern.MatchString(mainCarriage.GetValue(3, 0)) {
		inland = mainCarriage
	}
	if !waterModePattern.MatchString(mainCarriage.GetValue(3, 0)) {
		mainCarriage = edifact.Segment{}
	}
	roadCarrier := g.findSegment("NAD", "GA")
	values := groupValues{
		activityLocation: g.readActivityLocation(locations),
		vessel:           mainCarriage.GetValue(8, 0), voyage: mainCarriage.GetValue(2, 0),
		operatorCode: g.findSegment("NAD", "CF").GetValue(2, 0),
		carrierCode:  cmp.Or(g.findSegment("NAD", "CA").GetValue(2, 0), mainCarrierCode),
		inlandCarrier: cmp.Or(inland.GetValue(5, 3), inland.GetValue(5, 0),
			roadCarrier.GetValue(4, 0), roadCarrier.GetValue(3, 0), roadCarrier.GetValue(2, 0)),
		inlandVehicle: cmp.Or(inland.GetValue(8, 3), inland.GetValue(8, 0)),
		carrierErr:    g.checkSingleValues(valueSource{"NAD", "CA", 2, 0}),
	}
	if !imoNumberPattern.MatchString(values.vessel) {
		values.vessel = cmp.Or(mainCarriage.GetValue(8, 3), values.vessel)
	}
	timeSegment, otherTimeSegment := g.findSegment("DTM", "203", "7"), g.findSegment("DTM", "7")
	loadingPort, dischargePort := readLocation(g.findSegment("LOC", "9")), readLocation(g.findSegment("LOC", "11"))
	switch eventType {
	case "DISC":
		values.port, values.oppositePort = dischargePort, loadingPort
		values.portErr = g.checkSinglePort("11", locations)
	case "LOAD":
		values.port, values.oppositePort = loadingPort, dischargePort
		values.portErr = g.checkSinglePort("9", locations)
	default:
		timeSegment, otherTimeSegment = g.findSegment("DTM", "7", "203"), g.findSegment("DTM", "203")
	}
	var timeErr, referenceErr error
	values.timeText, timeErr = readTime(timeSegment)
	values.otherTimeText, _ = readTime(otherTimeSegment) // A value that is no time contradicts nothing.
	values.references, referenceErr = g.listReferences()
	return values, cmp.Or(timeErr, referenceErr)
}

// readActivityLocation reads LOC+165, or else LOC+175. The two may name different parts of one port.
func (g group) readActivityLocation(locations locationCodes) moveLocation {
	location := locations.readLocation(g.findSegment("LOC", "165", "175"))
	other := locations.readLocation(g.findSegment("LOC", "175"))
	if location.code != "" && other.code != "" && location.code != other.code {
		return moveLocation{err: fmt.Errorf("LOC+165 names %s, which contradicts %s in LOC+175", location.code, other.code)}
	}
	return location
}

// checkTimesAgree fails if the two times of values differ by more than their precision.
func (p *messageParser) checkTimesAgree(values *groupValues) error {
	if values.otherTimeText == "" || values.otherTimeText == values.timeText {
		return nil
	}
	text, _ := cutZone(values.timeText)
	otherText, _ := cutZone(values.otherTimeText)
	first, firstErr := p.times.Parse(text)
	second, secondErr := p.times.Parse(otherText)
	const dateLength = len("20060102")
	isSameDate := min(len(text), len(otherText)) == dateLength && text[:dateLength] == otherText[:dateLength]
	if isSameDate || firstErr != nil || secondErr != nil ||
		first.Truncate(time.Minute).Equal(second.Truncate(time.Minute)) {
		return nil
	}
	return fmt.Errorf("the time %s contradicts %s; DTM+7 and DTM+203 must agree", values.timeText, values.otherTimeText)
}

// readTime returns the value of a DTM segment, or of the zero Segment, with a four-digit year.
func readTime(segment edifact.Segment) (string, error) {
	if segment.Number == 0 {
		return "", nil
	}
	value, format := segment.GetValue(1, 1), cmp.Or(segment.GetValue(1, 2), "203")
	pattern := timeFormats[format]
	if pattern == nil {
		return "", segment.WrapError(
			fmt.Errorf("the time format is %.12q, expected 102, 201, 203, 204, 205, 303 or 304", format))
	}
	if segment.GetValue(2, 0) != "" {
		return "", segment.WrapError(errors.New("it has a second data element; an offset's plus sign is written ?+"))
	}
	text := value
	if format == "201" {
		text = "20" + text
	}
	timeText, _ := cutZone(text)
	_, err := timetext.Parser{}.Parse(timeText)
	if !pattern.MatchString(value) || (err != nil && !errors.Is(err, timetext.ErrNoOffset)) {
		return "", segment.WrapError(fmt.Errorf("%.40q is not a time of format %s", value, format))
	}
	return text, nil
}

// appendTexts appends the group's segments as they are written, without those of the envelope.
func (g group) appendTexts(texts []string) []string {
	texts = slices.Grow(texts, len(g))
	for _, segment := range g {
		if tag := segment.GetTag(); tag != "UNH" && tag != "UNT" && tag != "CNT" {
			texts = append(texts, segment.GetText())
		}
	}
	return texts
}

// GetReferenceName returns the name of the private cell with the RFF segments of qualifier.
func GetReferenceName(qualifier string) string {
	return cmp.Or(referenceNames[qualifier], "RFF+"+qualifier)
}

// listReferences returns a cell for each qualifier of the group's RFF segments, except that of a previous message.
func (g group) listReferences() (cells []*nerovav1.ImportCell, err error) {
	values := map[string][]string{}
	for segment := range g.listSegments("RFF") {
		qualifier, value := segment.GetValue(1, 0), segment.GetValue(1, 1)
		if qualifier == "ACW" || value == "" {
			continue
		}
		name := GetReferenceName(qualifier)
		if values[name] == nil {
			cells = append(cells, &nerovav1.ImportCell{Name: name})
		}
		if len(cells) > maxReferenceKindCount {
			return nil, segment.WrapError(fmt.Errorf("its group has over %d kinds of references",
				maxReferenceKindCount))
		}
		values[name] = append(values[name], value)
	}
	for _, cell := range cells {
		cell.Value = strings.Join(values[cell.Name], ", ")
	}
	return cells, nil
}

func (g group) listSeals() (seals []string) {
	for segment := range g.listSegments("SEL") {
		if seal := segment.GetValue(1, 0); seal != "" {
			seals = append(seals, seal)
		}
	}
	return seals
}

// parseMove converts an equipment group. An error refuses its whole message.
func (p *messageParser) parseMove(header *messageHeader, equipment group) (*nerovav1.ImportRow, error) {
	values, err := equipment.readValues(header.eventType, p.locations)
	if err != nil {
		return nil, err
	}
	fullness := equipment[0].GetValue(6, 0)
	load, isKnown := fullnessLoads[fullness]
	if !isKnown {
		return nil, equipment[0].WrapError(
			fmt.Errorf("the full/empty indicator is %.12q, expected 4 (empty) or 5 (full)", fullness))
	}
	row, defaults := newMessageRow(equipment[0]), &header.defaults
	row.Report = &nerovav1.ImportReport{
		Sender: header.sender, Function: header.function, IssueTime: header.issueTime,
		Document: header.document, PreviousDocument: header.previousDocument,
		OperatorCode: cmp.Or(values.operatorCode, defaults.operatorCode, values.carrierCode, defaults.carrierCode),
	}
	// Of two cells with one name, the later is stored.
	row.PrivateCells = slices.Concat(defaults.references, values.references)
	shared := row.Shared
	shared.EventType, shared.Load = header.eventType, load
	remark, isConditionStated := equipment.describeCondition()
	shared.Seals, shared.Remark = equipment.listSeals(), remark
	if isConditionStated && remark == "" && header.function == FunctionChange {
		shared.ClearFields = []string{fieldRemark}
	}
	shared.Vessel, shared.Voyage = cmp.Or(defaults.vessel, values.vessel), defaults.voyage
	if values.vessel == "" || values.vessel == shared.Vessel { // Otherwise the group's voyage is that of another leg.
		shared.Voyage = cmp.Or(defaults.voyage, values.voyage)
	}
	location := chooseLocation(defaults, &values)
	shared.Location, shared.Facility = location.code, location.facility
	switch member := p.source.Parties[strings.ToUpper(row.Report.OperatorCode)]; header.eventType {
	case "GTOT":
		shared.OutsideParty = cmp.Or(
			values.inlandCarrier, defaults.inlandCarrier, values.inlandVehicle, defaults.inlandVehicle)
	case "DISC":
		shared.Company = member
	case "LOAD":
		shared.Company, shared.To = member, p.request.To
	}
	timeValues := &values
	if values.timeText == "" {
		timeValues = defaults
	}
	timeText := timeValues.timeText
	shared.EventTime, err = p.parseMoveTime(timeText)
	clockText, _ := cutZone(timeText)
	row.Text = equipment.appendTexts(slices.Clip(header.texts))
	row.HasLocalTime = clockText != "" && !strings.ContainsAny(clockText, "+-Z")
	if timeText == "" && header.function != FunctionCancellation && header.function != FunctionChange {
		err = errors.New("the move has no DTM+7 or DTM+203 with its time")
	}
	if _, numberErr := custody.ParseNumber(shared.Container); !p.request.AsMarked {
		err = cmp.Or(numberErr, err)
	}
	err = cmp.Or(normalizeContainer(shared), err, equipment.checkSingleValues(singleValueSources...))
	// A cancellation shares no value, and can repeat the contradictions of an original that release 0.4.0 has recorded.
	if header.function != FunctionCancellation {
		err = cmp.Or(err, location.err, checkFallbacks(header.eventType, defaults, &values))
	}
	if header.function != FunctionCancellation || p.source.Identity == "event" { // There the time selects the move.
		err = cmp.Or(err, p.checkTimesAgree(timeValues))
	}
	setError(row, err)
	return row, nil
}
