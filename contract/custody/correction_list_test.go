package custody

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/test/slowtest"
)

var remarkCorrection = Operation{Kind: KindCorrect, Event: Event{Remark: "dent"}}

func TestUnrelatedAndExpiredCorrectionsCauseNoEmptyPage(t *testing.T) {
	slowtest.SkipIfShort(t)
	s := newScenario(t)
	holder, receiver := carrier, port
	for range MaxScannedRowCount/ProposalAllowance + 1 {
		s.commit(holder, newHandoff(receiver, Event{}))
		holder, receiver = receiver, holder
		for range ProposalAllowance {
			s.commit(holder, remarkCorrection)
		}
	}
	s.Time += CorrectionLifetime.Milliseconds()
	s.commit(holder, newHandoff(customs, Event{}))
	index, _ := s.commit(customs, remarkCorrection)
	for _, company := range []string{customs, holder} {
		page, err := ListCorrections(s.GetScanFunc(Name), company, s.getClock(), "", 0)
		require.NoError(t, err)
		require.Len(t, page.Items, 1)
		require.Equal(t, index, page.Items[0].Index)
		s.Time++ // The earlier proposals expire.
	}
}

func TestCorrectionPagesCoverBothRuleVersions(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion1)
	s.commit(carrier, newHandoff(port, Event{}))
	var expected []uint64
	for _, version := range []int{1, 1, 2, 2} {
		s.Config.Version = version
		expected = append(expected, s.requireAction(ActionCorrectionProposed, port, remarkCorrection))
		s.agreeOn(port, carrier, remarkCorrection)
	}
	for _, company := range []string{carrier, port} {
		after := ""
		for _, index := range expected {
			page, err := ListCorrections(s.GetScanFunc(Name), company, s.getClock(), after, 1)
			require.NoError(t, err)
			require.Equal(t, index, page.Items[0].Index)
			after = page.Next
		}
		require.Empty(t, after)
	}
}

func TestHolderHasAnAllowanceOfUnconfirmedCorrections(t *testing.T) {
	s := newScenario(t)
	s.commit(carrier, newHandoff(port, Event{}))
	var index uint64
	for range ProposalAllowance {
		index, _ = s.commit(port, remarkCorrection)
	}
	s.requireRejection(CodeTooManyEntries, port, remarkCorrection)
	s.commit(carrier, Operation{Kind: KindConfirmCorrection, Reference: index})
	s.commit(port, remarkCorrection)
}
