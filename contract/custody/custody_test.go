package custody

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

func TestRegister(t *testing.T) {
	forEachRuleVersion(t, func(t *testing.T, s scenario) {
		s.requireHolder(carrier, 1)
		s.requireRejection(CodeAlreadyRegistered, port, Operation{Kind: KindRegister})
		s.Config.GetMember(port).Prefixes = []string{"AAA"}
		s.requireRejection(CodeReservedPrefix, carrier, Operation{Kind: KindRegister, Container: "AAAA0000007"})
		s.requireRejection(CodeReservedPrefix, carrier,
			Operation{Kind: KindRegister, Container: "aaa-1", AsMarked: true})
		s.commit(port, Operation{Kind: KindRegister, Container: "AAAA0000007"})
		s.commit(carrier, Operation{Kind: KindRegister, Container: "box 17", AsMarked: true})
		container, _, err := GetContainer(s.GetReader(Name), "BOX17")
		require.NoError(t, err)
		require.True(t, container.AsMarked)
	})
}

func TestHandoffUnderAgreement(t *testing.T) {
	forEachRuleVersion(t, func(t *testing.T, s scenario) {
		s.requireRejection(CodeNotHolder, port, Operation{Kind: KindHandoff, Company: customs})
		s.requireRejection(CodeUnknownCompany, carrier, Operation{Kind: KindHandoff, Company: "nobody"})
		s.requireRejection(CodeSameCompany, carrier, Operation{Kind: KindHandoff, Company: carrier})
		s.requireRejection(CodeVersionMismatch, carrier,
			Operation{Kind: KindHandoff, Company: port, ExpectedVersion: 2})
		s.requireRejection(CodeDeadlinePassed, carrier,
			Operation{Kind: KindHandoff, Company: port, Deadline: s.Time - 1})
		require.Contains(t, s.requireRejection(CodeUnknownContainer, carrier,
			Operation{Kind: KindHandoff, Container: "CSQU3054380", Company: port}), "expected 3")
		_, output := s.commit(carrier,
			Operation{Kind: KindHandoff, Company: port, ExpectedVersion: 1, Deadline: s.Time})
		require.Equal(t, Output{
			Action: ActionTransferred, Version: 2, Holder: port, PreviousIndex: 1, PreviousHolderIndex: 1,
		}, output)
		s.requireRejection(CodeNotHolder, carrier, Operation{Kind: KindHandoff, Company: customs})
	})
}

func TestRevokedAgreementTurnsHandoffIntoOffer(t *testing.T) {
	forEachRuleVersion(t, func(t *testing.T, s scenario) {
		s.commit(carrier, Operation{Kind: KindHandoff, Company: port})
		s.commit(port, Operation{Kind: KindHandoff, Company: carrier})
		s.commit(port, Operation{Kind: KindRevoke, Company: carrier})
		require.False(t, HasAgreement(s.GetReader(Name), s.Config, port, carrier))
		require.True(t, HasAgreement(s.GetReader(Name), s.Config, carrier, port))
		_, output := s.commit(carrier, Operation{Kind: KindHandoff, Company: port})
		require.Equal(t, ActionOffered, output.Action)
		s.commit(carrier, Operation{Kind: KindCancel})

		// The giver's own agreement is not the receiver's consent.
		s.commit(carrier, Operation{Kind: KindAgree, Company: insurer})
		require.False(t, HasAgreement(s.GetReader(Name), s.Config, insurer, carrier))
		s.commit(insurer, Operation{Kind: KindAgree, Company: carrier})
		s.commit(carrier, Operation{Kind: KindHandoff, Company: insurer})
		s.requireHolder(insurer, 6)
	})
}

