package server

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/api/apiwire"
)

const (
	// maxTransactionElementCount is far above the list elements of any valid transaction.
	maxTransactionElementCount = 10_000
	// encodedElementRatio elements of frameCall.transactions take the memory of one decoded list element.
	encodedElementRatio = 8
)

var (
	frameSchema       = apiwire.GetSchema(&nerovav1.MultiplexRequest{})
	callSchema        = apiwire.GetSchema(&nerovav1.Call{})
	submitSchema      = apiwire.GetSchema(&nerovav1.SubmitRequest{})
	transactionSchema = apiwire.GetSchema(&nerovav1.Transaction{})
)

// requestFrame is a MultiplexRequest whose transactions are still encoded. They are decoded one at a
// time into the same message, so that a put allocates nothing on its way into a request record.
type requestFrame struct {
	// header has every field but the calls.
	header nerovav1.MultiplexRequest
	calls  []frameCall
	// buffer holds the encoded frame until releaseBuffer. Only the calls' transactions alias it.
	buffer *[]byte
}

// frameCall is a call, and its transactions if it is a submit.
type frameCall struct {
	*nerovav1.Call
	transactions [][]byte
	// refusal fails this call alone.
	refusal error
}

// decode first calls reserveElements with the number of decoded list elements that the frame's memory equals.
func (f *requestFrame) decode(buffers mem.BufferSlice, reserveElements func(elementCount int) error) error {
	f.buffer = takeBuffer()
	*f.buffer = slices.Grow(*f.buffer, buffers.Len())[:buffers.Len()]
	buffers.CopyTo(*f.buffer)
	elementCount, err := countFrameElements(*f.buffer)
	if err != nil {
		return convertDecodingError(err)
	}
	// One call at a time is converted or refused, while the transactions of the others stay encoded.
	err = reserveElements(min(elementCount, nerovav1.MaxTransactionCount) + elementCount/encodedElementRatio)
	if err != nil {
		return err
	}
	var refusal error
	err = splitFields(*f.buffer, apiwire.CallsField, f.decodeCall, func(field []byte) {
		refusal = cmp.Or(refusal, mergeField(&f.header, frameSchema, field))
	})
	return convertDecodingError(cmp.Or(err, refusal))
}

// countFrameElements counts the calls and transactions of frame, and refuses more than MaxElementCount.
func countFrameElements(frame []byte) (elementCount int, err error) {
	skipField := func([]byte) {}
	countTransaction := func([]byte) error {
		if elementCount++; elementCount > nerovav1.MaxElementCount {
			return fmt.Errorf("frame has at least %d list elements, limit %d", elementCount, nerovav1.MaxElementCount)
		}
		return nil
	}
	visitSubmit := func(submit []byte) error {
		return splitFields(submit, apiwire.TransactionsField, countTransaction, skipField)
	}
	err = splitFields(frame, apiwire.CallsField, func(call []byte) error {
		elementCount++
		return splitFields(call, apiwire.SubmitField, visitSubmit, skipField)
	}, skipField)
	return elementCount, err
}

// releaseBuffer invalidates the calls' transactions.
func (f *requestFrame) releaseBuffer() { returnBuffer(f.buffer) }

func (f *requestFrame) decodeCall(encodedCall []byte) error {
	if len(f.calls) == nerovav1.MaxFrameCallCount {
		return fmt.Errorf("frame has more than %d calls", nerovav1.MaxFrameCallCount)
	}
	f.calls = append(f.calls, frameCall{Call: &nerovav1.Call{}})
	call := &f.calls[len(f.calls)-1]
	return splitFields(encodedCall, apiwire.SubmitField, f.decodeSubmit, func(field []byte) {
		call.refusal = cmp.Or(call.refusal, mergeField(call.Call, callSchema, field))
	})
}

// decodeSubmit decodes the request of the last call.
func (f *requestFrame) decodeSubmit(encodedSubmit []byte) error {
	call := &f.calls[len(f.calls)-1]
	if call.GetSubmit() == nil {
		call.Request, call.transactions = &nerovav1.Call_Submit{Submit: &nerovav1.SubmitRequest{}}, nil
	}
	return splitFields(encodedSubmit, apiwire.TransactionsField, func(transaction []byte) error {
		call.transactions = append(call.transactions, transaction)
		return nil
	}, func(field []byte) {
		call.refusal = cmp.Or(call.refusal, mergeField(call.GetSubmit(), submitSchema, field))
	})
}

// mergeField checks one encoded field, and merges a copy of it into message.
func mergeField(message decodable, schema *apiwire.Schema, field []byte) error {
	if len(field) > maxReadRequestBytes {
		return newFieldSizeError(len(field))
	}
	if _, err := schema.Check(field); err != nil {
		return err
	}
	return message.UnmarshalVTUnsafe(bytes.Clone(field))
}

// splitFields passes the contents of each occurrence of the message field number to visitSelected, and each
// other field to visitOther.
func splitFields(
	data []byte,
	number protowire.Number,
	visitSelected func([]byte) error,
	visitOther func([]byte),
) error {
	for len(data) > 0 {
		field, err := apiwire.ReadField(data)
		if err != nil {
			return err
		}
		if field.Number != number || field.Type != protowire.BytesType {
			visitOther(data[:field.ByteCount])
		} else if err := visitSelected(field.Contents); err != nil {
			return err
		}
		data = data[field.ByteCount:]
	}
	return nil
}

// transactionList gives the transactions of a request.
type transactionList interface {
	getCount() int
	// countEncodedBytes returns the Protobuf size of the transactions.
	countEncodedBytes() int
	// getTransaction returns a message that is valid until the next call.
	getTransaction(index int) (*nerovav1.Transaction, error)
}

// decodedTransactions is the transactionList of a unary call.
type decodedTransactions []*nerovav1.Transaction

func (l decodedTransactions) getCount() int { return len(l) }

func (l decodedTransactions) countEncodedBytes() int {
	return (&nerovav1.SubmitRequest{Transactions: l}).SizeVT()
}

func (l decodedTransactions) getTransaction(index int) (*nerovav1.Transaction, error) {
	return l[index], nil
}

// encodedTransactions is the transactionList of a frameCall.
type encodedTransactions struct {
	encoded      [][]byte
	transaction  nerovav1.Transaction
	putOperation nerovav1.Transaction_Put
	put          nerovav1.Put
}

func (l *encodedTransactions) getCount() int { return len(l.encoded) }

func (l *encodedTransactions) countEncodedBytes() (byteCount int) {
	for _, transaction := range l.encoded {
		byteCount += protowire.SizeTag(apiwire.TransactionsField) + protowire.SizeBytes(len(transaction))
	}
	return byteCount
}

func (l *encodedTransactions) getTransaction(index int) (*nerovav1.Transaction, error) {
	if _, err := checkMessage(transactionSchema, l.encoded[index], maxTransactionElementCount); err != nil {
		return nil, err
	}
	l.transaction = nerovav1.Transaction{}
	// The generated decoder fills in an operation that is already set.
	if number, _, _ := protowire.ConsumeTag(l.encoded[index]); number == apiwire.PutField {
		l.put, l.putOperation.Put, l.transaction.Operation = nerovav1.Put{}, &l.put, &l.putOperation
	}
	return &l.transaction, l.transaction.UnmarshalVTUnsafe(l.encoded[index])
}
