package execution_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/ledger"
)

func predictKeys(t testing.TB, scope contract.Scope, transactions ...ledger.Transaction) (keys []string) {
	registry, err := execution.NewRegistry(custody.Contract{}, records.Contract{})
	require.NoError(t, err)
	var body []byte
	for _, transaction := range transactions {
		body = ledger.AppendTransaction(body, transaction)
	}
	cursor := execution.NewExecutor(registry, nil, nil).NewKeyCursor(scope, body)
	for range len(transactions) + 1 {
		if key := cursor.PredictNextKey(); key != nil {
			keys = append(keys, string(key))
		}
	}
	return keys
}

func encodeOperations(t testing.TB) (handoff, put ledger.Transaction) {
	handoffPayload, err := custody.Operation{
		Kind:      custody.KindHandoff,
		Container: "CSQU3054383",
		Company:   "port1",
	}.Encode()
	require.NoError(t, err)
	putPayload, err := records.Operation{Writes: []records.Write{{Key: "booking/1", Value: []byte("1")}}}.Encode()
	require.NoError(t, err)
	return ledger.Transaction{
			Contract: custody.Name,
			Payload:  handoffPayload,
		}, ledger.Transaction{
			Contract: records.Name,
			Payload:  putPayload,
		}
}

func TestPredictKeysNamesTheRowsOfTheScope(t *testing.T) {
	handoff, put := encodeOperations(t)
	require.Empty(t, predictKeys(t, contract.Shared, put, handoff))
	require.Equal(t, []string{"precords\x00booking/1", "precords\x00booking/1"},
		predictKeys(t, contract.Private, put, handoff, put))
}

func FuzzPredictKeys(f *testing.F) {
	handoff, put := encodeOperations(f)
	f.Add(handoff.Payload)
	f.Add(put.Payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		require.Len(t, predictKeys(t, contract.Private, ledger.Transaction{Contract: records.Name, Payload: payload}),
			1)
	})
}
