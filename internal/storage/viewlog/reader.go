package viewlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/view"
	"github.com/nerova-freight/ledger/ledger"
)

var (
	// ErrMissingPage means that the node has skipped the slots that wrote a page, and FillGaps has not reached them.
	ErrMissingPage = fmt.Errorf("%w: its index has a gap", ErrUnavailable)
	// ErrOutsideLimits means that a delivery needs an entry outside Limits.
	ErrOutsideLimits = errors.New("the delivery needs an entry outside the limits")
	// ErrOutsideView means that a member has asked for an entry which it may not read.
	ErrOutsideView = errors.New("the entry is outside the member's view")
)

// Chain is the part of the shared chain.Chain that a Reader uses.
type Chain interface {
	Get(ctx context.Context, index uint64) ([]byte, error)
	ProveInclusion(ctx context.Context, index, size uint64) ([]view.Hash, error)
}

// Reader builds what view members receive, under Certificate or a later one. It is used by one goroutine.
type Reader struct {
	Context context.Context
	// Certificate is of a slot that Chain and Publisher have.
	Certificate ledger.Certificate
	Chain       Chain
	Publisher   *Publisher
	// ReadRow reads the node's store, and then the archive unless isLocal. Only readPage calls it.
	ReadRow func(key []byte, isLocal bool) (value []byte, found bool, err error)

	// header is the last slot header that was read, which has headerIndex.
	header      ledger.Entry
	headerIndex uint64
}

// Limits bound a delivery.
type Limits struct {
	// StartIndex and EndIndex enclose the indexes of its entries, apart from the trailer.
	StartIndex, EndIndex uint64
	// IsLocal makes a page that only the archive has count as missing.
	IsLocal bool
	// ChunkBytes is the size from which a chunk ends with its page. At twice that size it ends at once.
	ChunkBytes int
}

// GetBacklog compares the logs of the member with id to request. It reads nothing from the disk.
func (r *Reader) GetBacklog(id consortium.MemberID, request view.Request) (Backlog, error) {
	return r.Publisher.getBacklog(&r.Certificate, id, request)
}

// ProveEntry returns the entry at index with its proof under certificate.
func (r *Reader) ProveEntry(index uint64, certificate ledger.Certificate) (view.CertifiedEntry, error) {
	proven := view.CertifiedEntry{Certificate: certificate, ProvenEntry: view.ProvenEntry{Index: index}}
	var err error
	if proven.Entry, err = r.Chain.Get(r.Context, index); err == nil {
		proven.Proof, err = r.Chain.ProveInclusion(r.Context, index, certificate.Size)
	}
	return proven, err
}

// IsReferenced reports whether the entry at referrerIndex is in a log of the member with id, and is the one at index or
// references it.
func (r *Reader) IsReferenced(id consortium.MemberID, index, referrerIndex uint64) (bool, error) {
	referrer, err := r.ReadEntry(referrerIndex)
	isReferenced := index == referrerIndex
	for referenced := range referrer.ViewPart.VisitReferences {
		isReferenced = isReferenced || referenced == index
	}
	return isReferenced && (referrer.ViewPart.IsInLog(id) || referrer.ViewPart.IsInLog(ledger.PublicLogID)), err
}

// ReadEntry returns the decoded entry at index.
func (r *Reader) ReadEntry(index uint64) (ledger.Entry, error) {
	data, err := r.Chain.Get(r.Context, index)
	if err != nil {
		return ledger.Entry{}, err
	}
	return ledger.DecodeEntry(data)
}

// BuildDelivery answers the request of the member with id, which knows the epoch of the certificate.
func (r *Reader) BuildDelivery(id consortium.MemberID, request view.Request, limits Limits) (*view.Delivery, error) {
	heads, err := r.Publisher.copyHeads(&r.Certificate, id)
	if err != nil {
		return nil, err
	}
	if heads.certificate.Epoch != r.Certificate.Epoch || heads.certificate.Size < request.SharedSize {
		return nil, ErrUnavailable
	}
	delivery := &view.Delivery{}
	if delivery.Trailer, err = r.proveTrailer(heads.certificate); err != nil {
		return nil, err
	}
	if request.NeedsImage {
		delivery.Image, err = r.proveImagePart(&delivery.Trailer, request.ImageIndex, limits)
		return delivery, err
	}
	delivery.MemberID, delivery.OwnSize, delivery.MemberProof = id, heads.own.edge.Size, heads.memberProof
	if delivery.Own, err = r.newLogReader(id, &heads.own, limits).readChunk(request.OwnSize); err != nil {
		return nil, err
	}
	delivery.Public, err = r.newLogReader(ledger.PublicLogID, &heads.public, limits).readChunk(request.PublicSize)
	return delivery, err
}

func (r *Reader) proveTrailer(certificate ledger.Certificate) (view.CertifiedEntry, error) {
	if cached := r.Publisher.trailer.Load(); cached != nil && cached.Certificate.Checkpoint == certificate.Checkpoint {
		return *cached, nil
	}
	for _, index := range []uint64{certificate.Size - 1, certificate.Size - 2} {
		proven, err := r.ProveEntry(index, certificate)
		if err != nil {
			return view.CertifiedEntry{}, err
		}
		if ledger.GetEntryKind(proven.Entry) == ledger.KindTrailer {
			r.Publisher.trailer.Store(&proven)
			return proven, nil
		}
	}
	return view.CertifiedEntry{}, ErrUnavailable
}

