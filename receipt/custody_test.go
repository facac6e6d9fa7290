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
