package simulation

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/governance"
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
		w.addCompany(member.Name, key, 1)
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
	w.schedule(w.drawDuration(0, duration), func() { w.submitChanges(0, changes) })
}

// prepareRotation gives a company that stays a further key, which keyName determines.
func (w *world) prepareRotation(keyName string) governance.Change {
	member, key := consortiumtest.NewMember(keyName)
	name := drawItem(w, slices.DeleteFunc(slices.Clone(w.companies), func(company *company) bool { return company.name == w.leavingName })).name
	for _, company := range w.companies {
		if company.name == name {
			company.keys = append(company.keys, key)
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
		approval := w.newTransaction(governance.Name, governance.Operation{Kind: governance.KindPropose, Epoch: uint64(epoch), Change: changes[0]})
		for _, company := range w.companies {
			w.submitRequest(company, approval)
		}
		epoch, changes = epoch+1, changes[1:]
	}
	w.schedule(20*time.Millisecond, func() { w.submitChanges(epoch, changes) })
}
