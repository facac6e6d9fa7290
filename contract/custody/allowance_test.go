package custody

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
)

func TestThirdPartyCannotLengthenAHistoryAtWill(t *testing.T) {
	s, remark := newScenario(t), Operation{Kind: KindRemark, Event: Event{Remark: "x"}}
	const remarkCount = 200
	for _, holders := range [][2]string{{carrier, port}, {port, carrier}} {
		for range remarkCount / 2 {
			s.commit(insurer, remark)
			s.execute(insurer, Operation{Kind: KindReceive})
		}
		s.commit(holders[0], newHandoff(holders[1], Event{}))
	}
	s.requireRejection(CodeTooManyEntries, insurer, Operation{Kind: KindReceive})
	s.requireRejection(CodeTooManyEntries, insurer, s.newCorrection(2, Event{Remark: "y"}))
	for _, company := range []string{carrier, port, customs} {
		_, output := s.commit(company, remark)
		require.False(t, output.IsExcessRemark)
	}
	require.Len(t, s.readProjection().Records, 6+RemarkAllowance+ProposalAllowance)
	excess, _, err := ReadHistory(s.GetEntryFunc(contract.Shared), number, s.getContainer().ExcessRemarkIndex, 1000)
	require.NoError(t, err)
	require.Len(t, excess, remarkCount-RemarkAllowance)
}

func TestOrdinaryTripsNeverExhaustAnAllowance(t *testing.T) {
	s := newScenario(t)
	for range 2 * ProposalAllowance {
		s.commit(customs, Operation{Kind: KindHold})
		s.commit(customs, Operation{Kind: KindRelease})
		s.commit(insurer, Operation{Kind: KindReceive})
		s.commit(carrier, Operation{Kind: KindAccept, Company: insurer})
		s.commit(insurer, newHandoff(port, Event{}))
		s.commit(port, newHandoff(carrier, Event{}))
		_, output := s.commit(port, Operation{Kind: KindRemark, Event: Event{Remark: "dent"}})
		require.False(t, output.IsExcessRemark)
	}
}
