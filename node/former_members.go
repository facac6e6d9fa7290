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

// followFormerMembers lets each removed or demoted company connect, and fetch up to the end of its last epoch.
func (n *node) followFormerMembers() error {
	var loaded, followed *consortium.Config
	var members []consortium.Member
	var retryTime time.Time
	for delay := time.Duration(0); timing.WaitForTick(n.ctx, delay); delay = epochCheckInterval {
		progress := n.service.GetProgress()
		config := progress.Keyring.Config
		if (loaded == nil || loaded.Epoch != config.Epoch) && !time.Now().Before(retryTime) {
			var err error
			if members, err = n.loadFormerMembers(progress); err != nil {
				n.Logger.Debug("cannot read the last epoch of a removed company", "error", err)
				retryTime = time.Now().Add(formerMemberRetryInterval)
			} else {
				loaded = config
			}
			followed = nil
		}
		if followed != config {
			n.link.SetFormerMembers(members) // This also closes the connections of a CA that a participant row has retired.
			followed = config
		}
	}
	return nil
}

// loadFormerMembers returns each former member as of its last epoch. After an error it returns those found so far.
func (n *node) loadFormerMembers(progress *replica.Progress) (members []consortium.Member, err error) {
	current, lastCheckpoints := progress.Keyring.Config, map[string]ledger.Checkpoint{}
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
	return members, err
}

// findLastCheckpoint implements agent.Options.FindLastCheckpoint.
func (n *node) findLastCheckpoint(company string) (last ledger.Checkpoint, found bool) {
	if checkpoints := n.lastCheckpoints.Load(); checkpoints != nil {
		last, found = (*checkpoints)[company]
	}
	return last, found
}
