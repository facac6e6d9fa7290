package importfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/platform/edifact"
)

var (
	// documentEventTypes maps a message type and BGM's document name (data element 1001). Some senders use
	// 98 and 270 instead of 44 and 46. The SMDG profiles of directory D.00B use 109, 111, 119 and 122.
	documentEventTypes = map[string]map[string]string{
		"CODECO": {"34": "GTIN", "36": "GTOT", "109": "GTIN", "111": "GTOT"},
		"COARRI": {"44": "DISC", "46": "LOAD", "98": "DISC", "270": "LOAD", "119": "DISC", "122": "LOAD"},
	}
	// messageFunctions maps data element 1225. An addition (2), a reissue (18) and a final transmission (22) state
	// moves as an original does. A deletion (3) and a cancellation for reissue (17) cancel those that they list.
	messageFunctions = map[string]string{
		"": FunctionOriginal, "9": FunctionOriginal, "2": FunctionOriginal, "18": FunctionOriginal, "22": FunctionOriginal,
		"7": FunctionDuplicate, "31": FunctionDuplicate, "4": FunctionChange, "5": FunctionReplacement,
		"1": FunctionCancellation, "3": FunctionCancellation, "17": FunctionCancellation,
	}
	// bodyTags lists the segments between BGM and UNT. Any other may be a damaged EQD, which would give its
	// container's data to the previous one.
	bodyTags = strings.Fields(`EQD DTM LOC RFF SEL MEA NAD TDT FTX TMD CNT CTA COM GID HAN PIA TMP RNG SGP DGS EQN DIM
		EQA DAM COD TSR MOA GOR DOC GDS PCD STS QTY GEI`)
)

// messageParser converts the messages of one file.
type messageParser struct {
	*parsedOptions
	// otherEquipmentCount counts the EQD segments that are no containers.
	otherEquipmentCount int
	// attachedContainerCount counts the containers that only an EQA segment names. firstAttachment is the first.
	attachedContainerCount int
	firstAttachment        edifact.Segment
}

// parseEDIFACT reads each message under options, or without --source under what readOptions returns for its sender.
func parseEDIFACT(
	text string, options *parsedOptions, readOptions func(sender string) (*parsedOptions, error),
) (file *File, err error) {
	request := options.request
	if len(options.source.Columns)+len(options.source.PrivateColumns) > 0 || request.Mode+request.EventType != "" {
		return nil, errors.New("--column, --private-column, --mode and --event-type do not apply to an EDIFACT file")
	}
	p, senderOptions := &messageParser{}, map[string]*parsedOptions{"": options}
	file = &File{Layout: &nerovav1.ImportLayout{Format: FormatEDIFACT, Mode: ModeMovement}}
	edifact.ReadMessages(text, func(message edifact.Message) {
		sender := message.Interchange.GetValue(2, 0)
		switch {
		case err != nil || senderOptions[sender] != nil:
		case request.Source != "" || message.Err != nil || CheckSourceName(sender) != nil:
		case len(senderOptions) > MaxSenderCount:
			err = fmt.Errorf("the file has more than %d senders; split it", MaxSenderCount)
		default:
			senderOptions[sender], err = readOptions(sender)
		}
		p.parsedOptions = cmp.Or(senderOptions[sender], options)
		rows, messageErr := p.parseMessage(message)
		if messageErr != nil {
			rows = refuseMessage(message, messageErr)
		}
		file.Rows = append(file.Rows, rows...)
	})
	if err != nil {
		return nil, err
	}
	if p.otherEquipmentCount > 0 {
		file.Layout.Notes = []string{
			fmt.Sprintf("EQD segments that are not containers (CN) are left out: %d.", p.otherEquipmentCount),
		}
	} else if len(file.Rows) == 0 {
		return nil, errors.New("the file has no EDIFACT message")
	}
	if p.attachedContainerCount > 0 {
		file.Layout.Notes = append(file.Layout.Notes, fmt.Sprintf("Attached containers (EQA+CN) without their own EQD "+
			"get no move: %d, the first %.20q in segment %d.", p.attachedContainerCount, p.firstAttachment.GetValue(2, 0),
			p.firstAttachment.Number))
	}
	file.Layout.Notes = append(file.Layout.Notes, describeUnusedFlags(map[string]bool{
		"--pattern": len(request.Pattern) > 0, "--ignore-rows": len(request.IgnoreRows) > 0,
		"--date-order": request.DateOrder != "",
	})...)
	return file, nil
}

func newMessageRow(segment edifact.Segment) *nerovav1.ImportRow {
	row := &nerovav1.ImportRow{Line: uint32(segment.Line), Segment: uint32(segment.Number), Mode: ModeMovement}
	if segment.GetTag() == "EQD" {
		row.Shared = &nerovav1.CustodyOperation{Container: segment.GetValue(2, 0)}
	}
	return row
}

// refuseMessage returns an invalid row for each container of message, and at least one.
func refuseMessage(message edifact.Message, cause error) (rows []*nerovav1.ImportRow) {
	for segment := range group(message.Segments).listSegments("EQD") {
		rows = append(rows, newMessageRow(segment))
	}
	if rows == nil {
		rows = append(rows, newMessageRow(message.Segments[0]))
	}
	for _, row := range rows {
		setError(row, cause)
	}
	return rows
}

