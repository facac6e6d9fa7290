package agent

import (
	"time"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/ledger"
)

// ApplyRecovery ends the epoch with the verified certificate of an offline recovery. config is the only entry of
// the certified slot, or nil if the company has applied that slot. The other companies then fetch it as they do the
// end of any epoch. It does nothing if the company has moved on.
func (c *Core) ApplyRecovery(now time.Duration, certificate ledger.Certificate, config []byte) {
	c.now = now
	e := c.epoch
	if e == nil || e.config.Epoch != certificate.Epoch || config != nil && e.weaver.decidedSlot+1 != certificate.Slot {
		return
	}
	if config != nil {
		block := &ledger.Block{RecoveryConfig: config}
		weave := agentlog.Weave{Block: global.Block{Slot: certificate.Slot, Data: block.Encode()}}
		e.weaver.addDecision(decision{Weave: weave, fetched: block})
	}
	e.certifier.addCertificate(certificate)
}

// ApplyRecovery passes its arguments to Core.ApplyRecovery.
func (r *Runner) ApplyRecovery(certificate ledger.Certificate, config []byte) {
	r.enqueueCall(func(now time.Duration) { r.core.ApplyRecovery(now, certificate, config) })
}

// isAbandonedBy reports whether the company has decided a slot that the recovery with certificate has replaced.
func (w *weaver) isAbandonedBy(certificate ledger.Certificate) bool {
	return w.applied.Slot >= certificate.Slot && w.applied != certificate.Checkpoint
}
