package importer

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

// maxStoredReportCount limits the reports that a record keeps about its move.
const maxStoredReportCount = 64

// sentReport is one EDIFACT report about a move, as it was sent. A change has only some of the move's fields, so the
// move is the sum of its reports, in whichever order they arrive.
type sentReport struct {
	Report *nerovav1.ImportReport     `json:"report"`
	Shared *nerovav1.CustodyOperation `json:"shared"`
}

func isIncompleteReport(sent sentReport) bool { return sent.Report == nil || sent.Shared == nil }

// isSameReport reports whether other is the same message, perhaps read with other options or by an earlier release.
func (s sentReport) isSameReport(other sentReport) bool {
	if s.Report.Function != other.Report.Function || s.Report.Document != other.Report.Document {
		return false
	}
	removeOptions := func(shared *nerovav1.CustodyOperation) *nerovav1.CustodyOperation {
		fields := copyEventFields(shared)
		fields.EventTime = fields.EventTime[:min(len(fields.EventTime), len("2006-01-02T15:04:05"))]
		fields.ClearFields = shared.ClearFields
		return fields
	}
	return !hasOtherOperatorCode(s.Report, other.Report) && compareIssueTimes(s.Report, other.Report, nil) == 0 &&
		proto.Equal(removeOptions(s.Shared), removeOptions(other.Shared))
}

// removeNewFields returns s without the fields that earlier releases read differently or not at all.
func (s sentReport) removeNewFields() sentReport {
	s.Shared = copyEventFields(s.Shared) // It omits ClearFields.
	s.Shared.Location, s.Shared.Facility = "", ""
	return s
}

// listRecordedReports returns the record's reports. An earlier release stored only one, and a row with the same message
// replaces that, since it can have other fields now.
func (p *planner) listRecordedReports() []sentReport {
	stored := p.record.listReports()
	var current []sentReport
	for _, next := range p.listRows() {
		current = append(current, next.reports...)
	}
	if len(stored) != 1 || findReport(current, stored[0]) >= 0 || stored[0].isOriginal() {
		return stored
	}
	for _, sent := range current {
		if sent.removeNewFields().isSameReport(stored[0].removeNewFields()) {
			return []sentReport{sent}
		}
	}
	return stored
}

func (s sentReport) isOriginal() bool { return s.Report.Function == importfile.FunctionOriginal }

func (s sentReport) isCancellation() bool {
	return s.Report.Function == importfile.FunctionCancellation
}

// listReports returns the reports that earlier imports have read about the move, the latest last.
func (m *moveRecord) listReports() []sentReport {
	if len(m.Reports) == 0 && m.Report != nil {
		return []sentReport{{m.Report, m.Shared}}
	}
	return m.Reports
}

// listStoredReports returns what a record keeps of reports. A single one is the record's own.
func listStoredReports(reports []sentReport) []sentReport {
	if len(reports) <= 1 {
		return nil
	}
	return reports[max(0, len(reports)-maxStoredReportCount):]
}

func findReport(reports []sentReport, sent sentReport) int {
	return slices.IndexFunc(reports, sent.isSameReport)
}

