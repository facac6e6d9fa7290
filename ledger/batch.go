// Package ledger defines the formats of the chains and of what companies
// exchange to extend the shared one: transactions, batches, blocks, entries,
// checkpoints and anchors. It performs no I/O.
//
// In the format descriptions, numbers are varints, and strings, byte strings
// and lists follow their length. Decoded byte slices alias the input.
package ledger

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
)

// Hash is a SHA-256 digest.
type Hash = consortium.Hash

// Limits of transactions, batches and blocks.
const (
	// MaxPrivatePayloadBytes leaves room for a 1 MiB value and its conditions.
	MaxPrivatePayloadBytes = 2 << 20
	MaxSharedPayloadBytes  = 64 << 10
	// MaxBatchTransactionCount is also the limit of one request.
	MaxBatchTransactionCount = 10_000
	// MaxBatchBytes limits one shared request, and Batch.Body before rule version 4.
	MaxBatchBytes = 4 << 20
	// MaxEncryptionBytes is the further room in Batch.Body from rule version 4 on, for the envelopes and the grants that
	// a node adds to a request.
	MaxEncryptionBytes   = 2 << 20
	MaxBlockBatchCount   = 4096
	MaxContractNameBytes = 32
	// MaxRequestListBytes is the room for Batch.RequestList beside the largest Body.
	MaxRequestListBytes = 256 << 10
	// MaxBatchContentBytes limits Batch.GetContentBytes, apart from GetEncryptionAllowance.
	MaxBatchContentBytes = MaxBatchBytes + MaxRequestListBytes
	// maxRequestListPartBytes limits Batch.RequestList for each transaction of the batch.
	maxRequestListPartBytes = 192
	// requestListBlockBytes divides the length of a request list and of each part.
	requestListBlockBytes = 16
)

const (
	// A batch starts with batchVersion plus the flag of each optional field that it has.
	batchVersion    = 1
	requestListFlag = 1
	attachmentFlag  = 2
	predecessorFlag = 4

	blockVersion = 1
	// recoveryBlockVersion starts a block that has only RecoveryConfig.
	recoveryBlockVersion = 2
)

// GetEncryptionAllowance returns by how much a batch may exceed MaxBatchBytes and MaxBatchContentBytes under config.
func GetEncryptionAllowance(config *consortium.Config) int {
	if config.HasRuleVersion(consortium.RuleVersion4) {
		return MaxEncryptionBytes
	}
	return 0
}

// Transaction is a call of a contract. Only the contract interprets Payload.
type Transaction struct {
	Contract string
	Payload  []byte
}

// CountPayloadBytes returns the size of the payloads of transactions.
func CountPayloadBytes(transactions []Transaction) (byteCount int) {
	for _, transaction := range transactions {
		byteCount += len(transaction.Payload)
	}
	return byteCount
}

// AppendTransaction appends the contract name and the payload. A transaction
// list is a concatenation of these, with no count.
func AppendTransaction(buffer []byte, transaction Transaction) []byte {
	return codec.AppendBytes(codec.AppendString(buffer, transaction.Contract), transaction.Payload)
}

// ReadTransaction reads what AppendTransaction wrote, without allocating.
func ReadTransaction(reader *codec.Reader) (contractName, payload []byte) {
	return reader.ReadLimitedBytes(MaxContractNameBytes), reader.ReadBytes()
}

// BatchHeader is a batch without its transactions and its request list. A slot's header entry
// keeps it, so that the origin's signature can be checked from the chain alone.
type BatchHeader struct {
	Origin string
	// Number counts the origin's batches in one Sequence, across epochs.
	Number uint64
	// Anchor commits to the origin's private chain.
	Anchor           Hash
	TransactionCount int
	// AttachmentDigest commits to Batch.Attachments. It is zero if the origin attached none.
	AttachmentDigest Hash
	// Predecessor, unless zero, starts the Anchor of the batch before Number. It needs rule version 5. Execution
	// discards the batch if the chain has another one at that number, so the histories of a rollback cannot mix.
	Predecessor AnchorPrefix
	// Signature is zero while the batch is in its origin's outbox.
	Signature consortium.Signature
}

