package ledger

import (
	"math"

	"github.com/nerova-freight/ledger/codec"
)

// EntryKind is the first byte of an entry. It is also the entry's version: a
// changed layout takes a new kind.
type EntryKind byte

// The kinds of entry, each with the fields that follow the kind byte.
const (
	// KindConfiguration: Config. Entry 0 of the shared chain, and the last
	// entry of a slot that ends an epoch.
	KindConfiguration EntryKind = 1
	// KindSlotHeader: Epoch, Slot, Time, Batches, and ClockLag unless it is 0. The transactions of the
	// batches follow it, in order.
	KindSlotHeader EntryKind = 2
	// KindShared: Origin, Time, Transaction, Outcome, and WriteDigest if it has one. With a RequestListPart, it ends
	// instead with WriteDigest and RequestListPart as byte strings, which together are longer than WriteDigestBytes.
	KindShared EntryKind = 3
	// KindOpening: Origin, Generation, SharedSize. Entry 0 of a private chain,
	// and the first entry of each later numbered generation.
	KindOpening EntryKind = 4
	// KindPrivate: SharedSize, Time, Transaction, Outcome; then RuleVersion and Credential, unless RuleVersion is 0;
	// then LinkedIndex, unless that is 0.
	KindPrivate EntryKind = 5
	// KindWeave: SharedStart, SharedSize, SharedRoot. It places the shared
	// entries from SharedStart to SharedSize in the company ledger.
	KindWeave EntryKind = 6
	// KindAnchor: SharedSize, Generation, BatchNumber, and Senders unless it is empty. That batch's anchor
	// commits to all private entries before this one.
	KindAnchor EntryKind = 7
	// KindActivation: SharedSize, Transaction.Contract, ContractVersion. Later
	// transactions of that private contract run under that version.
	KindActivation EntryKind = 8
	// KindLineage: SharedSize, Time, Generation, FirstVersion, IsRestore. The first entry of a Lineage.
	KindLineage EntryKind = 9
	// KindAbandonedState: SharedSize, AbandonedSize, and Config and SharedRows as byte strings. It follows the opening
	// entry of a Rewind, and holds what private transactions read while the shared chain had AbandonedSize entries.
	// An empty Config is that of the previous entry.
	KindAbandonedState EntryKind = 10
	// KindRequestRows: SharedSize, and RequestRows as a byte string. It holds the ids of earlier requests, from which the
	// company's nodes can rebuild their table of them. No receipt shows it.
	KindRequestRows EntryKind = 11
	// KindTrailer: Time, Trailer. While the consortium has view members, it follows the transactions of each slot.
	KindTrailer EntryKind = 12
	// KindPublicImage: Time, PublicImage. The parts of an image precede a trailer. They are in no log.
	KindPublicImage EntryKind = 13
	// KindBatchRecord: Epoch, Slot, Time, SharedStart, and the only element of Batches, whose first transaction has the
	// index SharedStart. It is in no chain: it replaces the slot header in the view log of the batch's origin.
	KindBatchRecord EntryKind = 14
	// sharedWithViewPartByte starts a KindShared with a ViewPart. The outcome is followed by WriteDigest and
	// RequestListPart as byte strings, and by ViewPart.
	sharedWithViewPartByte = 15
	// KindTableChange: Time, Config. It follows the transactions of a slot with a trailer, and gives the public log the
	// participant rows that the slot has changed, as a result of consortium.EncodeConfigAndRows.
	KindTableChange EntryKind = 16
)

// WriteDigestBytes is the length of an Entry.WriteDigest.
const WriteDigestBytes = 16

// Outcome is the result of a transaction.
type Outcome struct {
	// Code is empty for a committed transaction. Otherwise it is the stable,
	// lower-case name of the rejection, such as "not_holder".
	Code string
	// Reason explains a rejection to a person.
	Reason string
	// Output is defined by the contract.
	Output []byte
}

// IsCommitted reports whether the transaction took effect.
func (o Outcome) IsCommitted() bool { return o.Code == "" }

