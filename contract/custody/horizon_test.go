package custody

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// countRows returns the number of rows by the first byte of their keys. The report log has a limit of its own.
func (s scenario) countRows() map[string]int {
	counts := map[string]int{}
	require.NoError(s.t, s.GetScanFunc(Name)(nil, nil, func(key, _ []byte) bool {
		counts[string(key[:1])]++
		return true
	}))
	delete(counts, reportLogPrefix)
	return counts
}

// commitEachEdit leaves a row of each kind that describes an entry, and returns the container to carrier.
func (s scenario) commitEachEdit() (lateIndex uint64) {
	s.Time += time.Hour.Milliseconds()
	transferIndex, _ := s.commit(carrier, newHandoff(port, Event{}))
	lateIndex, _ = s.commit(carrier, Operation{
		Kind: KindMovement, Reference: transferIndex, Proof: s.proveEntry(transferIndex),
		Event: Event{Type: "GTOT", Time: s.getTimeBefore(time.Minute)},
	})
	s.commit(carrier, s.newCorrection(lateIndex, Event{Type: "INSP"}))
	retractedIndex, _ := s.commit(port, newMovement(Event{}))
	s.commit(port, s.newRetraction(retractedIndex))
	remarkIndex, _ := s.executeSealed(port, KindRemark, true)
	s.commit(port, newDisclosure(remarkIndex, carrier, RoleParty, 1))
	s.commit(port, newDisclosure(remarkIndex, insurer, 0, 2))
	s.commit(port, newHandoff(carrier, Event{}))
	return lateIndex
}

func TestRowsOfAFixedFleetLevelOff(t *testing.T) {
	s := newVersion6Scenario(t)
	var counts []map[string]int
	for range 4 {
		for range 5 {
			s.commitEachEdit()
			s.Time += consortium.DefaultEditHorizon.Milliseconds() / 4
		}
		counts = append(counts, s.countRows())
	}
	require.Equal(t, counts[1], counts[3])
	require.Equal(t, 4, counts[3][lateMovementPrefix])
}

func TestEntriesStayEditableUntilTheHorizon(t *testing.T) {
	s := newVersion6Scenario(t)
	lateIndex := s.commitEachEdit()
	transferIndex, retractedIndex, remarkIndex := lateIndex-1, lateIndex+2, lateIndex+4
	s.Time += (500 * day).Milliseconds()
	s.commitEachEdit()
	s.commit(carrier, s.newCorrection(lateIndex, Event{Location: "NLRTM"}))
	require.Contains(t, s.requireRejection(CodeNotCorrectable, port, s.newRetraction(retractedIndex)), "was retracted")

	s.Time += (50 * day).Milliseconds()
	s.commitEachEdit()
	for sender, edit := range map[string]Operation{
		port: s.newRetraction(retractedIndex),
		carrier: {
			Kind: KindMovement, Reference: transferIndex, Proof: s.proveEntry(transferIndex),
			Event: Event{Type: "GTOT", Time: s.getTimeBefore(551 * day)},
		},
	} {
		require.Contains(t, s.requireRejection(CodeNotCorrectable, sender, edit), "edit horizon")
	}

	// The history still has the expired key, and a disclosure is possible at any age.
	reader := ReceivedKeyReader{State: s.GetReader(Name), Recipient: insurer}
	keys, err := reader.ListKeys(number, remarkIndex)
	require.NoError(t, err)
	require.Empty(t, keys)
	require.True(t, reader.MayHaveExpiredKey(&HistoryEntry{Index: remarkIndex, Operation: Operation{Container: number}}))
	var search DisclosureSearch
	headIndex := s.getContainer().LastIndex
	disclosures, err := search.ListDisclosures(s.GetEntryFunc(contract.Shared), number, headIndex, remarkIndex)
	require.NoError(t, err)
	require.Equal(t, []Disclosure{{remarkIndex + 2, port, insurer}, {remarkIndex + 1, port, carrier}}, disclosures)
	s.commit(port, newDisclosure(remarkIndex, customs, 0, 3))
	require.Len(t, s.listReceivedKeys(customs, remarkIndex), 1)
}

func TestLatestTransferOfAnIdleContainerHasNoHorizon(t *testing.T) {
	s := newVersion6Scenario(t)
	s.commit(port, Operation{Kind: KindRegister, Container: "IDLE1", AsMarked: true})
	s.commit(port, Operation{Kind: KindHandoff, Container: "IDLE1", Company: carrier})
	for range 2 {
		s.commitEachEdit()
		s.Time += 2 * consortium.DefaultEditHorizon.Milliseconds()
	}
	s.commit(port, Operation{Kind: KindCorrect, Container: "IDLE1", Event: Event{Location: "NLRTM"}})
}

func TestRecipientPrunesOnlyItsAutomaticKeysOfRuleVersion5(t *testing.T) {
	s := newVersion6Scenario(t)
	s.Config.Version = consortium.RuleVersion5
	var expected []KeyLocation
	for count := range RemarkAllowance + 1 { // The last is an excess remark, whose disclosure is in no list.
		index, _ := s.executeSealed(customs, KindRemark, true)
		s.commit(customs, newDisclosure(index, carrier, RoleParty, 1))
		if count == 0 {
			s.commit(port, newDisclosure(index, carrier, 0, 2))
		} else if count < RemarkAllowance {
			expected = append(expected, KeyLocation{number, index, index + 1, RoleParty})
		}
	}
	pruning := Operation{Kind: KindPrune, PrunedKeys: expected}
	s.requireRejection(contract.CodeMalformed, carrier, pruning)
	s.Config.Version = consortium.RuleVersion6

	var locations []KeyLocation
	for cursor, isFirst := "", true; isFirst || cursor != ""; isFirst = false {
		page, next, err := ListPrunableKeys(s.GetScanFunc(Name), s.GetEntryFunc(contract.Shared), carrier, cursor, 5)
		require.NoError(t, err)
		locations, cursor = append(locations, page...), next
	}
	require.Equal(t, expected, locations)
	s.requireRejection(CodeNotDisclosable, port, pruning)
	index, _ := s.commit(carrier, pruning)
	s.requireRejection(CodeNotDisclosable, carrier, pruning)
	require.Equal(t, 2, s.countRows()[receivedKeysPrefix])
	entry, err := s.GetEntryFunc(contract.Shared)(index)
	require.NoError(t, err)
	require.Equal(t, expected, ListKeyLocations(index, &entry, carrier))
	require.Empty(t, ListKeyLocations(index, &entry, port))

	for _, role := range []ReaderRole{0, RolePrefixOwner + 1} {
		payload, err := Operation{Kind: KindPrune, PrunedKeys: []KeyLocation{{number, 1, 2, role}}}.Encode()
		require.NoError(t, err)
		_, outcome := s.Execute(carrier, Name, payload)
		require.Contains(t, outcome.Reason, fmt.Sprint("role ", role))
	}
}