// Batch is one origin's numbered list of shared transactions. A batch with no
// transactions only publishes its anchor.
type Batch struct {
	BatchHeader
	// RequestList is empty before rule version 3. It holds the ids of the batch's requests, as a result of
	// Secret.EncryptRequestList, so that the origin recognizes them after a restore. No other company can read it.
	RequestList string
	// Body is a transaction list.
	Body []byte
	// Attachments are the batches of participants that the origin relays, from rule version 4 on. Voters do not check
	// their origins, numbers or signatures. A block that was rebuilt from the shared chain has none: there, those that
	// execution took follow the relay's batch in Block.Batches.
	Attachments []Batch
}

// GetContentBytes returns the size of Body, RequestList and Attachments.
func (b *Batch) GetContentBytes() int {
	return len(b.Body) + len(b.RequestList) + b.countAttachmentBytes()
}

// CutRequestListPart splits the remaining request list of a batch into the next transaction's Entry.RequestListPart and
// the rest. The slot header omits the lists, because each private receipt contains a whole slot header.
func CutRequestListPart(list string) (part, rest string) {
	partBytes := min(len(list), maxRequestListPartBytes)
	return list[:partBytes], list[partBytes:]
}

// IsRequestListPartAt reports whether CutRequestListPart can give part to the transaction at offset in its batch, if
// the earlier transactions hold precedingBytes of the list.
func IsRequestListPartAt(part string, offset, precedingBytes int) bool {
	return part == "" || precedingBytes == offset*maxRequestListPartBytes
}

func (h *BatchHeader) appendFields(buffer []byte, flags byte) []byte {
	versionIndex := len(buffer)
	buffer = append(buffer, batchVersion+flags)
	if h.HasAttachmentDigest() {
		buffer = append(buffer, h.AttachmentDigest[:]...)
		buffer[versionIndex] += attachmentFlag
	}
	if h.HasPredecessor() {
		buffer = append(buffer, h.Predecessor[:]...)
		buffer[versionIndex] += predecessorFlag
	}
	buffer = codec.AppendString(buffer, h.Origin)
	buffer = append(codec.AppendUint(buffer, h.Number), h.Anchor[:]...)
	return codec.AppendCount(buffer, h.TransactionCount)
}

func (b *Batch) appendSignedFields(buffer []byte) []byte {
	if b.RequestList == "" {
		return b.appendFields(buffer, 0)
	}
	return codec.AppendString(b.appendFields(buffer, requestListFlag), b.RequestList)
}

// ComputeStatement returns what the origin signs in an epoch with config. Its View changes at rule versions 3 and 5, so
// that a pending batch can gain its RequestList and its Predecessor: the earlier signature is then neither valid nor
// evidence. It also differs for a participant, whose pending batch loses the attachments that it had before a demotion.
// A batch of the ControlSequence is signed for one epoch, because a demotion gives it another number.
func (b *Batch) ComputeStatement(config *consortium.Config) consortium.Statement {
	statement := consortium.Statement{Kind: consortium.KindBatch, Slot: b.Number, Digest: b.ComputeDigest()}
	if config.HasRuleVersion(consortium.RuleVersion4) && !config.IsVoter(b.Origin) {
		statement.View = 2
	} else if config.HasRuleVersion(consortium.RuleVersion3) {
		statement.View = 1
	}
	if config.HasRuleVersion(consortium.RuleVersion5) {
		statement.View += 2
	}
	if b.GetSequence() == ControlSequence {
		statement.Epoch = config.Epoch
	}
	return statement
}

// ComputeDigest hashes the encoded batch up to the signature, then the body.
func (b *Batch) ComputeDigest() (digest Hash) {
	hasher := sha256.New()
	hasher.Write(b.appendSignedFields(make([]byte, 0, 128+len(b.RequestList))))
	hasher.Write(b.Body)
	hasher.Sum(digest[:0])
	return digest
}