// parseMessage fails if message breaks the rules of EDIFACT. A value that only the ledger refuses fails its own row.
func (p *messageParser) parseMessage(message edifact.Message) (rows []*nerovav1.ImportRow, err error) {
	if message.Err != nil {
		return nil, message.Err
	}
	if indicator := message.Interchange.GetValue(11, 0); indicator != "" && indicator != "0" && !p.request.DryRun {
		return nil, message.Interchange.WrapError(errors.New("the test indicator is set, so only --dry-run reads it"))
	}
	groups := splitGroups(message.Segments)
	header, err := p.parseHeader(message, groups[0])
	if err != nil {
		return nil, err
	}
	if len(groups) == 1 {
		return nil, message.Segments[0].WrapError(errors.New("the message has no EQD, so it names no container"))
	}
	for _, equipment := range groups[1:] {
		switch qualifier := equipment[0].GetValue(1, 0); {
		case slices.Contains(otherEquipmentQualifiers, qualifier):
			p.otherEquipmentCount++
			continue
		case qualifier != "CN" && qualifier != "SW":
			return nil, equipment[0].WrapError(fmt.Errorf("the equipment qualifier is %.12q, expected CN", qualifier))
		}
		row, err := p.parseMove(header, equipment)
		if err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
	p.countAttachedContainers(message.Segments)
	return rows, checkEquipmentCount(message.Segments, len(groups)-1, len(rows))
}

// countAttachedContainers takes the segments of one message, which can list a bundle of flat racks under one EQD.
func (p *messageParser) countAttachedContainers(segments group) {
	var hasGroup map[string]bool
	for attachment := range segments.listSegments("EQA") {
		if qualifier := attachment.GetValue(1, 0); qualifier != "CN" && qualifier != "SW" {
			continue
		}
		if hasGroup == nil {
			hasGroup = map[string]bool{}
			for segment := range segments.listSegments("EQD") {
				hasGroup[segment.GetValue(2, 0)] = true
			}
		}
		if !hasGroup[attachment.GetValue(2, 0)] {
			if p.attachedContainerCount++; p.attachedContainerCount == 1 {
				p.firstAttachment = attachment
			}
		}
	}
}

// checkEquipmentCount checks CNT+16, which counts all equipment or only the containers. Several senders write 1 for any
// number.
func checkEquipmentCount(segments group, equipmentCount, containerCount int) error {
	segment := segments.findSegment("CNT", "16")
	text := segment.GetValue(1, 1)
	count, err := strconv.Atoi(text)
	if text == "" || (err == nil && slices.Contains([]int{1, equipmentCount, containerCount}, count)) {
		return nil
	}
	return segment.WrapError(fmt.Errorf("the equipment count is %.12q, expected %d", text, equipmentCount))
}

// splitGroups returns the segments before the first EQD, and then each EQD with the segments up to the next.
func splitGroups(segments []edifact.Segment) (groups []group) {
	start := 0
	for index, segment := range segments {
		if segment.GetTag() == "EQD" {
			groups = append(groups, segments[start:index])
			start = index
		}
	}
	return append(groups, segments[start:])
}

const maxHeaderTextCount = 32

// messageHeader holds what applies to all moves of a message.
type messageHeader struct {
	eventType, function, issueTime     string
	sender, document, previousDocument string
	// texts has the first maxHeaderTextCount segments, which each row repeats.
	texts []string
	// defaults apply where an equipment group has no value.
	defaults groupValues
}

func (p *messageParser) parseHeader(message edifact.Message, segments group) (*messageHeader, error) {
	start, beginning := message.Segments[0], message.Segments[1]
	messageType := start.GetValue(2, 0)
	header := &messageHeader{
		sender: message.Interchange.GetValue(2, 0), texts: segments[:min(len(segments), maxHeaderTextCount)].appendTexts(nil),
		eventType: documentEventTypes[messageType][beginning.GetValue(1, 0)],
		function:  messageFunctions[beginning.GetValue(3, 0)],
		issueTime: p.getIssueTime(message.Interchange, segments),
		document:  beginning.GetValue(2, 0), previousDocument: segments.findSegment("RFF", "ACW").GetValue(1, 1),
	}
	switch {
	case documentEventTypes[messageType] == nil:
		return nil, start.WrapError(fmt.Errorf("the message type is %.12q, expected CODECO or COARRI", messageType))
	case beginning.GetTag() != "BGM":
		return nil, beginning.WrapError(errors.New("expected BGM after UNH"))
	case header.eventType == "":
		return nil, beginning.WrapError(fmt.Errorf("the document name is %.12q, expected 34 (gate in) or "+
			"36 (gate out) in CODECO, and 44 (discharge) or 46 (load) in COARRI", beginning.GetValue(1, 0)))
	case header.function == "":
		return nil, beginning.WrapError(fmt.Errorf("the message function is %.12q, expected 9 (original), "+
			"1 (cancellation), 4 (change) or 5 (replacement)", beginning.GetValue(3, 0)))
	}
	for _, segment := range message.Segments[2 : len(message.Segments)-1] {
		if !slices.Contains(bodyTags, segment.GetTag()) {
			return nil, segment.WrapError(fmt.Errorf("%s has no such segment here", messageType))
		}
	}
	if remark, _ := segments.describeCondition(); remark != "" || segments.listSeals() != nil {
		return nil, start.WrapError(errors.New("a seal or a damage precedes the first EQD, so it has no container"))
	}
	var err error
	header.defaults, err = segments.readValues(header.eventType, p.locations)
	return header, cmp.Or(err, segments.checkSingleValues(singleValueSources...))
}

// getIssueTime returns the time of DTM+137 or else of UNB as the value of ImportReport.IssueTime, or "".
func (p *messageParser) getIssueTime(interchange edifact.Segment, header group) string {
	const length = len("CCYYMMDDHHMM")
	if text, err := readTime(header.findSegment("DTM", "137")); err == nil {
		if issueTime := formatIssueTime(text, p.times.Location); issueTime != "" {
			return issueTime
		}
	}
	text := interchange.GetValue(4, 0) + interchange.GetValue(4, 1)
	switch len(text) {
	case length:
		return text
	case len("YYMMDDHHMM"):
		return "20" + text
	}
	return ""
}
