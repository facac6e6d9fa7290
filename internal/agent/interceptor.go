package agent

import (
	"time"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/network/link"
)

// Interceptor sits between a Core and the other companies, for fault
// injection. Companies are identified by their member index.
type Interceptor interface {
	// Admit reports whether the Core handles message, which from has sent.
	Admit(environment Environment, from int, message wire.Message) bool
	// Rewrite returns what is sent to the member at index to in place of
	// messages, which it must not keep or modify. Each Step calls it at least once
	// for each other member. A deadline later than environment.Now schedules a Step.
	Rewrite(environment Environment, to int, messages []wire.Message) (rewritten []wire.Message, deadline time.Duration)
}

// Environment is what an Interceptor knows about its Core.
type Environment struct {
	Now     time.Duration
	Keyring *consortium.Keyring
	Company string
	// Signer is nil if the company cannot sign. Self is -1 if it does not vote.
	Signer *consortium.Signer
	Self   int
	View   global.Status
	// AppliedSize is the size of the shared chain.
	AppliedSize uint64
	// Timeout is how long this company lets a batch wait before it suspects the proposer.
	Timeout time.Duration
	epoch   *epoch
}

func (e *epoch) getEnvironment() Environment {
	signer := e.signer
	if e.participant != nil {
		signer = e.participant.sender.signer
	}
	return Environment{
		Now: e.now, Keyring: e.keyring, Company: e.options.Company, Signer: signer, Self: e.group.self, View: e.view,
		AppliedSize: e.weaver.applied.Size, Timeout: e.monitor.getTimeout(), epoch: e,
	}
}

// GetBlockData returns the contents of a block, or nil if the Core does not hold it.
func (e *Environment) GetBlockData(id global.BlockID) []byte {
	if block := e.epoch.batches.blocks.findBlock(id); block != nil {
		return block.Data
	}
	return nil
}

// GetLinkStatus describes the link to the member at index to.
func (e *Environment) GetLinkStatus(to int) link.Status {
	return e.epoch.options.GetLinkStatus(e.Keyring.Config.Members[to].Name)
}
