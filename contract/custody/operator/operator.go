// Package operator holds the rules by which a company becomes the operator of a container, as its lessee does. The
// operator takes the place of the prefix's owner as the default reader of the container's details.
//
// The default operator is the owner of the prefix. The operator assigns, and the assignee accepts within
// AssignmentLifetime. Without a reserved prefix, the registrant assigns first, while it is the holder. The operator can
// end its operation. The owner, or else the registrant, can only while it is the holder or the operator is no member.
// See journal/operator.md.
package operator

import (
	"cmp"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody/extension"
)

// MaxAssignmentCount limits the assignments of one container in one custody, apart from the holder's. Each of the other
// operations needs an assignment, so this bounds what other companies add to the history.
const MaxAssignmentCount = 32

// Rules implements extension.Rules. It sets extension.Context.HasRow while an assignment is unanswered.
type Rules struct{ extension.None }

// execution is the working state of one hook.
type execution struct {
	*extension.Context
	row Row
}

func startExecution(ctx *extension.Context) *execution {
	row, err := LoadRow(ctx.State, ctx.Number)
	contract.FailOnCorruptState(err)
	return &execution{ctx, row}
}

// ApplyOperation implements extension.Rules.
func (r Rules) ApplyOperation(ctx *extension.Context, operation extension.Operation) contract.Outcome {
	subtype := operation.Subtype
	takesCompany := subtype == extension.SubtypeAssignOperator || subtype == extension.SubtypeAcceptOperator
	switch name, _ := extension.GetNames(subtype); {
	case subtype > extension.SubtypeEndOperator:
		return r.None.ApplyOperation(ctx, operation)
	case ctx.Number == "":
		return contract.Reject(contract.CodeMalformed, `%s requires the field "container"`, name)
	case operation.Data != "" || operation.Reference != 0 || len(operation.Proof) > 0 ||
		(operation.Company != "" && !takesCompany):
		return contract.Reject(contract.CodeMalformed, "%s has a field that it does not take", name)
	}
	e, owner := startExecution(ctx), cmp.Or(ctx.PrefixOwner, operation.Registrant)
	switch subtype {
	case extension.SubtypeAssignOperator:
		return e.assignOperator(owner, operation.Company)
	case extension.SubtypeAcceptOperator:
		return e.acceptAssignment(owner, operation.Company)
	case extension.SubtypeCancelOperator:
		return e.cancelAssignment()
	}
	return e.endOperator(owner)
}

// assignOperator replaces any unanswered assignment.
func (e *execution) assignOperator(owner, assignee string) contract.Outcome {
	row, current := &e.row, cmp.Or(e.row.Name, e.PrefixOwner)
	if row.holderIndex != e.HolderIndex {
		row.holderIndex, row.assignmentCount = e.HolderIndex, 0
	}
	if e.Origin != e.Holder {
		row.assignmentCount++
	}
	switch {
	case current != "" && e.Origin != current:
		return contract.Reject(extension.CodeNotAuthorized, "only its operator %s can assign %s", current, e.Number)
	case current == "" && (e.Origin != owner || e.Origin != e.Holder):
		return contract.Reject(extension.CodeNotAuthorized,
			"the prefix of %s is not reserved, so only its registrant can assign it, while that is the holder", e.Number)
	case assignee == e.Origin:
		return contract.Reject(extension.CodeSameCompany, "%s cannot assign a container to itself", assignee)
	case !e.Config.IsActiveMember(assignee):
		return contract.Reject(extension.CodeUnknownCompany, "%+q is not a member of the consortium", assignee)
	case row.assignmentCount > MaxAssignmentCount:
		return contract.Reject(extension.CodeTooManyEntries,
			"%s has had %d assignments in the custody of %s, which is the limit", e.Number, MaxAssignmentCount, e.Holder)
	}
	openIndex := e.Index
	if row.IsUncertain(e.Config) {
		openIndex = row.OpenIndex
	}
	e.deleteAssignment()
	row.OpenIndex, row.Assignment = openIndex, Assignment{e.Index, e.Time, e.Origin, assignee}
	e.State.Put([]byte(GetAssigneePrefix(assignee)+e.Number), []byte{rowFormat})
	return e.storeRow([]byte{extension.SubtypeAssignOperator})
}

