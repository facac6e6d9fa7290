package groupkey_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	viewHolder = "participant1"
	outsider   = "participant2"
	heldNumber = "MSKU9070323"
)

func TestOutsiderGetsTheSameAnswersWithAndWithoutAHold(t *testing.T) {
	listAnswers := func(isHeld bool) (answers []string) {
		f := newViewFixture(t)
		f.commit(viewHolder, custody.Operation{Kind: custody.KindRegister, Container: heldNumber})
		first := custody.Operation{Kind: custody.KindRemark, Container: heldNumber, Event: custody.Event{Remark: "scan"}}
		if isHeld {
			first.Kind = custody.KindHold
		}
		firstIndex, _ := f.commit("company2", first)
		record := func(sender string, operation custody.Operation, readers ...string) {
			operation.Container = heldNumber
			_, entry := f.execute(sender, operation, readers...)
			require.True(t, entry.ViewPart.IsInLog(f.Config.GetMemberID(outsider)))
			answers = append(answers, fmt.Sprintf("%s %v %q", operation.Kind, entry.Outcome, entry.ViewPart))
		}
		record(outsider, custody.Operation{Kind: custody.KindInspect})
		record(outsider, custody.Operation{Kind: custody.KindRelease})
		record(outsider, custody.Operation{Kind: custody.KindRelease, Reference: firstIndex})
		record(outsider, custody.Operation{Kind: custody.KindReceive, IsImmediate: true})
		record(outsider, custody.Operation{Kind: custody.KindReceive})
		record(outsider, custody.Operation{Kind: custody.KindRemark, Event: custody.Event{Remark: "dent"}})
		record(viewHolder, custody.Operation{Kind: custody.KindMovement, Event: custody.Event{Remark: "dent"}}, outsider)

		container, _ := f.getViewContainer(viewHolder, heldNumber)
		require.Equal(t, isHeld, len(container.Holds) == 1)
		_, acceptance := f.execute(viewHolder,
			custody.Operation{Kind: custody.KindAccept, Container: heldNumber, Company: outsider})
		require.Equal(t, isHeld, acceptance.Outcome.Code == custody.CodeOnHold)
		return answers
	}
	require.Equal(t, listAnswers(false), listAnswers(true))
}

func TestOutsiderCannotTellAProposalFromAnotherEntry(t *testing.T) {
	f := newViewFixture(t)
	f.commit("company1", custody.Operation{Kind: custody.KindRegister, Container: "FLEET1", AsMarked: true})
	f.commit("company1", custody.Operation{Kind: custody.KindHandoff, Container: "FLEET1", Company: "company3"})
	index, _ := f.commit("company1", custody.Operation{Kind: custody.KindCorrect, Container: "FLEET1", Reverse: true})
	confirm := func(index uint64) ledger.Outcome {
		_, entry := f.execute(outsider,
			custody.Operation{Kind: custody.KindConfirmCorrection, Container: "FLEET1", Reference: index})
		return entry.Outcome
	}
	require.Equal(t, custody.CodeNoCorrection, confirm(index).Code)
	require.Equal(t, confirm(index-1), confirm(index))
}

func TestInspectionNamesNoIssuerOfAHold(t *testing.T) {
	f := newViewFixture(t)
	f.commit(viewHolder, custody.Operation{Kind: custody.KindRegister, Container: heldNumber})
	f.commit("participant3", custody.Operation{Kind: custody.KindHold, Container: heldNumber})
	before := f.getContainer(heldNumber)
	_, entry := f.commit(outsider, custody.Operation{Kind: custody.KindInspect, Container: heldNumber})
	require.True(t, entry.ViewPart.IsInLog(f.Config.GetMemberID(viewHolder)))
	require.False(t, entry.ViewPart.IsInLog(f.Config.GetMemberID("participant3")))
	require.Equal(t, before, f.getContainer(heldNumber))
}