// combineReports sets the statement's reports to those of its rows and of its record, and its fields to their sum. It
// returns false if the record has a later report, to which the statement adds nothing.
func (p *planner) combineReports() bool {
	stored := p.listRecordedReports()
	p.allReports, p.pendingReports = slices.Clone(stored), p.listUnappliedReports(stored)
	repeatsUnappliedReport := hasAnyReport(p.listRows(), p.pendingReports)
	if !repeatsUnappliedReport && !p.record.hasPendingMove() {
		p.pendingReports = nil
	}
	for _, next := range p.listRows() {
		for _, sent := range next.reports {
			index := findReport(p.allReports, sent)
			if index < 0 || next.waitingKey != "" {
				p.pendingReports = append(p.pendingReports, sent)
			}
			if index < 0 {
				p.allReports = append(p.allReports, sent)
			} else {
				p.allReports[index] = sent
			}
		}
	}
	latest := p.reports[len(p.reports)-1]
	p.setFields(latest.Report, latest.Shared)
	storedIndex := findReport(stored, latest)
	isRepetition := storedIndex >= 0 &&
		(p.isAmendment() || slices.ContainsFunc(stored[storedIndex:], sentReport.isCancellation))
	isOutdated := p.record.Report != nil && storedIndex != len(stored)-1 && (!p.isRetry() || p.isRestoration()) &&
		(p.precedes(p.record.Report, &p.record.event) || isRepetition)
	// Earlier releases kept only the latest report, so an unknown older one may have run and been corrected since.
	hasAllReports := p.record.HasAllReports || slices.ContainsFunc(stored, sentReport.isOriginal)
	// A cancellation follows the changes with its issue time, and so does the reissue that arrives with it.
	isConcurrent := func(sent sentReport) bool {
		return findReport(stored, sent) < 0 && compareIssueTimes(sent.Report, p.record.Report, &p.event) == 0
	}
	mayBeLatest := isOutdated && latest.isOriginal() && isConcurrent(latest)
	isConcurrentCancellation := func(sent sentReport) bool { return sent.isCancellation() && isConcurrent(sent) }
	if mayBeLatest && hasAllReports && !p.followsCancellation() &&
		slices.ContainsFunc(p.pendingReports, isConcurrentCancellation) {
		isOutdated = false
	}
	mayHaveRun := func(sent sentReport) bool {
		return (sent.isOriginal() || !hasAllReports) && findReport(stored, sent) < 0 &&
			compareIssueTimes(sent.Report, p.record.Report, &p.event) < 0
	}
	p.isNewReport = (storedIndex < 0 || (repeatsUnappliedReport && p.isAmendment())) && !isOutdated &&
		!slices.ContainsFunc(p.pendingReports, mayHaveRun)
	if isOutdated {
		latest = stored[len(stored)-1]
	}
	if !hasAllReports && len(stored) > 0 && p.record.hasCommittedEntry() && !p.isRetry() {
		// The reports between an older one and the stored ones are unknown, and may have replaced any of its values.
		isSuperseded := func(sent sentReport) bool {
			return findReport(stored, sent) < 0 && p.compareReports(sent, stored[0]) < 0 && !sent.isSameReport(latest)
		}
		p.allReports = slices.DeleteFunc(p.allReports, isSuperseded)
		p.pendingReports = slices.DeleteFunc(p.pendingReports, isSuperseded)
	}
	p.allReports = slices.DeleteFunc(p.allReports, latest.isSameReport)
	p.sortReports(stored)
	p.allReports = append(p.allReports, latest)
	p.newReports = nil
	// A full record may have discarded a report that has run.
	if hasAllReports && len(stored) < maxStoredReportCount {
		p.newReports = slices.DeleteFunc(slices.Clone(p.pendingReports), func(sent sentReport) bool {
			return findReport(stored, sent) >= 0
		})
	}
	if isOutdated && !p.isRetry() && mayBeLatest && p.listCancelledFields() != nil {
		return false
	}
	if isOutdated && !p.isRetry() && p.listCancelledFields() == nil {
		_, pendingFields := p.sumReports(p.pendingReports)
		if _, latestFields := p.sumReports(nil); proto.Equal(pendingFields, latestFields) {
			return false
		}
	}
	p.setFields(p.sumReports(p.allReports))
	return true
}

// findReissueIndex returns the index of the last original in reports that is the first after a cancellation, or -1.
func findReissueIndex(reports []sentReport) int {
	reissueIndex := -1
	for index, sent := range slices.Backward(reports) {
		if sent.isOriginal() {
			reissueIndex = index
		} else if sent.isCancellation() && reissueIndex >= 0 {
			return reissueIndex
		}
	}
	return -1
}

// isReissue reports whether sent, one of allReports, is the first original after a cancellation, or arrives with that.
// A later one can be the reissue that was transmitted again.
func (p *planner) isReissue(sent sentReport) bool {
	index := findReport(p.allReports, sent)
	reissueIndex := findReissueIndex(p.allReports[:index+1])
	return sent.isOriginal() && reissueIndex >= 0 &&
		(reissueIndex == index || p.isPending(p.allReports[reissueIndex]))
}

func (p *planner) isPending(sent sentReport) bool { return findReport(p.pendingReports, sent) >= 0 }

// listCancelledFields returns the fields that a move must lose if the ledger may lack its cancellation and its reissue,
// which run as one correction. If the reissue has run, they are only those of the cancelled reports.
func (p *planner) listCancelledFields() (names []string) {
	reissueIndex := findReissueIndex(p.allReports)
	if reissueIndex < 0 {
		return nil
	}
	hasPendingCancellation := slices.ContainsFunc(p.allReports[:reissueIndex], func(sent sentReport) bool {
		return sent.isCancellation() && p.isPending(sent)
	})
	for _, field := range eventFields {
		switch index := p.findLastStatement(field); {
		case index >= reissueIndex:
		case p.isPending(p.allReports[reissueIndex]) || (hasPendingCancellation && index >= 0):
			names = append(names, string(field.name))
		}
	}
	return names
}

