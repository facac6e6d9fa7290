package simulation

import (
	"crypto/ed25519"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/generation"
	"github.com/nerova-freight/ledger/internal/config"
)

// listUsableKeys implements agent.Options.GetKeys.
func (p *process) listUsableKeys(current *consortium.Config) []ed25519.PrivateKey {
	return generation.ListUsableKeys(p.service.GetProgress(), current, p.company.keys)
}

// stepGeneration drives the generation.Core. A faulty company ignores it, so that twins keep running.
func (p *process) stepGeneration() {
	w, company, progress := p.world, p.company, p.service.GetProgress()
	if company.isFaulty {
		return
	}
	record, err := p.generation.Step(generation.Input{
		Time: p.getWallTime(), Progress: progress, LoadKeys: func() []config.SigningKeyFile { return company.keys },
	})
	if err != nil {
		if !company.isRolledBack {
			w.fail("P13: %s stops without a rollback: %v", p.name, err)
		}
		p.flushState()
		company.stoppedDisk = p.copyDisk()
		w.schedule(0, p.killProcess)
		return
	}
	if record != nil && p.agent != nil {
		p.pipeline.ProposeRecord(record)
	}
	p.reportRollbackCheck()
	if p.isAvailable() && p.generation.CanServe(progress) && progress.Applied.Size < company.lostSharedSize {
		w.fail("P6: restored %s serves linearizable reads at shared size %d, but the lost generation has acknowledged %d",
			p.name, progress.Applied.Size, company.lostSharedSize)
	}
	p.schedule(generation.StepInterval, p.stepGeneration)
}

// reportRollbackCheck passes the result of the agent's check to each node that it reaches, without a delay.
func (p *process) reportRollbackCheck() {
	for _, peer := range p.company.nodes {
		isReachable := peer.process != nil && (peer == p.node || !p.isIsolated && !peer.isIsolated)
		if p.agent != nil && isReachable && peer.process.generation.GetSlotReader() != nil &&
			p.agent.core.GetStatus().IsRollbackRuledOut {
			peer.process.generation.CompleteSearch()
		}
	}
}

// findKeyRestore returns the restore that the company's signing key of config names, or 0.
func (c *company) findKeyRestore(config *consortium.Config) consortium.RestoreID {
	for _, file := range c.keys {
		if member := config.GetActiveMember(c.name); member != nil && member.SigningKey.Equal(file.Key.Public()) {
			return file.RestoreID
		}
	}
	return 0
}

func (w *world) getEpochConfig(epoch uint64) *consortium.Config {
	if epoch == 0 {
		return w.genesis.Config // The checker reads it only with the first slot.
	}
	return w.configs[epoch]
}
