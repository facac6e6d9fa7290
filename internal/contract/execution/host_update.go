package execution

import "github.com/nerova-freight/ledger/contract"

// UpdateSharedState lets update change the state of the shared contract called name outside any transaction.
func (e *Executor) UpdateSharedState(name string, update func(contract.State)) {
	e.buffer.reset(Registry(nil).GetKeyPrefix(name))
	update(&e.buffer)
	e.buffer.commit()
}
