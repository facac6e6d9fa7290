package server

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestPendingWritesOfCancelledCallsAreLimited(t *testing.T) {
	const expectedLimit = 2048
	presented := newTestCredential(t)
	for name, isAbandonable := range map[string]bool{"abandoned": true, "HTTP1 or import": false} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				api := &ledgerAPI{service: service.New(service.Options{})}
				current := &call{credential: presented, policy: admission.NewPolicy(), isAbandonable: isAbandonable}
				current.connection = newConnectionTable(admission.Connections.Max, newReceiveBudget()).admit(nil, nil)
				ctx := context.WithValue(t.Context(), callKey{}, current)
				checkTransaction := func(transaction *nerovav1.Transaction) error {
					synctest.Wait()
					return current.checkSubmissionSlot(decodedTransactions{transaction})
				}
				registration := &nerovav1.Transaction{Operation: &nerovav1.Transaction_Register{}}
				cancelled, cancel := context.WithCancel(ctx)
				cancel()
				done := make(chan *submission)
				for range expectedLimit + 1 {
					require.NoError(t, checkTransaction(registration))
					go api.waitForSubmission(cancelled, done)
				}
				require.ErrorIs(t, checkTransaction(registration), service.ErrOverloaded)
				_, err := api.Import(ctx, &nerovav1.ImportRequest{Waiting: true})
				require.Equal(t, codes.ResourceExhausted, status.Code(err))
				require.NoError(t, checkTransaction(&nerovav1.Transaction{Operation: &nerovav1.Transaction_Put{}}))
				require.NoError(t, checkTransaction(&nerovav1.Transaction{Operation: &nerovav1.Transaction_Approve{}}))
				for range expectedLimit + 1 {
					done <- &submission{err: service.ErrUnavailable}
				}
				require.NoError(t, checkTransaction(registration))
			})
		})
	}
}

func TestConnectionWithAnImportKeepsHandlersForPrivateWrites(t *testing.T) {
	api := &ledgerAPI{service: service.New(service.Options{})}
	current := &call{credential: newTestCredential(t), policy: admission.NewPolicy()}
	current.connection = newConnectionTable(admission.Connections.Max, newReceiveBudget()).admit(nil, nil)
	current.connection.addCalls(3584)
	_, err := api.Import(context.WithValue(t.Context(), callKey{}, current), &nerovav1.ImportRequest{Waiting: true})
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	dryRun := &nerovav1.ImportRequest{Waiting: true, DryRun: true}
	_, err = api.Import(context.WithValue(t.Context(), callKey{}, current), dryRun)
	require.Equal(t, codes.Unavailable, status.Code(err)) // It reaches the service, which is not running.
	registration := decodedTransactions{{Operation: &nerovav1.Transaction_Register{}}}
	require.NoError(t, current.checkSubmissionSlot(registration))

	current.connection.importCount.Add(1)
	require.ErrorIs(t, current.checkSubmissionSlot(registration), service.ErrOverloaded)
	require.NoError(t, current.checkSubmissionSlot(decodedTransactions{{Operation: &nerovav1.Transaction_Put{}}}))
	current.connection.addCalls(-1)
	require.NoError(t, current.checkSubmissionSlot(registration))
	current.connection.importCount.Add(1) // A cancelled import has no open call.
	require.ErrorIs(t, current.checkSubmissionSlot(registration), service.ErrOverloaded)
}

func TestCancelledWritesLeaveConnectionsForPrivateWrites(t *testing.T) {
	current := &call{credential: newTestCredential(t), policy: admission.NewPolicy()}
	table := newConnectionTable(64, newReceiveBudget())
	for range 57 {
		current.connection = table.admit(nil, nil)
		current.connection.addCalls(1)
	}
	registration := decodedTransactions{{Operation: &nerovav1.Transaction_Register{}}}
	require.NoError(t, current.checkSubmissionSlot(registration))
	current.policy.AbandonedWrites.AddUsage(admission.CancelledWriteWeight)
	require.ErrorIs(t, current.checkSubmissionSlot(registration), service.ErrOverloaded)
	require.NoError(t, current.checkSubmissionSlot(decodedTransactions{{Operation: &nerovav1.Transaction_Put{}}}))
	current.connection.addCalls(-1)
	require.NoError(t, current.checkSubmissionSlot(registration))
}

func TestWritesOfAStreamCountFromItsEndUntilTheyFinish(t *testing.T) {
	counter := &streamWriteCounter{abandoned: new(admission.Counter)}
	counter.addWrites(2)
	counter.addWrites(-1)
	require.Zero(t, counter.abandoned.GetUsage())
	counter.markEnded()
	counter.addWrites(1) // The receiver can still be inside a frame.
	require.EqualValues(t, 2, counter.abandoned.GetUsage())
	counter.addWrites(-2)
	require.Zero(t, counter.abandoned.GetUsage())
}
