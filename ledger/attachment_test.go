package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

func newBatch(origin string, transactionCount, payloadBytes int, attachments ...ledger.Batch) ledger.Batch {
	batch := ledger.Batch{BatchHeader: ledger.BatchHeader{Origin: origin, Number: 7, TransactionCount: transactionCount}}
	for range transactionCount {
		batch.Body = ledger.AppendTransaction(batch.Body,
			ledger.Transaction{Contract: "custody", Payload: make([]byte, payloadBytes)})
	}
	batch.SetAttachments(attachments)
	return batch
}

func encodeAndDecodeBatch(batch ledger.Batch) (ledger.Batch, error) {
	reader := codec.NewReader(ledger.AppendBatch(nil, batch))
	decoded := ledger.ReadBatch(reader)
	return decoded, reader.Finish()
}

func TestAttachmentsRoundTrip(t *testing.T) {
	for _, requestList := range []string{"", strings.Repeat("x", 32)} {
		attachment := newBatch("forwarder", 2, 10)
		attachment.RequestList = requestList
		relayed := newBatch("carrier", 1, 10, attachment, newBatch("trucker", 1, 5))
		relayed.RequestList = requestList
		decoded, err := encodeAndDecodeBatch(relayed)
		require.NoError(t, err)
		require.Equal(t, relayed, decoded)
		require.LessOrEqual(t, len(ledger.AppendBatch(nil, relayed)), relayed.GetAttachedBytes())
	}
}

func TestSlotHeaderKeepsTheSignedDigestWithoutTheAttachments(t *testing.T) {
	relayed := newBatch("carrier", 1, 10, newBatch("forwarder", 1, 10))
	header, err := ledger.DecodeEntry(ledger.AppendEntry(nil,
		&ledger.Entry{Kind: ledger.KindSlotHeader, Batches: []ledger.BatchHeader{relayed.BatchHeader}}))
	require.NoError(t, err)
	rebuilt, err := encodeAndDecodeBatch(ledger.Batch{BatchHeader: header.Batches[0], Body: relayed.Body})
	require.NoError(t, err)
	require.True(t, rebuilt.LacksAttachments())
	require.Equal(t, relayed.ComputeDigest(), rebuilt.ComputeDigest())
}

func TestRelaySignsTheSignaturesOfItsAttachments(t *testing.T) {
	attachment := newBatch("forwarder", 1, 10)
	first := newBatch("carrier", 1, 10, attachment)
	attachment.Signature[0] = 1
	second := newBatch("carrier", 1, 10, attachment)
	require.NotEqual(t, first.ComputeDigest(), second.ComputeDigest())
}

func TestMalformedAttachmentsAreRefused(t *testing.T) {
	attachment := newBatch("forwarder", 1, 10)
	replaced := newBatch("carrier", 1, 10, attachment)
	replaced.Attachments = []ledger.Batch{newBatch("forwarder", 1, 11)}
	large := newBatch("forwarder", 56, ledger.MaxSharedPayloadBytes)
	for expected, batch := range map[string]ledger.Batch{
		"attachments have digest":  replaced,
		"attachment has version 3": newBatch("carrier", 1, 10, newBatch("forwarder", 1, 10, attachment)),
		"exceed the limit":         newBatch("carrier", 1, 10, large, large),
		"1024": newBatch("carrier", 1, 10,
			slices.Repeat([]ledger.Batch{attachment}, ledger.MaxAttachmentCount+1)...),
	} {
		_, err := encodeAndDecodeBatch(batch)
		require.ErrorContains(t, err, expected)
	}
}

func TestAttachmentsNeedRuleVersion4(t *testing.T) {
	relayed := newBatch("carrier", 1, 10, newBatch("forwarder", 1, 10))
	require.NoError(t, relayed.CheckRuleVersion(&consortium.Config{Version: consortium.RuleVersion4}))
	require.ErrorContains(t, relayed.CheckRuleVersion(&consortium.Config{Version: consortium.RuleVersion3}),
		"need rule version 4")
}