// CheckRuleVersion fails unless the rule version of config allows the batch's format and size.
func (b *Batch) CheckRuleVersion(config *consortium.Config) error {
	if b.RequestList != "" && !config.HasRuleVersion(consortium.RuleVersion3) {
		return fmt.Errorf("batch %d of %s has a request list, which needs rule version 3", b.Number, b.Origin)
	}
	if b.HasAttachmentDigest() && !config.HasRuleVersion(consortium.RuleVersion4) {
		return fmt.Errorf("batch %d of %s has attachments, which need rule version 4", b.Number, b.Origin)
	}
	if b.usesPredecessors() && !config.HasRuleVersion(consortium.RuleVersion5) {
		return fmt.Errorf("batch %d of %s or an attachment has a predecessor, which needs rule version 5", b.Number, b.Origin)
	}
	if !b.GetSequence().IsOpenTo(config, b.Origin) {
		return fmt.Errorf("batch %d of %s is in the control sequence, which needs a voter and rule version 6",
			b.Number, b.Origin)
	}
	if limit := b.getBodyLimit() + GetEncryptionAllowance(config); len(b.Body) > limit {
		return fmt.Errorf("batch %d of %s has %d bytes, limit %d", b.Number, b.Origin, len(b.Body), limit)
	}
	return nil
}

func (b *Batch) getBodyLimit() int {
	return min(MaxBatchBytes, MaxBatchContentBytes-len(b.RequestList)-b.countAttachmentBytes())
}

// Verify reports whether the batch's origin is in keyring and signed it.
func (b *Batch) Verify(keyring *consortium.Keyring) bool {
	return keyring.Verify(keyring.Config.FindMember(b.Origin), b.ComputeStatement(keyring.Config), b.Signature)
}

func appendBatchHeader(buffer []byte, header BatchHeader) []byte {
	return append(header.appendFields(buffer, 0), header.Signature[:]...)
}

func readBatchHeader(reader *codec.Reader) BatchHeader {
	header := readBatchFields(reader, 0)
	reader.ReadInto(header.Signature[:])
	return header
}

// readBatchFields reads what appendFields wrote with flags.
func readBatchFields(reader *codec.Reader, flags byte) BatchHeader {
	var header BatchHeader
	flags |= peekBatchFlags(reader) & (attachmentFlag | predecessorFlag)
	reader.ReadVersion("batch", batchVersion+flags)
	if flags&attachmentFlag != 0 {
		if reader.ReadInto(header.AttachmentDigest[:]); !header.HasAttachmentDigest() {
			reader.Fail("batch has a zero attachment digest")
		}
	}
	if flags&predecessorFlag != 0 {
		if reader.ReadInto(header.Predecessor[:]); !header.HasPredecessor() {
			reader.Fail("batch has a zero predecessor")
		}
	}
	header.Origin, header.Number = reader.ReadString(), reader.ReadUint()
	reader.ReadInto(header.Anchor[:])
	count := reader.ReadUint()
	if count > MaxBatchTransactionCount {
		reader.Fail("batch has %d transactions, limit %d", count, MaxBatchTransactionCount)
		return BatchHeader{}
	}
	header.TransactionCount = int(count)
	return header
}

// peekBatchFlags returns the flags in the next byte of reader without consuming it, or 0 if it is no batch's version.
func peekBatchFlags(reader *codec.Reader) byte {
	if reader.Len() == 0 || reader.GetUnread()[0]-batchVersion > requestListFlag|attachmentFlag|predecessorFlag {
		return 0
	}
	return reader.GetUnread()[0] - batchVersion
}

// readRequestList reads a request list or a part of one.
func readRequestList(reader *codec.Reader, maxBytes int) string {
	list := reader.ReadLimitedBytes(maxBytes)
	if len(list) == 0 || len(list)%requestListBlockBytes != 0 {
		reader.Fail("request list has %d bytes, expected a positive multiple of %d", len(list), requestListBlockBytes)
	}
	return string(list)
}

