package server

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/importer"
	"github.com/nerova-freight/ledger/ledger"
)

// authorizeOperation returns an error that wraps token.ErrDenied unless grant includes operation.
func authorizeOperation(grant *token.Grant, operation string) error {
	return grant.Authorize(func(grant *token.Grant) error { return grant.CheckOperation(operation) })
}

// authorizeRead returns an error that wraps token.ErrDenied unless grant may see the answer to request.
func (a *ledgerAPI) authorizeRead(grant *token.Grant, request any) error {
	return grant.Authorize(func(grant *token.Grant) error { return a.checkReadScope(grant, request) })
}

// checkReadScope requires access to all private data for a request that it does not list.
func (a *ledgerAPI) checkReadScope(grant *token.Grant, request any) error {
	if !grant.IsScoped() {
		return nil
	}
	isShared := false
	switch request := request.(type) {
	case *nerovav1.GetRecordRequest:
		return cmp.Or(grant.CheckOperation(token.ReadRecords), grant.CheckKey(request.Key))
	case *nerovav1.ListRecordsRequest:
		return cmp.Or(grant.CheckOperation(token.ReadRecords), grant.CheckKey(request.Prefix))
	case *nerovav1.ListRecordVersionsRequest:
		return cmp.Or(grant.CheckOperation(token.ReadRecords), grant.CheckKey(request.Key))
	case *nerovav1.ListRecordChangesRequest:
		return cmp.Or(grant.CheckOperation(token.ReadRecords), grant.CheckKey(request.Prefix))
	case *nerovav1.GetRequestRequest:
		return nil // See authorizeOutcome.
	case *nerovav1.GetStateRequest:
		isShared = a.service.GetContracts()[request.Contract].Scope() == contract.Shared
	case *nerovav1.GetEntryRequest:
		isShared = isSharedPosition(request.Position)
	case *nerovav1.GetReceiptRequest:
		isShared = request.Position == "" || isSharedPosition(request.Position)
	case interface{ GetView() nerovav1.View }:
		isShared = isSharedView(request.GetView())
	case *nerovav1.GetContainerRequest, *nerovav1.GetHolderRequest, *nerovav1.GetHistoryRequest,
		*nerovav1.ListContainersRequest, *nerovav1.ListCorrectionsRequest, *nerovav1.ListAgreementsRequest,
		*nerovav1.GetConfigurationRequest, *nerovav1.ListEvidenceRequest:
		isShared = true
	}
	if isShared {
		return grant.CheckOperation(token.ReadShared)
	}
	return grant.CheckOperation(token.ReadAll)
}

func isSharedPosition(text string) bool {
	position, err := ledger.ParsePosition(text)
	return err == nil && position.IsShared()
}

// getContractName returns the contract that transaction calls.
func getContractName(transaction *nerovav1.Transaction) string {
	if call := transaction.GetCall(); call != nil {
		return call.Contract
	}
	if !transaction.IsShared() {
		return records.Name
	}
	if _, arguments := transaction.GetCustody(); arguments != nil {
		return custody.Name
	}
	return governance.Name
}

// authorizeWrite returns an error that wraps token.ErrDenied unless grant may send transaction.
func authorizeWrite(grant *token.Grant, transaction *nerovav1.Transaction) error {
	return grant.Authorize(func(grant *token.Grant) error { return checkWriteScope(grant, transaction) })
}

func checkWriteScope(grant *token.Grant, transaction *nerovav1.Transaction) error {
	contractName := getContractName(transaction)
	// A governance approval is the company's vote on keys and members, not an application's write. Evidence and state
	// claims speak for the company too, and use the same quota.
	isCustomPrivate := contractName == commitment.Name && !transaction.IsShared()
	if contract.IsControlContract(contractName) && !isCustomPrivate && grant.Level < token.LevelAdmin {
		return grant.CheckLevel(token.LevelAdmin)
	}
	if !grant.IsScoped() {
		return nil
	}
	if put := transaction.GetPut(); put != nil {
		return authorizeKeyWrite(grant, token.Put, put.Key)
	}
	hasOperations := contractName == records.Name || contractName == custody.Name || contractName == governance.Name
	if transaction.GetCall() != nil && hasOperations {
		return fmt.Errorf(
			"%w: credential %q is scoped, so it must name an operation instead of calling the contract %s",
			token.ErrDenied,
			grant.Name,
			contractName,
		)
	}
	if transaction.GetUpdate() == nil {
		if err := grant.CheckOperation(transaction.GetOperationName()); err != nil {
			return err
		}
	}
	if transaction.GetDisclose() != nil {
		return grant.CheckOperation(token.ReadShared) // A credential cannot pass on what it may not read.
	}
	return protorange.Range(transaction.ProtoReflect(), func(path protopath.Values) error {
		if part, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
			return authorizeRecordAccess(grant, part.Interface())
		}
		return nil
	})
}

// authorizeRecordAccess checks a part of a transaction that writes a record, or is a condition.
func authorizeRecordAccess(grant *token.Grant, part any) error {
	switch part := part.(type) {
	case *nerovav1.VersionCondition:
		return grant.CheckKey(part.Key)
	case *nerovav1.HolderCondition:
		return grant.CheckOperation(token.ReadShared) // The outcome shows the holder.
	case *nerovav1.Delete:
		return authorizeKeyWrite(grant, token.Delete, part.Key)
	case *nerovav1.Increment:
		return authorizeKeyWrite(grant, token.Increment, part.Key)
	case interface{ GetKey() string }:
		return authorizeKeyWrite(grant, token.Put, part.GetKey())
	}
	return nil
}

// authorizeKeyWrite checks an operation that sets or deletes the record key.
func authorizeKeyWrite(grant *token.Grant, operation, key string) error {
	return cmp.Or(grant.CheckOperation(operation), grant.CheckKey(key), importer.AuthorizeRecord(grant, key))
}

// authorizeOutcome lets grant see the outcome of a transaction that it could have sent, or may read.
func authorizeOutcome(grant *token.Grant, scope contract.Scope, transaction ledger.Transaction) error {
	return grant.Authorize(func(grant *token.Grant) error { return checkOutcomeScope(grant, scope, transaction) })
}

func checkOutcomeScope(grant *token.Grant, scope contract.Scope, transaction ledger.Transaction) error {
	if grant.Allows(token.ReadAll) || scope == contract.Shared && grant.Allows(token.ReadShared) {
		return nil
	}
	if transaction.Contract == custody.Name {
		if operation, err := custody.DecodeOperation(transaction.Payload); err == nil {
			return grant.CheckOperation(operation.GetName())
		}
	}
	if checkWriteScope(grant, describeTransaction(transaction, scope)) != nil {
		// The cause would name the transaction's key.
		return fmt.Errorf(
			"%w: the request has a transaction outside the scope of credential %q",
			token.ErrDenied,
			grant.Name,
		)
	}
	return nil
}
