package nerovav1

import "google.golang.org/protobuf/reflect/protoreflect"

// IsShared reports whether the transaction goes to the shared chain, where every member sees it.
func (x *Transaction) IsShared() bool {
	switch operation := x.GetOperation().(type) {
	case nil, *Transaction_Put, *Transaction_Delete, *Transaction_Update, *Transaction_Increment:
		return false
	case *Transaction_Call:
		return operation.Call.GetShared()
	}
	return true
}

// GetCustody returns the field name and the arguments of a custody operation, such as "handoff". For any
// other operation it returns "" and nil.
func (x *Transaction) GetCustody() (operationName string, arguments *CustodyOperation) {
	switch operation := x.GetOperation().(type) {
	case *Transaction_Register:
		return "register", operation.Register
	case *Transaction_Handoff:
		return "handoff", operation.Handoff
	case *Transaction_Accept:
		return "accept", operation.Accept
	case *Transaction_Decline:
		return "decline", operation.Decline
	case *Transaction_Cancel:
		return "cancel", operation.Cancel
	case *Transaction_Agree:
		return "agree", operation.Agree
	case *Transaction_Revoke:
		return "revoke", operation.Revoke
	case *Transaction_Hold:
		return "hold", operation.Hold
	case *Transaction_Release:
		return "release", operation.Release
	case *Transaction_Remark:
		return "remark", operation.Remark
	case *Transaction_Movement:
		return "movement", operation.Movement
	case *Transaction_Correct:
		return "correct", operation.Correct
	case *Transaction_ConfirmCorrection:
		return "confirm_correction", operation.ConfirmCorrection
	case *Transaction_DeclineCorrection:
		return "decline_correction", operation.DeclineCorrection
	case *Transaction_Annul:
		return "annul", operation.Annul
	case *Transaction_Receive:
		return "receive", operation.Receive
	case *Transaction_Retract:
		return "retract", operation.Retract
	case *Transaction_Disclose:
		return "disclose", operation.Disclose
	case *Transaction_AssignOperator:
		return "assign_operator", operation.AssignOperator
	case *Transaction_AcceptOperator:
		return "accept_operator", operation.AcceptOperator
	case *Transaction_CancelOperator:
		return "cancel_operator", operation.CancelOperator
	case *Transaction_EndOperator:
		return "end_operator", operation.EndOperator
	}
	return "", nil
}

// NewCustodyTransaction is the inverse of GetCustody. operationName must name a custody operation.
func NewCustodyTransaction(operationName string, arguments *CustodyOperation) *Transaction {
	transaction := &Transaction{}
	message := transaction.ProtoReflect()
	field := message.Descriptor().Fields().ByName(protoreflect.Name(operationName))
	message.Set(field, protoreflect.ValueOfMessage(arguments.ProtoReflect()))
	return transaction
}

// GetOperationName returns the name of the operation's field, such as "put", or "" if none is set.
func (x *Transaction) GetOperationName() string {
	message := x.ProtoReflect()
	if field := message.WhichOneof(message.Descriptor().Oneofs().ByName("operation")); field != nil {
		return string(field.Name())
	}
	return ""
}

// FindLink returns the position that the entry links to under relation, or "".
func (x *Entry) FindLink(relation string) string {
	for _, link := range x.GetLinks() {
		if link.Relation == relation {
			return link.Position
		}
	}
	return ""
}

// The values of Result.Action for a governance operation that completes a proposal's approvals or readiness.
const (
	// ActionApproved says that the change takes effect once a quorum of the next epoch is ready.
	ActionApproved = "approved"
	ActionEnacted  = "enacted"
)

// ActionOutputOmitted is the Result.Action of a committed call whose output does not fit in the response. The entry at
// the result's position holds it.
const ActionOutputOmitted = "output_omitted"
