package client

import nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"

// Put returns a private transaction that sets a record.
func Put(key string, value []byte) *nerovav1.Transaction {
	// One allocation instead of three.
	parts := &struct {
		transaction nerovav1.Transaction
		operation   nerovav1.Transaction_Put
		put         nerovav1.Put
	}{}
	parts.put.Key, parts.put.Value = key, value
	parts.operation.Put = &parts.put
	parts.transaction.Operation = &parts.operation
	return &parts.transaction
}

// PutIfVersion is like Put, but is rejected unless the record has expectedVersion. Version 0 means
// that the record must not exist.
func PutIfVersion(key string, value []byte, expectedVersion uint64) *nerovav1.Transaction {
	transaction := Put(key, value)
	transaction.GetPut().ExpectedVersion = &expectedVersion
	return transaction
}

// Delete returns a private transaction that removes a record.
func Delete(key string) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Delete{Delete: &nerovav1.Delete{Key: key}}}
}

// Update returns a private transaction that changes several records atomically.
func Update(update *nerovav1.Update) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Update{Update: update}}
}

// Call returns a transaction that calls any contract. isShared must match the contract's scope.
func Call(contractName string, payload []byte, isShared bool) *nerovav1.Transaction {
	contractCall := &nerovav1.ContractCall{Contract: contractName, Payload: payload, Shared: isShared}
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Call{Call: contractCall}}
}

// Custody holds the arguments of a custody operation. The node encrypts their details for the entry's readers.
type Custody = nerovav1.CustodyOperation

// Register returns a transaction that claims a container for the sender.
func Register(arguments *Custody) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Register{Register: arguments}}
}

// Handoff returns a transaction that hands a container to arguments.To, or offers it if there is no standing agreement.
func Handoff(arguments *Custody) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Handoff{Handoff: arguments}}
}

// Accept returns a transaction that accepts the offer of a container.
func Accept(arguments *Custody) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Accept{Accept: arguments}}
}

// Decline returns a transaction that declines the offer of a container.
func Decline(arguments *Custody) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Decline{Decline: arguments}}
}

// Cancel returns a transaction that withdraws the sender's offer of a container.
func Cancel(arguments *Custody) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Cancel{Cancel: arguments}}
}

// Agree returns a transaction that lets arguments.Company hand containers to the sender with no offer. From rule
// version 4 on, that can be consortium.AllMembers, or consortium.RoleGroupPrefix followed by a role.
func Agree(arguments *Custody) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Agree{Agree: arguments}}
}

// Revoke returns a transaction that ends the sender's standing agreement to receive from arguments.Company.
func Revoke(arguments *Custody) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Revoke{Revoke: arguments}}
}

// Hold returns a transaction that places a customs hold, with arguments.Remark as its reason. From rule version 6 on,
// arguments.HoldSite limits it to one holder, or to those with one role.
func Hold(arguments *Custody) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Hold{Hold: arguments}}
}

// Release returns a transaction that lifts the sender's customs hold.
func Release(arguments *Custody) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Release{Release: arguments}}
}

// Remark returns a transaction that adds arguments.Remark to a container's history.
func Remark(arguments *Custody) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Remark{Remark: arguments}}
}

// Movement returns a transaction that records an event, and the outside party that has the container.
func Movement(arguments *Custody) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Movement{Movement: arguments}}
}

// Correct returns a transaction that proposes the correction of a handoff to its other party.
func Correct(arguments *Custody) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Correct{Correct: arguments}}
}

// ConfirmCorrection returns a transaction that confirms the correction proposed at arguments.Reference.
func ConfirmCorrection(arguments *Custody) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_ConfirmCorrection{ConfirmCorrection: arguments}}
}

// DeclineCorrection returns a transaction that declines the correction proposed at arguments.Reference.
func DeclineCorrection(arguments *Custody) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_DeclineCorrection{DeclineCorrection: arguments}}
}

// Annul returns a transaction that approves the annulment of a false claim.
func Annul(arguments *Custody) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Annul{Annul: arguments}}
}

// Receive returns a transaction that reports that the sender received a container. Without the holder's standing
// agreement it becomes a request, which the holder answers with Accept or Decline.
func Receive(arguments *Custody) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Receive{Receive: arguments}}
}

// Retract returns a transaction that withdraws the sender's movement or remark at arguments.Reference.
func Retract(arguments *Custody) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Retract{Retract: arguments}}
}

// Disclose returns a transaction that lets the member arguments.To read the details of the entry at
// arguments.Reference, and of its corrections.
func Disclose(arguments *Custody) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Disclose{Disclose: arguments}}
}

// AssignOperator returns a transaction that offers the member arguments.To to become a container's operator.
// It needs rule version 6.
func AssignOperator(arguments *Custody) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_AssignOperator{AssignOperator: arguments}}
}

// AcceptOperator returns a transaction that makes the sender the operator of a container that was assigned to it.
func AcceptOperator(arguments *Custody) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_AcceptOperator{AcceptOperator: arguments}}
}

// CancelOperator returns a transaction that withdraws or declines the open assignment of a container.
func CancelOperator(arguments *Custody) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_CancelOperator{CancelOperator: arguments}}
}

// EndOperator returns a transaction that returns a container to its default operator, the owner of its prefix.
func EndOperator(arguments *Custody) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_EndOperator{EndOperator: arguments}}
}
