package agent

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/ledger"
)

func TestRebuiltBatchHasItsWholeRequestList(t *testing.T) {
	transaction := ledger.Transaction{Contract: "custody"}
	expected, entries := ledger.Block{}, []ledger.Entry{{Kind: ledger.KindSlotHeader}}
	for _, list := range []string{strings.Repeat("a", 192) + strings.Repeat("b", 16), "", strings.Repeat("c", 32)} {
		batch := ledger.Batch{BatchHeader: ledger.BatchHeader{TransactionCount: 3}, RequestList: list}
		for range batch.TransactionCount {
			entry := ledger.Entry{Kind: ledger.KindShared, Transaction: transaction}
			entry.RequestListPart, list = ledger.CutRequestListPart(list)
			entries, batch.Body = append(entries, entry), ledger.AppendTransaction(batch.Body, transaction)
		}
		expected.Batches, entries[0].Batches = append(expected.Batches, batch), append(entries[0].Batches, batch.BatchHeader)
	}
	var rebuilder blockRebuilder
	var rebuilt *ledger.Block
	for _, entry := range entries {
		var err error
		rebuilt, err = rebuilder.addEntry(ledger.AppendEntry(nil, &entry))
		require.NoError(t, err)
	}
	require.Equal(t, &expected, rebuilt)
}
