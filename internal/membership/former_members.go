package membership

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

// formerMemberRetryInterval follows a failed read of an earlier epoch's configuration.
const formerMemberRetryInterval = 10 * time.Second

// FormerMembers lets each removed or demoted company connect, and fetch up to the end of its last epoch.
type FormerMembers struct {
	Service *service.Service
	Replica *replica.Replica
	// SetFormerMembers is that of the link. It also closes the connections of a CA that a participant row has retired.
	SetFormerMembers func([]consortium.Member)
	Logger           *slog.Logger

	// lastCheckpoints holds the end of each removed company's last epoch.
	lastCheckpoints atomic.Pointer[map[string]ledger.Checkpoint]
}

// Run follows the consortium's configuration until ctx ends.
func (f *FormerMembers) Run(ctx context.Context) error {
	var loaded *consortium.Config
	var members []consortium.Member
	for {
		progress, retryInterval := f.Service.GetProgress(), time.Duration(0)
		if config := progress.Keyring.Config; loaded == nil || loaded.Epoch != config.Epoch {
			var err error
			if members, err = f.loadFormerMembers(ctx, progress); err != nil {
				f.Logger.Debug("cannot read the last epoch of a removed company", "error", err)
				retryInterval = formerMemberRetryInterval
			} else {
				loaded = config
			}
		}
		f.SetFormerMembers(members)
		if !f.Service.WaitForKeyringChange(ctx, progress.Keyring, retryInterval) {
			return nil
		}
	}
}

// loadFormerMembers returns each former member as of its last epoch. After an error it returns those found so far.
func (f *FormerMembers) loadFormerMembers(
	ctx context.Context, progress *replica.Progress,
) (members []consortium.Member, err error) {
	current, lastCheckpoints := progress.Keyring.Config, map[string]ledger.Checkpoint{}
	for epoch := current.Epoch; epoch > 0 && len(members) < len(current.FormerMembers) && err == nil; epoch-- {
		err = f.Replica.Query(ctx, func(query *replica.Query) error {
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
	f.lastCheckpoints.Store(&lastCheckpoints)
	return members, err
}

// FindLastCheckpoint returns the end of the last epoch in which company was a member.
func (f *FormerMembers) FindLastCheckpoint(company string) (last ledger.Checkpoint, found bool) {
	if checkpoints := f.lastCheckpoints.Load(); checkpoints != nil {
		last, found = (*checkpoints)[company]
	}
	return last, found
}
