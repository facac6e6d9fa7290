package contract

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/ledger"
)

// DefaultCost is the fixed cost of a transaction that executes in a few microseconds, and the least that any costs.
// With its bytes, a handoff comes to about consortium.StandardCost.
const DefaultCost = 160

// controlCosts holds the fixed costs of the contracts that are charged to consortium.ControlCostQuota.
var controlCosts = map[string]int64{"governance": 16 << 10, "evidence": 4 << 10, "commitment": 1 << 10}

// Coster is an optional interface of a shared Contract whose operations take more time or state than a handoff.
type Coster interface {
	// GetCost returns the fixed cost of the kind of operation in payload, without the payload's bytes. It depends on
	// nothing else, is fast, and accepts any bytes.
	GetCost(payload []byte) int
}

// Cost is what transactions take from their origin's two quotas. They are separate so that governance never waits
// for the debt of a bulk load.
type Cost struct {
	// Ordinary is charged to consortium.Config.GetCostQuota, and Control to consortium.ControlCostQuota.
	Ordinary, Control int64
}

// CostModel prices shared transactions under consortium.RuleVersion2. The zero value knows no Coster.
type CostModel struct {
	costers map[string]Coster
}

// NewCostModel returns the CostModel of a node that runs contracts.
func NewCostModel(contracts ...Contract) CostModel {
	model := CostModel{costers: map[string]Coster{}}
	for _, implementation := range contracts {
		if coster, hasCost := implementation.(Coster); hasCost && implementation.Scope() == Shared {
			model.costers[implementation.Name()] = coster
		}
	}
	return model
}

// ComputeCost returns the cost of a transaction list: for each transaction, its fixed cost and its bytes.
func (m CostModel) ComputeCost(list []byte) Cost {
	var cost Cost
	var previousName []byte
	var controlCost int64
	var coster Coster
	for reader := codec.NewReader(list); reader.Len() > 0; {
		name, payload := ledger.ReadTransaction(reader)
		if string(name) != string(previousName) {
			previousName = name
			controlCost, coster = controlCosts[string(name)], m.costers[string(name)]
		}
		cost.addTransaction(controlCost, coster, len(name), payload)
	}
	return cost
}

// ComputeTransactionCost is ComputeCost for transactions that are not encoded.
func (m CostModel) ComputeTransactionCost(transactions []ledger.Transaction) (cost Cost) {
	for _, transaction := range transactions {
		name := transaction.Contract
		cost.addTransaction(controlCosts[name], m.costers[name], len(name), transaction.Payload)
	}
	return cost
}

func (c *Cost) addTransaction(controlCost int64, coster Coster, nameLength int, payload []byte) {
	byteCount := int64(nameLength + len(payload))
	switch {
	case controlCost > 0:
		c.Control += controlCost + byteCount
	case coster != nil:
		c.Ordinary += int64(getFixedCost(coster, payload)) + byteCount
	default:
		c.Ordinary += DefaultCost + byteCount
	}
}

// getFixedCost returns DefaultCost if coster panics, because payload may come from another company.
func getFixedCost(coster Coster, payload []byte) (cost int) {
	defer func() {
		if recover() != nil {
			cost = DefaultCost
		}
	}()
	return max(coster.GetCost(payload), DefaultCost)
}

// IsControlContract reports whether the transactions of the contract called name count as Cost.Control.
func IsControlContract(name string) bool { return controlCosts[name] > 0 }