// listFieldsToClear returns those of listCancelledFields that actual must lose. If the reissue has run, a value that no
// cancelled report has is a later correction, and stays.
func (p *planner) listFieldsToClear(actual *custody.Event) []string {
	names, reissueIndex := p.listCancelledFields(), findReissueIndex(p.allReports)
	if names == nil || p.isPending(p.allReports[reissueIndex]) {
		return names
	}
	var cancelledNames []string
	for _, field := range eventFields {
		hasActualValue := func(sent sentReport) bool {
			operation, err := p.parseFields(sent.Shared)
			return err == nil && field.getText(&operation.Event) == field.getText(actual)
		}
		if slices.Contains(names, string(field.name)) && slices.ContainsFunc(p.allReports[:reissueIndex], hasActualValue) {
			cancelledNames = append(cancelledNames, string(field.name))
		}
	}
	return cancelledNames
}

// hasStatementRun reports whether an earlier import has run the report that decides field.
func (p *planner) hasStatementRun(field eventField) bool {
	index := p.findLastStatement(field)
	return index >= 0 && !p.isPending(p.allReports[index]) && !slices.Contains(p.listCancelledFields(), string(field.name))
}

// findLastStatement returns the index of the last of allReports that sets or clears field, or -1.
func (p *planner) findLastStatement(field eventField) int {
	for index, sent := range slices.Backward(p.allReports) {
		if sent.statesField(field) {
			return index
		}
	}
	return -1
}

// hasNewValues reports whether an amendment or a reissue that no earlier import has run decides each of fields. Such a
// report may restore a former value, even if a later report about other fields has arrived before it.
func (p *planner) hasNewValues(fields []eventField) bool {
	if p.Report == nil {
		return false
	}
	// Any other original can be an old one that was transmitted again.
	mayRestoreValue := func(sent sentReport) bool { return !sent.isOriginal() || p.isReissue(sent) }
	if p.isNewReport && mayRestoreValue(p.allReports[len(p.allReports)-1]) {
		return true
	}
	cancelledNames := p.listCancelledFields()
	return len(p.newReports) > 0 && !slices.ContainsFunc(fields, func(field eventField) bool {
		index := p.findLastStatement(field)
		isNew := index >= 0 && findReport(p.newReports, p.allReports[index]) >= 0 && mayRestoreValue(p.allReports[index])
		return !isNew && !slices.Contains(cancelledNames, string(field.name))
	})
}

// isOriginalOfMisappliedChange reports whether the statement is an original whose later change has shifted the record's
// move, although that move's own original has another document number and another time.
func (p *planner) isOriginalOfMisappliedChange() bool {
	stored, own := p.record.listReports(), p.reports[len(p.reports)-1]
	isOtherOriginal := func(sent sentReport) bool {
		return sent.isOriginal() && sent.Report.Document != "" && sent.Report.Document != own.Report.Document &&
			sent.Shared.EventTime != own.Shared.EventTime
	}
	isItsChange := func(sent sentReport) bool {
		return !sent.isOriginal() && sent.Report.Document == own.Report.Document && sent.Report.PreviousDocument == "" &&
			!sent.isCancellation() && p.compareReports(own, sent) < 0
	}
	return own.isOriginal() && own.Report.Document != "" && findReport(stored, own) < 0 &&
		slices.ContainsFunc(stored, isOtherOriginal) && slices.ContainsFunc(stored, isItsChange)
}

// hasUnorderedReports reports whether neither the issue times nor the functions order a new report and another one.
func (p *planner) hasUnorderedReports() bool {
	known := slices.Clip(p.listRecordedReports())
	for _, next := range p.listRows() {
		for _, sent := range next.reports {
			isUnordered := func(other sentReport) bool {
				return sent.isOriginal() == other.isOriginal() && !other.isCancellation() &&
					parseIssueTime(sent.Report, &p.event).HasAmbiguousOrder(parseIssueTime(other.Report, &p.event))
			}
			if sent.isCancellation() || findReport(known, sent) >= 0 {
				continue
			}
			if slices.ContainsFunc(known, isUnordered) {
				return true
			}
			known = append(known, sent)
		}
	}
	return false
}

