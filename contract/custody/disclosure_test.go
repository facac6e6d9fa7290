package custody

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// executeSealed sends an operation of kind with an encrypted remark.
func (s scenario) executeSealed(origin string, kind Kind, isInvolved bool) (uint64, contract.Outcome) {
	operation := Operation{Kind: kind, Container: number, Event: Event{Remark: "dent"}, DisclosesToInvolved: isInvolved}
	payload, err := operation.AppendSealed(nil, Sender{}, &GroupKey{}, KeyReference{KeyIndex: 1})
	require.NoError(s.t, err)
	return s.Execute(origin, Name, payload)
}

func (s scenario) listPendingDisclosures(sender string) []PendingDisclosure {
	pending, _, err := ListPendingDisclosures(s.GetScanFunc(Name), sender, "", 0)
	require.NoError(s.t, err)
	return pending
}

// requireRecipients commits an operation as executeSealed does, and compares the recipients of its pending disclosures.
func (s scenario) requireRecipients(origin string, kind Kind, isInvolved bool, expected ...string) {
	s.t.Helper()
	index, outcome := s.executeSealed(origin, kind, isInvolved)
	require.Empty(s.t, outcome.Code, outcome.Reason)
	var recipients []string
	for _, pending := range s.listPendingDisclosures(origin) {
		if pending.Index == index {
			recipients = append(recipients, pending.Recipient)
		}
	}
	require.Equal(s.t, expected, recipients)
}

func (s scenario) listReceivedKeys(recipient string, index uint64) []ReceivedKey {
	keys, err := (&ReceivedKeyReader{State: s.GetReader(Name), Recipient: recipient}).ListKeys(number, index)
	require.NoError(s.t, err)
	return keys
}

// listAutomaticKeys is listReceivedKeys for the entry at index, whose disclosure to the holder is the last committed
// one.
func (s scenario) listAutomaticKeys(recipient string, index uint64) []ReceivedKey {
	if s.Config.Version < consortium.RuleVersion6 {
		return s.listReceivedKeys(recipient, index)
	}
	require.Empty(s.t, s.listReceivedKeys(recipient, index))
	entry, err := s.newHistoryReader().GetEntry(number, index)
	require.NoError(s.t, err)
	reader := ReceivedKeyReader{State: s.GetReader(Name), Recipient: recipient}
	require.True(s.t, reader.MayHaveAutomaticKey(&entry, RoleParty))
	container := s.getContainer()
	disclosure, err := s.newHistoryReader().GetEntry(number, max(container.LastIndex, container.ExcessRemarkIndex))
	require.NoError(s.t, err)
	require.True(s.t, disclosure.IsAutomaticDisclosure())
	key, _ := disclosure.FindReceivedKey(index)
	return []ReceivedKey{key}
}

// newDisclosure returns a disclosure whose wrapped key starts with firstByte.
func newDisclosure(index uint64, recipient string, role ReaderRole, firstByte byte) Operation {
	keys := []DisclosedKey{{Index: index, Wrapped: [WrappedKeyBytes]byte{firstByte}}}
	return Operation{Kind: KindDisclose, Reference: index, Company: recipient, ReaderRole: role, DisclosedKeys: keys}
}

func TestPendingDisclosuresFollowTheCommittedOutcome(t *testing.T) {
	s := newScenarioFromVersion4(t)
	s.requireRecipients(carrier, KindRemark, true)
	s.requireRecipients(customs, KindHold, true, carrier)
	s.requireRecipients(customs, KindRelease, false, carrier)
	s.commit(carrier, newHandoff(port, Event{}))
	s.requireRecipients(carrier, KindRemark, true, port)
	s.requireRecipients(port, KindRemark, true, carrier)
	s.requireRecipients(port, KindRemark, false)

	s.Config.GetMember(carrier).Prefixes = []string{number[:4]}
	s.requireRecipients(port, KindRemark, true, carrier)
	s.requireRecipients(insurer, KindRemark, true, port, carrier)
	s.requireRecipients(insurer, KindRemark, false, port)
	s.commit(port, newHandoff(customs, Event{}))
	s.agreeOn(port, customs, s.prepare(Operation{Kind: KindCorrect, Reverse: true}))
	s.requireRecipients(port, KindRemark, true, "", carrier)

	s.requireRecipients(port, KindAnnul, false)
	s.requireRecipients(insurer, KindAnnul, false, port)
	s.requireRecipients(customs, KindAnnul, false, port)
	require.Empty(t, s.getContainer().Holder)
	s.commit(customs, newDisclosure(s.getContainer().HolderIndex, port, RoleParty, 1))
}

func TestRejectedOrPublicOperationHasNoPendingDisclosure(t *testing.T) {
	s := newScenarioFromVersion4(t)
	_, outcome := s.executeSealed(customs, KindRelease, true)
	require.Equal(t, CodeNoHold, outcome.Code)
	s.commit(customs, Operation{Kind: KindHold, Event: Event{Remark: "scan"}})
	require.Empty(t, s.listPendingDisclosures(customs))
}

