package service_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestPausedSharedLaneRefusesOnlyTheWritesThatReadIt(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		contracts, err := execution.NewRegistry(records.Contract{GetHolder: custody.GetHolder}, custody.Contract{})
		require.NoError(t, err)
		progress := *newHarness(t).service.GetProgress()
		progress.SharedPause = replica.ErrSharedLanePaused
		request := service.Request{ID: "batch"}
		condition := []records.HolderCondition{{Container: "CSQU3054383", Holder: "company0"}}
		for _, conditions := range [][]records.HolderCondition{nil, condition, nil, condition} {
			payload, err := records.Operation{Writes: []records.Write{{Key: "booking"}}, HolderConditions: conditions}.Encode()
			require.NoError(t, err)
			request.Transactions = append(request.Transactions, ledger.Transaction{Contract: records.Name, Payload: payload})
		}
		_, err = service.NewCall(contracts, &progress, request)
		require.ErrorIs(t, err, service.ErrUnavailable)
		var unavailable *service.UnavailableTransactionsError
		require.ErrorAs(t, err, &unavailable)
		require.Equal(t, []int{1, 3}, unavailable.Indexes)
	})
}
