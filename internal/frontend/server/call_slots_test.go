package server

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

func TestCallsThatCanWaitForOtherCompaniesLeaveCallSlots(t *testing.T) {
	// The service has no replica and no contracts, so an admitted call fails with another code than ResourceExhausted.
	api := &ledgerAPI{
		service:    service.New(service.Options{}),
		processors: admission.Processors{PointReads: newQueueWithoutLease(), Scans: newQueueWithoutLease()},
	}
	keyring := &consortium.Keyring{Config: new(consortium.Config)}
	api.service.HandleApplied(replica.Output{Progress: replica.Progress{Keyring: keyring}})
	current := &call{credential: newTestCredential(t), policy: admission.NewPolicy()}
	current.connection = newConnectionTable(1, newReceiveBudget()).admit(nil, nil)
	ctx := context.WithValue(t.Context(), callKey{}, current)
	getError := func(_ any, err error) error { return err }
	submitCall := func(name string, isShared bool) error {
		operation := &nerovav1.Transaction_Call{Call: &nerovav1.ContractCall{Contract: name, Shared: isShared}}
		request := &nerovav1.SubmitRequest{Transactions: []*nerovav1.Transaction{{Operation: operation}}}
		return getError(api.Submit(ctx, request))
	}
	newSubmitter := func(transaction *nerovav1.Transaction) func() error {
		return func() error {
			return getError(api.Submit(ctx, &nerovav1.SubmitRequest{Transactions: []*nerovav1.Transaction{transaction}}))
		}
	}
	sharedPosition, err := ledger.ParsePosition("shared:1000")
	require.NoError(t, err)
	for _, test := range []struct {
		name     string
		limit    int
		sendCall func() error
	}{
		{"shared write", 61_440, func() error { return submitCall(custody.Name, true) }},
		{"import", 61_440, func() error { return getError(api.Import(ctx, &nerovav1.ImportRequest{Waiting: true})) }},
		{"governance", 63_488, func() error { return submitCall(governance.Name, true) }},
		{"propose", 63_488, newSubmitter(&nerovav1.Transaction{Operation: &nerovav1.Transaction_Propose{}})},
		{"approve", 63_488, newSubmitter(&nerovav1.Transaction{Operation: &nerovav1.Transaction_Approve{}})},
		{"withdraw", 63_488, newSubmitter(&nerovav1.Transaction{Operation: &nerovav1.Transaction_Withdraw{}})},
		{"request", 63_488, func() error {
			return getError(api.GetRequest(ctx, &nerovav1.GetRequestRequest{RequestId: "a"}))
		}},
		{"receipt", 63_488, func() error {
			return getError(api.GetReceipt(ctx, &nerovav1.GetReceiptRequest{Container: "a"}))
		}},
		{"container", 63_488, func() error {
			return getError(api.GetContainer(ctx, &nerovav1.GetContainerRequest{Container: "a"}))
		}},
		{"shared minimum position", 63_488, func() error {
			consistency := service.Consistency{MinimumPositions: []ledger.Position{sharedPosition}}
			return convertError(api.waitForConsistency(ctx, consistency))
		}},
		{"private write", 65_536, func() error { return submitCall(records.Name, false) }},
		{"record", 65_536, func() error {
			return getError(api.GetRecord(ctx, &nerovav1.GetRecordRequest{Key: "a", Linearizable: true}))
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			policy := current.policy
			policy.Calls.AddUsage(test.limit - policy.Calls.GetUsage())
			require.NotEqual(t, codes.ResourceExhausted, status.Code(test.sendCall()))
			if ticket := new(admission.Ticket); policy.AdmitCall(ticket, nil) == nil && !ticket.IsReserved() {
				require.Equal(t, codes.ResourceExhausted, status.Code(test.sendCall()))
			}
		})
	}
}
