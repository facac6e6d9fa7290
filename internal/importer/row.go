package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/reconciler"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
	"github.com/nerova-freight/ledger/internal/platform/timetext"
)

const (
	// maxRowBytes is that of the longest CSV record, its header and its text.
	maxRowBytes = 768 << 10
	// maxSummaryBytes limits a row's report, parties and fingerprint together, which its index entry repeats.
	maxSummaryBytes = 1 << 10
)

var (
	modes     = []string{importfile.ModeRegister, importfile.ModeHandoff, importfile.ModeMovement}
	functions = []string{
		importfile.FunctionOriginal, importfile.FunctionDuplicate, importfile.FunctionChange,
		importfile.FunctionReplacement, importfile.FunctionCancellation,
	}
)

// row is a row of the request, or the fact that its decision concerns.
type row struct {
	*nerovav1.ImportRow
	container string
	fact      resolver.Fact
	eventTime custody.EventTime
	// result is nil until the row is finished. plannedResult becomes it once the container's last update is stored.
	result, plannedResult *nerovav1.ImportResult
}

// setInvalid finishes the row as invalid, unless err is nil.
func (r *row) setInvalid(err error) {
	if err != nil {
		r.result = reconciler.NewResult(reconciler.StatusInvalid, "", "%v", err)
	}
}

func (r *runner) newRow(source *nerovav1.ImportRow) (*row, error) {
	report, shared := source.GetReport(), source.GetShared()
	switch {
	case source.GetError() != "":
		return nil, errors.New(source.Error)
	case !slices.Contains(modes, source.GetMode()) || shared == nil:
		return nil, fmt.Errorf("the row needs shared, and a mode of %v", modes)
	case report != nil && (source.Mode != importfile.ModeMovement || !slices.Contains(functions, report.Function)):
		return nil, fmt.Errorf("a report needs the mode movement, and a function of %v", functions)
	case source.SizeVT() > maxRowBytes ||
		report.SizeVT()+len(shared.To)+len(shared.Company)+len(source.Fingerprint) > maxSummaryBytes:
		return nil, fmt.Errorf("the row has over %d bytes, or its report, parties and fingerprint over %d", maxRowBytes,
			maxSummaryBytes)
	}
	parsed, err := r.convertRow(source)
	_, fieldsErr := custody.ParseFields(shared.ClearFields)
	if err := cmp.Or(err, fieldsErr, importfile.CheckSourceName(report.GetSender())); err != nil {
		return nil, err
	}
	fact := &parsed.fact
	fact.Source = strings.ToLower(cmp.Or(r.request.Source, report.GetSender()))
	fact.Operations = strings.Join(r.node.GetAllowedOperations(), " ")
	fact.Options.Identity, fact.Options.RevisionColumn = r.flags.Identity, r.flags.RevisionColumn
	fact.Options.Timezone, fact.Options.Batch = r.flags.Timezone, r.request.Batch
	if fact.Options.Kind = r.flags.Kind; report == nil {
		fact.Options.DateOrder = r.flags.DateOrder
	} else {
		fact.Sender = cmp.Or(r.flags.Parties[strings.ToUpper(report.Sender)], report.Sender)
		fact.Options.Operator = cmp.Or(fact.Options.Operator, r.flags.Parties[strings.ToUpper(report.OperatorCode)])
	}
	if source.HasLocalTime && !parsed.eventTime.IsZero() {
		fact.Values.EventTime = parsed.eventTime.ToTime().Format(resolver.LocalTimeLayout)
	}
	parsed.setDigests(r.request.FileName)
	return parsed, nil
}

// convertRow validates the container and the event of source, and fills the fields of its fact that need no request.
func (r *runner) convertRow(source *nerovav1.ImportRow) (*row, error) {
	shared, report := source.Shared, source.Report
	payload, err := r.node.EncodeOperation(custody.KindMovement, &nerovav1.CustodyOperation{
		Container: shared.Container, EventType: shared.EventType, EventTime: shared.EventTime,
		Location: shared.Location, Load: shared.Load, Seals: shared.Seals, Remark: shared.Remark,
		OutsideParty: shared.OutsideParty, Vessel: shared.Vessel, Voyage: shared.Voyage, Facility: shared.Facility,
	})
	if err != nil {
		return nil, err
	}
	operation, err := custody.DecodeOperation(payload)
	fact := resolver.Fact{
		Mode: source.Mode, Function: report.GetFunction(), Document: report.GetDocument(),
		PreviousDocument: report.GetPreviousDocument(), IssueTime: report.GetIssueTime(),
		OperatorCode: report.GetOperatorCode(), Values: resolver.NewValues(&operation.Event),
		ClearedFields: strings.Join(shared.ClearFields, " "),
		Options:       resolver.Options{Operator: shared.Company, AsMarked: shared.AsMarked},
	}
	if source.Mode == importfile.ModeHandoff {
		fact.Receiver = strings.ToLower(shared.To)
	} else {
		fact.Options.DefaultReceiver = strings.ToLower(shared.To)
	}
	return &row{ImportRow: source, container: operation.Container, fact: fact, eventTime: operation.Event.Time}, err
}

