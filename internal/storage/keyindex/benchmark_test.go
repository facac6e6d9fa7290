package keyindex_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

func encodePut(t testing.TB, key string, value []byte) *ledger.Entry {
	payload, err := records.Operation{Writes: []records.Write{{Key: key, Value: value}}}.Encode()
	if err != nil {
		t.Fatal(err)
	}
	transaction := ledger.Transaction{Contract: records.Name, Payload: payload}
	return &ledger.Entry{Kind: ledger.KindPrivate, Transaction: transaction}
}

// BenchmarkIndex is meant for -benchtime 2000x, which includes four flushes.
func BenchmarkIndex(b *testing.B) {
	const stepEntryCount, stepsPerFlush = 1000, 500
	for _, isBackfill := range []bool{true, false} {
		b.Run(fmt.Sprint("backfill=", isBackfill), func(b *testing.B) {
			opened, err := storage.Open(vfs.Default, b.TempDir(), storage.Options{Secret: ledger.NewSecret([32]byte{1})})
			require.NoError(b, err)
			defer opened.Close()
			var indexTime time.Duration
			keys := make([][]byte, stepEntryCount)
			for step := 1; b.Loop(); step++ {
				firstIndex := opened.Private.GetSize()
				for offset := range keys {
					keys[offset] = fmt.Append(nil, "booking/", rand.Int())
					entry := encodePut(b, string(keys[offset]), fmt.Appendf(nil, "%0200d", rand.Int()))
					opened.Private.Append(ledger.AppendEntry(nil, entry))
				}
				if step%stepsPerFlush == 0 {
					require.NoError(b, opened.GetLane(storage.PrivateChain).BeginFlush([]byte{1}).Commit())
				}
				start := time.Now()
				for offset := 0; offset < len(keys) && !isBackfill; offset++ {
					opened.RecordIndex.AddEntry(firstIndex+uint64(offset), keys[offset:offset+1])
				}
				require.NoError(b, opened.RecordIndex.ExtendBy(b.Context(), stepEntryCount))
				indexTime += time.Since(start)
			}
			b.ReportMetric(float64(indexTime)/float64(b.N*stepEntryCount), "index-ns/entry")
		})
	}
}
