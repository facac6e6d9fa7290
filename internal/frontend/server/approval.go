package server

import (
	"context"
	"errors"
	"fmt"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

var errUnknownProposal = errors.New(governance.CodeUnknownProposal)

// checkApprovals refuses a proposal or an approval with an effect to which its sender has not consented: a role, prefix
// or limit that it has not named, or the loss of disclosures. transactions is the encoded form of list. A contract call
// has no fields for that consent.
func (a *ledgerAPI) checkApprovals(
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
		switch change := &operation.Change; operation.Kind {
		case governance.KindPropose:
			// The roles and prefixes of an update are the sender's own input.
			err = a.checkConsent(ctx, sent.GetPropose(), change.ListAddedMembers(), change.Remove)
		case governance.KindApprove:
			if change, err = a.findApprovedChange(ctx, &operation); change != nil {
				err = a.checkConsent(ctx, sent.GetApprove(), change.ListGrantees(), change.Remove)
			}
		default:
		}
		if err != nil {
			return fmt.Errorf("transactions[%d]: %w", index, err)
		}
	}
	return nil
}

func (a *ledgerAPI) checkConsent(
	ctx context.Context, arguments *nerovav1.GovernanceOperation, grantees []consortium.Member, removedNames []string,
) error {
	named := governance.Privileges{
		Roles: arguments.GetRoles(), Prefixes: arguments.GetPrefixes(), Limits: arguments.GetLimits(),
	}
	if err := named.Check(grantees); err != nil {
		return fmt.Errorf("%w: %w", service.ErrInvalid, err)
	}
	if len(removedNames) == 0 || arguments.GetAbandonDisclosures() {
		return nil
	}
	return a.checkDisclosuresSent(ctx, removedNames)
}

// findApprovedChange returns nil for the approval of an ended epoch, which the contract rejects. It refuses that of a
// proposal that is not open, because another company could make that proposal before the approval is ordered.
func (a *ledgerAPI) findApprovedChange(
	ctx context.Context, approval *governance.Operation,
) (change *governance.Change, err error) {
	find := func(query *replica.Query) error {
		if approval.Epoch < query.GetProgress().Keyring.Config.Epoch {
			return nil
		}
		proposal, isOpen, err := governance.GetProposal(query.GetState(governance.Name), approval.Epoch, approval.ID)
		switch {
		case err != nil:
			return err
		case !isOpen:
			return fmt.Errorf("%w: %w: epoch %d has no open proposal %s; it closes once it is enacted or withdrawn",
				service.ErrInvalid, errUnknownProposal, approval.Epoch, approval.ID)
		}
		change = &proposal.Change
		return nil
	}
	if err = a.service.Query(ctx, service.Consistency{}, find); errors.Is(err, errUnknownProposal) {
		err = a.queryCurrentState(ctx, "proposal "+approval.ID.String(), find) // The company may lag behind the proposer.
	}
	if err != nil {
		return nil, err
	}
	return change, nil
}

// queryCurrentState calls read on a state with every shared entry that any company had acknowledged before, because a
// new batch of this company follows those. subject names what read looks up, for the error.
func (a *ledgerAPI) queryCurrentState(ctx context.Context, subject string, read func(*replica.Query) error) error {
	getCall(ctx).releaseGateSlot()
	if err := a.service.SendEmptyBatch(ctx); err != nil {
		return fmt.Errorf("%w: it cannot look up %s: %s", service.ErrUnavailable, subject, err.Error())
	}
	return a.service.Query(ctx, service.Consistency{IsLinearizable: true}, read)
}
