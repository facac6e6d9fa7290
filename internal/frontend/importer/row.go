package importer

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

const (
	// maxRowBytes is that of the longest CSV record and its header.
	maxRowBytes         = 512 << 10
	maxFingerprintBytes = 64
)

// functions lists the values of ImportReport.Function in the order in which they follow each other.
var functions = []string{
	importfile.FunctionOriginal, importfile.FunctionChange, importfile.FunctionReplacement,
	importfile.FunctionCancellation,
}

// row is a valid row of the request, or a waiting report of an earlier one.
type row struct {
	*nerovav1.ImportRow
	file, batch, container string
	event                  custody.Event
	// key is that of the record of the row's move.
	key string
	// source and sourceEvent are ImportRow and event before a plan has replaced them with a sum of reports.
	source      *nerovav1.ImportRow
	sourceEvent custody.Event
	// waitingKey and waitingVersion are set if the row was read from the waiting list.
	waitingKey     string
	waitingVersion uint64
	// moveKey is the MoveKey of the row's waiting record.
	moveKey string
	// operations, unless empty, are those that the sender of the row may send.
	operations []string
	// reports are the row's EDIFACT report, after the earlier ones that wait with it.
	reports []sentReport
	// hasRecord means that an earlier import has recorded or found the row's move.
	hasRecord bool
	// candidateCount is the number of moves that an amendment matches, if resolveKeys has assigned it to none.
	candidateCount int
	// hasAlias means that the record of the row's fingerprint exists.
	hasAlias bool
	// result is nil until the row is finished.
	result *nerovav1.ImportResult
	// isResultConfirmed means that result is from before the present query.
	isResultConfirmed bool
}

func (r *runner) newRow(source *nerovav1.ImportRow, file, batch string) (*row, error) {
	modes := []string{importfile.ModeRegister, importfile.ModeHandoff, importfile.ModeMovement}
	switch report := source.GetReport(); {
	case source.GetError() != "":
		return nil, errors.New(source.Error)
	case !slices.Contains(modes, source.GetMode()) || source.Shared == nil:
		return nil, fmt.Errorf("the row needs shared, and a mode of %v", modes)
	case report != nil && (source.Mode != importfile.ModeMovement || !slices.Contains(functions, report.Function)):
		return nil, fmt.Errorf("a report needs the mode movement, and a function of %v", functions)
	case source.SizeVT() > maxRowBytes || len(source.Fingerprint) > maxFingerprintBytes:
		return nil, fmt.Errorf("the row has over %d bytes, or its fingerprint over %d", maxRowBytes,
			maxFingerprintBytes)
	}
	parsed := &row{source: source, file: file, batch: batch}
	operation, err := r.parseFields(source.Shared)
	parsed.container, parsed.sourceEvent = operation.Container, operation.Event
	if source.Report != nil {
		parsed.reports = []sentReport{{source.Report, source.Shared}}
	}
	parsed.resetFields()
	return parsed, err
}

// resetFields gives the row the fields and the key that it has before any record is read.
func (r *row) resetFields() {
	r.ImportRow, r.event = r.source, r.sourceEvent
	r.key = r.computeKey(KeyPrefix, r.Mode)
}

// parseFields normalises and validates the container and the event of shared.
func (r *runner) parseFields(shared *nerovav1.CustodyOperation) (custody.Operation, error) {
	payload, err := r.node.EncodeOperation(custody.KindMovement, copyEventFields(shared))
	if err != nil {
		return custody.Operation{}, err
	}
	return custody.DecodeOperation(payload)
}

// copyEventFields returns the container and the event fields of source.
func copyEventFields(source *nerovav1.CustodyOperation) *nerovav1.CustodyOperation {
	return &nerovav1.CustodyOperation{
		Container: source.Container, EventType: source.EventType, EventTime: source.EventTime,
		Location: source.Location, Load: source.Load, Seals: source.Seals, Remark: source.Remark,
		OutsideParty: source.OutsideParty, Vessel: source.Vessel, Voyage: source.Voyage, Facility: source.Facility,
	}
}

// checkScope returns an error if r, which may be nil, is a waiting report whose sender may not send kind.
func (r *row) checkScope(kind custody.Kind) error {
	if r == nil || len(r.operations) == 0 || slices.Contains(r.operations, kind.String()) {
		return nil
	}
	return fmt.Errorf("%w: the credential that sent the waiting report lacks the operation %s", token.ErrDenied, kind)
}

// getReceiver returns the receiver of a row in handoff mode, or "".
func (r *row) getReceiver() string {
	if r.Mode != importfile.ModeHandoff {
		return ""
	}
	return r.Shared.To
}

