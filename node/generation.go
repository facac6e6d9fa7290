package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/generation"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// leadershipCheckTimeout limits one attempt of getLostBatchNumber to reach a majority.
const leadershipCheckTimeout = 5 * time.Second

// rollbackReportInterval is how often a leader that has ruled out a rollback says so, for the nodes that start later.
const rollbackReportInterval = 500 * time.Millisecond

// reportRollbackCheck spares the company's next leader the check, until the node stops.
func (n *node) reportRollbackCheck() error {
	for timing.WaitForTick(n.ctx, rollbackReportInterval) {
		if runner := n.agent.Load(); runner == nil || !runner.GetStatus().IsRollbackRuledOut {
			continue
		}
		n.generation.CompleteSearch()
		for _, member := range n.log.Status().Members {
			if member.Name != n.Config.Name {
				n.mesh.Send(member.Name, channelRollbackRuledOut, nil)
			}
		}
	}
	return nil
}

// runGeneration drives the generation.Core. It stops the node after a rollback.
func (m *stateMachine) runGeneration() error {
	loadKeys := func() []config.SigningKeyFile { return m.waitForKeyFiles(m.ctx) }
	for interval := time.Duration(0); timing.WaitForTick(m.ctx, interval); interval = generation.StepInterval {
		m.storeRestoreID()
		input := generation.Input{LostBatchNumber: m.getLostBatchNumber(), LoadKeys: loadKeys}
		input.Time, input.Progress = time.Now(), m.service.GetProgress()
		m.reportLinkRefusals(input.Time, input.Progress)
		record, err := m.generation.Step(input)
		if err != nil {
			m.service.Stop("its company's disks were rolled back")
			err = fmt.Errorf("%w; restore the company from a backup, its archive or this node's %s, "+
				"whichever has the most of its history (see docs/operate/backup.md)", err, m.GetStorageDirectory())
			// The flush lets a restore start from this ledger, and a restart stop at once.
			return errors.Join(err, m.flushUpTo(m.ctx, input.Progress.AppliedIndex))
		}
		if record != nil && m.agent.Load() != nil {
			m.pipeline.ProposeRecord(record)
		}
	}
	return nil
}

// getLostBatchNumber returns agent.Status.LostBatchNumber if a majority confirms that the agent's term has not ended,
// and else 0. The agent of a deposed leader takes its successor's batches for lost ones.
func (n *node) getLostBatchNumber() uint64 {
	term := n.service.GetView().Term // The agent is replaced before the view.
	runner := n.agent.Load()
	if runner == nil {
		return 0
	}
	number := runner.GetStatus().LostBatchNumber
	if number == 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(n.ctx, leadershipCheckTimeout)
	defer cancel()
	if n.service.WaitForReadIndex(ctx) != nil || n.log.Status().Term != term {
		return 0
	}
	return number
}

// describeStaleness implements DescribeStaleness of server.Options and pipeline.Options.
func (n *node) describeStaleness() string {
	return n.generation.DescribeStaleness(n.service.GetProgress())
}

// waitForCatchUp implements server.Options.WaitForCatchUp.
func (n *node) waitForCatchUp(ctx context.Context, timeout time.Duration) bool {
	for remaining := timeout; !n.generation.CanServe(n.service.GetProgress()); remaining -= generation.StepInterval {
		if remaining <= 0 || !timing.Sleep(ctx, generation.StepInterval) {
			return false
		}
	}
	return true
}

func (n *node) describeRestore(status *nerovav1.NodeStatus) {
	restore := n.generation.GetStatus()
	// The ledger may have been replaced since the last step, and one that does not serve may precede the approval.
	id := n.service.GetProgress().Restore.ID
	if id != restore.RestoreID || !status.GetServing() && restore.State == generation.StateUnapproved {
		status.RestoreId = id.String()
		return
	}
	if restore.RestoreID != consortium.FoundingRestoreID || restore.State != generation.StateApproved {
		status.RestoreId, status.RestoreState = restore.RestoreID.String(), string(restore.State)
	}
	if stall := restore.DescribeStall(); stall != "" {
		status.StallReason = cmp.Or(status.GetStallReason(), "shared writes wait") + "; " + stall
	}
}
