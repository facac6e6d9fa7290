package relay

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxTailBytes and maxTailEntryCount cover eight seconds at 4,000 handoffs a second.
	maxTailBytes      = 8 << 20
	maxTailEntryCount = 4 * wire.MaxFetchEntryCount
	maxDeliveryBytes  = 1 << 20
)

// segment holds the entries from start up to the size of certificate.
type segment struct {
	start       uint64
	certificate ledger.Certificate
	entries     [][]byte
	byteCount   int
	// proof is the range proof of any delivery from start on, or nil before the first one.
	proof []tlog.Hash
}

// tail holds the last certified entries, which the node reads once for all its participants.
type tail struct {
	segments              []*segment
	byteCount, entryCount int
	// end is the size of the last certificate.
	end uint64
	// batchNumbers holds each origin's last batch in any segment so far.
	batchNumbers ledger.LastBatchNumbers
}

// extend adds the entries up to certificate, and from lowestStart on if it has to start again.
func (t *tail) extend(
	ctx context.Context, chain agent.Chain, certificate ledger.Certificate, lowestStart uint64,
) error {
	if certificate.Size <= t.end {
		return nil
	}
	if t.batchNumbers == nil || t.end+wire.MaxFetchEntryCount < certificate.Size {
		*t = tail{end: certificate.Size, batchNumbers: ledger.LastBatchNumbers{}}
		if lowestStart >= certificate.Size || lowestStart+wire.MaxFetchEntryCount < certificate.Size {
			return nil
		}
		t.end = lowestStart
	}
	added := &segment{start: t.end, certificate: certificate, entries: make([][]byte, 0, certificate.Size-t.end)}
	t.end = certificate.Size
	err := chain.Read(ctx, added.start, t.end, func(_ uint64, entry []byte) error {
		if added.byteCount += len(entry); added.byteCount <= maxTailBytes {
			added.entries = append(added.entries, bytes.Clone(entry))
		}
		return t.recordBatchNumbers(entry)
	})
	t.segments = append(t.segments, added)
	t.byteCount, t.entryCount = t.byteCount+added.byteCount, t.entryCount+len(added.entries)
	for len(t.segments) > 0 && (t.byteCount > maxTailBytes || t.entryCount > maxTailEntryCount || err != nil) {
		t.byteCount, t.entryCount = t.byteCount-t.segments[0].byteCount, t.entryCount-len(t.segments[0].entries)
		t.segments[0] = nil
		t.segments = t.segments[1:]
	}
	return err
}

func (t *tail) recordBatchNumbers(entry []byte) error {
	if ledger.EntryKind(entry[0]) != ledger.KindSlotHeader {
		return nil
	}
	header, err := ledger.DecodeEntry(entry)
	for index := range header.Batches {
		t.batchNumbers.AddBatch(&header.Batches[index])
	}
	return err
}

// selectSegments returns the largest delivery from start on within epoch and maxBytes, and their size.
func (t *tail) selectSegments(start, epoch uint64, maxBytes int) (selected []*segment, byteCount int) {
	first, found := slices.BinarySearchFunc(t.segments, start, func(candidate *segment, index uint64) int {
		if candidate.certificate.Size <= index {
			return -1
		}
		if candidate.start > index {
			return 1
		}
		return 0
	})
	end := first
	for ; found && end < len(t.segments); end++ {
		next := t.segments[end]
		if next.certificate.Epoch != epoch || byteCount+next.byteCount > maxBytes ||
			next.certificate.Size-start > wire.MaxFetchEntryCount {
			break
		}
		byteCount += next.byteCount
	}
	return t.segments[first:end], byteCount
}

// buildDelivery returns the entries of segments from start on.
func buildDelivery(ctx context.Context, chain agent.Chain, segments []*segment, start uint64) (wire.Delivery, error) {
	first, certificate := segments[0], segments[len(segments)-1].certificate
	response := wire.FetchResponse{Start: start, TreeSize: certificate.Size, Proof: first.proof}
	if start != first.start || first.proof == nil {
		var err error
		if response.Proof, err = chain.ProveRange(ctx, start, certificate.Size, certificate.Size); err != nil {
			return wire.Delivery{}, err
		}
		if start == first.start {
			first.proof = response.Proof
		}
	}
	response.Entries = make([][]byte, 0, certificate.Size-first.start)
	for _, next := range segments {
		response.Entries = append(response.Entries, next.entries...)
	}
	response.Entries = response.Entries[start-first.start:]
	return wire.Delivery{Certificate: certificate, FetchResponse: response}, nil
}
