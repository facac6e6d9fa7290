package simulation

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/proof/prover"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/receipt"
	"github.com/nerova-freight/ledger/test/slowtest"
)

const (
	roleChangeCount = 3
	// seedsPerRoleChangeSeed divides the number of seeds, because a request of 4 MiB is slow to simulate.
	seedsPerRoleChangeSeed = 12
	// quotaTimeout covers the time in which a participant's quota pays for the largest request.
	quotaTimeout = 15 * time.Minute
)

// roleChanger promotes, demotes and removes companies while one voter is down.
type roleChanger struct {
	*world
	down     *company
	requests []*request
	// The batches of withholding are lost, and so is the signature of each epoch's last slot by one of its voters.
	withholding *company
	lossyVoters map[uint64]*company
}

func TestRoleChangeSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for offset := range max(*seedCount/seedsPerRoleChangeSeed, 1) {
		options := getOptions(t, *firstSeed+offset)
		for _, options.RuleVersion = range []int{consortium.RuleVersion4 + int(options.Seed/4%2), consortium.RuleVersion6} {
			options := options
			t.Run(fmt.Sprint(options.Seed, "-version", options.RuleVersion), func(t *testing.T) {
				t.Parallel()
				require.NoError(t, runWorld(options, 1, []int{1, 3, 1, 1, 1, 1}, runRoleChanges))
			})
		}
	}
}

func runRoleChanges(w *world) {
	r := &roleChanger{world: w, down: drawItem(w, w.companies), lossyVoters: map[uint64]*company{}}
	w.shouldDropMessage = r.isMessageLost
	w.admitParticipants(3, 1)
	w.waitForResults()
	for _, node := range r.down.nodes {
		node.killProcess()
	}
	w.submitReadiness(map[readinessKey]bool{})
	for range roleChangeCount {
		r.changeRole()
	}
	// Every company that runs must finish without the one that is down.
	r.requireOutcomes()
	r.down, w.shouldDropMessage = nil, nil
	w.healFaults()
	for _, company := range w.companies {
		if r.getConfig().GetAnyMember(company.name) != nil {
			r.requests = append(r.requests, w.submitRequest(company, w.newRegistration()))
		}
	}
	r.requireOutcomes()
}

// getConfig returns the latest configuration that any node has applied.
func (r *roleChanger) getConfig() *consortium.Config {
	var latest *replica.Progress
	for _, node := range r.listNodes() {
		if p := node.process; p != nil && (latest == nil || p.progress.Applied.Slot > latest.Applied.Slot) {
			latest = &p.progress
		}
	}
	return latest.AppliedConfig
}

// drawChange returns a change of one member's role, after which the engine still tolerates a fault.
func (r *roleChanger) drawChange(config *consortium.Config) (subject *company, change governance.Change) {
	for {
		subject = drawItem(r.world, r.companies)
		names, isVoter := []string{subject.name}, config.IsVoter(subject.name)
		switch {
		case config.GetAnyMember(subject.name) == nil || subject == r.down || isVoter && len(config.Members) == 5:
		case r.drawChance(25):
			return subject, governance.Change{Remove: names}
		case isVoter:
			return subject, governance.Change{Demote: names}
		default:
			return subject, governance.Change{Promote: names}
		}
	}
}

