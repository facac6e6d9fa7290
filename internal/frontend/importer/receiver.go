package importer

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

// findOperator returns the member that report names as the container's operator, or "".
func (p *planner) findOperator(shared *nerovav1.CustodyOperation, report *nerovav1.ImportReport) string {
	code := strings.ToLower(report.GetOperatorCode())
	if shared.Company == "" && p.source.Clock.Config.FindMember(code) >= 0 {
		return code
	}
	return strings.ToLower(shared.Company)
}

func (p *planner) rejectUnknownOperator() *nerovav1.ImportResult {
	return newResult(StatusRejected, custody.CodeUnknownCompany,
		"no member is known for the operator %.40q; name it with --party CODE=MEMBER or --to MEMBER",
		p.Report.OperatorCode)
}

// hasOtherOperatorCode reports whether both reports, which may be nil, have an operator code, and the codes differ.
func hasOtherOperatorCode(left, right *nerovav1.ImportReport) bool {
	leftCode, rightCode := left.GetOperatorCode(), right.GetOperatorCode()
	return leftCode != "" && rightCode != "" && !strings.EqualFold(leftCode, rightCode)
}

// hasUnknownNewOperator reports whether the statement changes the operator of a load to a code that names no member.
func (p *planner) hasUnknownNewOperator() bool {
	return p.event.Type == "LOAD" && hasOtherOperatorCode(p.Report, p.record.Report) &&
		p.findOperator(p.Shared, p.Report) == "" && p.Shared.To == ""
}

// hasOtherReceiver reports whether move is a load, and report, which may be nil, hands the container to another member.
// A report's key has no receiver, so the two are the same move.
func (p *planner) hasOtherReceiver(
	move *custody.Record, shared *nerovav1.CustodyOperation, report *nerovav1.ImportReport,
) bool {
	if report == nil || move.Event.Type != "LOAD" ||
		(report.OperatorCode == "" && report.Function != importfile.FunctionOriginal) {
		return false
	}
	actual := move.Origin
	if move.Output.Action != custody.ActionMoved {
		_, actual = move.GetParties()
	}
	stated := cmp.Or(p.findOperator(shared, report), strings.ToLower(shared.To))
	return stated != "" && actual != "" && stated != actual
}

// planOtherReceiver withdraws move, because no correction can change its receiver. The statement then runs as a new
// move.
func (p *planner) planOtherReceiver(move *custody.Record, isRecorded bool) (*step, error) {
	if !isRecorded && !p.isRetry() {
		return refuse(codeDiffers, "the load %s has another receiver"+retryAdvice, p.formatPosition(move.Index)), nil
	}
	needsConfirmation := move.State != custody.StateOpen && move.Output.Action != custody.ActionMoved
	planned, err := p.planCancellation(move)
	if err == nil && planned.transaction != nil && !needsConfirmation {
		planned.isPreliminary = true
	}
	return planned, err
}

// completeChange copies the fields that a change omits from move, which was withdrawn.
func (p *planner) completeChange(move *custody.Record) {
	if p.Report.Function == importfile.FunctionChange {
		addMissingFields(p.Shared, &move.Event)
	}
}

// addMissingFields copies the fields of event that arguments neither has nor clears.
func addMissingFields(arguments *nerovav1.CustodyOperation, event *custody.Event) {
	stated := arguments.ProtoReflect()
	for _, field := range eventFields {
		switch descriptor := stated.Descriptor().Fields().ByName(field.name); {
		case stated.Has(descriptor) || slices.Contains(arguments.ClearFields, string(field.name)):
		case field.name == "seals":
			arguments.Seals = event.Seals
		default:
			stated.Set(descriptor, protoreflect.ValueOfString(field.getText(event)))
		}
	}
}
