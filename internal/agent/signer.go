package agent

import "time"

// ReloadKeys restarts the agent if it lacks the signing key of its epoch, which Options.GetKeys may now return.
func (c *Core) ReloadKeys() {
	if e := c.epoch; e != nil &&
		(e.signer == nil && e.group.self >= 0 || e.participant != nil && e.participant.sender.signer == nil) {
		c.restart("a signing key has become usable")
	}
}

// ReloadKeys calls Core.ReloadKeys.
func (r *Runner) ReloadKeys() { r.enqueueCall(func(time.Duration) { r.core.ReloadKeys() }) }