// changeRole enacts one change while requests of its subject are pending, and one voter's signatures are lost.
func (r *roleChanger) changeRole() {
	config := r.getConfig()
	subject, change := r.drawChange(config)
	r.logger.Info("changing a role", "change", fmt.Sprintf("%+v", change))
	change.RowVersions = change.GetRowVersions(config)
	approval := r.newTransaction(governance.Name,
		governance.Operation{Kind: governance.KindPropose, Epoch: config.Epoch, Change: change})
	voters := slices.DeleteFunc(slices.Clone(r.companies),
		func(voter *company) bool { return !config.IsVoter(voter.name) || voter == r.down })
	r.waitUntil(quotaTimeout, subject.name+" is idle", func() bool {
		leader := subject.findLeader()
		return leader != nil && leader.process.progress.OutboxBatchCount == 0 &&
			leader.process.progress.Applied.Size == uint64(len(r.shared.entries)) &&
			leader.process.agent != nil && leader.process.agent.core.GetStatus().QuotaDebt == 0
	})
	lossy := drawItem(r.world, voters)
	if config.IsVoter(subject.name) { // Every running voter's approval is needed, so it precedes the pending requests.
		r.waitForAnswer(r.submitRequest(subject, approval))
		lossy = drawItem(r.world, []*company{subject, lossy})
	}
	r.withholding, r.lossyVoters[config.Epoch] = subject, lossy
	r.logPendingRequests(subject, config.IsVoter(subject.name))
	if !config.IsVoter(subject.name) && len(change.Remove) > 0 { // It gets no certificate of the slot of its removal.
		r.frameFilters = []frameFilter{func(_, to *node, _ []wire.Message) bool { return to.company != subject }}
		r.requests = append(r.requests, r.submitRequest(lossy, r.newRegistration()))
	}
	for _, voter := range voters {
		if voter != subject {
			r.submitRequest(voter, approval)
		}
	}
	r.waitUntil(quotaTimeout, "the role of "+subject.name+" changes", func() bool {
		next := r.getConfig()
		return next.GetAnyMember(subject.name) == nil || next.IsVoter(subject.name) != config.IsVoter(subject.name)
	})
	r.withholding = nil
	r.runFor(r.drawDuration(0, time.Second))
	voters = slices.DeleteFunc(voters, func(voter *company) bool { return voter == subject })
	later := r.submitRequest(drawItem(r.world, voters), r.newRegistration())
	r.waitForAnswer(later)
	r.requests, r.frameFilters = append(r.requests, later), nil
}

func (r *roleChanger) isMessageLost(from *company, message wire.Message) bool {
	return message.Kind == wire.KindBatch && from == r.withholding ||
		message.Kind == wire.KindShare && from == r.lossyVoters[message.Epoch] && r.hasEndedEpoch(from, message.Epoch)
}

// hasEndedEpoch reports whether a node of sender has executed the last slot of epoch.
func (r *roleChanger) hasEndedEpoch(sender *company, epoch uint64) bool {
	return slices.ContainsFunc(sender.nodes, func(node *node) bool {
		if node.process == nil {
			return false
		}
		isLast, size := false, node.process.progress.Executed.Size
		r.requireSuccess(replica.SharedChain{Replica: node.process.replica}.Read(context.Background(), size-1, size,
			func(_ uint64, entry []byte) error {
				isLast = ledger.EntryKind(entry[0]) == ledger.KindConfiguration
				return nil
			}), "read the last shared entry")
		return isLast || node.process.progress.Keyring.Config.Epoch > epoch
	})
}

func (r *roleChanger) waitForAnswer(submitted *request) {
	r.waitUntil(quotaTimeout, "a request of "+submitted.company.name+" has a result",
		func() bool { return submitted.isAnswered })
}

// logPendingRequests puts a small request, and one at a size limit of the company's role, in its log.
func (r *roleChanger) logPendingRequests(origin *company, isVoter bool) {
	sizes := []int{replica.MaxParticipantRequestBytes}
	if isVoter {
		sizes = append(sizes, ledger.MaxParticipantBatchBytes+1<<10, ledger.MaxBatchBytes)
	}
	pending := [][]ledger.Transaction{{r.newRegistration()}, r.newMovements(drawItem(r.world, sizes))}
	if r.RuleVersion >= consortium.RuleVersion6 {
		pending = slices.Insert(pending, r.random.IntN(2), []ledger.Transaction{r.newControlTransaction()})
	}
	for _, transactions := range pending {
		leader := origin.findLeader().process
		logged, batchCount := r.newRequest(origin, transactions...), leader.progress.LastBatchNumbers.CountBatches()
		r.requireSuccess(leader.service.Submit(logged.Request, callTimeout, leader.newResponder(logged)), "submit a request")
		r.waitUntil(settleTimeout, "a request is logged",
			func() bool { return leader.progress.LastBatchNumbers.CountBatches() > batchCount })
		r.requests = append(r.requests, logged)
	}
}

