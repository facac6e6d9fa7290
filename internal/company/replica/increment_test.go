package replica_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/ledger"
)

func TestOutcomesOfARequestOmitIncrementedValuesAndTheEndOfLongReasons(t *testing.T) {
	h := newHarness(t)
	key := strings.Repeat("\x7f", records.MaxKeyBytes)
	increment := records.Increment{Key: key, By: 1, Max: 99}
	put := records.Operation{Writes: []records.Write{{Key: key, Value: []byte("0" + strings.Repeat(" ", 16000))}}}
	transactions := slices.Repeat([]ledger.Transaction{
		h.makeTransaction(records.Name, records.Operation{Increments: []records.Increment{increment}}),
	}, 100)
	output := h.apply(encodeRequest(contract.Private, "id",
		append([]ledger.Transaction{h.makeTransaction(records.Name, put)}, transactions...)...))

	outcomes := output.Requests[0].Outcomes
	require.Equal(t, []int64{99}, records.ListNumbers(outcomes[99].Output))
	require.Less(t, len(outcomes[99].Output), 10)
	require.Equal(t, records.CodeOutOfBounds, outcomes[100].Code)
	require.Less(t, len(outcomes[100].Reason), 2100)
}

func TestIncrementUsesTheBaseOfAnEarlierTransactionOfItsRequest(t *testing.T) {
	h := newHarness(t)
	version := h.apply(h.makePut("put", "7")).Requests[0].FirstIndex
	rejected := records.Increment{Key: "booking", By: 1, BaseVersion: version, BaseValue: []byte("7")}
	committed := records.Increment{Key: "booking", By: 1, Max: math.MaxInt64}
	transactions := []ledger.Transaction{
		h.makeTransaction(records.Name, records.Operation{Increments: []records.Increment{rejected}}),
		h.makeTransaction(records.Name, records.Operation{Increments: []records.Increment{committed}}),
	}
	outcomes := h.apply(encodeRequest(contract.Private, "id", transactions...)).Requests[0].Outcomes
	require.Equal(t, []int64{8}, records.ListNumbers(outcomes[1].Output))
	require.Zero(t, h.entryReadCount)
	h.requireAuditPasses()

	h.apply(h.makePut("second put", "20"))
	outcomes = h.apply(encodeRequest(contract.Private, "overtaken", transactions...)).Requests[0].Outcomes
	require.Equal(t, []int64{21}, records.ListNumbers(outcomes[1].Output))
	require.Equal(t, 1, h.entryReadCount)
}
