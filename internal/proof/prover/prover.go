// Package prover builds the receipts that package receipt verifies.
package prover

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/receipt"
)

// maxAnchorScanCount bounds each search of the private chain for an anchor.
const maxAnchorScanCount = 500_000

var (
	// ErrNotCertified means that the receipt needs a certificate that has not
	// arrived yet.
	ErrNotCertified = errors.New("no certificate covers the entry yet")
	// ErrNoAnchor means that the company must send a batch before it can disclose
	// the private entry.
	ErrNoAnchor = errors.New("no anchor covers the private entry yet")

	// ErrNoTransaction means that the private entry is not a transaction, and so has no receipt.
	ErrNoTransaction = errors.New("only a transaction of the private chain has a receipt")

	errStopScan = errors.New("stop the scan")
)

// builder proves entries under the certificate of one progress.
type builder struct {
	query           *replica.Query
	progress        replica.Progress
	private, shared replica.ChainReader
	// certifiedSize is the number of the node's entries that progress.Certificate covers.
	certifiedSize uint64
}

func newBuilder(query *replica.Query) (*builder, error) {
	b := &builder{query: query, progress: query.GetProgress()}
	b.certifiedSize = b.progress.Certificate.Size
	var privateErr, sharedErr error
	b.private, _, privateErr = query.GetChain(contract.Private, b.progress.PrivateSize)
	b.shared, _, sharedErr = query.GetChain(contract.Shared, b.progress.Certificate.Size)
	return b, errors.Join(privateErr, sharedErr)
}

// newReceiptBuilder is newBuilder with the certificate of the removal proof, if that covers more entries.
func newReceiptBuilder(query *replica.Query) (*builder, error) {
	b, err := newBuilder(query)
	if proof := b.progress.RemovalProof; err == nil && proof != nil && proof.Size > b.certifiedSize {
		b.progress.Certificate, b.certifiedSize = proof.Certificate, proof.Size
		b.shared, _, err = query.GetChain(contract.Shared, proof.Size)
	}
	return b, err
}

// proveEntries returns the shared entries at indexes with their proofs.
func (b *builder) proveEntries(ctx context.Context, indexes []uint64) (entries []receipt.ProvedEntry, _ error) {
	proofs, err := b.proveInclusions(ctx, indexes)
	if err != nil {
		return nil, err
	}
	for position, index := range indexes {
		data, err := b.shared.Get(ctx, index)
		if err != nil {
			return nil, err
		}
		entries = append(entries, receipt.ProvedEntry{Index: index, Data: data, Proof: proofs[position]})
	}
	return entries, nil
}

// proveInclusions proves the shared entries at indexes in the tree of the certificate.
func (b *builder) proveInclusions(ctx context.Context, indexes []uint64) (proofs [][]chain.Hash, _ error) {
	treeSize := b.progress.Certificate.Size
	if b.certifiedSize == treeSize {
		return b.shared.ProveInclusions(ctx, indexes, treeSize)
	}
	for _, index := range indexes {
		proof, err := b.shared.ProveRange(ctx, index, index+1, b.certifiedSize)
		if err == nil {
			proof, err = chain.ExtendInclusionProof(index, b.certifiedSize, treeSize, proof, b.progress.RemovalProof.Hashes)
		}
		if err != nil {
			return nil, err
		}
		proofs = append(proofs, proof)
	}
	return proofs, nil
}

// ProveEntry returns the receipt of a shared entry, or the disclosure of a
// private one.
func ProveEntry(
	ctx context.Context, query *replica.Query, scope contract.Scope, index uint64,
) (*receipt.Receipt, error) {
	b, err := newReceiptBuilder(query)
	if err != nil {
		return nil, err
	}
	if size := b.progress.GetSize(scope); index >= size {
		return nil, fmt.Errorf("%w: index %d, and this node's chain has %d entries", replica.ErrNoEntry, index, size)
	}
	if scope == contract.Private {
		return b.disclose(ctx, index)
	}
	return b.build(ctx, index)
}

// build returns a receipt of the shared entries at the ascending indexes.
func (b *builder) build(ctx context.Context, indexes ...uint64) (*receipt.Receipt, error) {
	certificate := b.progress.Certificate
	if len(certificate.Shares) == 0 || len(indexes) == 0 || indexes[len(indexes)-1] >= b.certifiedSize {
		return nil, ErrNotCertified
	}
	built := &receipt.Receipt{Format: receipt.Format}
	configIndex := uint64(0)
	for _, last := range b.progress.EpochCertificates[:certificate.Epoch] {
		var change receipt.EpochChange
		var err error
		if change.Checkpoint, err = b.formatNote(last, configIndex); err != nil {
			return nil, err
		}
		configIndex = last.Size - 1
		if change.Entry, err = proveInclusion(ctx, b.shared, configIndex, last.Size); err != nil {
			return nil, err
		}
		built.Epochs = append(built.Epochs, change)
	}
	var err error
	if built.Entries, err = b.proveEntries(ctx, indexes); err != nil {
		return nil, err
	}
	built.Checkpoint, err = b.formatNote(certificate, configIndex)
	return built, err
}

