// Package wire defines what the agents of different companies exchange.
//
// A frame is a version byte and a list of messages. A message is a kind byte,
// the sender's epoch and a length-prefixed body. Numbers are varints, and
// decoded byte slices alias the input.
package wire

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

const frameVersion = 2

// Limits of frames and of fetches.
const (
	// MaxFrameMessageCount bounds the signature checks that one frame can cause.
	MaxFrameMessageCount = 128
	MaxFetchEntryCount   = 8192
	// FullFetchBytes is the total entry size from which a FetchResponse may
	// hold fewer entries than were requested.
	FullFetchBytes = 2 << 20
	// maxProofHashCount covers two compact ranges of a tree of 2^64 leaves.
	maxProofHashCount = 192
	maxRecoveryCount  = 1024
)

// Kind identifies the body of a message.
type Kind byte

// The kinds of message, each with its body.
const (
	KindHeartbeat       Kind = 1  // Heartbeat
	KindBatch           Kind = 2  // ledger.AppendBatch, from its origin or on request
	KindEngine          Kind = 3  // a message of the global engine
	KindShare           Kind = 4  // Share
	KindCertificate     Kind = 5  // ledger.AppendCertificate
	KindEvidence        Kind = 6  // consortium.Evidence
	KindFetchRequest    Kind = 7  // FetchRequest
	KindFetchResponse   Kind = 8  // FetchResponse
	KindEcho            Kind = 9  // the Nonce of a Heartbeat
	KindAcknowledgement Kind = 10 // EncodeReferences, of batches that the sender holds
	KindBatchRequest    Kind = 11 // EncodeReferences
	KindOutline         Kind = 12 // Outline
	KindOutlineRequest  Kind = 13 // EncodeBlockID
	KindRecoveries      Kind = 15 // EncodeRecoveries, of the sender's configuration; it follows a Heartbeat
	KindQuotaDebts      Kind = 16 // EncodeQuotaDebts, for the members' data sequences and then their control sequences
	KindSubscription    Kind = 17 // Subscription, from a participant
	KindDelivery        Kind = 18 // Delivery, to a participant
	KindClockReport     Kind = 19 // ClockReport; it follows a Heartbeat
	KindIdleQuery       Kind = 20 // IdleSlot with only its QueryID, from a participant
	KindIdleSlot        Kind = 21 // IdleSlot, to a participant
	KindHeldBatchQuery  Kind = 22 // empty, from a participant; it precedes a Heartbeat
	KindHeldBatch       Kind = 23 // HeldBatch, to a participant; it precedes the answer to that Heartbeat

	KindViewSubscription Kind = 40 // ViewSubscription, from a view member
	KindViewDelivery     Kind = 41 // ViewDelivery, to a view member
	KindEntryRequest     Kind = 42 // EntryRequest, from a view member
	KindEntryResponse    Kind = 43 // EntryResponse, to a view member
	KindViewScope        Kind = 44 // empty, to a view member; it follows the answer to a Heartbeat
)

// Message is one element of a frame.
type Message struct {
	Kind  Kind
	Epoch uint64
	Body  []byte
}

// EncodeFrame returns the frame that holds messages.
func EncodeFrame(messages []Message) []byte {
	size := 8
	for _, message := range messages {
		size += 16 + len(message.Body)
	}
	return codec.AppendList(
		append(make([]byte, 0, size), frameVersion),
		messages,
		func(buffer []byte, message Message) []byte {
			return codec.AppendBytes(codec.AppendUint(append(buffer, byte(message.Kind)), message.Epoch), message.Body)
		},
	)
}

// DecodeFrame reads what EncodeFrame wrote.
func DecodeFrame(data []byte) ([]Message, error) {
	reader := codec.NewReader(data)
	reader.ReadVersion("agent frame", frameVersion)
	messages := codec.ReadList(reader, MaxFrameMessageCount, func(reader *codec.Reader) Message {
		return Message{Kind: Kind(reader.ReadUint8()), Epoch: reader.ReadUint(), Body: reader.ReadBytes()}
	})
	return messages, reader.Finish()
}

// DecodeBatch reads the body of a KindBatch message. It checks no signature.
func DecodeBatch(body []byte) (ledger.Batch, error) {
	reader := codec.NewReader(body)
	batch := ledger.ReadBatch(reader)
	if batch.LacksAttachments() { // It would have the same reference as the complete batch.
		reader.Fail("batch %d has an attachment digest, but no attachments", batch.Number)
	}
	return batch, reader.Finish()
}

// Nonce is unpredictable, so that nobody can echo it before it has arrived.
type Nonce [8]byte

