package simulation

import (
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/testing/custodymodel"
	"github.com/nerova-freight/ledger/ledger"
)

// custodyModel checks each committed custody transaction against the specification.
type custodyModel struct {
	*custodymodel.Model
	transferCount int
}

func newCustodyModel() custodyModel { return custodyModel{Model: custodymodel.New()} }

func (m *custodyModel) applyEntry(genesis *consortium.Config, entry ledger.Entry) error {
	if !entry.Outcome.IsCommitted() {
		return nil
	}
	decoded, err := custody.DecodeEntry(0, &entry)
	if err != nil {
		return err
	}
	operation, output := &decoded.Operation, &decoded.Output
	// The genesis decides until the receiver has sent an agree or a revoke.
	agreement := custodymodel.Agreement{Grantor: operation.Company, Grantee: entry.Origin}
	if _, isKnown := m.Agreements[agreement]; !isKnown && operation.Kind == custody.KindHandoff {
		founder := genesis.GetMember(operation.Company)
		m.Agreements[agreement] = founder != nil && slices.Contains(founder.AcceptsFrom, entry.Origin)
		defer delete(m.Agreements, agreement)
	}
	before := m.Containers[operation.Container]
	mayCommit := m.Apply(custodymodel.Operation{
		Name: operation.Kind.String(), Sender: entry.Origin, Container: operation.Container,
		Company: operation.Company, EventType: operation.Event.Type, ReceiverReports: operation.ReceiverReports,
	})
	if after := m.Containers[operation.Container]; !mayCommit || output.Holder != after.Holder ||
		output.Version != after.Version {
		return fmt.Errorf("%s of %q by %s gives %+v in the state %+v",
			operation.Kind, operation.Container, entry.Origin, *output, before)
	}
	if output.Action.IsTransfer() {
		m.transferCount++
	}
	return nil
}
