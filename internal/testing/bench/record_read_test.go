package bench

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

var storedRecordCount = flag.Uint64("stored-records", 5_000_000, "number of records in BenchmarkRecordReads")

// recordStore is the private lane of a storage, filled with records of the aged mix's keys and the standard size.
type recordStore struct {
	*storage.Lane
	b    *testing.B
	data *dataset
}

func createRecordStore(b *testing.B, codec chain.Codec) recordStore {
	config, random := NewConfig(), rand.New(rand.NewPCG(1, 1))
	config.Workload = WorkloadAged
	options := storage.Options{Secret: ledger.NewSecret([32]byte{1}), PrivateCodec: codec}
	opened, err := storage.Open(vfs.Default, b.TempDir(), options)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, opened.Close()) })
	store := recordStore{Lane: opened.GetLane(storage.PrivateChain), b: b, data: newDataset(&config)}
	store.Chain.Append(nil) // No record has version 0.
	for serial := range *storedRecordCount {
		write := records.Write{Key: store.data.formatKey(serial), Value: store.data.generateValue(nil, random)}
		payload, _ := records.Operation{Writes: []records.Write{write}}.Encode()
		entry := ledger.Entry{Kind: ledger.KindPrivate, Transaction: ledger.Transaction{Contract: records.Name,
			Payload: payload}}
		index := store.Chain.Append(ledger.AppendEntry(nil, &entry))
		records.Contract{}.Apply(&contract.Context{State: store.State, Index: index}, payload)
		if index%1_000_000 == 0 || index == *storedRecordCount {
			require.NoError(b, store.BeginFlush(nil).Commit())
		}
	}
	store.State.GetTree().FinishMaintenance()
	return store
}

// Get implements contract.Reader.
func (s recordStore) Get(key []byte) ([]byte, bool) {
	value, found, _ := s.State.ReadStored(key)
	return value, found
}

func (s recordStore) readEntry(index uint64) (ledger.Entry, error) {
	data, err := s.Chain.Get(s.b.Context(), index)
	if err != nil {
		return ledger.Entry{}, err
	}
	return ledger.DecodeEntry(data)
}

func (s recordStore) scanRows(start, end []byte, visit func(key, value []byte) bool) error {
	rows := s.State.NewIterator(start, end)
	for rows.Next() && visit(rows.Key(), rows.Value()) {
	}
	return rows.Close()
}

func (s recordStore) drawKey() string { return s.data.formatKey(rand.Uint64N(*storedRecordCount)) }

func (s recordStore) measureRandomReads(b *testing.B) {
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			key := s.drawKey()
			version, _ := records.GetStoredVersion(s, key)
			if _, err := records.ReadRecord(s.readEntry, nil, key, version); err != nil {
				b.Error(err)
			}
		}
	})
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "records/s")
	segment, err := s.Chain.GetSegment(0)
	require.NoError(b, err)
	sizes, err := s.Chain.ListLocalSegments()
	require.NoError(b, err)
	b.ReportMetric(float64(sizes[0])/float64(segment.End), "stored-B/record")
}

// measureScan reads pages of 1,000 records one after the other, as one client does.
func (s recordStore) measureScan(b *testing.B) {
	lister := records.Lister{Scan: s.scanRows, ReadEntry: s.readEntry, Prefetch: func(indexes []uint64, limitBytes int) {
		s.Chain.Prefetch(b.Context(), indexes, limitBytes)
	}}
	recordCount := 0
	for b.Loop() {
		page, _, err := lister.ListRecords(s.data.keyPrefix, s.drawKey(), 1000)
		require.NoError(b, err)
		recordCount += len(page)
	}
	b.ReportMetric(float64(recordCount)/b.Elapsed().Seconds(), "records/s")
}

// BenchmarkRecordReads measures the storage's share of uniformly random reads and of a prefix scan. Run it with -cpu 4.
func BenchmarkRecordReads(b *testing.B) {
	for _, codec := range []chain.Codec{chain.CodecZstd, chain.CodecSplitZstd, chain.CodecS2} {
		b.Run(fmt.Sprint("codec=", codec), func(b *testing.B) {
			store := createRecordStore(b, codec)
			b.Run("get", store.measureRandomReads)
			b.Run("scan", store.measureScan)
		})
	}
}