func (r *Reader) proveImagePart(trailer *view.CertifiedEntry, index uint64, limits Limits) (*view.ProvenEntry, error) {
	decoded, err := ledger.DecodeEntry(trailer.Entry)
	if err != nil {
		return nil, err
	}
	if index = cmp.Or(index, decoded.Trailer.ImageIndex); index >= min(trailer.Index, limits.EndIndex) {
		return nil, ErrOutsideView
	}
	proven, err := r.ProveEntry(index, trailer.Certificate)
	if err != nil {
		return nil, err
	}
	if ledger.GetEntryKind(proven.Entry) != ledger.KindPublicImage {
		return nil, ErrOutsideView
	}
	return &proven.ProvenEntry, nil
}

func (r *Reader) readRecord(at location) (view.Record, error) {
	if !at.isBatch {
		entry, err := r.Chain.Get(r.Context, at.index)
		return view.Record{Index: at.index, Entry: entry}, err
	}
	if r.headerIndex != at.index {
		header, err := r.ReadEntry(at.index)
		if err != nil {
			return view.Record{}, err
		}
		r.header, r.headerIndex = header, at.index
	}
	if at.batchOffset >= len(r.header.Batches) {
		return view.Record{}, fmt.Errorf("entry %d has no batch at offset %d", at.index, at.batchOffset)
	}
	firstIndex := at.index + 1
	for offset := range at.batchOffset {
		firstIndex += uint64(r.header.Batches[offset].TransactionCount)
	}
	return view.Record{Index: at.index, Entry: appendBatchRecord(nil, &r.header, at.batchOffset, firstIndex)}, nil
}

// logReader reads one log up to its head.
type logReader struct {
	*Reader
	id     consortium.MemberID
	edge   view.Edge
	pages  map[uint64]page
	limits Limits
}

func (r *Reader) newLogReader(id consortium.MemberID, end *head, limits Limits) *logReader {
	openPage := page{locations: decodeLocations(end.locations)}
	return &logReader{r, id, end.edge, map[uint64]page{end.edge.Size / pageRecordCount: openPage}, limits}
}

// readPage is the only reader of the index.
func (r *logReader) readPage(number uint64) (page, error) {
	if known, found := r.pages[number]; found {
		return known, nil
	}
	for _, keyspace := range []byte{PageKeyspace, FilledKeyspace} {
		row, found, err := r.ReadRow(appendPageKey(nil, keyspace, r.id, number), r.limits.IsLocal)
		if err == nil && found {
			r.pages[number], err = decodePage(row)
		}
		if err != nil || found {
			return r.pages[number], err
		}
	}
	return page{}, ErrMissingPage
}

func (r *logReader) locateRecord(position uint64) (location, error) {
	found, err := r.readPage(position / pageRecordCount)
	if err != nil {
		return location{}, err
	}
	return found.locations[position%pageRecordCount], nil
}

func (r *logReader) readChunk(start uint64) (chunk view.Chunk, _ error) {
	limits := r.limits
	if start > r.edge.Size {
		return chunk, ErrUnavailable
	}
	chunk.Start = start
	position, byteCount := start, 0
	for ; position < min(r.edge.Size, start+view.MaxChunkRecordCount); position++ {
		if byteCount >= 2*limits.ChunkBytes || byteCount >= limits.ChunkBytes && position%pageRecordCount == 0 {
			break
		}
		at, err := r.locateRecord(position)
		if err != nil {
			return chunk, err
		}
		if at.index < limits.StartIndex {
			return chunk, ErrOutsideLimits
		}
		if at.index >= limits.EndIndex {
			break
		}
		record, err := r.readRecord(at)
		if err != nil {
			return chunk, err
		}
		chunk.Records, byteCount = append(chunk.Records, record), byteCount+len(record.Entry)
	}
	for position < r.edge.Size {
		level := view.GetNextLevel(position, r.edge.Size)
		hash, err := r.readSubtree(position, level)
		if err != nil {
			return chunk, err
		}
		chunk.Proof, position = append(chunk.Proof, hash), position+1<<level
	}
	return chunk, nil
}

// readSubtree returns the root of the 1<<level records from start on.
func (r *logReader) readSubtree(start uint64, level int) (view.Hash, error) {
	end := start + 1<<level
	if start>>level&1 == 0 && end>>level == r.edge.Size>>level {
		return r.edge.Hashes[bits.OnesCount64(start)], nil
	}
	if level >= pageLevel {
		last, err := r.readPage(end/pageRecordCount - 1)
		if err != nil {
			return view.Hash{}, err
		}
		return last.hashes[level-pageLevel], nil
	}
	var subtree view.Edge
	for position := start; position < end; position++ {
		at, err := r.locateRecord(position)
		if err != nil {
			return view.Hash{}, err
		}
		record, err := r.readRecord(at)
		if err != nil {
			return view.Hash{}, err
		}
		subtree.AppendSubtree(0, record.ComputeLeafHash(), nil)
	}
	return subtree.ComputeRoot(), nil
}
