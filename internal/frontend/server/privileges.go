package server

import (
	"context"
	"errors"
	"fmt"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

var errUnknownProposal = errors.New(governance.CodeUnknownProposal)

// checkPrivileges refuses a proposal or an approval that grants a role, prefix or limit which its sender has not named.
// transactions is the encoded form of list. A contract call has no such fields, so it can grant none.
func (a *ledgerAPI) checkPrivileges(
	ctx context.Context, requestID string, list transactionList, transactions []ledger.Transaction,
) error {
	for index, transaction := range transactions {
		if transaction.Contract != governance.Name {
			continue
		}
		operation, err := governance.DecodeOperation(transaction.Payload)
		if err != nil || a.service.HasOutcome(requestID) {
			continue // The contract rejects a malformed operation.
		}
		sent, _ := list.getTransaction(index) // It has been decoded before.
		switch operation.Kind {
		case governance.KindPropose:
			// The roles and prefixes of an update are the sender's own input.
			err = checkNamedPrivileges(sent.GetPropose(), &governance.Change{Add: operation.Change.ListAddedMembers()})
		case governance.KindApprove:
			err = a.checkApproval(ctx, &operation, sent.GetApprove())
		default:
		}
		if err != nil {
			return fmt.Errorf("transactions[%d]: %w", index, err)
		}
	}
	return nil
}

func checkNamedPrivileges(arguments *nerovav1.GovernanceOperation, change *governance.Change) error {
	named := governance.Privileges{
		Roles: arguments.GetRoles(), Prefixes: arguments.GetPrefixes(), Limits: arguments.GetLimits(),
	}
	if err := named.Check(change.ListGrantees()); err != nil {
		return fmt.Errorf("%w: %w", service.ErrInvalid, err)
	}
	return nil
}

// checkApproval also refuses the approval of a proposal that is not open, because another company could make that
// proposal before the approval is ordered.
func (a *ledgerAPI) checkApproval(
	ctx context.Context, approval *governance.Operation, arguments *nerovav1.GovernanceOperation,
) error {
	check := func(query *replica.Query) error {
		if approval.Epoch < query.GetProgress().Keyring.Config.Epoch {
			return nil // The contract rejects it.
		}
		proposal, isOpen, err := governance.GetProposal(query.GetState(governance.Name), approval.Epoch, approval.ID)
		if err != nil {
			return err
		}
		if !isOpen {
			return fmt.Errorf("%w: %w: epoch %d has no open proposal %s; it closes once it is enacted or withdrawn",
				service.ErrInvalid, errUnknownProposal, approval.Epoch, approval.ID)
		}
		return checkNamedPrivileges(arguments, &proposal.Change)
	}
	if err := a.service.Query(ctx, service.Consistency{}, check); !errors.Is(err, errUnknownProposal) {
		return err
	}
	// The company may lag behind the proposer. Its own batch follows every entry that was acknowledged before.
	getCall(ctx).releaseGateSlot()
	if err := a.service.SendEmptyBatch(ctx); err != nil {
		return fmt.Errorf("%w: it cannot look up proposal %s: %s", service.ErrUnavailable, approval.ID, err.Error())
	}
	return a.service.Query(ctx, service.Consistency{IsLinearizable: true}, check)
}
