package sharedlane

import (
	"crypto/sha256"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

// requestListFlag is added to the count of RejectedOffsets of an OwnBatch that has a RequestList.
const requestListFlag = 2 * ledger.MaxBatchTransactionCount

// Summary is all that the log lane needs to know about an executed slot. A marker record carries it.
type Summary struct {
	Checkpoint ledger.Checkpoint
	// Time is the slot's time, in Unix milliseconds.
	Time int64
	// NextConfig is set if the slot ends its epoch. Its participants are not encoded; Position.Advance supplies them.
	NextConfig *consortium.Config
	// ChangedParticipants are the rows that the slot has changed.
	ChangedParticipants []consortium.Participant
	// LastBatchNumbers holds the last batch of each sequence that has one in the slot.
	LastBatchNumbers ledger.LastBatchNumbers
	OwnBatches       []OwnBatch
}

// OwnBatch locates a batch of Options.Company in the shared chain.
type OwnBatch struct {
	Number uint64
	// ContentDigest is the result of ComputeContentDigest.
	ContentDigest ledger.Hash
	// FirstIndex is the index of the entry of its first transaction.
	FirstIndex uint64
	// RejectedOffsets lists its rejected transactions in ascending order.
	RejectedOffsets []uint64
	// RequestList is that of the batch. The log lane clears it if the outbox has the batch.
	RequestList string
	// Outcomes is nil unless ExecuteBlock was asked for it. It is not encoded.
	Outcomes []ledger.Outcome
}

// ComputeContentDigest returns the digest of the anchor and the transactions of batch.
func ComputeContentDigest(batch *ledger.Batch) (digest ledger.Hash) {
	hasher := sha256.New()
	hasher.Write(batch.Anchor[:])
	hasher.Write(batch.Body)
	hasher.Sum(digest[:0])
	return digest
}

// Result describes a slot that this node has executed.
type Result struct {
	Summary
	// Batches are those that the slot took.
	Batches []ledger.BatchHeader
	// CustomContracts names the custom contracts that ran.
	CustomContracts []string
	// WrittenKeyHashes is set by the caller of ExecuteBlock, from Lane.TakeWrittenKeyHashes.
	WrittenKeyHashes []uint64
	// UndoLog is likewise from Lane.TakeUndoLog.
	UndoLog UndoLog
}

// AppendSummary appends the fields of summary in order.
func AppendSummary(buffer []byte, summary *Summary) []byte {
	buffer = codec.AppendInt(ledger.AppendCheckpoint(buffer, summary.Checkpoint), summary.Time)
	buffer = codec.AppendBytes(buffer, consortium.EncodeConfigAndRows(summary.NextConfig, summary.ChangedParticipants))
	buffer = codec.AppendMap(buffer, summary.LastBatchNumbers, codec.AppendUint)
	return codec.AppendList(buffer, summary.OwnBatches, appendOwnBatch)
}

func appendOwnBatch(buffer []byte, batch OwnBatch) []byte {
	buffer = append(codec.AppendUint(buffer, batch.Number), batch.ContentDigest[:]...)
	buffer = codec.AppendUint(buffer, batch.FirstIndex)
	if batch.RequestList == "" {
		buffer = codec.AppendCount(buffer, len(batch.RejectedOffsets))
	} else {
		buffer = codec.AppendString(codec.AppendCount(buffer, requestListFlag+len(batch.RejectedOffsets)), batch.RequestList)
	}
	for _, offset := range batch.RejectedOffsets {
		buffer = codec.AppendUint(buffer, offset)
	}
	return buffer
}

// ReadSummary reads what AppendSummary wrote.
func ReadSummary(reader *codec.Reader) *Summary {
	summary := &Summary{Checkpoint: ledger.ReadCheckpoint(reader), Time: reader.ReadInt()}
	var err error
	summary.NextConfig, summary.ChangedParticipants, err = consortium.ParseConfigAndRows(reader.ReadBytes())
	if err != nil {
		reader.Fail("%v", err)
	}
	summary.LastBatchNumbers = codec.ReadMap(reader, (*codec.Reader).ReadUint)
	summary.OwnBatches = codec.ReadList(reader, ledger.MaxBlockBatchCount, readOwnBatch)
	return summary
}

func readOwnBatch(reader *codec.Reader) OwnBatch {
	batch := OwnBatch{Number: reader.ReadUint()}
	reader.ReadInto(batch.ContentDigest[:])
	batch.FirstIndex = reader.ReadUint()
	rejectedCount := reader.ReadSize(requestListFlag + ledger.MaxBatchTransactionCount)
	if rejectedCount >= requestListFlag {
		rejectedCount, batch.RequestList = rejectedCount-requestListFlag, reader.ReadString()
	}
	for ; rejectedCount > 0 && reader.Err() == nil; rejectedCount-- {
		batch.RejectedOffsets = append(batch.RejectedOffsets, reader.ReadUint())
	}
	return batch
}
