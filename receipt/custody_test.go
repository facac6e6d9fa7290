package receipt_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/receipt"
)

// testdata/version2 holds a receipt under rule version 2: a registration, a handoff whose details are disclosed, and a
// movement whose details are not. Every later version must verify it.

func TestHistoryOfVersion2IsCompleteAndDisclosesOneEntry(t *testing.T) {
	verified, err := receipt.Verify(readTestFile(t, "version2/genesis"), readTestFile(t, "version2/history"))
	require.NoError(t, err)
	require.GreaterOrEqual(t, verified.Completeness.Time, verified.Entries[2].Time)
	records := verified.ProjectHistory().Records
	require.Equal(t, []string{"0047"}, records[1].Event.Seals)
	require.Equal(t, custody.OutsideParty{IsPresent: true, Access: custody.AccessConfidential}, records[2].OutsideParty)

	verified, err = receipt.Verify(readTestFile(t, "genesis"), readTestFile(t, "history"))
	require.NoError(t, err)
	require.Nil(t, verified.Completeness)
}

func TestHistoryOfVersion2CannotBeCutOrChanged(t *testing.T) {
	genesis, document := readTestFile(t, "version2/genesis"), readTestFile(t, "version2/history")
	for offset := range document {
		document[offset] ^= 1
		_, err := receipt.Verify(genesis, document)
		require.Error(t, err, "offset %d", offset)
		document[offset] ^= 1
	}
	cut := parseTestReceipt(t, "version2/history")
	cut.Entries = cut.Entries[:2]
	_, err := receipt.Verify(genesis, cut.Encode())
	require.ErrorContains(t, err, "history is incomplete")
	cut.Container, cut.HoldersOf = "", cut.Container
	_, err = receipt.Verify(genesis, cut.Encode())
	require.NoError(t, err, "the first two entries are all the holder changes")
	cut.Entries = cut.Entries[:1]
	_, err = receipt.Verify(genesis, cut.Encode())
	require.ErrorContains(t, err, "history is incomplete")
}

// testdata/version3 has the same three moves under rule version 3, then three requests and a proposed reversal. The
// second request replaces the first, and the third has an expiry in 90 days. A later correction sets the shared time
// back by 10 days, which ends the second request. Every later version must verify it.
func TestHistoryOfVersion3AppliesATimeCorrectionToExpiries(t *testing.T) {
	verified, err := receipt.Verify(readTestFile(t, "version3/genesis"), readTestFile(t, "version3/history"))
	require.NoError(t, err)
	require.Equal(t, 3, verified.Config.Version)
	records := verified.ProjectHistory().Records
	var states []custody.State
	for _, record := range records {
		states = append(states, record.State)
	}
	require.Equal(t, []custody.State{"", "", "", "expired", "expired", "open", "open"}, states)
	require.Equal(t, records[4].Index, records[3].ChangedBy)
	require.GreaterOrEqual(t, verified.Completeness.Time, records[6].Time)
	require.Equal(t, []string{"0047"}, records[1].Event.Seals)
	require.Equal(t, custody.OutsideParty{IsPresent: true, Access: custody.AccessConfidential}, records[2].OutsideParty)
}

// testdata/version5 is a prefix owner's receipt with every payload field of rule version 5. A participant hands the
// container on and is removed, so the receiver discloses that. It then sends a movement, discloses and corrects it, and
// sends one that only it reads. Every later version must verify it.
func TestHistoryOfVersion5HasTheDetailsThatWereDisclosedToThePrefixOwner(t *testing.T) {
	verified, err := receipt.Verify(readTestFile(t, "version5/genesis"), readTestFile(t, "version5/history"))
	require.NoError(t, err)
	require.Equal(t, 5, verified.Config.Version)
	records := verified.ProjectHistory().Records
	var descriptions []string
	for _, record := range records {
		descriptions = append(descriptions, fmt.Sprint(record.Output.Action, record.Output.Reference, record.Event.Seals))
	}
	require.Equal(t, []string{
		"registered 0 []", "transferred 0 []", "transferred 0 [S1]", "disclosed 32 []", "moved 0 [0048]",
		"disclosed 53 []", "disclosed 53 []", "corrected 53 [0048]", "moved 0 []",
	}, descriptions)
	require.Equal(t, custody.AccessConfidential, records[8].EventAccess)
	require.EqualValues(t, 5, records[3].Operation.RemovedSenderID)
	require.EqualValues(t, 5, records[4].Operation.GiverID)
	require.Equal(t, records[2].Index, records[4].Operation.HolderIndex)
	require.Equal(t, []custody.EditLimit{{Index: 53, MaxDisclosureCount: 98}}, records[6].Operation.EditLimits)
}
