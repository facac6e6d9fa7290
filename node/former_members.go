package node

import (
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/ledger"
)

// formerMemberRetryInterval follows a failed read of an earlier epoch's configuration.
const formerMemberRetryInterval = 10 * time.Second

// followFormerMembers lets each removed company connect with the CAs of its last epoch, and fetch up to the end of it.
func (n *node) followFormerMembers() error {
	var followed *consortium.Config
	for delay := time.Duration(0); timing.WaitForTick(n.ctx, delay); {
		delay = epochCheckInterval
		progress := n.service.GetProgress()
		if config := progress.Keyring.Config; followed == nil || followed.Epoch != config.Epoch {
			if err := n.loadFormerMembers(progress); err != nil {
				n.Logger.Debug("cannot read the last epoch of a removed company", "error", err)
				delay = formerMemberRetryInterval
			} else {
				followed = config
			}
		}
	}
	return nil
}

// loadFormerMembers keeps the companies that it has found before an error.
func (n *node) loadFormerMembers(progress *replica.Progress) (err error) {
	current, lastCheckpoints := progress.Keyring.Config, map[string]ledger.Checkpoint{}
	var members []consortium.Member
	for epoch := current.Epoch; epoch > 0 && len(members) < len(current.FormerMembers) && err == nil; epoch-- {
		err = n.replica.Query(n.ctx, func(query *replica.Query) error {
			config, err := query.GetEpochConfig(epoch - 1)
			if err != nil {
				return err
			}
			for _, former := range current.FormerMembers {
				_, isFound := lastCheckpoints[former.Name]
				if member := config.GetAnyMember(former.Name); member != nil && !isFound {
					members = append(members, *member)
					lastCheckpoints[former.Name] = progress.EpochCertificates[epoch-1].Checkpoint
				}
			}
			return nil
		})
	}
	n.lastCheckpoints.Store(&lastCheckpoints)
	n.link.SetFormerMembers(members)
	return err
}

// findLastCheckpoint implements agent.Options.FindLastCheckpoint.
func (n *node) findLastCheckpoint(company string) (last ledger.Checkpoint, found bool) {
	if checkpoints := n.lastCheckpoints.Load(); checkpoints != nil {
		last, found = (*checkpoints)[company]
	}
	return last, found
}