func (e *execution) acceptAssignment(owner, expectedAssigner string) contract.Outcome {
	assignment := e.row.Assignment
	switch {
	case assignment.Assignee != e.Origin || !e.row.CanBeAccepted(e.Config, e.Time, owner):
		return contract.Reject(extension.CodeNoOffer, "%s has no open assignment to %s", e.Number, e.Origin)
	case expectedAssigner != "" && expectedAssigner != assignment.Assigner:
		return contract.Reject(extension.CodeNoOffer, "%s was assigned by %s, not by %+q",
			e.Number, assignment.Assigner, expectedAssigner)
	}
	e.Counterparty, e.ResolvedIndex = assignment.Assigner, assignment.Index
	return e.changeOperator(extension.SubtypeAcceptOperator, e.Origin)
}

// cancelAssignment also closes an expired assignment that is still stored, which can leave the operator uncertain.
func (e *execution) cancelAssignment() contract.Outcome {
	assignment := e.row.Assignment
	switch e.ResolvedIndex = assignment.Index; e.Origin {
	case assignment.Assigner:
		e.Counterparty = assignment.Assignee
	case assignment.Assignee:
		e.Counterparty = assignment.Assigner
	default:
		return contract.Reject(extension.CodeNoOffer, "%s has no open assignment from or to %s", e.Number, e.Origin)
	}
	if e.row.IsUncertain(e.Config) { // The entries since the recovery can be the assignee's.
		return e.changeOperator(extension.SubtypeCancelOperator, e.row.Name)
	}
	e.deleteAssignment()
	return e.storeRow([]byte{extension.SubtypeCancelOperator})
}

func (e *execution) endOperator(owner string) contract.Outcome {
	switch current := e.row.Name; {
	case current == "":
		return contract.Reject(extension.CodeNotAuthorized, "%s has no assigned operator", e.Number)
	case e.Origin == current:
		e.Counterparty = owner
	case e.Origin == owner && (e.Origin == e.Holder || !e.Config.IsActiveMember(current)):
		e.Counterparty = current
	default:
		return contract.Reject(extension.CodeNotAuthorized,
			"%s operates %s; apart from it, only the owner can end that, as the holder or after the operator's removal",
			current, e.Number)
	}
	return e.changeOperator(extension.SubtypeEndOperator, "")
}

// CheckDeparture deletes an expired assignment, so that later moves do not read the row.
func (r Rules) CheckDeparture(ctx *extension.Context, move extension.Move) contract.Outcome {
	if ctx.HasRow {
		if e := startExecution(ctx); e.row.Assignment.HasExpired(e.Config, e.Time) && !e.row.IsUncertain(e.Config) {
			e.deleteAssignment()
			e.storeRow(nil)
		}
	}
	return r.None.CheckDeparture(ctx, move)
}

// EndCustody ends the operator and the assignment at an annulment.
func (Rules) EndCustody(ctx *extension.Context, cause extension.Cause) []byte {
	if cause != extension.CauseAnnulment || (ctx.Operator == "" && !ctx.HasRow) {
		return nil
	}
	return startExecution(ctx).changeOperator(extension.SubtypeEndOperator, "").Output
}

// GetOperator implements extension.Rules.
func (Rules) GetOperator(state contract.Reader, number string) extension.Operator {
	row, err := LoadRow(state, number)
	contract.FailOnCorruptState(err)
	return row.Operator
}

// ListContainerKeys implements extension.Rules.
func (Rules) ListContainerKeys(state contract.Reader, number string) [][]byte {
	row, err := LoadRow(state, number)
	contract.FailOnCorruptState(err)
	keys := [][]byte{EncodeRowKey(number)}
	if row.OpenIndex != 0 {
		keys = append(keys, []byte(GetAssigneePrefix(row.Assignment.Assignee)+number))
	}
	return keys
}

func (e *execution) changeOperator(subtype uint8, name string) contract.Outcome {
	output := encodeChange(subtype, e.row.Operator)
	e.deleteAssignment()
	e.row.Operator = extension.Operator{Name: name, StartIndex: e.Index, StartTime: e.Time}
	return e.storeRow(output)
}

func (e *execution) deleteAssignment() {
	if e.row.OpenIndex != 0 {
		e.State.Delete([]byte(GetAssigneePrefix(e.row.Assignment.Assignee) + e.Number))
	}
	e.row.OpenIndex, e.row.Assignment = 0, Assignment{}
}

// storeRow returns the committed outcome with output.
func (e *execution) storeRow(output []byte) contract.Outcome {
	e.State.Put([]byte(rowPrefix+e.Number), encodeRow(&e.row))
	e.Operator, e.HasRow = e.row.Name, e.row.OpenIndex != 0
	return contract.Outcome{Output: output}
}