// newMovements returns transactions that make a request of just under byteCount bytes.
func (r *roleChanger) newMovements(byteCount int) (transactions []ledger.Transaction) {
	const maxLengthBytes = 5
	for byteCount > 100 {
		r.idCount++
		remark := fmt.Sprint(strings.Repeat(" ", min(byteCount-100, 900)), uniqueMarker, r.idCount)
		added := r.newTransaction(custody.Name,
			custody.Operation{Kind: custody.KindMovement, Container: formatContainer(0), Event: custody.Event{Remark: remark}})
		transactions, byteCount = append(transactions, added), byteCount-len(added.Contract)-len(added.Payload)-maxLengthBytes
	}
	return transactions
}

// requireOutcomes asks every running node for the outcome of each request of its company, and for a receipt of each
// entry of a request that it should hold. A removed company's request has one only if it preceded the removal.
func (r *roleChanger) requireOutcomes() {
	for _, sent := range r.requests {
		isRemoved := r.getConfig().GetAnyMember(sent.company.name) == nil
		findIndex := func() int {
			return slices.IndexFunc(r.shared.entries, func(entry ledger.Entry) bool {
				return bytes.Equal(entry.Transaction.Payload, sent.Transactions[0].Payload)
			})
		}
		for deadline := r.now + quotaTimeout; !isRemoved && findIndex() < 0; r.runFor(time.Second) {
			if r.now > deadline {
				r.fail("a request of %s is not ordered\n%s", sent.company.name, r.describeNodes())
			}
		}
		if index := findIndex(); index >= 0 {
			for _, node := range r.listNodes() {
				if node.company != r.down {
					r.requireReceipt(node.process, sent, uint64(index))
				}
			}
		}
	}
}

func (r *roleChanger) requireReceipt(p *process, sent *request, index uint64) {
	if r.getConfig().GetAnyMember(p.company.name) == nil {
		r.waitUntil(progressTimeout, p.name+" learns of its removal",
			func() bool { return p.progress.AppliedConfig.GetAnyMember(p.company.name) == nil })
		if index >= p.progress.Applied.Size && p.company != sent.company {
			return
		}
	}
	var built *receipt.Receipt
	var state replica.RequestState
	for deadline := r.now + time.Minute; built == nil; r.runFor(10 * time.Millisecond) {
		err := prover.ErrNotCertified
		// A query would wait for the shared lane.
		if p.progress.Executed == p.progress.Applied && p.progress.Executed.Slot >= p.progress.WovenSlot {
			err = p.replica.Query(context.Background(), func(query *replica.Query) (err error) {
				state, _ = query.FindRequest(replica.NewRequestKey(sent.ID))
				built, err = prover.ProveEntry(context.Background(), query, contract.Shared, index)
				return err
			})
		}
		if err != nil && r.now > deadline {
			r.fail("%s has no receipt of shared entry %d: %v\n%s", p.name, index, err, r.describeNodes())
		}
	}
	_, err := receipt.Verify(r.genesis.Config.Encode(), built.Encode())
	r.requireSuccess(err, "verify a receipt of "+p.name)
	if p.company == sent.company && (state.Phase != replica.PhaseApplied || state.FirstIndex != index ||
		p.service.GetCertifiedSize(p.service.GetProgress()) < index+uint64(state.Count)) {
		r.fail("%s has no outcome of its request at shared index %d: %+v", p.name, index, state)
	}
}
