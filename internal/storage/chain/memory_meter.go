package chain

import "context"

// unmeteredBytes are allocated without a call of the meter.
const unmeteredBytes = 128 << 10

type memoryMeterKey struct{}

// WithMemoryMeter returns a context under which Get calls meter before it allocates a large buffer. An error of meter
// fails the read.
func WithMemoryMeter(ctx context.Context, meter func(byteCount int) error) context.Context {
	return context.WithValue(ctx, memoryMeterKey{}, meter)
}

func meterAllocation(ctx context.Context, byteCount int) error {
	if byteCount <= unmeteredBytes {
		return nil
	}
	if meter, isSet := ctx.Value(memoryMeterKey{}).(func(int) error); isSet {
		return meter(byteCount)
	}
	return nil
}

// getBlockBytes returns the stored size of the block that holds index.
func (v *segmentView) getBlockBytes(index uint64) int {
	number := v.findBlock(index)
	return int(v.boundaries[min(number+1, len(v.boundaries)-1)].offset - v.boundaries[number].offset)
}

// getDecodedBytes returns the size of the largest buffer that decoding needs, for a frame that has passed checkFrame.
func getDecodedBytes(frame []byte) int {
	header, _ := decodeBlockHeader(frame)
	payload := frame[blockHeaderBytes+header.nodeCount*hashBytes:]
	if !header.hasSource || len(payload) < sourceHeaderBytes { // decodeWithSource reports a truncated header.
		return header.bodyBytes
	}
	// The body of a block with a source holds only references.
	entryBytes, dataBytes, _ := decodeSourceHeader(payload)
	return max(entryBytes, dataBytes+header.bodyBytes)
}
