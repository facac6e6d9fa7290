package preparation

import (
	"context"
	"slices"
	"sync"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

func (p *Preparer) hasRuleVersion2() bool {
	return p.Service.GetProgress().Keyring.Config.HasRuleVersion(consortium.RuleVersion2)
}

// dependsOnRuleVersion reports whether a node at rule version 1 must confirm that the consortium still runs that
// version. One that has missed the upgrade would otherwise publish details that its client expects to be encrypted.
// The upgrade needs every company's encryption key, so it cannot have happened while the company has none.
func (p *Preparer) dependsOnRuleVersion(transactions []ledger.Transaction, items []item) bool {
	isAffected := func(next item) bool {
		return needsSealing(&next.operation) || custody.NeedsRuleVersion2(transactions[next.offset].Payload)
	}
	return slices.ContainsFunc(items, isAffected) && p.Opener.HasKeys()
}

// epochConfirmations lets concurrent requests share the empty batches that show the consortium's current epoch.
type epochConfirmations struct {
	mutex sync.Mutex
	// next is the confirmation whose batch has not been sent yet, or nil.
	next *confirmation
	// sendMutex is held while a batch is in flight.
	sendMutex sync.Mutex
}

type confirmation struct {
	// done is closed once err is set.
	done chan struct{}
	err  error
}

// confirmEpoch returns once the node has applied a batch that it sent after the call, and so every epoch that had
// begun by then.
func (c *epochConfirmations) confirmEpoch(ctx context.Context, sender *service.Service) error {
	c.mutex.Lock()
	if c.next == nil {
		c.next = &confirmation{done: make(chan struct{})}
		go c.sendBatch(sender, c.next)
	}
	joined := c.next
	c.mutex.Unlock()
	select {
	case <-joined.done:
		return joined.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *epochConfirmations) sendBatch(sender *service.Service, sent *confirmation) {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	c.mutex.Lock()
	c.next = nil
	c.mutex.Unlock()
	sent.err = sender.SendEmptyBatch(context.Background())
	close(sent.done)
}
