package server

import (
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

// minElementBytes is the encoded size of an empty element of a list.
const minElementBytes = 2

// requestCodec refuses a message with too many list elements before it decodes
// it: an empty element takes 4 bytes on the wire and up to 340 in memory.
type requestCodec struct{ nerovav1.Codec }

func (c requestCodec) Unmarshal(buffers mem.BufferSlice, value any) error {
	message, isMessage := value.(proto.Message)
	frame, isFrame := value.(*requestFrame)
	if isFrame {
		message, isMessage = &frame.header, true
	}
	if isMessage && buffers.Len() > minElementBytes*nerovav1.MaxElementCount {
		if count := countElements(buffers.Materialize(), message.ProtoReflect().Descriptor()); count > nerovav1.MaxElementCount {
			return fmt.Errorf("message has %d list elements, limit %d", count, nerovav1.MaxElementCount)
		}
	}
	if isFrame {
		return frame.decode(buffers)
	}
	return c.Codec.Unmarshal(buffers, value)
}

// countElements returns the number of elements in all lists of an encoded
// message, and the length of what is malformed, which a lenient decoder might
// still read. No request type is recursive, which bounds the depth.
func countElements(data []byte, descriptor protoreflect.MessageDescriptor) (count int) {
	for len(data) > 0 {
		number, wireType, fieldBytes := protowire.ConsumeField(data)
		if fieldBytes < 0 {
			return count + len(data)
		}
		if field := descriptor.Fields().ByNumber(number); field != nil && wireType == protowire.BytesType {
			if field.IsList() {
				count++
			}
			if field.Message() != nil {
				_, _, tagBytes := protowire.ConsumeTag(data)
				contents, _ := protowire.ConsumeBytes(data[tagBytes:])
				count += countElements(contents, field.Message())
			}
		}
		data = data[fieldBytes:]
	}
	return count
}