func TestInspectQuotaCountsEachContainerThatStaysOutsideTheCustody(t *testing.T) {
	f := newViewFixture(t)
	requireCode := func(expected string, operation custody.Operation) {
		t.Helper()
		_, entry := f.execute(outsider, operation)
		require.Equal(t, expected, entry.Outcome.Code, entry.Outcome.Reason)
	}
	inspect := func(number string) custody.Operation {
		return custody.Operation{Kind: custody.KindInspect, Container: number}
	}
	for _, number := range []string{"FLEET1", "FLEET2", "FLEET3"} {
		f.commit("company1", custody.Operation{Kind: custody.KindRegister, Container: number, AsMarked: true})
	}
	requireCode("", inspect("FLEET1"))
	for count := 1; count < f.Config.GetInspectQuota(outsider); count++ {
		probe := inspect(fmt.Sprint("PROBE", count))
		if count%2 == 0 {
			probe.Kind = custody.KindMovement
		}
		requireCode(custody.CodeUnknownContainer, probe)
	}

	// No operation tells a registered container from an unknown one any more.
	for _, number := range []string{"FLEET2", "UNKNOWN"} {
		for _, operation := range []custody.Operation{
			{Kind: custody.KindInspect}, {Kind: custody.KindMovement}, {Kind: custody.KindReceive},
			{Kind: custody.KindCarryOver}, {Kind: custody.KindRemark, Event: custody.Event{Remark: "x"}},
			{Kind: custody.KindRegister, AsMarked: true, IsRejectionExpected: true},
			{Kind: custody.KindRegister, AsMarked: true, Atomic: contract.AtomicPosition{Count: 2}},
		} {
			operation.Container = number
			requireCode(custody.CodeInspectQuota, operation)
		}
	}
	requireCode("", inspect("FLEET1"))
	requireCode("", custody.Operation{Kind: custody.KindRegister, Container: "OWN", AsMarked: true})
	requireCode("", inspect("OWN"))
	f.commit("participant5", inspect("FLEET2"))

	f.commit("company1", custody.Operation{Kind: custody.KindHandoff, Container: "FLEET1", Company: outsider})
	requireCode("", custody.Operation{Kind: custody.KindAccept, Container: "FLEET1"})
	requireCode("", inspect("FLEET2"))
	requireCode(custody.CodeInspectQuota, inspect("FLEET3"))
	f.Time += (24 * time.Hour).Milliseconds()
	requireCode("", inspect("FLEET3"))
}

func TestViewMemberFetchesOnlyWhatAReaderHasDisclosed(t *testing.T) {
	f := newViewFixture(t)
	details := custody.Event{Remark: "dent"}
	index, _ := f.commit(viewHolder, custody.Operation{Kind: custody.KindRegister, Container: heldNumber, Event: details})
	f.commit(outsider, custody.Operation{Kind: custody.KindRegister, Container: "OWN", AsMarked: true})
	mayFetch := func(member string, index, referrerIndex uint64) bool {
		isAllowed, err := groupkey.MayFetchEntry(f.Config, f.GetEntryFunc(contract.Shared), f.Config.GetMemberID(member),
			index, referrerIndex)
		require.NoError(t, err)
		return isAllowed
	}
	disclose := func(sender, recipient, number string) uint64 {
		disclosureIndex, _ := f.commit(sender, custody.Operation{
			Kind: custody.KindDisclose, Container: number, Company: recipient, Reference: index,
			DisclosedKeys: []custody.DisclosedKey{{Index: index}},
		})
		return disclosureIndex
	}
	require.False(t, mayFetch(outsider, index, index))
	early := disclose(outsider, "participant3", heldNumber)
	require.False(t, mayFetch("participant3", index, disclose(outsider, "participant3", "OWN")))
	first := disclose(viewHolder, outsider, heldNumber)
	require.True(t, mayFetch(outsider, index, first))
	require.False(t, mayFetch("participant3", index, first))
	require.False(t, mayFetch("participant3", index, early))
	require.True(t, mayFetch("participant4", index, disclose(outsider, "participant4", heldNumber)))

	// A later entry can refer to the grant of a rejected one.
	rejectedIndex, rejected := f.execute("company1",
		custody.Operation{Kind: custody.KindMovement, Container: heldNumber, Event: details}, outsider)
	require.Equal(t, ledger.ViewPart(nil), rejected.ViewPart)
	require.True(t, mayFetch(outsider, rejectedIndex, 0))
	require.False(t, mayFetch(viewHolder, rejectedIndex, 0))
}
