package preparation

import (
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/ledger"
)

func (p *Preparer) hasRuleVersion2() bool {
	return p.Service.GetProgress().Keyring.Config.HasRuleVersion(consortium.RuleVersion2)
}

// dependsOnRuleVersion reports whether a node at rule version 1 must confirm that the consortium still runs that
// version. One that has missed the upgrade would otherwise publish details that its client expects to be encrypted.
// The upgrade needs every company's encryption key, so it cannot have happened while the company has none.
func (p *Preparer) dependsOnRuleVersion(transactions []ledger.Transaction, items []item) bool {
	isAffected := func(next item) bool {
		return needsSealing(&next.operation) || custody.NeedsRuleVersion2(transactions[next.offset].Payload)
	}
	return slices.ContainsFunc(items, isAffected) && p.Opener.HasKeys()
}
