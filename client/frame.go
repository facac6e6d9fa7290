package client

import (
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nerova-freight/ledger/internal/api/apiwire"
)

// maxCallHeaderBytes bounds the tags, lengths and id of an encoded Call.
const maxCallHeaderBytes = 32

// frameBuffers has a tier for each power of two from 2 KiB to 4 MiB. The exponents are valid.
var frameBuffers, _ = mem.NewBinaryTieredBufferPool(11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22)

// requestFrame is a MultiplexRequest whose calls are encoded already. One without calls is a ping.
type requestFrame struct {
	calls           []*call
	minimumPosition string
	// byteCount is the sum of the calls' getEncodedBytes.
	byteCount int
}

func (f *requestFrame) encode() mem.BufferSlice {
	buffer := frameBuffers.Get(f.byteCount + len(f.minimumPosition) + maxCallHeaderBytes)
	*buffer = appendText((*buffer)[:0], apiwire.MinimumPositionField, f.minimumPosition)
	for _, included := range f.calls {
		*buffer = included.appendEncoding(*buffer)
	}
	return mem.BufferSlice{mem.NewBuffer(buffer, frameBuffers)}
}

func (c *call) getEncodedBytes() int { return maxCallHeaderBytes + len(c.requestID) + len(c.encoded) }

// appendEncoding appends the call as a field of a MultiplexRequest.
func (c *call) appendEncoding(buffer []byte) []byte {
	requestBytes := len(c.encoded)
	if c.requestID != "" {
		requestBytes += apiwire.GetFieldBytes(apiwire.RequestIDField, len(c.requestID))
	}
	idBytes := protowire.SizeTag(apiwire.CallIDField) + protowire.SizeVarint(c.id)
	buffer = apiwire.AppendFieldHeader(buffer, apiwire.CallsField, idBytes+apiwire.GetFieldBytes(c.field, requestBytes))
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, apiwire.CallIDField, protowire.VarintType), c.id)
	buffer = apiwire.AppendFieldHeader(buffer, c.field, requestBytes)
	return append(appendText(buffer, apiwire.RequestIDField, c.requestID), c.encoded...)
}

func appendText(buffer []byte, number protowire.Number, text string) []byte {
	if text == "" {
		return buffer
	}
	return append(apiwire.AppendFieldHeader(buffer, number, len(text)), text...)
}