// sortReports orders allReports by compareReports. Within one issue time, a reissue stays after its cancellation and a
// change after its replacement, if both are new or both are among stored.
func (p *planner) sortReports(stored []sentReport) {
	keepsOrder := func(first, second sentReport) bool {
		isSuccessor := (first.isCancellation() && second.isOriginal()) ||
			(first.Report.Function == importfile.FunctionReplacement && second.Report.Function == importfile.FunctionChange)
		return isSuccessor && (findReport(stored, first) < 0) == (findReport(stored, second) < 0)
	}
	reports := p.allReports
	slices.SortStableFunc(reports, func(left, right sentReport) int {
		return compareIssueTimes(left.Report, right.Report, &p.event)
	})
	for end := range reports {
		for index := end; index > 0; index-- {
			first, second := reports[index-1], reports[index]
			if p.compareReports(first, second) <= 0 || keepsOrder(first, second) {
				break
			}
			reports[index-1], reports[index] = second, first
		}
	}
}

func (p *planner) compareReports(left, right sentReport) int {
	return cmp.Or(compareIssueTimes(left.Report, right.Report, &p.event), compareFunctions(left.Report, right.Report))
}

// isRestoration reports whether the record's entry was withdrawn without a cancellation, so its reports are valid, or
// the statement repeats the original that has restored it. A statement that is a cancellation restores nothing.
func (p *planner) isRestoration() bool {
	recorded := p.followAcceptance(p.findRecordedEntry(p.record))
	if recorded == nil || p.followsCancellation() || p.isCancellation() {
		return false
	}
	isReplaced := func(entry *custody.Record) bool {
		return entry.Index < recorded.Index && entry.IsWithdrawn() && p.isOwn(entry) && p.isSameMove(entry)
	}
	if !isStanding(recorded) {
		return true
	}
	return (!p.isAmendment() || p.findOriginal() != nil) && p.findNewest(isReplaced) != nil &&
		!slices.ContainsFunc(p.record.listReports(), sentReport.isCancellation) &&
		p.findLastCorrectionIndex(p.formatPosition(p.findCorrectionTarget(recorded).Index)) == 0
}

// sumReports returns the latest report. If that is a change, it adds each field that the change omits and that one of
// included was the last to state.
func (p *planner) sumReports(included []sentReport) (*nerovav1.ImportReport, *nerovav1.CustodyOperation) {
	latest := p.allReports[len(p.allReports)-1]
	report, sum := proto.CloneOf(latest.Report), proto.CloneOf(latest.Shared)
	isStated := map[string]bool{}
	for index, sent := range slices.Backward(p.allReports) {
		function, source := sent.Report.Function, sent.Shared.ProtoReflect()
		if index == len(p.allReports)-1 && function != importfile.FunctionChange {
			break
		}
		if function == importfile.FunctionCancellation {
			continue
		}
		isIncluded := index < len(p.allReports)-1 && findReport(included, sent) >= 0
		for _, field := range eventFields {
			name, descriptor := string(field.name), source.Descriptor().Fields().ByName(field.name)
			isCleared := function == importfile.FunctionReplacement || slices.Contains(sent.Shared.ClearFields, name)
			switch {
			case isStated[name] || (!source.Has(descriptor) && !isCleared):
				continue
			case isIncluded && source.Has(descriptor):
				sum.ProtoReflect().Set(descriptor, source.Get(descriptor))
			case isIncluded:
				sum.ClearFields = append(sum.ClearFields, name)
			}
			isStated[name] = true
		}
		if isIncluded && report.OperatorCode == "" {
			report.OperatorCode, sum.Company = sent.Report.OperatorCode, sent.Shared.Company
			sum.To = cmp.Or(sum.To, sent.Shared.To)
		}
		if function != importfile.FunctionChange {
			break
		}
	}
	return report, sum
}

// setFields replaces what the statement says.
func (p *planner) setFields(report *nerovav1.ImportReport, shared *nerovav1.CustodyOperation) {
	p.ImportRow = &nerovav1.ImportRow{
		Line: p.Line, Segment: p.Segment, Mode: p.Mode, PrivateCells: p.PrivateCells, Fingerprint: p.Fingerprint,
		Report: report, Shared: shared,
	}
	// Each field comes from a report that was valid, and predictStep checks their sum.
	if operation, err := p.parseFields(shared); err == nil {
		p.event = operation.Event
	}
}