func TestOfferLifecycle(t *testing.T) {
	forEachRuleVersion(t, func(t *testing.T, s scenario) {
		offer := Operation{Kind: KindHandoff, Company: insurer}
		s.requireRejection(CodeNoOffer, insurer, Operation{Kind: KindAccept})
		s.commit(carrier, offer)
		s.requireHolder(carrier, 2)
		require.Equal(t, []int{1, 0}, []int{s.countOffers(insurer), s.countOffers(port)})
		s.requireRejection(CodeOfferOpen, carrier, Operation{Kind: KindHandoff, Company: port})
		s.requireRejection(CodeNoOffer, port, Operation{Kind: KindAccept})
		s.requireRejection(CodeNoOffer, carrier, Operation{Kind: KindAccept})
		s.requireRejection(CodeNoOffer, port, Operation{Kind: KindDecline})
		s.requireRejection(CodeNotHolder, insurer, Operation{Kind: KindCancel})
		s.commit(insurer, Operation{Kind: KindDecline})
		require.Zero(t, s.countOffers(insurer))

		s.commit(carrier, offer)
		s.commit(carrier, Operation{Kind: KindCancel})
		s.requireRejection(CodeNoOffer, insurer, Operation{Kind: KindAccept})

		s.commit(carrier, offer)
		s.Time += DefaultOfferLifetime.Milliseconds() + 1
		require.Zero(t, s.countOffers(insurer))
		s.requireRejection(CodeExpired, insurer, Operation{Kind: KindAccept})
		s.requireRejection(CodeExpired, carrier,
			Operation{Kind: KindHandoff, Company: insurer, OfferExpiry: s.Time - 1})

		offerIndex, offered := s.commit(carrier, offer)
		s.requireRejection(CodeVersionMismatch, insurer,
			Operation{Kind: KindAccept, ExpectedVersion: offered.Version - 1})
		_, accepted := s.commit(insurer, Operation{Kind: KindAccept, ExpectedVersion: offered.Version})
		require.Equal(t, Output{
			Action: ActionAccepted, Version: 8, Holder: insurer, PreviousIndex: offerIndex, PreviousHolderIndex: 1,
			Counterparty: carrier, Reference: offerIndex,
		}, accepted)
		require.Zero(t, s.countOffers(insurer))
	})
}

func TestHoldsBlockTransfersUntilTheIssuerLiftsAll(t *testing.T) {
	forEachRuleVersion(t, func(t *testing.T, s scenario) {
		s.Config.GetMember(port).Roles = []string{consortium.RoleCustoms}
		s.commit(carrier, Operation{Kind: KindHandoff, Company: insurer})
		s.requireRejection(CodeNotAuthorized, carrier, Operation{Kind: KindHold})
		s.requireRejection(CodeNoHold, customs, Operation{Kind: KindRelease})
		firstIndex, _ := s.commit(customs, Operation{Kind: KindHold, Event: Event{Remark: "scan required"}})
		s.commit(customs, Operation{Kind: KindHold})
		reason := s.requireRejection(CodeOnHold, insurer, Operation{Kind: KindAccept})
		require.Equal(t, s.Config.Version == 1, strings.Contains(reason, "scan required"))
		s.commit(carrier, Operation{Kind: KindCancel})
		s.requireRejection(CodeNotAuthorized, port, Operation{Kind: KindRelease, Reference: firstIndex})
		s.requireRejection(CodeNotAuthorized, carrier, Operation{Kind: KindRelease})
		s.requireRejection(CodeNoHold, customs, Operation{Kind: KindRelease})
		s.commit(customs, Operation{Kind: KindRelease, Reference: firstIndex})
		s.requireRejection(CodeOnHold, carrier, Operation{Kind: KindHandoff, Company: port})
		s.commit(customs, Operation{Kind: KindRelease})
		s.commit(carrier, Operation{Kind: KindHandoff, Company: port})

		for range MaxHoldCount {
			firstIndex, _ = s.commit(customs, Operation{Kind: KindHold})
		}
		s.requireRejection(CodeTooManyHolds, customs, Operation{Kind: KindHold})
		s.removeMember(customs)
		s.requireRejection(CodeNotAuthorized, carrier, Operation{Kind: KindRelease, Reference: firstIndex})
		s.commit(port, Operation{Kind: KindRelease, Reference: firstIndex})
	})
}

func TestRemarkBlocksNothingAndMovementNamesOutsideParty(t *testing.T) {
	forEachRuleVersion(t, func(t *testing.T, s scenario) {
		s.commit(insurer, Operation{Kind: KindRemark, Event: Event{Remark: "covered"}})
		s.requireRejection(CodeNotHolder, port, Operation{Kind: KindMovement})
		s.commit(carrier, Operation{Kind: KindMovement, ExpectedVersion: 1, Event: Event{OutsideParty: "Trucker"}})
		require.Equal(t, "Trucker", s.getOutsideParty())
		s.commit(carrier, Operation{Kind: KindHandoff, Company: port})
		require.Empty(t, s.getOutsideParty())
	})
}