// computeKey names the row's move by what tells it from the same move on another day: the event time, or without one
// the location and the seals. Private cells and a seal's leading zeros never count, because saving a file from a
// spreadsheet changes them.
func (r *row) computeKey(prefix, mode string) string {
	parts := []any{mode, r.batch, r.container, r.getReceiver(), r.event.Type}
	if r.isDated() {
		parts = append(parts, r.event.Time.UnixMilli)
	} else {
		parts = append(parts, r.event.Location)
		if mode == importfile.ModeMovement {
			parts = append(parts, r.event.OutsideParty)
		}
		for _, seal := range r.event.Seals {
			parts = append(parts, strings.TrimLeft(seal, "0"))
		}
		if r.Report != nil {
			parts = append(parts, r.Report.Document, r.Report.PreviousDocument)
		}
	}
	return prefix + r.container + "/" + importfile.ComputeDigest(parts...)
}

// computeRouteKey names all rows of which this one may be a changed copy. It is "" if that cannot be in doubt.
func (r *row) computeRouteKey() string {
	switch event := &r.event; {
	case r.Mode == importfile.ModeHandoff:
		return routePrefix + importfile.ComputeDigest(r.batch, r.container, r.Shared.To)
	case r.Mode == importfile.ModeMovement && r.Report == nil && !r.isDated():
		return routePrefix + importfile.ComputeDigest(r.batch, r.container, event.Type, event.Location,
			event.OutsideParty)
	}
	return ""
}

func (r *row) isDated() bool { return !r.event.Time.IsZero() }

// hasTimeOfDay reports whether the row's time names one move. A date alone is read as its midnight.
func (r *row) hasTimeOfDay() bool { return hasTimeOfDay(r.event.Time) }

func hasTimeOfDay(eventTime custody.EventTime) bool {
	return !eventTime.IsZero() && eventTime.ToTime().Format(time.TimeOnly) != "00:00:00"
}

// getEndTime returns, for a row without a time of day, the end of the period in which its move lies.
func (r *row) getEndTime() int64 {
	if !r.isDated() {
		return math.MaxInt64
	}
	return r.event.Time.ToTime().AddDate(0, 0, 1).UnixMilli()
}

func (r *row) isCancellation() bool { return r.Report.GetFunction() == importfile.FunctionCancellation }

// isAmendment reports whether the row changes, replaces or cancels an earlier report.
func (r *row) isAmendment() bool {
	return r.Report != nil && r.Report.Function != importfile.FunctionOriginal
}

// precedes reports whether the report r was made before other, which has otherEvent and came in another file. Within
// one minute the functions decide, except that an original with new values follows a cancellation.
func (r *row) precedes(other *nerovav1.ImportReport, otherEvent *custody.Event) bool {
	if order := compareIssueTimes(r.Report, other, &r.event); order != 0 {
		return order < 0
	}
	hasNewValues := listDifferences(otherEvent, &r.event, false) != nil || hasOtherOperatorCode(r.Report, other)
	if other.Function == importfile.FunctionCancellation && !r.isAmendment() && hasNewValues {
		return false
	}
	return compareFunctions(r.Report, other) < 0
}

func compareFunctions(left, right *nerovav1.ImportReport) int {
	return slices.Index(functions, left.Function) - slices.Index(functions, right.Function)
}

// parseIssueTime takes a time without an offset to have that of event, which may be nil.
func parseIssueTime(report *nerovav1.ImportReport, event *custody.Event) importfile.IssueTime {
	location := time.UTC
	if event != nil {
		location = event.Time.ToTime().Location()
	}
	return importfile.ParseIssueTime(report.GetIssueTime(), location)
}

// compareIssueTimes orders two reports about event, which may be nil. It returns 0 if their times cannot tell.
func compareIssueTimes(left, right *nerovav1.ImportReport, event *custody.Event) int {
	if left.GetIssueTime() == right.GetIssueTime() {
		return 0
	}
	leftTime, rightTime := parseIssueTime(left, event), parseIssueTime(right, event)
	if event != nil && leftTime.HasAmbiguousOrder(rightTime) {
		return 0
	}
	return leftTime.Compare(rightTime)
}

// mayBeOtherMove reports whether r, an original with only a date, can state another move than the report other, which
// has the same date. Only their document numbers can tell the two apart.
func (r *row) mayBeOtherMove(other *nerovav1.ImportReport) bool {
	own := r.Report.GetDocument()
	return r.isDateOnlyOriginal() && other.Function == importfile.FunctionOriginal &&
		own != "" && other.Document != "" && own != other.Document
}

func (r *row) isDateOnlyOriginal() bool {
	return r.Report != nil && !r.isAmendment() && !r.hasTimeOfDay()
}

// FormatLocation returns where in its file a row is, such as "line 7".
func FormatLocation(line, segment uint32) string {
	if segment != 0 {
		return fmt.Sprintf("segment %d", segment)
	}
	return fmt.Sprintf("line %d", line)
}

func formatSource(file string, line, segment uint32) string {
	if file == "" {
		return FormatLocation(line, segment)
	}
	return FormatLocation(line, segment) + " of " + file
}