// Entry is one leaf of a chain. Kind says which fields are set.
type Entry struct {
	Kind   EntryKind
	Origin string
	// Time is the commit time in Unix milliseconds.
	Time        int64
	Transaction Transaction
	Outcome     Outcome
	// WriteDigest is set if a custom shared contract committed the transaction under rule version 2. It is a
	// prefix of the SHA-256 of the writes in order: each key, whether the write is a deletion, and its value.
	// Under rule version 3, each transaction that a custom contract's rate limit admits has instead a prefix of the
	// SHA-256 of the interval in milliseconds, the burst count, and that digest if there is one.
	WriteDigest []byte
	// RequestListPart is the result of CutRequestListPart for a shared transaction.
	RequestListPart string
	// ViewPart is empty unless a view member receives the shared transaction.
	ViewPart        ViewPart
	ContractVersion int
	// RuleVersion is that of the company's own rules at a private transaction, or 0 for version 1.
	RuleVersion int
	// Credential is the name of the credential that sent a private transaction.
	Credential string
	// LinkedIndex is the shared entry whose commit caused a private transaction to run, or 0.
	LinkedIndex uint64
	// Senders has those of the transactions of an anchor's batch, in order.
	Senders []Sender

	// Config is an encoded consortium.Config.
	Config  []byte
	Epoch   uint64
	Slot    uint64
	Batches []BatchHeader
	// ClockLag is by how many milliseconds the block's time was behind Time, from rule version 3 on. It equals Time
	// for a gap block.
	ClockLag int64

	// SharedSize is the size of the shared chain at this private entry.
	SharedSize  uint64
	SharedStart uint64
	SharedRoot  Hash
	Generation  uint64
	BatchNumber uint64

	// FirstVersion and IsRestore are those of the Lineage that the entry opens.
	FirstVersion uint64
	IsRestore    bool

	AbandonedSize uint64
	// SharedRows is a list of rows of the shared state: the key, whether the row exists, and the value.
	SharedRows []byte
	// RequestRows is a sequence of rows of the company's own state: the key and the value as byte strings.
	RequestRows []byte

	Trailer     *Trailer
	PublicImage *PublicImage
}

// GetEntryKind returns the Kind of an encoded entry, which is not empty.
func GetEntryKind(data []byte) EntryKind {
	if data[0] == sharedWithViewPartByte {
		return KindShared
	}
	return EntryKind(data[0])
}

// Sender is a run of a batch's transactions that one credential sent. Credential is empty for a node's own.
type Sender struct {
	Credential       string
	TransactionCount int
}

// AppendSender appends the credential and the transaction count.
func AppendSender(buffer []byte, sender Sender) []byte {
	return codec.AppendCount(codec.AppendString(buffer, sender.Credential), sender.TransactionCount)
}

// ReadSender reads what AppendSender wrote.
func ReadSender(reader *codec.Reader) Sender {
	return Sender{Credential: reader.ReadString(), TransactionCount: reader.ReadSize(MaxBatchTransactionCount)}
}

// AppendEntry appends the kind byte and that kind's fields.
func AppendEntry(buffer []byte, entry *Entry) []byte {
	buffer = append(buffer, byte(entry.Kind))
	switch entry.Kind {
	case KindConfiguration:
		return append(buffer, entry.Config...)
	case KindSlotHeader:
		buffer = codec.AppendUint(codec.AppendUint(buffer, entry.Epoch), entry.Slot)
		buffer = codec.AppendList(codec.AppendInt(buffer, entry.Time), entry.Batches, appendBatchHeader)
		if entry.ClockLag == 0 {
			return buffer
		}
		return codec.AppendInt(buffer, entry.ClockLag)
	case KindShared:
		if len(entry.ViewPart) > 0 {
			buffer[len(buffer)-1] = sharedWithViewPartByte
		}
		buffer = appendExecution(codec.AppendString(buffer, entry.Origin), entry)
		if entry.RequestListPart == "" && len(entry.ViewPart) == 0 {
			return append(buffer, entry.WriteDigest...)
		}
		buffer = codec.AppendString(codec.AppendBytes(buffer, entry.WriteDigest), entry.RequestListPart)
		return append(buffer, entry.ViewPart...)
	case KindOpening:
		buffer = codec.AppendUint(codec.AppendString(buffer, entry.Origin), entry.Generation)
		return codec.AppendUint(buffer, entry.SharedSize)
	case KindPrivate:
		buffer = appendExecution(codec.AppendUint(buffer, entry.SharedSize), entry)
		if entry.RuleVersion == 0 {
			return buffer
		}
		buffer = codec.AppendString(codec.AppendCount(buffer, entry.RuleVersion), entry.Credential)
		if entry.LinkedIndex == 0 {
			return buffer
		}
		return codec.AppendUint(buffer, entry.LinkedIndex)
	case KindWeave:
		buffer = codec.AppendUint(codec.AppendUint(buffer, entry.SharedStart), entry.SharedSize)
		return append(buffer, entry.SharedRoot[:]...)
	case KindAnchor:
		buffer = codec.AppendUint(codec.AppendUint(buffer, entry.SharedSize), entry.Generation)
		buffer = codec.AppendUint(buffer, entry.BatchNumber)
		if len(entry.Senders) == 0 {
			return buffer
		}
		return codec.AppendList(buffer, entry.Senders, AppendSender)
	case KindActivation:
		buffer = codec.AppendString(codec.AppendUint(buffer, entry.SharedSize), entry.Transaction.Contract)
		return codec.AppendCount(buffer, entry.ContractVersion)
	case KindLineage:
		buffer = codec.AppendUint(codec.AppendInt(codec.AppendUint(buffer, entry.SharedSize), entry.Time), entry.Generation)
		return codec.AppendBool(codec.AppendUint(buffer, entry.FirstVersion), entry.IsRestore)
	case KindAbandonedState:
		buffer = codec.AppendUint(codec.AppendUint(buffer, entry.SharedSize), entry.AbandonedSize)
		return codec.AppendBytes(codec.AppendBytes(buffer, entry.Config), entry.SharedRows)
	case KindRequestRows:
		return codec.AppendBytes(codec.AppendUint(buffer, entry.SharedSize), entry.RequestRows)
	case KindTrailer:
		return appendTrailer(codec.AppendInt(buffer, entry.Time), entry.Trailer)
	case KindPublicImage:
		return appendPublicImage(codec.AppendInt(buffer, entry.Time), entry.PublicImage)
	case KindTableChange:
		return append(codec.AppendInt(buffer, entry.Time), entry.Config...)
	case KindBatchRecord:
		buffer = codec.AppendInt(codec.AppendUint(codec.AppendUint(buffer, entry.Epoch), entry.Slot), entry.Time)
		return appendBatchHeader(codec.AppendUint(buffer, entry.SharedStart), entry.Batches[0])
	}
	panic("ledger: entry has no valid kind")
}