// Heartbeat reports its sender's progress and measures the round trip. It is
// not signed, and only affects timers and retransmission.
type Heartbeat struct {
	// Incarnation changes when the sender has lost what it received before.
	Incarnation uint64
	// ReplacementCount and IsViewActive are those of the sender's global.Status.
	ReplacementCount uint64
	IsViewActive     bool
	// IsAbleToPropose is false for a company that lacks its key or lags.
	IsAbleToPropose bool
	// LacksSigningKey reports that the sender cannot sign in its epoch.
	LacksSigningKey bool
	// SuspectsProposer holds until the next heartbeat.
	SuspectsProposer bool
	// IsCongested reports that more than f links of the sender are saturated.
	IsCongested   bool
	AppliedSlot   uint64
	CertifiedSlot uint64
	// HasUnappliedSlot reports that the sender has proposed or voted on a slot after AppliedSlot.
	HasUnappliedSlot bool
	// HeldBatchNumbers holds the numbers up to which the sender has received or
	// applied all batches of the recipient.
	HeldBatchNumbers ledger.BatchNumbers
	// CommitLatency is the recent peak latency of the sender's company log.
	CommitLatency time.Duration
	// Queueing is how long the sender's commits wait for its disk and processors.
	Queueing time.Duration
	// Nonce is returned at once in a KindEcho message.
	Nonce Nonce
}

func (h *Heartbeat) listFlags() []*bool {
	return []*bool{
		&h.IsViewActive, &h.IsAbleToPropose, &h.SuspectsProposer, &h.IsCongested, &h.LacksSigningKey, &h.HasUnappliedSlot,
	}
}

// Encode returns the fields in order, with the flags in one byte and durations in nanoseconds.
func (h Heartbeat) Encode() []byte {
	buffer := codec.AppendUint(codec.AppendUint(make([]byte, 0, 64), h.Incarnation), h.ReplacementCount)
	var flagBits byte
	for bitIndex, flag := range h.listFlags() {
		if *flag {
			flagBits |= 1 << bitIndex
		}
	}
	buffer = append(buffer, flagBits)
	for _, number := range append([]uint64{h.AppliedSlot, h.CertifiedSlot}, h.HeldBatchNumbers[:]...) {
		buffer = codec.AppendUint(buffer, number)
	}
	buffer = codec.AppendInt(codec.AppendInt(buffer, int64(h.CommitLatency)), int64(h.Queueing))
	return append(buffer, h.Nonce[:]...)
}

// DecodeHeartbeat reads what Heartbeat.Encode wrote.
func DecodeHeartbeat(body []byte) (Heartbeat, error) {
	reader := codec.NewReader(body)
	heartbeat := Heartbeat{Incarnation: reader.ReadUint(), ReplacementCount: reader.ReadUint()}
	flagBits, flags := reader.ReadUint8(), heartbeat.listFlags()
	if flagBits>>len(flags) != 0 {
		return Heartbeat{}, fmt.Errorf("heartbeat has unknown flags in %#x", flagBits)
	}
	for bitIndex, flag := range flags {
		*flag = flagBits&(1<<bitIndex) != 0
	}
	heartbeat.AppliedSlot, heartbeat.CertifiedSlot = reader.ReadUint(), reader.ReadUint()
	heartbeat.HeldBatchNumbers = ledger.BatchNumbers{reader.ReadUint(), reader.ReadUint()}
	heartbeat.CommitLatency, heartbeat.Queueing = time.Duration(reader.ReadInt()), time.Duration(reader.ReadInt())
	reader.ReadInto(heartbeat.Nonce[:])
	return heartbeat, reader.Finish()
}

// ClockReport holds times of its sender, in Unix milliseconds.
type ClockReport struct {
	// Time is its clock, and Floor the earliest time of a new block that it proposes or votes for.
	Time, Floor int64
	// StoredFloor is the floor that would outlast its restart.
	StoredFloor int64
	// IsPolled reports that a read waits for the recipient's next report, and for its StoredFloor.
	IsPolled bool
}

// Encode returns the fields in order.
func (r ClockReport) Encode() []byte {
	buffer := codec.AppendInt(codec.AppendInt(nil, r.Time), r.Floor)
	return codec.AppendBool(codec.AppendInt(buffer, r.StoredFloor), r.IsPolled)
}

// DecodeClockReport reads what ClockReport.Encode wrote.
func DecodeClockReport(body []byte) (ClockReport, error) {
	reader := codec.NewReader(body)
	report := ClockReport{
		Time: reader.ReadInt(), Floor: reader.ReadInt(), StoredFloor: reader.ReadInt(), IsPolled: reader.ReadBool(),
	}
	return report, reader.Finish()
}

// EncodeRecoveries returns a list of each recovery's epoch, slot, index and ID.
func EncodeRecoveries(recoveries []consortium.Recovery) []byte {
	return codec.AppendList(nil, recoveries, func(buffer []byte, recovery consortium.Recovery) []byte {
		buffer = codec.AppendUint(codec.AppendUint(buffer, recovery.Epoch), recovery.Slot)
		return codec.AppendUint(codec.AppendUint(buffer, recovery.Index), recovery.ID)
	})
}

