package receipt_test

import (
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
