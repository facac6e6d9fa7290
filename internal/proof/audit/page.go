package audit

import (
	"context"
	"errors"
	"sync"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// A chain is divided into ranges of rangeEntryCount entries, of which rangeWorkerCount are fetched at once.
	rangeEntryCount  = 8192
	rangeWorkerCount = 4
)

// page holds consecutive entries, decoded and hashed.
type page struct {
	encoded    [][]byte
	entries    []ledger.Entry
	leafHashes []chain.Hash
	// anchorSalts is by the entries' offsets.
	anchorSalts map[int]ledger.Hash
	// transactions is the list of the entries' transactions.
	transactions []byte
	// err, unless nil, takes the place of the entry that follows the page.
	err error
}

// fetchPages reads the entries [first, size) of a chain on goroutines of workers, until ctx ends. The result yields
// each range in order, and each of those its pages.
func fetchPages(
	ctx context.Context, workers *sync.WaitGroup, source Source, id storage.ChainID, first, size uint64,
) <-chan chan *page {
	ranges := make(chan chan *page, rangeWorkerCount)
	workers.Go(func() {
		for start := first; start < size; start += rangeEntryCount {
			pages := make(chan *page)
			if !sendValue(ctx, ranges, pages) {
				return
			}
			workers.Go(func() {
				for index, end := start, start+min(rangeEntryCount, size-start); index < end; {
					fetched := fetchPage(ctx, source, id, index, end)
					if index += uint64(len(fetched.entries)); !sendValue(ctx, pages, fetched) || fetched.err != nil {
						return
					}
				}
			})
		}
	})
	return ranges
}

func sendValue[Value any](ctx context.Context, channel chan<- Value, value Value) bool {
	select {
	case channel <- value:
		return true
	case <-ctx.Done():
		return false
	}
}

// fetchPage returns a page with at least one of the entries from start to end, or with an error.
func fetchPage(ctx context.Context, source Source, id storage.ChainID, start, end uint64) *page {
	data, err := source.ReadPage(ctx, id, start, end)
	if err != nil {
		return &page{err: err}
	}
	capacity := min(int(end-start), len(data)/16)
	fetched := &page{
		encoded: make([][]byte, 0, capacity), entries: make([]ledger.Entry, 0, capacity),
		anchorSalts: map[int]ledger.Hash{}, transactions: make([]byte, 0, len(data)),
	}
	reader, leafSalts := codec.NewReader(data), make([][]byte, 0, capacity)
	reader.ReadVersion("audit page", formatVersion)
	for index := start; index < end && (index == start || reader.Len() > 0); index++ {
		encoded, leafSalt := reader.ReadBytes(), []byte(nil)
		entry, err := ledger.DecodeEntry(encoded)
		if id == storage.PrivateChain {
			if leafSalt = reader.ReadFixed(ledger.LeafSaltBytes); entry.Kind == ledger.KindAnchor {
				var salt ledger.Hash
				reader.ReadInto(salt[:])
				fetched.anchorSalts[len(fetched.entries)] = salt
			}
		}
		if err := errors.Join(reader.Err(), err); err != nil {
			fetched.err = newEntryViolation(id, index, "%v", err)
			break
		}
		fetched.encoded, fetched.entries = append(fetched.encoded, encoded), append(fetched.entries, entry)
		if leafSalts = append(leafSalts, leafSalt); entry.Kind == ledger.KindPrivate || entry.Kind == ledger.KindShared {
			fetched.transactions = ledger.AppendTransaction(fetched.transactions, entry.Transaction)
		}
	}
	fetched.leafHashes = chain.HashLeaves(fetched.encoded, func(destination []byte, offset uint64, _ []byte) []byte {
		return append(destination, leafSalts[offset]...)
	})
	return fetched
}
