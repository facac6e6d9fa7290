package node

import (
	"context"
	"net"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/proof/join"
)

const (
	isolationCheckInterval = time.Second
	// recoveryQueryInterval is long because every participant asks during an outage.
	recoveryQueryInterval = 5 * time.Second
)

func (n *node) serveRecoveryQuery(stream net.Conn) {
	join.ServeRecoveryQuery(stream, n.getConsortiumConfig().Recoveries)
}

// detectMissedRecovery asks the voters for their offline recoveries while the agent reaches no quorum of them. The
// agent learns of a recovery on its own connections, but the voters refuse those if the abandoned entries have changed
// the company's role.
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
	// The voters refuse every query if the abandoned entries have admitted the company, or replaced its CAs.
	if fork, found := join.FindListedFork(progress.AppliedConfig, contacts); found {
		return fork, true
	}
	dialStream := func(ctx context.Context, company, _ string) (net.Conn, error) {
		return n.link.DialRecoveryQuery(ctx, contacts.GetMember(company))
	}
	sources := n.NewJoinSources(dialStream, func() *consortium.Config { return contacts })
	return sources.FetchFork(n.ctx, progress.AppliedConfig)
}
