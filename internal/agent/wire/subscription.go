package wire

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

// FullParticipantFetchBytes replaces FullFetchBytes in a response to a participant.
const FullParticipantFetchBytes = 256 << 10

// Subscription asks a node of a voter for one Delivery, once it has certified entries from the index Start on.
type Subscription struct {
	// ID is repeated by a Subscription that only updates AwaitedNumber. The voter ignores an ID that it has answered.
	ID    uint64
	Start uint64
	// AwaitedNumber, unless 0, is a batch of the sender. The voter does not delay the Delivery that contains it.
	AwaitedNumber uint64
}

// Encode returns the fields in order.
func (s Subscription) Encode() []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, s.ID), s.Start), s.AwaitedNumber)
}

// DecodeSubscription reads what Subscription.Encode wrote.
func DecodeSubscription(body []byte) (Subscription, error) {
	reader := codec.NewReader(body)
	subscription := Subscription{ID: reader.ReadUint(), Start: reader.ReadUint(), AwaitedNumber: reader.ReadUint()}
	return subscription, reader.Finish()
}

// Delivery answers the Subscription with ID.
type Delivery struct {
	ID          uint64
	Certificate ledger.Certificate
	// FetchResponse holds all entries up to the size of Certificate, or none if the subscriber must fetch them.
	FetchResponse
}

// Encode returns the fields in order.
func (d Delivery) Encode() []byte {
	return d.appendTo(ledger.AppendCertificate(codec.AppendUint(nil, d.ID), d.Certificate))
}

// DecodeDelivery reads what Delivery.Encode wrote. It checks no signature or proof.
func DecodeDelivery(body []byte) (Delivery, error) {
	reader := codec.NewReader(body)
	delivery := Delivery{ID: reader.ReadUint(), Certificate: ledger.ReadCertificate(reader)}
	err := reader.Err()
	if err == nil {
		delivery.FetchResponse, err = DecodeFetchResponse(reader.ReadRest())
	}
	return delivery, err
}

// Attachment is a participant's batch on its way from the node of a voter that verified it to that voter's agent.
type Attachment struct {
	// RowVersion is that of the participant's row under which the signature is valid.
	RowVersion uint64
	Batch      ledger.Batch
}

// Encode returns the fields in order.
func (a Attachment) Encode() []byte {
	buffer := codec.AppendUint(make([]byte, 0, a.Batch.GetAttachedBytes()), a.RowVersion)
	return ledger.AppendBatch(buffer, a.Batch)
}

// DecodeAttachment reads what Attachment.Encode wrote.
func DecodeAttachment(data []byte) (Attachment, error) {
	reader := codec.NewReader(data)
	attachment := Attachment{RowVersion: reader.ReadUint(), Batch: ledger.ReadAttachment(reader)}
	return attachment, reader.Finish()
}

// IdleSlot answers the query with QueryID: no slot after Slot can be dated before Time, in Unix milliseconds. The
// voters' median clock had not passed Time when that query arrived.
type IdleSlot struct {
	QueryID, Slot uint64
	Time          int64
}

// Encode returns the fields in order.
func (s IdleSlot) Encode() []byte {
	return codec.AppendInt(codec.AppendUint(codec.AppendUint(nil, s.QueryID), s.Slot), s.Time)
}

// DecodeIdleSlot reads what IdleSlot.Encode wrote.
func DecodeIdleSlot(body []byte) (IdleSlot, error) {
	reader := codec.NewReader(body)
	idle := IdleSlot{QueryID: reader.ReadUint(), Slot: reader.ReadUint(), Time: reader.ReadInt()}
	return idle, reader.Finish()
}

// HeldBatch proves that a participant has signed the batch with Number and Digest, which a voter may still order.
type HeldBatch struct {
	Number    uint64
	Digest    ledger.Hash
	Signature consortium.Signature
}

// AppendHeldBatch appends the fields of held in order.
func AppendHeldBatch(buffer []byte, held HeldBatch) []byte {
	return append(append(codec.AppendUint(buffer, held.Number), held.Digest[:]...), held.Signature[:]...)
}

// ReadHeldBatch reads what AppendHeldBatch wrote. It checks no signature.
func ReadHeldBatch(reader *codec.Reader) HeldBatch {
	held := HeldBatch{Number: reader.ReadUint()}
	reader.ReadInto(held.Digest[:])
	reader.ReadInto(held.Signature[:])
	return held
}
