// Package audit re-checks a node's whole ledger on the auditor's machine. It
// recomputes both Merkle trees, verifies every batch signature and the
// certificates, follows the DAG's links, executes every transaction again and
// compares the resulting state with the node's.
//
// The verified certificates are the newest one, the last of each epoch, and that of a participant's removal proof.
// Slots and each company's batch numbers must be consecutive, and time must not decrease unless governance corrected
// it. Each weave marker must match the shared chain's size and root, and each of the company's anchors its private
// chain.
//
// An audit can keep its state as a checkpoint. The next one then reads only the later entries.
//
// Each chain is replayed on its own goroutine. The reported fault is the first in the order of the company ledger.
package audit

import (
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	formatVersion = 1
	// pageBytes ends a page once its entries have this size.
	pageBytes         = 4 << 20
	typicalEntryBytes = 256
)

// Source provides a node's ledger. Nothing that it returns is trusted.
type Source interface {
	// ReadSummary returns an encoded Summary for an audit that starts at the private index start.
	ReadSummary(ctx context.Context, start uint64) ([]byte, error)
	// ReadPage returns an encoded page of at least one of the entries from index start to before end.
	ReadPage(ctx context.Context, id storage.ChainID, start, end uint64) ([]byte, error)
}

// Summary is what a node claims about its ledger between two log entries. Its
// encoding is the version byte and the fields in order.
type Summary struct {
	Company                 string
	PrivateSize, SharedSize uint64
	PrivateRoot             ledger.Hash
	// Certificates holds the last certificate of each ended epoch, then the
	// highest one. The genesis entry has none.
	Certificates []ledger.Certificate
	// StateDigest is that of stateHasher.
	StateDigest ledger.Hash
	// The next two are encoded only for a start above 0. StartRoot is the private root at that size. StateDigest omits the
	// records that were last written before FirstRecordIndex.
	StartRoot        ledger.Hash
	FirstRecordIndex uint64
	// Rewinds is encoded only if there are any, or if RemovalProof follows.
	Rewinds ledger.Rewinds
	// RemovalProof is nil, and not encoded, unless it covers more entries than Certificates.
	RemovalProof *agentlog.RemovalProof
}

func (s *Summary) encode(start uint64) []byte {
	buffer := codec.AppendUint(codec.AppendUint(codec.AppendString([]byte{formatVersion}, s.Company), s.PrivateSize),
		s.SharedSize)
	buffer = codec.AppendList(append(buffer, s.PrivateRoot[:]...), s.Certificates, ledger.AppendCertificate)
	if buffer = append(buffer, s.StateDigest[:]...); start > 0 {
		buffer = codec.AppendUint(append(buffer, s.StartRoot[:]...), s.FirstRecordIndex)
	}
	switch {
	case s.RemovalProof != nil:
		return agentlog.AppendRemovalProof(ledger.AppendRewinds(buffer, s.Rewinds), s.RemovalProof)
	case len(s.Rewinds) > 0:
		return ledger.AppendRewinds(buffer, s.Rewinds)
	}
	return buffer
}

func decodeSummary(data []byte, start uint64) (*Summary, error) {
	reader := codec.NewReader(data)
	reader.ReadVersion("audit summary", formatVersion)
	summary := &Summary{Company: reader.ReadString(), PrivateSize: reader.ReadUint(), SharedSize: reader.ReadUint()}
	reader.ReadInto(summary.PrivateRoot[:])
	summary.Certificates = codec.ReadList(reader, math.MaxInt, ledger.ReadCertificate)
	if reader.ReadInto(summary.StateDigest[:]); start > 0 {
		reader.ReadInto(summary.StartRoot[:])
		summary.FirstRecordIndex = max(reader.ReadUint(), start)
	}
	if reader.Len() > 0 {
		summary.Rewinds = ledger.ReadRewinds(reader)
	}
	if reader.Len() > 0 {
		summary.RemovalProof = agentlog.ReadRemovalProof(reader)
	}
	return summary, reader.Finish()
}