func TestPendingDisclosureCompletesOnce(t *testing.T) {
	s := newScenarioFromVersion4(t)
	holdIndex, _ := s.executeSealed(customs, KindHold, true)
	s.requireRejection(CodeAlreadyDisclosed, port, newDisclosure(holdIndex, carrier, RoleParty, 1))
	s.requireRejection(CodeNotDisclosable, customs, newDisclosure(holdIndex, port, RoleParty, 1))
	require.Len(t, s.listPendingDisclosures(customs), 1)

	index, output := s.commit(customs, newDisclosure(holdIndex, carrier, RoleParty, 1))
	expected := Output{
		Action: ActionDisclosed, Version: 1, Holder: carrier, PreviousIndex: holdIndex, Reference: holdIndex,
	}
	require.Equal(t, expected, output)
	require.Empty(t, s.listPendingDisclosures(customs))
	s.requireRejection(CodeAlreadyDisclosed, customs, newDisclosure(holdIndex, carrier, RoleParty, 2))
	require.Equal(t, []ReceivedKey{{index, customs, [WrappedKeyBytes]byte{1}}}, s.listAutomaticKeys(carrier, holdIndex))
	s.requireState(holdIndex, StateOpen, 0)
}

func TestNoDisclosureReplacesAnEarlierKey(t *testing.T) {
	s := newScenarioFromVersion4(t)
	index, _ := s.executeSealed(carrier, KindRemark, true)
	wrongIndex, _ := s.commit(port, newDisclosure(index, insurer, 0, 1))
	rightIndex, _ := s.commit(carrier, newDisclosure(index, insurer, 0, 2))
	s.requireRejection(CodeAlreadyDisclosed, port, newDisclosure(index, insurer, 0, 3))
	s.requireRejection(CodeAlreadyDisclosed, carrier, newDisclosure(index, insurer, 0, 3))

	s.commit(customs, Operation{Kind: KindRegister, Container: "OTHER1", AsMarked: true})
	misfiled := newDisclosure(index, insurer, 0, 4)
	misfiled.Container = "OTHER1"
	s.commit(customs, misfiled)
	expected := []ReceivedKey{
		{wrongIndex, port, [WrappedKeyBytes]byte{1}}, {rightIndex, carrier, [WrappedKeyBytes]byte{2}},
	}
	require.Equal(t, expected, s.listReceivedKeys(insurer, index))
	require.Empty(t, s.listReceivedKeys(port, index))
}

func TestInvalidDisclosuresAreRejected(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion3)
	index, _ := s.executeSealed(customs, KindRemark, false)
	require.Empty(t, s.listPendingDisclosures(customs))
	s.requireRejection(contract.CodeMalformed, customs, newDisclosure(index, port, 0, 1))
	unprepared := Operation{Kind: KindDisclose, Reference: index, Company: port}
	reason := s.requireRejection(contract.CodeMalformed, customs, unprepared)
	require.Equal(t, "custody operation has unknown kind 19", reason)

	s.Config.Version = consortium.RuleVersion4
	s.requireRejection(CodeNotDisclosable, customs, unprepared)
	s.requireRejection(CodeNotDisclosable, customs, newDisclosure(index+100, port, 0, 1))
	s.requireRejection(CodeSameCompany, customs, newDisclosure(index, customs, 0, 1))
	s.requireRejection(CodeUnknownCompany, customs, newDisclosure(index, "nobody", 0, 1))
	s.commit(customs, newDisclosure(index, port, 0, 1))
}

func TestDisclosuresOfAThirdCompanyAreBounded(t *testing.T) {
	s := newScenarioFromVersion4(t)
	var indexes []uint64
	for range DisclosureAllowance + 1 {
		index, _ := s.executeSealed(carrier, KindRemark, true)
		indexes = append(indexes, index)
	}
	for _, index := range indexes[1:] {
		s.commit(customs, newDisclosure(index, port, 0, 1))
	}
	s.requireRejection(CodeTooManyEntries, customs, newDisclosure(indexes[0], port, 0, 1))
	require.Empty(t, s.listReceivedKeys(port, indexes[0]))

	// Pending disclosures still commit, and those of excess remarks stay out of the history.
	recordCount := len(s.readProjection().Records)
	for range 2 * RemarkAllowance {
		index, _ := s.executeSealed(customs, KindRemark, true)
		s.commit(customs, newDisclosure(index, carrier, RoleParty, 1))
		require.Len(t, s.listAutomaticKeys(carrier, index), 1)
	}
	require.Len(t, s.readProjection().Records, recordCount+2*RemarkAllowance)
	s.commit(customs, Operation{Kind: KindHold})
}

func TestEachMemberSendsAPendingDisclosureOfARemovedCompanyOnce(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion5)
	index, _ := s.executeSealed(customs, KindHold, true)
	disclosure := newDisclosure(index, carrier, RoleParty, 1)
	disclosure.RemovedSenderID = s.Config.GetMemberID(customs)
	s.requireRejection(CodeNotDisclosable, port, disclosure)

	s.removeMember(customs)
	s.commit(insurer, disclosure)
	s.requireRejection(CodeAlreadyDisclosed, insurer, disclosure)
	s.commit(port, disclosure)
	require.Len(t, s.listReceivedKeys(carrier, index), 2)
	disclosure.Company = insurer
	s.requireRejection(CodeNotDisclosable, port, disclosure)
}