// formatNote formats a certificate of the epoch whose configuration is at configIndex.
func (b *builder) formatNote(certificate ledger.Certificate, configIndex uint64) (string, error) {
	config := b.progress.Keyring.Config
	if config.Epoch != certificate.Epoch {
		entry, err := b.query.GetEntry(contract.Shared, configIndex)
		if err != nil {
			return "", err
		}
		if config, err = consortium.ParseConfig(entry.Config); err != nil {
			return "", err
		}
	}
	text, err := certificate.FormatNote(b.progress.Keyring.ID, config)
	return string(text), err
}

func proveInclusion(
	ctx context.Context, source replica.ChainReader, index, size uint64,
) (proved receipt.ProvedEntry, err error) {
	proved.Index = index
	if proved.Data, err = source.Get(ctx, index); err != nil {
		return proved, err
	}
	proved.Proof, err = source.ProveInclusion(ctx, index, size)
	return proved, err
}

// disclose proves a private entry against the first anchor after it, which
// dates it best. If that is too far away, it uses a recent one.
func (b *builder) disclose(ctx context.Context, index uint64) (*receipt.Receipt, error) {
	if entry, err := b.query.GetEntry(contract.Private, index); err != nil || entry.Kind != ledger.KindPrivate {
		return nil, cmp.Or(err, ErrNoTransaction)
	}
	size := b.progress.PrivateSize
	nearEnd := min(size, index+1+maxAnchorScanCount)
	for _, bounds := range [][2]uint64{{index + 1, nearEnd}, {max(nearEnd, size-min(size, maxAnchorScanCount)), size}} {
		var built *receipt.Receipt
		err := scanEntries(ctx, b.private, bounds[0], bounds[1], ledger.KindAnchor,
			func(anchorIndex uint64, opening *ledger.Entry) (isDone bool, err error) {
				built, err = b.openAnchor(ctx, index, anchorIndex, opening)
				return built != nil, err
			})
		if built != nil || err != nil {
			return built, err
		}
	}
	return nil, ErrNoAnchor
}

// openAnchor returns nil if a lost generation's batch took the number of the
// anchor's batch, or if an offline recovery has abandoned it. It also passes over a
// control batch, whose number a demotion can leave unused.
func (b *builder) openAnchor(
	ctx context.Context, index, anchorIndex uint64, opening *ledger.Entry,
) (*receipt.Receipt, error) {
	if ledger.GetSequence(opening.BatchNumber) == ledger.ControlSequence ||
		b.progress.Rewinds.IsBatchRemoved(anchorIndex, opening.BatchNumber) {
		return nil, nil
	}
	opening.SharedSize = b.progress.Rewinds.GetKeptSize(anchorIndex, opening.SharedSize)
	disclosure := &receipt.Disclosure{
		Company: b.progress.Company, BatchNumber: opening.BatchNumber, Size: anchorIndex,
		AnchorSalt: b.query.GetAnchorSalt(opening),
	}
	headerIndex, anchor, err := b.findBatch(ctx, opening)
	if err != nil {
		return nil, err
	}
	if disclosure.Root, err = b.private.GetRootAt(ctx, anchorIndex); err != nil {
		return nil, err
	}
	if anchor != ledger.ComputeAnchor(disclosure.AnchorSalt, disclosure.Size, disclosure.Root) {
		return nil, nil
	}
	if disclosure.Entry, err = proveInclusion(ctx, b.private, index, anchorIndex); err != nil {
		return nil, err
	}
	disclosure.LeafSalt = b.query.AppendLeafSalt(nil, index, disclosure.Entry.Data)
	built, err := b.build(ctx, headerIndex)
	if err != nil {
		return nil, err
	}
	built.Private = disclosure
	return built, nil
}

// findBatch returns the slot header and the anchor of the company's batch that
// has the number in opening.
func (b *builder) findBatch(
	ctx context.Context, opening *ledger.Entry,
) (headerIndex uint64, anchor ledger.Hash, err error) {
	end := b.certifiedSize
	err = scanEntries(ctx, b.shared, min(opening.SharedSize, end), end, ledger.KindSlotHeader,
		func(index uint64, header *ledger.Entry) (bool, error) {
			for _, batch := range header.Batches {
				if batch.Origin == b.progress.Company && batch.Number == opening.BatchNumber {
					headerIndex, anchor = index, batch.Anchor
				}
			}
			return headerIndex != 0, nil
		})
	if err == nil && headerIndex == 0 {
		err = ErrNotCertified
	}
	return headerIndex, anchor, err
}

// scanEntries visits the entries of one kind in [start, end) until visit is done.
func scanEntries(
	ctx context.Context, source replica.ChainReader, start, end uint64, kind ledger.EntryKind,
	visit func(uint64, *ledger.Entry) (isDone bool, err error),
) error {
	err := source.Read(ctx, start, end, func(index uint64, data []byte) error {
		if ledger.EntryKind(data[0]) != kind {
			return nil
		}
		entry, err := ledger.DecodeEntry(data)
		if err != nil {
			return err
		}
		if isDone, err := visit(index, &entry); err != nil || !isDone {
			return err
		}
		return errStopScan
	})
	if errors.Is(err, errStopScan) {
		return nil
	}
	return err
}
