package nerovav1

import (
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// Codec is a gRPC codec with the standard Protobuf wire format. For this package's messages it uses
// generated code instead of reflection, and the strings and byte slices of a decoded message alias
// one copy of the input. Retaining any of them therefore retains that whole copy. A
// mem.BufferSlice stands for a message that is encoded already, or is to be decoded later.
type Codec struct{}

// encodeBuffers has a tier for each power of two from 2 KiB to 1 MiB. A pool clears the whole buffer, and
// gRPC's default one has no tier between 32 KiB and 1 MiB. The call fails only for an exponent that overflows int.
var encodeBuffers, _ = mem.NewBinaryTieredBufferPool(11, 12, 13, 14, 15, 16, 17, 18, 19, 20)

type generatedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVTUnsafe(data []byte) error
}

// Name returns the gRPC content subtype.
func (Codec) Name() string { return "proto" }

// Marshal encodes a Protobuf message.
func (Codec) Marshal(value any) (mem.BufferSlice, error) {
	switch message := value.(type) {
	case mem.BufferSlice:
		return message, nil
	case generatedMessage:
		size := message.SizeVT()
		if mem.IsBelowBufferPoolingThreshold(size) {
			data, err := marshalToBuffer(message, make([]byte, size))
			return mem.BufferSlice{mem.SliceBuffer(data)}, err
		}
		data := encodeBuffers.Get(size)
		var err error
		if *data, err = marshalToBuffer(message, *data); err != nil {
			encodeBuffers.Put(data)
			return nil, err
		}
		return mem.BufferSlice{mem.NewBuffer(data, encodeBuffers)}, nil
	case proto.Message:
		data, err := proto.Marshal(message)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	}
	return nil, fmt.Errorf("cannot encode %T: not a Protobuf message", value)
}

// marshalToBuffer returns the prefix of buffer that holds message. The generated code writes from the
// buffer's end, and SizeVT counts one byte too many for a nil message in a oneof.
func marshalToBuffer(message generatedMessage, buffer []byte) ([]byte, error) {
	byteCount, err := message.MarshalToSizedBufferVT(buffer)
	if err == nil && byteCount < len(buffer) {
		buffer = buffer[:copy(buffer, buffer[len(buffer)-byteCount:])]
	}
	return buffer, err
}

// Unmarshal decodes a Protobuf message.
func (Codec) Unmarshal(buffers mem.BufferSlice, value any) error {
	if encoded, isEncoded := value.(*mem.BufferSlice); isEncoded {
		buffers.Ref()
		*encoded = buffers
		return nil
	}
	data := buffers.Materialize()
	switch message := value.(type) {
	case generatedMessage:
		return message.UnmarshalVTUnsafe(data)
	case proto.Message:
		return proto.Unmarshal(data, message)
	}
	return fmt.Errorf("cannot decode into %T: not a Protobuf message", value)
}
