package server

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

func encodeSubmitFrame(t testing.TB, transactions ...*nerovav1.Transaction) []byte {
	data, err := (&nerovav1.MultiplexRequest{MinimumPosition: "shared:7", Calls: []*nerovav1.Call{
		{Id: 1, Request: &nerovav1.Call_Submit{Submit: &nerovav1.SubmitRequest{
			RequestId: "id", TimeoutMs: 5, Transactions: transactions,
		}}},
		{Id: 2, Request: &nerovav1.Call_GetRecord{GetRecord: &nerovav1.GetRecordRequest{Key: "key"}}},
	}}).MarshalVT()
	require.NoError(t, err)
	return data
}

// assembleRequest decodes data as a requestFrame, and overwrites the frame's buffer before it returns
// the equivalent message.
func assembleRequest(data []byte) (*nerovav1.MultiplexRequest, error) {
	frame := new(requestFrame)
	if err := frame.decode(mem.BufferSlice{mem.SliceBuffer(data)}, func(int) error { return nil }); err != nil {
		return nil, err
	}
	for _, call := range frame.calls {
		if call.refusal != nil {
			return nil, call.refusal
		}
		frame.header.Calls = append(frame.header.Calls, call.Call)
		list := &encodedTransactions{encoded: call.transactions}
		for index := 0; index < list.getCount() && call.GetSubmit() != nil; index++ {
			list.encoded[index] = bytes.Clone(list.encoded[index])
			transaction, err := list.getTransaction(index)
			if err != nil {
				return nil, err
			}
			call.GetSubmit().Transactions = append(call.GetSubmit().Transactions, proto.CloneOf(transaction))
		}
	}
	clear(*frame.buffer)
	return &frame.header, nil
}

func FuzzRequestFrameAgreesWithTheGeneratedDecoder(f *testing.F) {
	f.Add(
		encodeSubmitFrame(
			f,
			client.PutIfVersion("a", []byte("1"), 3),
			client.Put("b", nil),
			client.Delete("c"),
			&nerovav1.Transaction{},
		),
	)
	f.Add(
		encodeSubmitFrame(
			f,
			client.Handoff(&client.Custody{Container: "CSQU3054383", Seals: []string{"1"}}),
			client.Put("", nil),
		),
	)
	f.Add(
		[]byte{0x0a, 0x0a, 0x12, 0x02, 0x12, 0x00, 0x1a, 0x00, 0x12, 0x02, 0x12, 0x00},
	) // A submit, a read and a submit in one call.
	f.Fuzz(func(t *testing.T, data []byte) {
		actual, err := assembleRequest(data)
		expected := &nerovav1.MultiplexRequest{}
		// The generated decoder accepts some malformed varints, and decodes an operation that a later one replaces.
		if expected.UnmarshalVTUnsafe(data) != nil || proto.Unmarshal(data, &nerovav1.MultiplexRequest{}) != nil {
			return
		}
		if _, checkErr := frameSchema.Check(data); checkErr != nil || len(data) > maxReadRequestBytes {
			return // TestMalformedAndUnknownInput covers the refusal.
		}
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, actual), "expected %v, got %v", expected, actual)
	})
}

// BenchmarkPutFrame converts a frame of 400 puts to contract payloads.
func BenchmarkPutFrame(b *testing.B) {
	buffers := mem.BufferSlice{
		mem.SliceBuffer(
			encodeSubmitFrame(
				b,
				slices.Repeat([]*nerovav1.Transaction{client.Put("bench0/booking/123456", make([]byte, 200))}, 400)...),
		),
	}
	for _, isLazy := range []bool{false, true} {
		b.Run(fmt.Sprint("lazy=", isLazy), func(b *testing.B) {
			b.ReportAllocs()
			var payloads []byte
			for b.Loop() {
				frame := new(requestFrame)
				var list transactionList
				if isLazy {
					require.NoError(b, frame.decode(buffers, func(int) error { return nil }))
					list = &encodedTransactions{encoded: frame.calls[0].transactions}
				} else {
					require.NoError(b, nerovav1.Codec{}.Unmarshal(buffers, &frame.header))
					list = decodedTransactions(frame.header.Calls[0].GetSubmit().Transactions)
				}
				var err error
				_, payloads, err = encodeTransactions(nil, payloads[:0], list)
				require.NoError(b, err)
				if isLazy {
					frame.releaseBuffer()
				}
			}
		})
	}
}
