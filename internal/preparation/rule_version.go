package preparation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

// The rule versions before 5 lack the conditions that keep details from the wrong readers, so a node prepares nothing
// under them. It refuses new requests. Deferred requests and pending disclosures wait for the upgrade.

// ErrOldRules refuses such a request. Unlike service.ErrInvalid it is never final, so the id stays usable.
var ErrOldRules = errors.New("the rules must be upgraded")

func (p *Preparer) mayWriteCustody() bool {
	return p.Service.GetProgress().Keyring.Config.HasRuleVersion(consortium.RuleVersion5)
}

func hasCustodyTransaction(transactions []ledger.Transaction) bool {
	return slices.ContainsFunc(transactions, func(next ledger.Transaction) bool { return next.Contract == custody.Name })
}

// findRequiredVersion returns the first rule version under which a node sends all of items.
func findRequiredVersion(items []item) int {
	version := consortium.RuleVersion5
	for index := range items {
		if operation := &items[index].operation; operation.GetName() != "" { // Every version rejects an unknown subtype.
			version = max(version, operation.GetFirstRuleVersion())
		}
	}
	return version
}

// checkRuleVersion returns an error that wraps kind unless the consortium runs at least requiredVersion.
func (p *Preparer) checkRuleVersion(kind error, requiredVersion int) error {
	config, subject := p.Service.GetProgress().Keyring.Config, "custody writes"
	if config.HasRuleVersion(requiredVersion) {
		return nil
	}
	if requiredVersion > consortium.RuleVersion5 {
		subject = "operators, and holds at one site or role,"
	}
	return fmt.Errorf(`%w: %s need rule version %d, but the consortium runs rule version %d; `+
		`its voters must run "nerova governance upgrade-rules"`, kind, subject, requiredVersion, config.Version)
}

// submitIfUpgraded submits r if a confirmation shows an upgrade that the node had missed. The confirmation follows any
// earlier attempt in the outbox. Without one, the client may try another node.
func (p *Preparer) submitIfUpgraded(r *backgroundRequest) {
	ctx, cancel := context.WithTimeout(p.Lifetime, r.getReadTimeout())
	defer cancel()
	kind := ErrOldRules
	if p.ConfirmState(ctx, r.arrivalTime) != nil {
		kind = service.ErrUnavailable
	}
	if err := p.checkRuleVersion(kind, findRequiredVersion(r.items)); err != nil {
		p.Service.AnswerRefused(r.request, err, r.getRemainingTime(), r.answer)
		return
	}
	p.submitAgain(r)
}

// waitForUpgrade returns once mayWriteCustody, or Lifetime ends.
func (p *Preparer) waitForUpgrade() {
	for {
		keyring := p.Service.GetProgress().Keyring
		if p.mayWriteCustody() || !p.Service.WaitForKeyringChange(p.Lifetime, keyring, 0) {
			return
		}
	}
}

// resumeAfterUpgrade is resumeTurns, with a new confirmation for each turn.
func (p *Preparer) resumeAfterUpgrade(parked []*turn) {
	now := time.Now()
	for _, next := range parked {
		if p.queue.claim(next) {
			next.minConfirmationTime, next.needsPresentKeys = now, true
			p.routeTurns([]*turn{next})
		}
	}
}