func appendExecution(buffer []byte, entry *Entry) []byte {
	buffer = AppendTransaction(codec.AppendInt(buffer, entry.Time), entry.Transaction)
	buffer = codec.AppendString(buffer, entry.Outcome.Code)
	if !entry.Outcome.IsCommitted() {
		buffer = codec.AppendString(buffer, entry.Outcome.Reason)
	}
	return codec.AppendBytes(buffer, entry.Outcome.Output)
}

// LocatePrivateTransaction returns the range of an encoded entry that
// AppendTransaction wrote. The range is empty unless the entry is a KindPrivate.
func LocatePrivateTransaction(data []byte) (start, end int) {
	reader := codec.NewReader(data)
	if EntryKind(reader.ReadUint8()) != KindPrivate {
		return 0, 0
	}
	reader.ReadUint()
	reader.ReadInt()
	start = len(data) - reader.Len()
	if ReadTransaction(reader); reader.Err() != nil {
		return 0, 0
	}
	return start, len(data) - reader.Len()
}

// readSharedSuffix reads the fields of a KindShared that follow the outcome.
func readSharedSuffix(reader *codec.Reader, entry *Entry) {
	switch {
	case reader.Len() == WriteDigestBytes:
		entry.WriteDigest = reader.ReadRest()
	case reader.Len() > WriteDigestBytes:
		entry.WriteDigest, entry.RequestListPart = readWriteDigest(reader), readRequestList(reader, maxRequestListPartBytes)
	}
}

// readViewSuffix is readSharedSuffix for an entry with a ViewPart.
func readViewSuffix(reader *codec.Reader, entry *Entry) {
	if entry.WriteDigest = readWriteDigest(reader); reader.Len() > 0 && reader.GetUnread()[0] == 0 {
		reader.ReadUint8()
	} else {
		entry.RequestListPart = readRequestList(reader, maxRequestListPartBytes)
	}
	entry.ViewPart = readViewPart(reader)
}

func readWriteDigest(reader *codec.Reader) []byte {
	digest := reader.ReadBytes()
	if len(digest) == 0 {
		return nil
	}
	if len(digest) != WriteDigestBytes {
		reader.Fail("write digest has %d bytes, expected 0 or %d", len(digest), WriteDigestBytes)
	}
	return digest
}

func readClockLag(reader *codec.Reader) int64 {
	if reader.Len() == 0 {
		return 0
	}
	lag := reader.ReadInt()
	if lag <= 0 {
		reader.Fail("entry has trailing bytes")
	}
	return lag
}

