package simulation

import (
	"errors"
	"fmt"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/ledger"
)

// custodyModel replays the committed custody transactions, and checks that
// each change of holder has the consent of both parties.
type custodyModel struct {
	holders map[string]string
	// offers maps a container to the receiver of its open offer.
	offers map[string]string
	// revoked holds each (receiver, giver) whose agreement from genesis has ended.
	revoked       map[[2]string]bool
	transferCount int
}

func newCustodyModel() custodyModel {
	return custodyModel{holders: map[string]string{}, offers: map[string]string{}, revoked: map[[2]string]bool{}}
}

func (m *custodyModel) applyEntry(entry ledger.Entry) error {
	if !entry.Outcome.IsCommitted() {
		return nil
	}
	operation, operationErr := custody.DecodeOperation(entry.Transaction.Payload)
	output, outputErr := custody.DecodeOutput(entry.Outcome.Output)
	if err := errors.Join(operationErr, outputErr); err != nil {
		return err
	}
	container, origin := operation.Container, entry.Origin
	holder, hasConsent := m.holders[container], true
	switch output.Action {
	case custody.ActionRegistered:
		hasConsent, m.holders[container] = holder == "", origin
	case custody.ActionTransferred:
		hasConsent, m.holders[container] = holder == origin && !m.revoked[[2]string{operation.Company, origin}], operation.Company
	case custody.ActionOffered:
		hasConsent, m.offers[container] = holder == origin, operation.Company
	case custody.ActionAccepted:
		hasConsent, m.holders[container] = m.offers[container] == origin, origin
	case custody.ActionAgreed, custody.ActionRevoked:
		m.revoked[[2]string{origin, operation.Company}] = output.Action == custody.ActionRevoked
	default:
	}
	if output.Action.IsTransfer() {
		delete(m.offers, container)
		m.transferCount++
	}
	if !hasConsent || output.Holder != m.holders[container] {
		return fmt.Errorf("%s by %s moves container %q from %q to %q without consent", output.Action, origin, container, holder, output.Holder)
	}
	return nil
}
