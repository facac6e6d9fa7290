package prover

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage/rowtable"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/receipt"
)

// reservedBytes of receipt.MaxBytes are left to disclosed keys, and to the response that carries a receipt.
const reservedBytes = 2 << 20

var (
	// ErrTooLong means that a history exceeds receipt.MaxEntryCount or receipt.MaxBytes.
	ErrTooLong = errors.New("history is too long for one receipt")
	// ErrNoCommitment means that the node has no certified root of the container table that includes the container's
	// latest entry.
	ErrNoCommitment = errors.New("no certified state covers the container's history yet")
)

// TableFunc returns the container table as it was when the shared chain had size entries, if the node still has it.
type TableFunc func(size uint64) (*rowtable.Snapshot, *rowtable.Tree, bool)

// ProveHistory returns the receipt of the entries of container, at least up to the one at lastIndex. If the holders
// have made the history too long for a receipt, it proves the holder changes alone.
func ProveHistory(
	ctx context.Context, query *replica.Query, getTable TableFunc, container *custody.Container, lastIndex uint64,
) (*receipt.Receipt, error) {
	b, err := newReceiptBuilder(query)
	if err != nil {
		return nil, err
	}
	if lastIndex >= b.certifiedSize {
		return nil, ErrNotCertified
	}
	var state *receipt.StateProof
	if b.progress.Keyring.Config.HasRuleVersion(consortium.RuleVersion2) {
		if container, state, err = b.proveRow(ctx, getTable, container, lastIndex); err != nil {
			return nil, err
		}
	}
	built, err := b.proveHistory(ctx, custody.HistoryAll, container, state)
	if errors.Is(err, ErrTooLong) {
		return b.proveHistory(ctx, custody.HistoryHolderChanges, container, state)
	}
	return built, err
}

// proveRow returns the list heads of current in the last certified table, with their proof.
func (b *builder) proveRow(
	ctx context.Context, getTable TableFunc, current *custody.Container, lastIndex uint64,
) (*custody.Container, *receipt.StateProof, error) {
	certified := commitment.GetCertified(b.query.GetCommitmentState(), commitment.KindTable)
	snapshot, tree, isKept := getTable(certified.Size)
	if !isKept || lastIndex >= certified.Size || current.GetTableKey() == nil {
		return nil, nil, ErrNoCommitment
	}
	if certified.Index >= b.certifiedSize {
		return nil, nil, ErrNotCertified
	}
	// Either read fails only if a newer certified table has replaced the snapshot.
	_, rowIndex, err := snapshot.Get(nil, current.GetTableKey())
	if err != nil || rowIndex < 0 {
		return nil, nil, ErrNoCommitment
	}
	pageIndex := rowIndex / rowtable.PageRowCount
	rows, err := snapshot.ReadPage(nil, pageIndex)
	if err != nil {
		return nil, nil, ErrNoCommitment
	}
	state := &receipt.StateProof{
		PageIndex: uint64(pageIndex), Page: custody.AppendPageLeaf(nil, rows), Proof: tree.ProvePage(pageIndex),
	}
	proved, err := b.proveEntries(ctx, []uint64{certified.Index})
	if err != nil {
		return nil, nil, err
	}
	state.Commitment = proved[0]
	heads := &custody.DecodePageLeaf(state.Page)[rowIndex%rowtable.PageRowCount]
	heads.Number = current.Number
	return heads, state, nil
}

func (b *builder) proveHistory(
	ctx context.Context, kind custody.HistoryKind, container *custody.Container, state *receipt.StateProof,
) (*receipt.Receipt, error) {
	tooLong := fmt.Errorf("%w: %s has over %d entries or %d MiB; get their receipts by position",
		ErrTooLong, container.Number, receipt.MaxEntryCount, receipt.MaxBytes>>20)
	var indexes []uint64
	payloadBytes := 0 // A receipt has them in base64.
	isTooLong := func() bool { return len(indexes) > receipt.MaxEntryCount || payloadBytes/3*4 > receipt.MaxBytes }
	addEntry := func(entry custody.HistoryEntry) bool {
		if entry.Index < b.certifiedSize {
			indexes = append(indexes, entry.Index)
		}
		return !isTooLong()
	}
	readEntry, stop := custodyquery.StartReadAhead(ctx, b.query, container)
	defer stop()
	readAndCount := func(index uint64) (ledger.Entry, error) {
		entry, err := readEntry(index)
		payloadBytes += len(entry.Transaction.Payload)
		return entry, err
	}
	err := kind.Walk(readAndCount, container.Number, kind.GetLastIndex(container), addEntry)
	if err != nil {
		return nil, err
	}
	if isTooLong() {
		return nil, tooLong
	}
	slices.Reverse(indexes)
	built, err := b.build(ctx, indexes...)
	if err != nil {
		return nil, err
	}
	built.State = state
	if kind == custody.HistoryAll {
		built.Container = container.Number
	} else {
		built.HoldersOf = container.Number
	}
	if len(built.Encode()) > receipt.MaxBytes-reservedBytes {
		return nil, tooLong
	}
	return built, nil
}

// ProveToContract returns the custody.Operation.Proof of the shared entry at index.
func ProveToContract(ctx context.Context, query *replica.Query, index uint64) ([]byte, error) {
	b, err := newBuilder(query)
	if err != nil {
		return nil, err
	}
	certificate, config := b.progress.Certificate, b.progress.Keyring.Config
	if index >= certificate.Size || certificate.Epoch != config.Epoch {
		return nil, ErrNotCertified
	}
	proved, err := proveInclusion(ctx, b.shared, index, certificate.Size)
	if err != nil {
		return nil, err
	}
	return custody.EncodeProof(config, certificate, proved.Data, proved.Proof), nil
}