// setDigests sets the fact's ID, which covers what the row says, but not its file, line, envelope or time zone.
func (r *row) setDigests(fileName string) {
	fact, hasDigit := &r.fact, false
	privateCells, clearedFields := r.PrivateCells, fact.ClearedFields
	if fact.HasPrivateTrucker() { // The last cell repeats the trucker. Stored IDs cover it only as the outside party.
		privateCells, clearedFields = privateCells[:max(len(privateCells)-1, 0)], ""
	}
	cells := make([]string, len(privateCells))
	for index, cell := range privateCells {
		cells[index] = strings.ToLower(cell.GetName()) + "\n" + cell.GetValue()
		hasDigit = hasDigit || strings.ContainsAny(cell.GetValue(), "123456789")
	}
	slices.Sort(cells)
	parts := []string{
		fact.Source, fact.Mode, fact.Function, fact.Document, fact.PreviousDocument, fact.IssueTime, fact.OperatorCode,
		fact.Receiver, clearedFields,
	}
	values := fact.Values
	if r.Report != nil && len(r.Text) > 0 { // --location-code changes the reading of a message, not the message.
		values.Location, values.Facility = joinSegments(r.Text, "LOC"), ""
	}
	for field := range resolver.FieldCount {
		parts = append(parts, values.GetField(field))
	}
	if !resolver.HasTimeOfDay(r.eventTime) {
		parts = append(parts, fact.Options.Batch)
	}
	fact.ID = r.container + "/" + importfile.ComputeDigest(parts, cells)
	if r.Report == nil && len(r.Text) > 0 {
		fact.Labels.TextDigest = importfile.ComputeDigest(r.Text)
	}
	if r.Report == nil && hasDigit && fileName != "" {
		fact.Labels.LineDigest = importfile.ComputeDigest(fileName, r.Line, cells)
	}
}

// joinSegments returns the letters and digits of the segments with tags, which no choice of delimiters changes.
func joinSegments(segments []string, tags ...string) string {
	var text []rune
	for _, segment := range segments {
		if slices.Contains(tags, segment[:min(len(segment), len("LOC"))]) {
			text = append(text, []rune(segment)...)
		}
	}
	return string(slices.DeleteFunc(text, func(character rune) bool {
		return !unicode.IsLetter(character) && !unicode.IsDigit(character)
	}))
}

// listTransportSegments returns the segments that give a vessel, a voyage or an inland carrier, as they are written.
func listTransportSegments(segments []string) []string {
	return slices.DeleteFunc(slices.Clone(segments), func(segment string) bool {
		return !strings.HasPrefix(segment, "TDT") && !strings.HasPrefix(joinSegments([]string{segment}, "NAD"), "NADGA")
	})
}

// getLabelRule returns the name of the private cell that identifies fact under source, and that of its revision.
func getLabelRule(fact *resolver.Fact, source *importfile.Source) (keyName, revisionName string) {
	identity := cmp.Or(source.Identity, fact.Options.Identity)
	if qualifier, isReference := strings.CutPrefix(identity, resolver.IdentityReferencePrefix); isReference {
		keyName = importfile.GetReferenceName(qualifier)
	} else if header, isColumn := strings.CutPrefix(identity, resolver.IdentityColumnPrefix); isColumn {
		keyName = header
	}
	return keyName, cmp.Or(source.RevisionColumn, fact.Options.RevisionColumn)
}

// formatLabelRule returns the value of Labels.Rule for fact under source.
func formatLabelRule(fact *resolver.Fact, source *importfile.Source) string {
	keyName, revisionName := getLabelRule(fact, source)
	if revisionName == "" {
		return keyName
	}
	return keyName + "\n" + revisionName + "\n" + cmp.Or(source.DateOrder, fact.Options.DateOrder)
}

// hasNewLabelColumn reports whether source names a key or a revision column under which fact.Labels was not read.
func hasNewLabelColumn(fact *resolver.Fact, source *importfile.Source) bool {
	keyName, revisionName := getLabelRule(fact, source)
	formerKeyName, rest, _ := strings.Cut(fact.Labels.Rule, "\n")
	formerRevisionName, _, _ := strings.Cut(rest, "\n")
	return (source.Identity != "" && keyName != formerKeyName) ||
		(source.RevisionColumn != "" && revisionName != formerRevisionName)
}

// setLabels derives the key and the revision of fact from its private cells.
func setLabels(fact *resolver.Fact, source *importfile.Source, cells []*nerovav1.ImportCell) {
	keyName, revisionName := getLabelRule(fact, source)
	labels := &fact.Labels
	labels.Rule, labels.Key = formatLabelRule(fact, source), computeKey(cells, keyName)
	labels.Revision, labels.HasLocalRevision = parseRevision(importfile.FindCell(cells, revisionName),
		cmp.Or(source.DateOrder, fact.Options.DateOrder))
}

// parseRevision returns a positive rank for an integer or a time that is unambiguous under dateOrder, and 0 for any
// other text. isLocal means that the time has no UTC offset.
func parseRevision(text, dateOrder string) (rank int64, isLocal bool) {
	if number, err := strconv.ParseUint(text, 10, 60); err == nil {
		return int64(number) + 1, false
	}
	parser := timetext.Parser{DateOrder: timetext.DateOrder(dateOrder)}
	parsed, err := parser.Parse(text)
	if isLocal = errors.Is(err, timetext.ErrNoOffset); isLocal {
		parser.Location = time.UTC
		parsed, err = parser.Parse(text)
	}
	if err != nil {
		return 0, false
	}
	return max(parsed.UnixMilli(), 0), isLocal
}

// FormatLocation returns where in its file a row is, such as "line 7".
func FormatLocation(line, segment uint32) string {
	if segment != 0 {
		return fmt.Sprintf("segment %d", segment)
	}
	return fmt.Sprintf("line %d", line)
}