// AppendBatch appends the version byte, attachment digest and predecessor unless they are zero, origin, number,
// anchor, transaction count, request list unless it is empty, signature, list of attachments if there is their digest,
// and body.
func AppendBatch(buffer []byte, batch Batch) []byte {
	buffer = append(batch.appendSignedFields(buffer), batch.Signature[:]...)
	if batch.HasAttachmentDigest() {
		buffer = codec.AppendList(buffer, batch.Attachments, AppendBatch)
	}
	return codec.AppendBytes(buffer, batch.Body)
}

// ReadBatch reads what AppendBatch wrote, and checks that the body holds
// exactly TransactionCount transactions within the limits of the newest rule version. It checks no signature.
func ReadBatch(reader *codec.Reader) (batch Batch) {
	if peekBatchFlags(reader)&requestListFlag != 0 {
		batch.BatchHeader = readBatchFields(reader, requestListFlag)
		batch.RequestList = readRequestList(reader, maxRequestListPartBytes*batch.TransactionCount)
		reader.ReadInto(batch.Signature[:])
	} else {
		batch.BatchHeader = readBatchHeader(reader)
	}
	if batch.HasAttachmentDigest() {
		batch.Attachments = readAttachments(reader, batch.AttachmentDigest)
	}
	bodyLimit := batch.getBodyLimit() + MaxEncryptionBytes
	if bodyLimit < 0 {
		reader.Fail("attachments of batch %d exceed the limit by %d bytes", batch.Number, -bodyLimit)
		return Batch{}
	}
	batch.Body = reader.ReadLimitedBytes(bodyLimit)
	body := codec.NewReader(batch.Body)
	for index := 0; index < batch.TransactionCount && body.Err() == nil; index++ {
		if _, payload := ReadTransaction(body); len(payload) > MaxSharedPayloadBytes {
			body.Fail("payload has %d bytes, limit %d", len(payload), MaxSharedPayloadBytes)
		}
	}
	if err := body.Finish(); err != nil {
		reader.Fail("body of batch %d: %v", batch.Number, err)
	}
	return batch
}

// Block is what the global engine decides in one slot.
type Block struct {
	// Time is the proposer's clock in Unix milliseconds; 0 in a gap block.
	Time    int64
	Batches []Batch
	// RecoveryConfig is set, instead of the other fields, in the slot of an offline recovery: it is the encoded
	// configuration of the next epoch. No engine may decide such a block; a recovery certificate authorizes it.
	RecoveryConfig []byte
}

// Encode returns the version byte, the time and the list of batches.
func (b Block) Encode() []byte {
	if b.RecoveryConfig != nil {
		return append([]byte{recoveryBlockVersion}, b.RecoveryConfig...)
	}
	size := 32
	for index := range b.Batches {
		size += b.Batches[index].GetAttachedBytes()
	}
	buffer := codec.AppendInt(append(make([]byte, 0, size), blockVersion), b.Time)
	return codec.AppendList(buffer, b.Batches, AppendBatch)
}

// DecodeRecoveryBlock returns the RecoveryConfig of an encoded block, if it has one.
func DecodeRecoveryBlock(data []byte) (config []byte, isRecovery bool) {
	return bytes.CutPrefix(data, []byte{recoveryBlockVersion})
}

// DecodeBlock reads what Block.Encode wrote, and refuses a recovery block. Empty data is the gap block.
func DecodeBlock(data []byte) (Block, error) {
	if len(data) == 0 {
		return Block{}, nil
	}
	reader := codec.NewReader(data)
	reader.ReadVersion("block", blockVersion)
	block := Block{Time: reader.ReadInt(), Batches: codec.ReadList(reader, MaxBlockBatchCount, ReadBatch)}
	return block, reader.Finish()
}
