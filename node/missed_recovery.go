package node

import (
	"context"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent"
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

func (n *node) encodeRecoveries() []byte {
	return wire.EncodeRecoveries(n.getConsortiumConfig().Recoveries)
}

// detectMissedRecovery asks the voters for their offline recoveries while the agent reaches no quorum of them. The
// agent learns of a recovery on its own connections, but the voters refuse those if the abandoned entries have changed
// the company's role or CAs.
func (n *node) detectMissedRecovery() error {
	for delay := isolationCheckInterval; timing.WaitForTick(n.ctx, delay); {
		delay = isolationCheckInterval
		runner, progress := n.agent.Load(), n.service.GetProgress()
		if runner == nil || progress.AbandonedIndex != 0 ||
			countUnreachableVoters(runner) <= progress.Keyring.Config.FaultCount {
			continue
		}
		if fork, found := n.fetchFork(progress); found && fork.Slot <= progress.Applied.Slot {
			runner.MarkAbandoned(fork.Index)
		}
		delay = recoveryQueryInterval
	}
	return nil
}

func countUnreachableVoters(runner *agent.Runner) (count int) {
	for _, company := range runner.GetStatus().Companies {
		if !company.IsReachable {
			count++
		}
	}
	return count
}

// fetchFork returns the recovery that the contacts file or more than f voters report, and that
// the applied entries of progress lack.
func (n *node) fetchFork(progress *replica.Progress) (fork consortium.Recovery, found bool) {
	contacts, _ := n.SelectContacts(progress.Keyring.Config) // setLinkMembers logs the error.
	if fork, found := join.FindListedFork(progress.AppliedConfig, contacts); found {
		return fork, true
	}
	fetchRecoveries := func(ctx context.Context, company string) []consortium.Recovery {
		encoded, _ := n.link.FetchRecoveries(ctx, contacts.GetMember(company)) // nil is no valid encoding.
		if recoveries, err := wire.DecodeRecoveries(encoded); err == nil {
			return recoveries
		}
		return nil
	}
	sources := n.NewJoinSources(nil, func() *consortium.Config { return contacts })
	return sources.FetchForkWith(n.ctx, progress.AppliedConfig, fetchRecoveries)
}
