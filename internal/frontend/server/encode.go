package server

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/platform/strict"
	"github.com/nerova-freight/ledger/ledger"
)

// encodeTransactions converts a request's transactions to contract payloads, which it appends to
// buffer. Its error lists every invalid transaction.
func encodeTransactions(
	contracts execution.Registry,
	buffer []byte,
	transactions transactionList,
) ([]ledger.Transaction, []byte, error) {
	encoded := make([]ledger.Transaction, transactions.getCount())
	var invalid invalidTransactionsError
	start := len(buffer)
	for index := range encoded {
		var contractName string
		var extended []byte
		transaction, err := transactions.getTransaction(index)
		if err == nil {
			contractName, extended, err = appendPayload(contracts, buffer, transaction)
		}
		if err != nil {
			invalid = append(
				invalid,
				&nerovav1.InvalidTransaction{Index: uint32(index), Message: strings.Clone(err.Error())},
			)
			continue
		}
		encoded[index], buffer = ledger.Transaction{Contract: contractName, Payload: extended[len(buffer):]}, extended
	}
	if invalid != nil {
		return nil, buffer, invalid
	}
	// A payload would keep the array that buffer had at its time, and those add up to five times the last one.
	for index := range encoded {
		end := start + len(encoded[index].Payload)
		encoded[index].Payload, start = buffer[start:end], end
	}
	return encoded, buffer, nil
}

func appendPayload(
	contracts execution.Registry,
	buffer []byte,
	transaction *nerovav1.Transaction,
) (contractName string, extended []byte, err error) {
	switch operation := transaction.GetOperation().(type) {
	case nil:
		return "", nil, errors.New("the transaction has no operation")
	case *nerovav1.Transaction_Put:
		extended, err = appendWrite(buffer, parsePut(operation.Put), operation.Put.ExpectedVersion)
		return records.Name, extended, err
	case *nerovav1.Transaction_Delete:
		extended, err = appendWrite(
			buffer,
			records.Write{Key: operation.Delete.Key, Delete: true},
			operation.Delete.ExpectedVersion,
		)
		return records.Name, extended, err
	case *nerovav1.Transaction_Increment:
		extended, err = appendUpdate(buffer, &nerovav1.Update{Increments: []*nerovav1.Increment{operation.Increment}})
		return records.Name, extended, err
	case *nerovav1.Transaction_Update:
		extended, err = appendUpdate(buffer, operation.Update)
		return records.Name, extended, err
	case *nerovav1.Transaction_Propose:
		extended, err = appendGovernance(buffer, governance.KindPropose, operation.Propose)
		return governance.Name, extended, err
	case *nerovav1.Transaction_Approve:
		extended, err = appendGovernance(buffer, governance.KindApprove, operation.Approve)
		return governance.Name, extended, err
	case *nerovav1.Transaction_Withdraw:
		extended, err = appendGovernance(buffer, governance.KindWithdraw, operation.Withdraw)
		return governance.Name, extended, err
	case *nerovav1.Transaction_Call:
		implementation, err := findContract(contracts, operation.Call)
		if err != nil {
			return "", nil, err
		}
		return implementation.Name(), append(buffer, operation.Call.Payload...), nil
	}
	operationName, arguments := transaction.GetCustody()
	extended, err = appendCustody(buffer, operationName, arguments)
	return custody.Name, extended, err
}

func appendWrite(buffer []byte, write records.Write, expectedVersion *uint64) ([]byte, error) {
	operation := records.Operation{Writes: []records.Write{write}}
	if expectedVersion != nil {
		operation.VersionConditions = []records.VersionCondition{{Key: write.Key, Version: *expectedVersion}}
	}
	return operation.Append(buffer)
}

func appendUpdate(buffer []byte, update *nerovav1.Update) ([]byte, error) {
	var operation records.Operation
	isWritten := map[string]bool{}
	addWrite := func(write records.Write, expectedVersion *uint64) {
		operation.Writes, isWritten[write.Key] = append(operation.Writes, write), true
		if expectedVersion != nil {
			operation.VersionConditions = append(
				operation.VersionConditions,
				records.VersionCondition{Key: write.Key, Version: *expectedVersion},
			)
		}
	}
	for _, put := range update.Puts {
		addWrite(parsePut(put), put.ExpectedVersion)
	}
	for _, deletion := range update.Deletes {
		addWrite(records.Write{Key: deletion.Key, Delete: true}, deletion.ExpectedVersion)
	}
	if len(isWritten) < len(operation.Writes) {
		return nil, errors.New("a key appears more than once among the puts and deletes")
	}
	for _, increment := range update.Increments {
		if isWritten[increment.Key] {
			return nil, errors.New("the key of an increment is also among the puts and deletes")
		}
		operation.Increments = append(operation.Increments, parseIncrement(increment))
	}
	for _, condition := range update.VersionConditions {
		operation.VersionConditions = append(
			operation.VersionConditions,
			records.VersionCondition{Key: condition.Key, Version: condition.Version},
		)
	}
	for _, condition := range update.HolderConditions {
		number, err := custody.NormalizeMarking(condition.Container)
		if err != nil {
			return nil, err
		}
		operation.HolderConditions = append(
			operation.HolderConditions,
			records.HolderCondition{Container: number, Holder: normalizeCompanyName(condition.Holder)},
		)
	}
	return operation.Append(buffer)
}

// normalizeCompanyName returns name as the configuration spells a member's name, in lower case.
func normalizeCompanyName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

func appendGovernance(buffer []byte, kind governance.Kind, arguments *nerovav1.GovernanceOperation) ([]byte, error) {
	operation := governance.Operation{Kind: kind, Epoch: arguments.Epoch}
	var err error
	if kind == governance.KindPropose {
		if err = strict.DecodeRequestJSON(arguments.Change, &operation.Change); err != nil {
			return nil, fmt.Errorf("change is not a valid JSON change: %w", err)
		}
		if err := checkAuthorities(&operation.Change); err != nil {
			return nil, err
		}
	} else if operation.ID, err = governance.ParseProposalID(arguments.ProposalId); err != nil {
		return nil, err
	}
	payload, err := operation.Encode()
	return append(buffer, payload...), err
}

// checkAuthorities refuses CAs with which a member could not connect. The contract cannot check them,
// because what crypto/x509 accepts depends on the Go release.
func checkAuthorities(change *governance.Change) error {
	updates := slices.Clone(change.Update)
	for _, member := range slices.Concat(change.Add, change.AddNonVoting, change.AddParticipants) {
		updates = append(updates, governance.Update{Name: member.Name, CACertificates: member.CACertificates})
	}
	for _, update := range updates {
		if _, err := pki.ParseTrustAnchors([]byte(update.CACertificates)); err != nil && update.CACertificates != "" {
			return fmt.Errorf("ca_certificates of %.40q: %w", update.Name, err)
		}
	}
	return nil
}

func findContract(contracts execution.Registry, call *nerovav1.ContractCall) (contract.Contract, error) {
	implementation := contracts[call.Contract]
	if implementation == nil {
		return nil, fmt.Errorf("no contract is named %.40q", call.Contract)
	}
	isShared, payloadLimit := implementation.Scope() == contract.Shared, ledger.MaxPrivatePayloadBytes
	if isShared != call.Shared {
		return nil, fmt.Errorf("a call of the contract %s must have shared = %t", call.Contract, isShared)
	}
	if isShared {
		payloadLimit = ledger.MaxSharedPayloadBytes
	}
	if len(call.Payload) > payloadLimit {
		return nil, fmt.Errorf("payload has %d bytes, limit %d", len(call.Payload), payloadLimit)
	}
	return implementation, nil
}
