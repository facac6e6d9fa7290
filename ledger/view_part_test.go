package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

func FuzzDecodeViewEntry(f *testing.F) {
	rows := []ledger.Row{{Key: []byte("a"), Value: []byte{}, Exists: true}, {Key: []byte("b")}}
	encodedRows := ledger.AppendRow(ledger.AppendRow(nil, rows[0]), rows[1])
	part := append(ledger.AppendViewPart(nil, []consortium.MemberID{5, 300}, []uint64{7}), encodedRows...)
	require.Equal(f, rows, slices.Collect(part.GetRows().Iterate()))
	transaction := ledger.Entry{
		Kind: ledger.KindShared, Origin: "company1", Time: 1, ViewPart: part,
		Transaction: ledger.Transaction{Contract: "custody", Payload: []byte{8}}, Outcome: ledger.Outcome{Output: []byte{9}},
	}
	withAllFields := transaction
	withAllFields.WriteDigest, withAllFields.RequestListPart = bytes.Repeat([]byte{1}, 16), "0123456789abcdef"
	for _, entry := range []ledger.Entry{
		transaction, withAllFields,
		{Kind: ledger.KindTableChange, Time: 1, Config: []byte("\n[]")},
		{Kind: ledger.KindTrailer, Time: 1, Trailer: &ledger.Trailer{
			PublicSize: 2, PublicRoot: ledger.Hash{3}, ImageIndex: 4, LogCount: 5, MembersRoot: ledger.Hash{6},
		}},
		{Kind: ledger.KindPublicImage, Time: 1, PublicImage: &ledger.PublicImage{
			IsLast: true, PublicEdge: []byte{0}, Config: []byte("{}"), Rows: encodedRows,
		}},
		{
			Kind: ledger.KindBatchRecord, Epoch: 1, Slot: 2, Time: 3, SharedStart: 4,
			Batches: []ledger.BatchHeader{makeBatch().BatchHeader},
		},
	} {
		data := ledger.AppendEntry(nil, &entry)
		decoded, err := ledger.DecodeEntry(data)
		require.NoError(f, err)
		require.Equal(f, entry, decoded)
		require.Equal(f, entry.Kind, ledger.GetEntryKind(data))
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if entry, err := ledger.DecodeEntry(data); err == nil {
			require.Equal(t, data, ledger.AppendEntry(nil, &entry))
		}
	})
}
