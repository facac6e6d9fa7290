package replica_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// makeRandomPuts returns incompressible puts, which appear literally in any file that stores them.
func (h *harness) makeRandomPuts(seed byte, count, valueBytes int) (puts []ledger.Transaction) {
	random := rand.NewChaCha8([32]byte{seed})
	for range count {
		value := make([]byte, valueBytes)
		_, _ = random.Read(value)
		puts = append(puts,
			h.makeTransaction(records.Name, records.Operation{Writes: []records.Write{{Key: "booking", Value: value}}}))
	}
	return puts
}

// readPrivateSegment flushes the replica, and returns the first segment of its private chain.
func (h *harness) readPrivateSegment() (data []byte) {
	require.NoError(h, h.replica.BeginFlush()())
	require.NoError(h, h.replica.UseStorage(func(opened *storage.Storage) error {
		file, err := opened.Private.OpenLocalSegment(0)
		require.NoError(h, err)
		data, err = io.ReadAll(chain.NewSegmentReader(h.Context(), file))
		require.NoError(h, file.Close())
		return err
	}))
	return data
}

func TestFramedRequestsReachTheChainWithoutTheirIDs(t *testing.T) {
	h := newHarness(t)
	small, large := h.makeRandomPuts(1, 900, 200), h.makeRandomPuts(2, 2, records.MaxValueBytes)
	first, digest := replica.EncodeRequest(contract.Private, replica.NewRequestKey("first-request"), 0, small[:10])
	shared := encodeRequest(contract.Shared, "shared-request", h.makeRegistration())
	output := h.apply(first, shared, encodeRequest(contract.Private, "second-request", small[10:]...), first,
		encodeRequest(contract.Private, "third-request", large...))
	require.Equal(t, 1, findEvent[agentlog.BatchCreated](t, output).Batch.TransactionCount)

	segment := h.readPrivateSegment()
	require.False(t, bytes.Contains(segment, []byte("-request")) || bytes.Contains(segment, digest[:]))
	logEntry := h.log[0]
	require.True(t, bytes.Contains(segment, logEntry[1000:20_000]), "the segment holds the first frame unchanged")
	h.crashAndReplay()
	var stored []ledger.Transaction
	for _, entry := range h.readEntries(contract.Private) {
		if entry.Kind == ledger.KindPrivate {
			stored = append(stored, entry.Transaction)
		}
	}
	require.Equal(t, append(small, large...), stored)
}

func TestRefusedRequestInAFrameStaysOutOfTheChainFile(t *testing.T) {
	h := newHarness(t)
	accepted, refused := h.makeRandomPuts(1, 400, 200), h.makeRandomPuts(2, 2, 200)
	expiredID := makeUUIDv7(h.stamp.Time)
	h.applyPut(expiredID)
	h.advanceTime(2 * requestWindow)
	h.apply(encodeRequest(contract.Private, "a", accepted[:100]...), encodeRequest(contract.Private, "a", refused[0]))
	h.apply(encodeRequest(contract.Private, expiredID, refused[1]),
		encodeRequest(contract.Private, "b", accepted[100:]...))
	segment := h.readPrivateSegment()
	holdsValue := func(put ledger.Transaction) bool { return bytes.Contains(segment, put.Payload[100:150]) }
	require.True(t, holdsValue(accepted[99]) && holdsValue(accepted[100]))
	require.False(t, holdsValue(refused[0]) || holdsValue(refused[1]))
}

func FuzzApplyLogEntry(f *testing.F) {
	transaction := ledger.Transaction{Contract: records.Name, Payload: make([]byte, 20_000)}
	for _, scope := range []contract.Scope{contract.Private, contract.Shared} {
		f.Add(replica.EncodeLogEntry(replica.Stamp{}, [][]byte{encodeRequest(scope, "a", transaction, transaction)}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if h := newHarness(t); len(data) > 0 {
			if output, err := h.replica.Apply(1, data); err == nil {
				require.Len(t, h.readEntries(contract.Private), min(int(output.Progress.PrivateSize), 1000))
			}
		}
	})
}
