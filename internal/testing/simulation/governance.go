package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/ledger"
)

// planChanges sometimes schedules the admission or removal of a company, or a
// key rotation, and sometimes a further rotation in the next epoch.
func (w *world) planChanges(duration time.Duration) {
	var changes []governance.Change
	switch config := w.genesis.Config; w.random.IntN(10) {
	case 0:
		changes = append(changes, w.prepareRotation("first-key"))
	case 1:
		member, key := consortiumtest.NewMember("newcomer")
		if w.RuleVersion == consortium.RuleVersion1 {
			member = member.ConvertToVersion1()
		}
		w.addCompany(member.Name, key, 1).joinsAsParticipant = w.RuleVersion >= consortium.RuleVersion4
		changes = append(changes, governance.Change{Add: []consortium.Member{member}})
	case 2, 3, 4:
		if w.GlobalEngine.CheckBound(len(config.Members)-1, config.FaultCount) != nil {
			return
		}
		w.leavingName = drawItem(w, w.companies).name
		changes = append(changes, governance.Change{Remove: []string{w.leavingName}})
	default:
		return
	}
	if w.drawChance(50) {
		changes = append(changes, w.prepareRotation("second-key"))
	}
	w.schedule(w.drawDuration(0, duration), func() {
		w.submitChanges(0, changes)
		w.submitReadiness(map[readinessKey]bool{})
	})
}

// prepareRotation gives a company that stays a further key, which keyName determines.
func (w *world) prepareRotation(keyName string) governance.Change {
	member, key := consortiumtest.NewMember(keyName)
	name := drawItem(
		w,
		slices.DeleteFunc(slices.Clone(w.companies),
			func(company *company) bool { return company.name == w.leavingName }),
	).name
	for _, company := range w.companies {
		if company.name == name {
			company.keys = append(company.keys, config.SigningKeyFile{Key: key})
		}
	}
	return governance.Change{Update: []governance.Update{{Name: name, SigningKey: member.SigningKey}}}
}

// submitChanges makes every company approve each change once its epoch has started.
func (w *world) submitChanges(epoch int, changes []governance.Change) {
	switch {
	case len(changes) == 0 || (w.isHealed && epoch > 0):
		return
	case epoch == 0 || epoch < len(w.configs):
		approval := w.newTransaction(governance.Name,
			governance.Operation{Kind: governance.KindPropose, Epoch: uint64(epoch), Change: changes[0]})
		for _, company := range w.companies {
			w.submitRequest(company, approval)
		}
		// Under rule versions 2 and 3, an added company votes from the second epoch after its approval.
		if w.RuleVersion > consortium.RuleVersion1 && w.RuleVersion < consortium.RuleVersion4 {
			epoch += len(changes[0].Add)
		}
		epoch, changes = epoch+1, changes[1:]
	}
	w.schedule(20*time.Millisecond, func() { w.submitChanges(epoch, changes) })
}

type readinessKey struct {
	company *company
	epoch   uint64
}

// submitReadiness stands in for membership.Readiness: all companies relay the statement of each leader that has applied
// an approved proposal.
func (w *world) submitReadiness(signed map[readinessKey]bool) {
	for _, signer := range w.companies {
		leader := signer.findLeader()
		if leader == nil {
			continue
		}
		config := leader.process.progress.Keyring.Config
		if key := (readinessKey{signer, config.Epoch}); !signed[key] {
			statement, isSigned := w.signReadiness(signer)
			signed[key] = isSigned
			for _, relay := range w.companies {
				if isSigned && config.FindMember(relay.name) >= 0 &&
					(relay == signer || config.FindMember(signer.name) < 0) {
					w.submitRequest(relay, statement)
				}
			}
		}
	}
	w.schedule(20*time.Millisecond, func() { w.submitReadiness(signed) })
}

// signReadiness returns the statement of signer for the approved proposal that its leader has applied, if any.
func (w *world) signReadiness(signer *company) (statement ledger.Transaction, isSigned bool) {
	leader := signer.findLeader().process
	config := leader.progress.Keyring.Config
	if progress := leader.progress; progress.Executed.Slot < progress.WovenSlot ||
		progress.Executed != progress.Applied {
		return statement, false // A query would wait for the shared lane.
	}
	var proposals []governance.Proposal
	_ = leader.replica.Query(context.Background(), func(query *replica.Query) (err error) {
		proposals, err = governance.ListProposals(query.GetScan(governance.Name), config.Epoch)
		return err
	})
	if len(proposals) == 0 || proposals[0].ApprovalIndex == 0 {
		return statement, false
	}
	next, err := proposals[0].Change.BuildConfig(config)
	w.requireSuccess(err, "build an approved configuration")
	for _, key := range leader.listUsableKeys(config) {
		if member := next.GetMember(signer.name); member != nil && member.SigningKey.Equal(key.Public()) {
			operation := proposals[0].SignReadiness(signer.name, consortium.NewSigner(w.genesis.ID, key))
			return w.newTransaction(governance.Name, operation), true
		}
	}
	return statement, false
}
