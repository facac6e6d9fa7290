package contract_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// pricedContract has a cost of 1,000 times its payload's first byte.
type pricedContract struct{ contract.Contract }

func (pricedContract) Name() string               { return "priced" }
func (pricedContract) Scope() contract.Scope      { return contract.Shared }
func (pricedContract) GetCost(payload []byte) int { return 1000 * int(payload[0]) }

func TestCostIsTheFixedCostPlusTheBytes(t *testing.T) {
	var list []byte
	var expected contract.Cost
	model := contract.NewCostModel(pricedContract{})
	for _, added := range []struct {
		name, payload string
		cost          contract.Cost
	}{
		{"priced", "\x02abc", contract.Cost{Ordinary: 2000 + 10}},
		{"priced", "\x00", contract.Cost{Ordinary: contract.DefaultCost + 7}},
		{"governance", "x", contract.Cost{Control: 16<<10 + 11}},
		{"", "x", contract.Cost{Ordinary: contract.DefaultCost + 1}},
	} {
		list = ledger.AppendTransaction(list, ledger.Transaction{Contract: added.name, Payload: []byte(added.payload)})
		expected.Ordinary += added.cost.Ordinary
		expected.Control += added.cost.Control
		require.Equal(t, expected, model.ComputeCost(list))
	}
	require.Zero(t, testing.AllocsPerRun(10, func() { model.ComputeCost(list) }))
}

func TestPanicOfACosterGivesTheDefaultCost(t *testing.T) {
	cost := contract.NewCostModel(pricedContract{}).ComputeTransactionCost([]ledger.Transaction{{Contract: "priced"}})
	require.Equal(t, contract.Cost{Ordinary: contract.DefaultCost + 6}, cost)
}
