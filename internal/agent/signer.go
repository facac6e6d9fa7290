package agent

import (
	"crypto/ed25519"
	"time"

	"github.com/nerova-freight/ledger/consortium"
)

// keyCheckInterval is how often an agent that lacks its signing key asks Options.GetKeys again.
const keyCheckInterval = time.Second

// findSigner returns nil unless the company may use the signing key of member, which is in config.
func (c *Core) findSigner(config *consortium.Config, member *consortium.Member) *consortium.Signer {
	c.missingKey = nil
	for _, key := range c.options.GetKeys(config) {
		if member.SigningKey.Equal(key.Public()) {
			return consortium.NewSigner(c.options.ID, key)
		}
	}
	c.missingKey = &missingKey{config: config, member: member, checkAt: c.now + keyCheckInterval}
	return nil
}

// stopSigningBatches takes a key that has signed a batch which the company's log lacks. If that is the present key, the
// company was rolled back, and its node is about to stop. Its outbox can then repeat that batch's requests.
func (e *epoch) stopSigningBatches(key ed25519.PublicKey) {
	if self := e.group.self; self >= 0 && key.Equal(e.config.Members[self].SigningKey) {
		e.batches.signer = nil
	} else if p := e.participant; p != nil && key.Equal(p.row.SigningKey) {
		p.sender.signer = nil
	}
}

// missingKey holds the arguments of a call of findSigner that has found none.
type missingKey struct {
	config  *consortium.Config
	member  *consortium.Member
	checkAt time.Duration
}

// restartIfKeyArrived discards an epoch that has started before its signing key was copied, or became usable.
func (c *Core) restartIfKeyArrived() {
	if missing := c.missingKey; c.epoch != nil && missing != nil && c.pollDeadline(missing.checkAt) {
		if c.findSigner(missing.config, missing.member) != nil {
			c.restart("a signing key has become usable")
		} else {
			c.scheduleStep(c.missingKey.checkAt)
		}
	}
}