// stateHasher hashes the contracts' rows in key order, each as its
// length-prefixed key and value.
type stateHasher struct {
	digest   hash.Hash
	buffer   []byte
	rowCount uint64
}

func newStateHasher() *stateHasher { return &stateHasher{digest: sha256.New()} }

func (h *stateHasher) addRow(key, value []byte) {
	h.buffer = codec.AppendBytes(codec.AppendBytes(h.buffer[:0], key), value)
	h.digest.Write(h.buffer)
	h.rowCount++
}

func (h *stateHasher) computeDigest() ledger.Hash { return ledger.Hash(h.digest.Sum(nil)) }

// QueryFunc runs a query on a node's replica.
type QueryFunc func(ctx context.Context, read func(*replica.Query) error) error

// ReadSummary implements Source. It scans the whole state, except for the records from before start.
func (run QueryFunc) ReadSummary(ctx context.Context, start uint64) (encoded []byte, err error) {
	err = run(ctx, func(query *replica.Query) error {
		view, err := query.OpenAuditView()
		if err != nil {
			return err
		}
		defer view.Close()
		return query.ReadView(view, func(query *replica.Query) (err error) {
			encoded, err = encodeSummary(ctx, query, start)
			return err
		})
	})
	return encoded, err
}

func encodeSummary(ctx context.Context, query *replica.Query, start uint64) ([]byte, error) {
	hasher, progress := newStateHasher(), query.GetProgress()
	firstRecordIndex, err := query.FindRecordScanStart(start)
	if err == nil {
		err = query.ScanContractState(firstRecordIndex, hasher.addRow)
	}
	if err != nil {
		return nil, err
	}
	summary := &Summary{
		Company: progress.Company, PrivateSize: progress.PrivateSize, SharedSize: progress.GetSize(contract.Shared),
		StateDigest: hasher.computeDigest(), Rewinds: progress.Rewinds, FirstRecordIndex: firstRecordIndex,
	}
	if progress.Certificate.Slot > 0 {
		summary.Certificates = append(slices.Clone(progress.EpochCertificates), progress.Certificate)
	}
	if proof := progress.RemovalProof; proof != nil && proof.Size > progress.Certificate.Size &&
		proof.Size <= summary.SharedSize {
		summary.RemovalProof = proof
	}
	private, size, err := query.GetChain(contract.Private, progress.PrivateSize)
	if err == nil {
		summary.PrivateRoot, err = private.GetRootAt(ctx, size)
	}
	if err == nil && start > 0 && start <= size {
		summary.StartRoot, err = private.GetRootAt(ctx, start)
	}
	return summary.encode(start), err
}

var errPageFull = errors.New("page is full")

// ReadPage implements Source. A page is the version byte, then for each entry
// its length-prefixed bytes. A private entry is followed by its leaf salt, and
// an anchor entry also by the anchor's salt.
func (run QueryFunc) ReadPage(ctx context.Context, id storage.ChainID, start, end uint64) ([]byte, error) {
	page := append(make([]byte, 0, min(end-start, pageBytes/typicalEntryBytes)*typicalEntryBytes), formatVersion)
	err := run(ctx, func(query *replica.Query) error {
		source, size, err := query.GetAuditChain(id == storage.SharedChain)
		if err != nil {
			return err
		}
		return source.Read(ctx, start, min(end, size), func(index uint64, data []byte) error {
			if len(page) >= pageBytes {
				return errPageFull
			}
			if page = codec.AppendBytes(page, data); id == storage.SharedChain {
				return nil
			}
			if page = query.AppendLeafSalt(page, index, data); ledger.EntryKind(data[0]) != ledger.KindAnchor {
				return nil
			}
			entry, err := ledger.DecodeEntry(data)
			salt := query.GetAnchorSalt(&entry)
			page = append(page, salt[:]...)
			return err
		})
	})
	if err != nil && !errors.Is(err, errPageFull) {
		return nil, err
	}
	return page, nil
}