func TestReversalNeedsBothParties(t *testing.T) {
	forEachRuleVersion(t, func(t *testing.T, s scenario) {
		reversal := Operation{Kind: KindCorrect, Reverse: true}
		s.requireRejection(CodeNotCorrectable, carrier, reversal)
		handoffIndex, _ := s.commit(carrier, Operation{Kind: KindHandoff, Company: port})
		s.requireRejection(CodeNotAuthorized, insurer, reversal)
		s.requireRejection(CodeNotAuthorized, carrier, Operation{Kind: KindCorrect, Reverse: true, Company: insurer})
		proposalIndex, _ := s.commit(carrier, reversal)
		s.requireHolder(port, 2)
		page, err := ListCorrections(s.GetScanFunc(Name), port, s.getClock(), "", 0)
		require.NoError(t, err)
		require.Len(t, page.Items, 1)

		confirmation := Operation{Kind: KindConfirmCorrection, Reference: proposalIndex}
		s.requireRejection(CodeNotAuthorized, carrier, confirmation)
		s.requireRejection(CodeNotAuthorized, insurer, confirmation)
		s.commit(customs, Operation{Kind: KindHold})
		s.requireRejection(CodeOnHold, port, confirmation)
		s.commit(customs, Operation{Kind: KindRelease})
		_, output := s.commit(port, confirmation)
		require.Equal(t, ActionReversed, output.Action)
		require.Equal(t, handoffIndex, output.Reference)
		s.requireHolder(carrier, 3)
		s.requireRejection(CodeNoCorrection, port, confirmation)
	})
}

func TestCorrectionEndsWhenDeclinedSupersededOrExpired(t *testing.T) {
	forEachRuleVersion(t, func(t *testing.T, s scenario) {
		firstIndex, _ := s.commit(carrier, Operation{Kind: KindHandoff, Company: port})
		withdrawnIndex, _ := s.commit(port, Operation{Kind: KindCorrect, Reverse: true})
		s.commit(port, Operation{Kind: KindDeclineCorrection, Reference: withdrawnIndex})
		s.requireRejection(CodeNoCorrection, carrier, Operation{Kind: KindConfirmCorrection, Reference: withdrawnIndex})

		supersededIndex, _ := s.commit(port, Operation{Kind: KindCorrect, Reverse: true})
		s.commit(port, Operation{Kind: KindHandoff, Company: customs})
		s.requireRejection(CodeNotCorrectable, carrier,
			Operation{Kind: KindConfirmCorrection, Reference: supersededIndex})
		s.requireRejection(CodeNotCorrectable, carrier,
			Operation{Kind: KindCorrect, Reference: firstIndex, Company: port, Reverse: true})

		details := s.newCorrection(firstIndex, Event{Seals: []string{"007"}})
		details.Company = port
		confirmedIndex, _ := s.commit(carrier, details)
		expiredIndex, _ := s.commit(carrier, details)
		_, output := s.commit(port, Operation{Kind: KindConfirmCorrection, Reference: confirmedIndex})
		require.Equal(t, ActionCorrected, output.Action)
		s.Time += CorrectionLifetime.Milliseconds() + 1
		s.requireRejection(CodeExpired, port, Operation{Kind: KindConfirmCorrection, Reference: expiredIndex})
		s.requireHolder(customs, 3)
	})
}

func TestAnnulmentNeedsAQuorumInOneEpoch(t *testing.T) {
	forEachRuleVersion(t, func(t *testing.T, s scenario) {
		annul := Operation{Kind: KindAnnul}
		s.commit(port, annul)
		s.requireRejection(CodeAlreadyApproved, port, annul)
		s.Config.Epoch++
		s.commit(customs, annul)
		s.commit(insurer, annul)
		s.requireHolder(carrier, 1)
		s.commit(port, annul)
		s.requireHolder("", 2)
		s.requireRejection(CodeUnknownContainer, carrier, Operation{Kind: KindHandoff, Company: port})
		s.requireRejection(CodeNotAuthorized, carrier, Operation{Kind: KindRegister})
		s.commit(port, Operation{Kind: KindRegister})

		s.commit(port, Operation{Kind: KindHandoff, Company: customs})
		if s.Config.Version == 1 {
			s.requireRejection(CodeNotAnnullable, carrier, annul)
			s.removeMember(customs)
		}
		for _, company := range []string{carrier, port, insurer} {
			s.commit(company, annul)
		}
		s.commit(carrier, Operation{Kind: KindRegister})
		s.requireHolder(carrier, 6)
	})
}

