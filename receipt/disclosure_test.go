package receipt_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/receipt"
)

// verifyDisclosureOf verifies the receipt of a private chain that holds only entry. The members
// certify its anchor, as they do any anchor: they cannot see what it commits to.
func verifyDisclosureOf(t *testing.T, entry ledger.Entry) error {
	members := consortiumtest.New("pbft", 4, 1)
	disclosure := &receipt.Disclosure{
		Company: "company0", BatchNumber: 1, Size: 1, LeafSalt: make([]byte, ledger.LeafSaltBytes),
		Entry: receipt.ProvedEntry{Data: ledger.AppendEntry(nil, &entry)},
	}
	disclosure.Root = tlog.RecordHash(slices.Concat(disclosure.LeafSalt, disclosure.Entry.Data))
	header := ledger.AppendEntry(nil,
		&ledger.Entry{Kind: ledger.KindSlotHeader, Slot: 1, Batches: []ledger.BatchHeader{{
			Origin: disclosure.Company, Number: 1, Anchor: ledger.ComputeAnchor(disclosure.AnchorSalt, disclosure.Size,
				disclosure.Root),
		}}})
	genesisHash := tlog.RecordHash(ledger.AppendEntry(nil,
		&ledger.Entry{Kind: ledger.KindConfiguration, Config: members.Config.Encode()}))
	certificate := ledger.Certificate{Checkpoint: ledger.Checkpoint{Slot: 1, Size: 2,
		Root: tlog.NodeHash(genesisHash, tlog.RecordHash(header))}}
	for index, signer := range members.Signers {
		certificate.Shares = append(certificate.Shares,
			ledger.Share{MemberIndex: index, Signature: signer.SignText(certificate.FormatText(members.ID))})
	}
	note, err := certificate.FormatNote(members.ID, members.Config)
	require.NoError(t, err)
	built := receipt.Receipt{
		Format: receipt.Format, Checkpoint: string(note), Private: disclosure,
		Entries: []receipt.ProvedEntry{{Index: 1, Data: header, Proof: []tlog.Hash{genesisHash}}},
	}
	_, err = receipt.Verify(members.Config.Encode(), built.Encode())
	return err
}

func TestDisclosureCannotImitateASharedEntry(t *testing.T) {
	newEntry := func(kind ledger.EntryKind, contractName string) ledger.Entry {
		return ledger.Entry{Kind: kind, Transaction: ledger.Transaction{Contract: contractName}}
	}
	require.NoError(t, verifyDisclosureOf(t, newEntry(ledger.KindPrivate, "records")))
	require.NoError(t, verifyDisclosureOf(t, newEntry(ledger.KindPrivate, "commitment")))
	require.ErrorContains(t, verifyDisclosureOf(t, newEntry(ledger.KindShared, "records")),
		"only the shared chain holds")
	require.ErrorContains(t, verifyDisclosureOf(t, newEntry(ledger.KindAnchor, "")), "expected a transaction")
	for _, contractName := range []string{"custody", "governance", "evidence"} {
		require.ErrorContains(t, verifyDisclosureOf(t, newEntry(ledger.KindPrivate, contractName)),
			"only the shared chain holds", contractName)
	}
}
