package service_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

func TestOutcomesAreReadInSlotsOfTheirOwn(t *testing.T) {
	h := newHarness(t)
	payload, err := records.Operation{Writes: []records.Write{{Key: "a"}}}.Encode()
	require.NoError(t, err)
	transactions := slices.Repeat([]ledger.Transaction{{Contract: records.Name, Payload: payload}}, 2)
	record, _ := replica.EncodeRequest(contract.Private, replica.NewRequestKey("id"), 0, transactions)
	h.commit(record)

	require.NoError(t, h.replica.Query(t.Context(), func(query *replica.Query) error {
		require.True(t, query.TryReserveMemory(replica.QueryMemoryBytes))
		response, err := h.service.GetRequest(t.Context(), "id", service.Consistency{})
		require.NoError(t, err, "a long history must not delay an outcome")
		require.Len(t, response.Outcomes, 2)

		startTime := time.Now()
		for range replica.OutcomeSlotCount {
			_, err := query.AcquireOutcomeSlot()
			require.NoError(t, err)
		}
		_, err = h.service.GetRequest(t.Context(), "id", service.Consistency{})
		require.GreaterOrEqual(t, time.Since(startTime), time.Second, "the read must wait for the end of a lease")
		return err
	}))
}
