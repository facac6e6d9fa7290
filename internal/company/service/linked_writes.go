package service

import (
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/ledger"
)

// CodeTransferRejected is the outcome of a linked write that did not run. It has no entry.
const CodeTransferRejected = "transfer_rejected"

// CodeLostInRestore is the outcome of a linked write whose transfer committed after the backup that the company has
// restored. It has no entry.
const CodeLostInRestore = "lost_in_restore"

// validateLinkedRequest is validateRequest for a request with HasLinkedWrites.
func validateLinkedRequest(
	contracts execution.Registry, progress *replica.Progress, request Request,
) (contract.Scope, error) {
	parts := [][]ledger.Transaction{request.Transactions[:1], request.Transactions[1:]}
	for index, expected := range []contract.Scope{contract.Shared, contract.Private} {
		part := Request{ID: request.ID, Transactions: parts[index], IsDeferred: request.IsDeferred}
		scope, err := validateRequest(contracts, progress, part)
		if err != nil {
			return 0, err
		}
		if scope != expected {
			return 0, fmt.Errorf("transaction %d mixes private and shared transactions in one request", index)
		}
	}
	return contract.Shared, nil
}

// addLinkedOutcomes appends the outcomes of the linked writes of a final request to response.
func addLinkedOutcomes(query *replica.Query, state replica.RequestState, response *Response) (err error) {
	response.LinkedCount = state.LinkedCount
	if state.FirstLinkedIndex == 0 {
		skipped := ledger.Outcome{Code: CodeTransferRejected, Reason: "not written, because the transfer was rejected"}
		if response.Outcomes[0].IsCommitted() {
			skipped = ledger.Outcome{
				Code:   CodeLostInRestore,
				Reason: "the transfer committed, but a restore from a backup lost this write; send it again alone, under a new id",
			}
		}
		response.Outcomes = append(response.Outcomes, slices.Repeat([]ledger.Outcome{skipped}, state.LinkedCount)...)
		return nil
	}
	progress := query.GetProgress()
	response.FirstLinked = progress.GetPosition(contract.Private, state.FirstLinkedIndex)
	outcomes, err := readOutcomes(query, contract.Private, state.FirstLinkedIndex, state.LinkedCount)
	response.Outcomes = append(response.Outcomes, outcomes...)
	return err
}
