package sharedlane

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

// ExecuteBlock appends the next slot, whose block is data, to the chain. CheckSupport must return nil.
// The result has the outcomes of the company's control batches, and of its others up to the number lastAwaitedBatch.
func (l *Lane) ExecuteBlock(data []byte, lastAwaitedBatch uint64) (*Result, error) {
	config := l.position.Config
	checkpoint := ledger.Checkpoint{Epoch: config.Epoch, Slot: l.position.Checkpoint.Slot + 1}
	defer l.writes.finishSlot(checkpoint.Slot)
	result, err := l.executeContents(checkpoint.Slot, data, lastAwaitedBatch)
	if err != nil {
		return nil, fmt.Errorf("block of slot %d: %w", checkpoint.Slot, err)
	}
	// After a failed read, the results are false, and no claim may be made of them.
	if err := cmp.Or(l.writer.State.Err(), l.writer.Err()); err != nil {
		return nil, fmt.Errorf("block of slot %d: %w", checkpoint.Slot, err)
	}
	if err := l.closeViewLogs(checkpoint.Slot, data, result); err != nil {
		return nil, fmt.Errorf("block of slot %d: %w", checkpoint.Slot, err)
	}
	if result.NextConfig != nil {
		l.writer.AppendEntry(&ledger.Entry{Kind: ledger.KindConfiguration, Config: result.NextConfig.Encode()})
	}
	checkpoint.Size, checkpoint.Root = l.writer.Chain.GetSize(), l.writer.Chain.GetRoot()
	result.Checkpoint = checkpoint
	l.position.Advance(&result.Summary)
	if err := l.finishSlot(result.NextConfig); err != nil {
		return nil, err
	}
	result.CustomContracts = l.writer.Executor.TakeCustomContracts()
	return result, l.writer.Err()
}

// closeViewLogs appends the entries that follow the transactions of slot, whose block is data.
func (l *Lane) closeViewLogs(slot uint64, data []byte, result *Result) error {
	size := l.writer.Chain.GetSize()
	if _, isRecovery := ledger.DecodeRecoveryBlock(data); isRecovery {
		l.views.AddRecovery(slot, size, result.NextConfig)
		return nil
	}
	entries, err := EndViewSlot(l.views, l.writer.Executor, slot, result.Time, size)
	l.writer.AppendEncodedEntries(entries)
	return err
}

// executeContents appends the header and the transactions of slot.
func (l *Lane) executeContents(slot uint64, data []byte, lastAwaitedBatch uint64) (*Result, error) {
	if encoded, isRecovery := ledger.DecodeRecoveryBlock(data); isRecovery {
		next, err := ExecuteRecovery(l.writer.Executor, l.position.Config, encoded, slot, l.writer.Chain.GetSize())
		return &Result{Summary: Summary{Time: l.getSlotTime(0), NextConfig: next}}, err
	}
	block, err := ledger.DecodeBlock(data)
	if err != nil {
		return nil, err
	}
	result := &Result{Summary: Summary{Time: l.getSlotTime(block.Time), LastBatchNumbers: ledger.LastBatchNumbers{}}}
	header := &ledger.Entry{Kind: ledger.KindSlotHeader, Epoch: l.position.Config.Epoch, Slot: slot, Time: result.Time}
	if l.position.Config.HasRuleVersion(consortium.RuleVersion3) {
		header.ClockLag = result.Time - max(block.Time, 0)
	}
	l.writer.Executor.BeginSlot(header)
	batches := l.selectBatches(block.Batches, result)
	for index := range batches {
		l.writer.RequestDeclaredRows(batches[index].Body)
	}
	l.writer.State.InstallRows(l.writer.LoadRequestedRows())
	l.writer.Executor.StartBlock(batches, l.writer.State)

	header.Batches = result.Batches
	l.views.BeginSlot(l.writer.Chain.GetSize(), header, l.position.Config.Participants)
	l.writer.AppendEntry(header)
	for index := range batches {
		l.executeBatch(&batches[index], result, lastAwaitedBatch)
	}
	result.NextConfig = l.writer.Executor.GetNextConfig()
	result.ChangedParticipants = l.writer.Executor.ListChangedParticipants()
	return result, nil
}

// finishSlot captures the state at the points that are due, and starts the epoch of next unless that is nil.
func (l *Lane) finishSlot(next *consortium.Config) error {
	points, err := l.writer.Executor.EndSlot(l.position.Checkpoint.Size)
	if _, isCorrupt := errors.AsType[contract.CorruptStateError](err); isCorrupt {
		return fmt.Errorf("%w: %w", storage.ErrDamaged, err)
	} else if err != nil {
		return err
	}
	for _, point := range points {
		if l.options.HandleCapture != nil {
			l.options.HandleCapture(l.captureState(point))
		}
	}
	if next == nil {
		l.setConfig(l.writer.Executor.GetKeyring().Config)
		return nil
	}
	return l.startEpoch(next)
}

func (l *Lane) getSlotTime(blockTime int64) int64 {
	earliest := l.position.Time
	if config := l.position.Config; config.Epoch > l.position.Checkpoint.Epoch {
		earliest = config.GetEpochStartTime(earliest)
	}
	return max(earliest, blockTime)
}

func (l *Lane) executeBatch(batch *ledger.Batch, result *Result, lastAwaitedBatch uint64) {
	entry := &ledger.Entry{
		Kind: ledger.KindShared, Origin: batch.Origin, Time: result.Time, RequestListPart: batch.RequestList,
	}
	isOwn, firstIndex := batch.Origin == l.options.Company, l.writer.Chain.GetSize()
	l.writer.StartPrediction(batch.Body)
	isAwaited := isOwn && (batch.Number <= lastAwaitedBatch || batch.GetSequence() == ledger.ControlSequence)
	outcomes := l.writer.ExecuteTransactions(entry, codec.NewReader(batch.Body), batch.TransactionCount, isAwaited)
	if isOwn {
		result.OwnBatches = append(result.OwnBatches, OwnBatch{
			Number: batch.Number, ContentDigest: ComputeContentDigest(batch), FirstIndex: firstIndex,
			RejectedOffsets: slices.Clone(l.writer.RejectedOffsets), RequestList: batch.RequestList, Outcomes: outcomes,
		})
	}
}