// DecodeRecoveries reads what EncodeRecoveries wrote.
func DecodeRecoveries(body []byte) ([]consortium.Recovery, error) {
	reader := codec.NewReader(body)
	recoveries := codec.ReadList(reader, maxRecoveryCount, func(reader *codec.Reader) consortium.Recovery {
		return consortium.Recovery{
			Epoch: reader.ReadUint(), Slot: reader.ReadUint(), Index: reader.ReadUint(), ID: reader.ReadUint(),
		}
	})
	return recoveries, reader.Finish()
}

// QuotaDebt is the time until an origin's cost quotas have covered its ordered batches.
type QuotaDebt struct{ Ordinary, Control time.Duration }

// EncodeQuotaDebts returns the list of debts, each with its fields in nanoseconds.
func EncodeQuotaDebts(debts []QuotaDebt) []byte {
	return codec.AppendList(nil, debts, func(buffer []byte, debt QuotaDebt) []byte {
		return codec.AppendInt(codec.AppendInt(buffer, int64(debt.Ordinary)), int64(debt.Control))
	})
}

// DecodeQuotaDebts reads at most maxCount debts that EncodeQuotaDebts wrote.
func DecodeQuotaDebts(body []byte, maxCount int) ([]QuotaDebt, error) {
	reader := codec.NewReader(body)
	debts := codec.ReadList(reader, maxCount, func(reader *codec.Reader) QuotaDebt {
		return QuotaDebt{Ordinary: time.Duration(reader.ReadInt()), Control: time.Duration(reader.ReadInt())}
	})
	return debts, reader.Finish()
}

// Share is the sender's signature of a checkpoint.
type Share struct {
	Checkpoint ledger.Checkpoint
	Signature  consortium.Signature
}

// Encode returns the checkpoint followed by the signature.
func (s Share) Encode() []byte {
	return append(ledger.AppendCheckpoint(make([]byte, 0, 128), s.Checkpoint), s.Signature[:]...)
}

// DecodeShare reads what Share.Encode wrote. It checks no signature.
func DecodeShare(body []byte) (Share, error) {
	reader := codec.NewReader(body)
	share := Share{Checkpoint: ledger.ReadCheckpoint(reader)}
	reader.ReadInto(share.Signature[:])
	return share, reader.Finish()
}

// FetchRequest asks for the entries of the shared chain from Start up to End,
// with their proof in the tree of TreeSize entries.
type FetchRequest struct{ Start, End, TreeSize uint64 }

// Encode returns the fields in order.
func (r FetchRequest) Encode() []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, r.Start), r.End), r.TreeSize)
}

// DecodeFetchRequest reads what FetchRequest.Encode wrote, and checks the range.
func DecodeFetchRequest(body []byte) (FetchRequest, error) {
	reader := codec.NewReader(body)
	request := FetchRequest{Start: reader.ReadUint(), End: reader.ReadUint(), TreeSize: reader.ReadUint()}
	if request.Start >= request.End || request.End > request.TreeSize ||
		request.End-request.Start > MaxFetchEntryCount {
		reader.Fail(
			"fetch range [%d, %d) must hold 1 to %d of %d entries",
			request.Start,
			request.End,
			MaxFetchEntryCount,
			request.TreeSize,
		)
	}
	return request, reader.Finish()
}

// FetchResponse answers a FetchRequest. It has no entries if the sender cannot
// serve the request now.
type FetchResponse struct {
	Start, TreeSize uint64
	Entries         [][]byte
	// Proof is the range proof of Entries.
	Proof []tlog.Hash
}

// Encode returns the fields in order.
func (r FetchResponse) Encode() []byte { return r.appendTo(nil) }

func (r FetchResponse) appendTo(buffer []byte) []byte {
	size := 32 + len(r.Proof)*len(tlog.Hash{})
	for _, entry := range r.Entries {
		size += 3 + len(entry)
	}
	buffer = codec.AppendUint(codec.AppendUint(slices.Grow(buffer, size), r.Start), r.TreeSize)
	buffer = codec.AppendList(buffer, r.Entries, codec.AppendBytes)
	return codec.AppendList(
		buffer,
		r.Proof,
		func(buffer []byte, hash tlog.Hash) []byte { return append(buffer, hash[:]...) },
	)
}

// DecodeFetchResponse reads what FetchResponse.Encode wrote. It checks no proof.
func DecodeFetchResponse(body []byte) (FetchResponse, error) {
	reader := codec.NewReader(body)
	response := FetchResponse{
		Start: reader.ReadUint(), TreeSize: reader.ReadUint(),
		Entries: codec.ReadList(reader, MaxFetchEntryCount, (*codec.Reader).ReadBytes),
		Proof: codec.ReadList(reader, maxProofHashCount, func(reader *codec.Reader) (hash tlog.Hash) {
			reader.ReadInto(hash[:])
			return hash
		}),
	}
	return response, reader.Finish()
}