// DecodeEntry reads what AppendEntry wrote.
func DecodeEntry(data []byte) (Entry, error) {
	reader := codec.NewReader(data)
	entry := Entry{Kind: EntryKind(reader.ReadUint8())}
	switch entry.Kind {
	case KindConfiguration:
		entry.Config = reader.ReadRest()
	case KindSlotHeader:
		entry.Epoch, entry.Slot, entry.Time = reader.ReadUint(), reader.ReadUint(), reader.ReadInt()
		entry.Batches = readListFromCopy(reader, MaxBlockBatchCount, readBatchHeader)
		entry.ClockLag = readClockLag(reader)
	case KindShared:
		entry.Origin = reader.ReadString()
		readExecution(reader, &entry)
		readSharedSuffix(reader, &entry)
	case sharedWithViewPartByte:
		entry.Kind, entry.Origin = KindShared, reader.ReadString()
		readExecution(reader, &entry)
		readViewSuffix(reader, &entry)
	case KindOpening:
		entry.Origin, entry.Generation, entry.SharedSize = reader.ReadString(), reader.ReadUint(), reader.ReadUint()
	case KindPrivate:
		entry.SharedSize = reader.ReadUint()
		readExecution(reader, &entry)
		if reader.Len() > 0 {
			entry.RuleVersion, entry.Credential = reader.ReadSize(math.MaxInt32), reader.ReadString()
			if entry.RuleVersion == 0 {
				reader.Fail("entry has trailing bytes")
			}
		}
		if reader.Len() > 0 {
			entry.LinkedIndex = reader.ReadUint()
			if entry.LinkedIndex == 0 || entry.LinkedIndex >= entry.SharedSize {
				reader.Fail("entry is linked to shared index %d, expected one below %d", entry.LinkedIndex,
					entry.SharedSize)
			}
		}
	case KindWeave:
		entry.SharedStart, entry.SharedSize = reader.ReadUint(), reader.ReadUint()
		reader.ReadInto(entry.SharedRoot[:])
	case KindAnchor:
		entry.SharedSize, entry.Generation, entry.BatchNumber = reader.ReadUint(), reader.ReadUint(), reader.ReadUint()
		if reader.Len() > 0 {
			entry.Senders = readListFromCopy(reader, math.MaxInt, ReadSender)
			if len(entry.Senders) == 0 {
				reader.Fail("entry has trailing bytes")
			}
		}
	case KindActivation:
		entry.SharedSize, entry.Transaction.Contract = reader.ReadUint(), reader.ReadString()
		entry.ContractVersion = reader.ReadSize(math.MaxInt32)
	case KindLineage:
		entry.SharedSize, entry.Time, entry.Generation = reader.ReadUint(), reader.ReadInt(), reader.ReadUint()
		entry.FirstVersion, entry.IsRestore = reader.ReadUint(), reader.ReadBool()
	case KindAbandonedState:
		entry.SharedSize, entry.AbandonedSize = reader.ReadUint(), reader.ReadUint()
		entry.Config, entry.SharedRows = reader.ReadBytes(), reader.ReadBytes()
	case KindRequestRows:
		entry.SharedSize, entry.RequestRows = reader.ReadUint(), reader.ReadBytes()
	case KindTrailer:
		entry.Time, entry.Trailer = reader.ReadInt(), readTrailer(reader)
	case KindPublicImage:
		entry.Time, entry.PublicImage = reader.ReadInt(), readPublicImage(reader)
	case KindTableChange:
		entry.Time, entry.Config = reader.ReadInt(), reader.ReadRest()
	case KindBatchRecord:
		entry.Epoch, entry.Slot, entry.Time = reader.ReadUint(), reader.ReadUint(), reader.ReadInt()
		entry.SharedStart, entry.Batches = reader.ReadUint(), []BatchHeader{readBatchHeader(reader)}
	default:
		reader.Fail("entry has unknown kind %d", entry.Kind)
	}
	return entry, reader.Finish()
}

func readExecution(reader *codec.Reader, entry *Entry) {
	entry.Time = reader.ReadInt()
	contractName, payload := ReadTransaction(reader)
	entry.Transaction = Transaction{Contract: string(contractName), Payload: payload}
	if entry.Outcome.Code = reader.ReadString(); !entry.Outcome.IsCommitted() {
		entry.Outcome.Reason = reader.ReadString()
	}
	entry.Outcome.Output = reader.ReadBytes()
}

// readListFromCopy is codec.ReadList, but does not make reader escape to the heap.
func readListFromCopy[T any](reader *codec.Reader, limit int, readElement func(*codec.Reader) T) []T {
	copied := *reader
	list := codec.ReadList(&copied, limit, readElement)
	*reader = copied
	return list
}
