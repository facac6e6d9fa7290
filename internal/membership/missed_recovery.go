package membership

import (
	"context"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/snapshot/join"
)

const (
	isolationCheckInterval = time.Second
	// recoveryQueryInterval is long because every participant asks during an outage.
	recoveryQueryInterval = 5 * time.Second
)

// EncodeRecoveries returns the node's answer to a recovery query.
func (r *Recovery) EncodeRecoveries() []byte {
	return wire.EncodeRecoveries(r.Service.GetConfig().Recoveries)
}

// Run asks the voters for their offline recoveries while the agent reaches no quorum of them. The
// agent learns of a recovery on its own connections, but the voters refuse those if the abandoned entries have changed
// the company's role or CAs.
func (r *Recovery) Run(ctx context.Context) error {
	for delay := isolationCheckInterval; timing.WaitForTick(ctx, delay); {
		delay = isolationCheckInterval
		runner, progress := r.GetAgent(), r.Service.GetProgress()
		if runner == nil || progress.AbandonedIndex != 0 ||
			runner.GetStatus().CountUnreachableCompanies() <= progress.Keyring.Config.FaultCount {
			continue
		}
		if fork, found := r.fetchFork(ctx, progress); found && fork.Slot <= progress.Applied.Slot {
			runner.MarkAbandoned(fork.Index)
		}
		delay = recoveryQueryInterval
	}
	return nil
}

// fetchFork returns the recovery that the contacts file or more than f voters report, and that
// the applied entries of progress lack.
func (r *Recovery) fetchFork(ctx context.Context, progress *replica.Progress) (fork consortium.Recovery, found bool) {
	contacts, _ := r.Contacts.SelectContacts(progress.Keyring.Config) // Contacts.SetMembers logs the error.
	if fork, found := join.FindListedFork(progress.AppliedConfig, contacts); found {
		return fork, true
	}
	fetchRecoveries := func(ctx context.Context, company string) []consortium.Recovery {
		encoded, _ := r.Link.FetchRecoveries(ctx, contacts.GetMember(company)) // nil is no valid encoding.
		if recoveries, err := wire.DecodeRecoveries(encoded); err == nil {
			return recoveries
		}
		return nil
	}
	sources := join.NewMemberSources(progress.Company, nil, func() *consortium.Config { return contacts })
	return sources.FetchForkWith(ctx, progress.AppliedConfig, fetchRecoveries)
}
