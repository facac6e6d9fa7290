package server

import (
	"bytes"
	"slices"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

// Numbers of the fields that lead from a MultiplexRequest to a Put.
const (
	callsField        protowire.Number = 1
	submitField       protowire.Number = 2
	transactionsField protowire.Number = 2
	putField          protowire.Number = 1
)

// requestFrame is a MultiplexRequest whose transactions are still encoded. They are decoded one at a
// time into the same message, so that a put allocates nothing on its way into a request record.
type requestFrame struct {
	// header has every field but the calls.
	header nerovav1.MultiplexRequest
	calls  []frameCall
	// buffer holds the encoded frame until releaseBuffer. Only the calls' transactions alias it.
	buffer    *[]byte
	byteCount int
}

// frameCall is a call, and its transactions if it is a submit.
type frameCall struct {
	*nerovav1.Call
	transactions [][]byte
}

// SizeVT returns the size of the encoded frame, for the receive budget.
func (f *requestFrame) SizeVT() int { return f.byteCount }

func (f *requestFrame) decode(buffers mem.BufferSlice) error {
	f.buffer, f.byteCount = takeBuffer(), buffers.Len()
	*f.buffer = slices.Grow(*f.buffer, f.byteCount)[:f.byteCount]
	buffers.CopyTo(*f.buffer)
	return decodeExceptField(*f.buffer, &f.header, callsField, func(encoded []byte) error {
		f.calls = append(f.calls, frameCall{Call: &nerovav1.Call{}})
		return f.calls[len(f.calls)-1].decode(encoded)
	})
}

// releaseBuffer invalidates the calls' transactions.
func (f *requestFrame) releaseBuffer() { returnBuffer(f.buffer) }

func (c *frameCall) decode(encodedCall []byte) error {
	return decodeExceptField(encodedCall, c.Call, submitField, func(encodedSubmit []byte) error {
		if c.GetSubmit() == nil {
			c.Request, c.transactions = &nerovav1.Call_Submit{Submit: &nerovav1.SubmitRequest{}}, nil
		}
		return decodeExceptField(encodedSubmit, c.GetSubmit(), transactionsField, func(transaction []byte) error {
			c.transactions = append(c.transactions, transaction)
			return nil
		})
	})
}

// decodeExceptField passes each occurrence of the message field exceptedNumber to visit, and merges
// copies of all other fields into message.
func decodeExceptField(data []byte, message interface{ UnmarshalVTUnsafe([]byte) error }, exceptedNumber protowire.Number, visit func([]byte) error) error {
	for len(data) > 0 {
		number, wireType, fieldBytes := protowire.ConsumeField(data)
		if fieldBytes < 0 {
			return protowire.ParseError(fieldBytes)
		}
		var err error
		switch field := data[:fieldBytes]; {
		case wireType != protowire.BytesType:
			err = message.UnmarshalVTUnsafe(field)
		case number != exceptedNumber:
			err = message.UnmarshalVTUnsafe(bytes.Clone(field))
		default:
			_, _, tagBytes := protowire.ConsumeTag(field)
			contents, _ := protowire.ConsumeBytes(field[tagBytes:])
			err = visit(contents)
		}
		if err != nil {
			return err
		}
		data = data[fieldBytes:]
	}
	return nil
}

// transactionList gives the transactions of a request.
type transactionList interface {
	getCount() int
	// getTransaction returns a message that is valid until the next call.
	getTransaction(index int) (*nerovav1.Transaction, error)
}

// decodedTransactions is the transactionList of a unary call.
type decodedTransactions []*nerovav1.Transaction

func (l decodedTransactions) getCount() int { return len(l) }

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

func (l *encodedTransactions) getTransaction(index int) (*nerovav1.Transaction, error) {
	l.transaction = nerovav1.Transaction{}
	// The generated decoder fills in an operation that is already set.
	if number, _, _ := protowire.ConsumeTag(l.encoded[index]); number == putField {
		l.put, l.putOperation.Put, l.transaction.Operation = nerovav1.Put{}, &l.put, &l.putOperation
	}
	return &l.transaction, l.transaction.UnmarshalVTUnsafe(l.encoded[index])
}
