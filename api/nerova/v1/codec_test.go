package nerovav1

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/encoding"
	_ "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

var testCodecs = map[string]encoding.CodecV2{"generated": Codec{}, "stock": encoding.GetCodecV2("proto")}

// newExchange returns a request of count puts and its response.
func newExchange(count int) []proto.Message {
	request, response := &SubmitRequest{RequestId: "id"}, &SubmitResponse{RequestId: "id", Status: Status_COMMITTED}
	for index := range count {
		put := &Put{Key: fmt.Sprint("booking/NRV-", index), Value: bytes.Repeat([]byte{byte(index)}, 200)}
		request.Transactions = append(request.Transactions, &Transaction{Operation: &Transaction_Put{Put: put}})
		response.Results = append(
			response.Results,
			&Result{Status: Status_COMMITTED, Position: fmt.Sprint("carrier1:", 1e6+index), Version: uint64(index)},
		)
	}
	return []proto.Message{request, response}
}

func transfer(t testing.TB, message proto.Message, encoder, decoder encoding.CodecV2) proto.Message {
	buffers, err := encoder.Marshal(message)
	require.NoError(t, err)
	decoded := message.ProtoReflect().New().Interface()
	require.NoError(t, decoder.Unmarshal(buffers, decoded))
	buffers.Free()
	return decoded
}

func TestCodecAgreesWithTheStockCodecAndKeepsNoPooledBuffer(t *testing.T) {
	messages := append(newExchange(1), newExchange(100)...)
	for _, encoder := range testCodecs {
		for _, decoder := range testCodecs {
			var decoded []proto.Message
			for _, message := range messages {
				decoded = append(decoded, transfer(t, message, encoder, decoder))
			}
			for index, message := range messages {
				require.True(t, proto.Equal(message, decoded[index]))
			}
		}
	}
}

func TestCodecEncodesANilOneofMessageAsEmpty(t *testing.T) {
	// The larger request uses a pooled buffer.
	for _, putCount := range []int{0, 100} {
		request, _ := newExchange(putCount)[0].(*SubmitRequest)
		request.Transactions = append(request.Transactions, &Transaction{Operation: &Transaction_Handoff{}})
		expected := transfer(t, request, testCodecs["stock"], testCodecs["stock"])
		require.True(t, proto.Equal(expected, transfer(t, request, Codec{}, Codec{})))
	}
}

// BenchmarkCodec encodes and decodes a request of 50 puts and its response.
func BenchmarkCodec(b *testing.B) {
	const transactionCount = 50
	messages := newExchange(transactionCount)
	for name, codec := range testCodecs {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				for _, message := range messages {
					transfer(b, message, codec, codec)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*transactionCount), "ns/transaction")
		})
	}
}

func TestAppendToADecodedFieldKeepsTheRestOfTheMessage(t *testing.T) {
	checkedCount := 0
	protoregistry.GlobalTypes.RangeMessages(func(messageType protoreflect.MessageType) bool {
		descriptor := messageType.Descriptor()
		for index := range descriptor.Fields().Len() {
			field := descriptor.Fields().Get(index)
			if descriptor.ParentFile().Package() != "nerova.v1" || field.Kind() != protoreflect.BytesKind {
				continue
			}
			// The field is followed by one that the message does not know.
			data := protowire.AppendString(protowire.AppendTag(nil, field.Number(), protowire.BytesType), "abc")
			data = protowire.AppendString(protowire.AppendTag(data, 1000, protowire.BytesType), "following bytes")
			decoded := messageType.New()
			require.NoError(t, Codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, decoded.Interface()))
			value := decoded.Get(field)
			if field.IsList() {
				value = value.List().Get(0)
			}
			require.Equal(t, len("abc"), cap(value.Bytes()), field.FullName())
			checkedCount++
		}
		return true
	})
	require.Greater(t, checkedCount, 10)
}
