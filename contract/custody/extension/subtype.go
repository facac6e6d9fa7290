package extension

import "slices"

// The values of Operation.Subtype. They are stored, so only append to them.
const (
	// SubtypeAssignOperator offers the operation of the container to Operation.Company.
	SubtypeAssignOperator = iota + 1
	// SubtypeAcceptOperator is sent by the assignee. Operation.Company, if set, must be the assigner.
	SubtypeAcceptOperator
	// SubtypeCancelOperator is sent by either party of the open assignment.
	SubtypeCancelOperator
	// SubtypeEndOperator returns the container to its default operator.
	SubtypeEndOperator
)

type subtypeSpec struct{ operationName, actionName string }

var subtypeSpecs = []subtypeSpec{
	SubtypeAssignOperator: {"assign_operator", "operator_assigned"},
	SubtypeAcceptOperator: {"accept_operator", "operator_accepted"},
	SubtypeCancelOperator: {"cancel_operator", "operator_cancelled"},
	SubtypeEndOperator:    {"end_operator", "operator_ended"},
}

// GetNames returns the names of the operation with subtype and of its action. Both are "" for an unknown subtype.
func GetNames(subtype uint8) (operationName, actionName string) {
	if int(subtype) >= len(subtypeSpecs) {
		return "", ""
	}
	return subtypeSpecs[subtype].operationName, subtypeSpecs[subtype].actionName
}

// FindSubtype returns the subtype of the operation called operationName, or 0.
func FindSubtype(operationName string) uint8 {
	hasName := func(spec subtypeSpec) bool { return spec.operationName == operationName }
	return uint8(max(slices.IndexFunc(subtypeSpecs, hasName), 0))
}

// The rejection codes that the rules share with the custody contract.
const (
	CodeUnknownCompany = "unknown_company"
	CodeNotAuthorized  = "not_authorized"
	CodeSameCompany    = "same_company"
	CodeNoOffer        = "no_offer"
	CodeTooManyEntries = "too_many_entries"
)
