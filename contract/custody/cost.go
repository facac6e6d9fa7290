package custody

import (
	"github.com/nerova-freight/ledger/contract"
)

// Fixed costs of operations. A transfer or a movement of a standard number costs contract.DefaultCost.
const (
	// storedRowCost is for an operation that reads and writes rows outside the container table.
	storedRowCost = 4 * contract.DefaultCost
	// proofCost is for the signatures of an Operation.Proof.
	proofCost = 64 * contract.DefaultCost
)

// GetCost implements contract.Coster.
func (Contract) GetCost(payload []byte) int {
	kind, bits := peekFields(payload)
	switch {
	case bits&hasProof != 0:
		return proofCost
	case kind == KindHandoff || kind == KindReceive || kind == KindMovement:
		return contract.DefaultCost
	}
	return storedRowCost
}
