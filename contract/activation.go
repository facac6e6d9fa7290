package contract

// Activatable is an optional interface of a shared Contract, which one that is
// added to a running consortium must implement. Any member can name a contract
// before all nodes have it, and every node must reject that transaction alike,
// also when it replays the chain later.
type Activatable interface {
	// GetActivationEpoch returns a constant: the first epoch in which the contract
	// runs. In earlier ones its transactions are rejected with CodeUnknownContract.
	GetActivationEpoch() uint64
}