func TestHistoryAndHolderAtTime(t *testing.T) {
	forEachRuleVersion(t, func(t *testing.T, s scenario) {
		startTime, holders := s.Time, []string{carrier, port, customs, carrier}
		for index, receiver := range holders[1:] {
			s.Time += 1000
			s.requireRejection(CodeNotHolder, insurer, Operation{Kind: KindHandoff, Company: port})
			s.commit(holders[index], Operation{Kind: KindHandoff, Company: receiver})
		}
		container, readEntry := s.getContainer(), s.GetEntryFunc(contract.Shared)
		entries, nextIndex, err := ReadHistory(readEntry, number, container.LastIndex, 3)
		require.NoError(t, err)
		require.Len(t, entries, 3)
		giver, receiver := entries[0].GetParties()
		require.Equal(t, []string{customs, carrier}, []string{giver, receiver})
		entries, nextIndex, err = ReadHistory(readEntry, number, nextIndex, 3)
		require.NoError(t, err)
		require.Equal(t, ActionRegistered, entries[0].Output.Action)
		require.Zero(t, nextIndex)
		_, _, err = ReadHistory(readEntry, "AAAA0000007", container.LastIndex, 3)
		require.ErrorContains(t, err, "not in the history")

		for index, expected := range holders {
			custody, found, err := s.newHistoryReader().FindRecordedCustody(&container, startTime+int64(index)*1000+999)
			require.NoError(t, err)
			require.True(t, found)
			require.Equal(t, expected, custody.Holder)
		}
		_, found, err := s.newHistoryReader().FindRecordedCustody(&container, startTime-1)
		require.NoError(t, err)
		require.False(t, found)
	})
}

func TestSearchByCommitTimeReadsHolderChangesAndOneTenure(t *testing.T) {
	s := newScenario(t)
	startTime, expectedHolders := s.Time, []string{carrier, "", port, insurer, port}
	annul := Operation{Kind: KindAnnul}
	for _, changeHolder := range []func(){
		func() { s.commit(port, annul); s.commit(customs, annul); s.commit(insurer, annul) },
		func() { s.commit(port, Operation{Kind: KindRegister}) },
		func() {
			s.commit(port, Operation{Kind: KindHandoff, Company: insurer})
			s.commit(insurer, Operation{Kind: KindAccept})
		},
		func() { s.commit(insurer, Operation{Kind: KindHandoff, Company: port}) },
	} {
		s.Time += 1000
		changeHolder()
		for range 50 {
			s.execute(customs, Operation{Kind: KindRemark, Event: Event{Remark: "remark"}})
		}
	}
	container := s.getContainer()
	for index, expected := range expectedHolders {
		readCount := 0
		reader := s.newHistoryReader()
		reader.ReadEntry = func(index uint64) (ledger.Entry, error) {
			readCount++
			return s.GetEntryFunc(contract.Shared)(index)
		}
		custody, found, err := reader.FindRecordedCustody(&container, startTime+int64(index)*1000)
		require.NoError(t, err)
		require.True(t, found)
		require.Equal(t, expected, custody.Holder)
		require.LessOrEqual(t, readCount, len(expectedHolders)-index+RemarkAllowance+3)
	}
}

func TestConsecutiveHolderChangesStoreOneLink(t *testing.T) {
	_, outcome := newScenario(t).execute(carrier, Operation{Kind: KindHandoff, Company: port})
	require.Equal(t, append([]byte{byte(ActionTransferred), 2, 1, byte(len(port))}, port...),
		outcome.Output)
}

func TestListContainersPagesByHolder(t *testing.T) {
	forEachRuleVersion(t, func(t *testing.T, s scenario) {
		var expected, actual []string
		for index := range 10 {
			marking := fmt.Sprintf("BOX%d", index)
			s.commit([]string{port, customs}[index%2],
				Operation{Kind: KindRegister, Container: marking, AsMarked: true})
			if index%2 == 0 {
				expected = append(expected, marking)
			}
		}
		for after, isLast := "", false; !isLast; {
			page := s.listContainers(Filter{Holder: port}, after, 2)
			for _, container := range page.Items {
				actual = append(actual, container.Number)
			}
			after, isLast = page.Next, page.Next == ""
		}
		require.Equal(t, expected, actual)
	})
}
