package wal

import (
	"bytes"
	"cmp"
	"crypto/subtle"
	"hash/crc32"
	"iter"
	"slices"
)

// invertedZeros starts the parity. Without it, the parity of one data block would look like another frame.
var invertedZeros = bytes.Repeat([]byte{0xff}, blockBytes)

// GetRepairedBlockCount returns the number of blocks that Open has restored from parity.
func (l *Log) GetRepairedBlockCount() int { return l.repairedBlockCount }

// GetRestoredFrameCount returns the number of frames that Open has restored from their copies.
func (l *Log) GetRestoredFrameCount() int { return l.restoredFrameCount }

func computeParity(parity, blocks []byte) {
	copy(parity, invertedZeros)
	for block := range slices.Chunk(blocks, blockBytes) {
		subtle.XORBytes(parity, parity, block)
	}
}

// addRedundancy completes a frame of which buffer holds the header and the payload. It fills the rest with zeros.
func (h *frameHeader) addRedundancy(buffer []byte) {
	parityOffset := h.getFrameBytes() - blockBytes
	clear(buffer[frameHeaderBytes+h.payloadBytes:])
	copy(buffer[parityOffset-frameHeaderBytes:], buffer[:frameHeaderBytes])
	computeParity(buffer[parityOffset:][:blockBytes], buffer[:parityOffset])
}

// computePayloadChecksum returns the sum of computeBlockChecksum over the data blocks. A sum lets a repair try each
// block in constant time.
func (h *frameHeader) computePayloadChecksum(data []byte) (sum uint32) {
	for blockIndex := range h.getFrameBytes()/blockBytes - 1 {
		sum += h.computeBlockChecksum(data, blockIndex)
	}
	return sum
}

// computeBlockChecksum returns the checksum of the payload's bytes in one block, times 2 * blockIndex + 1.
func (h *frameHeader) computeBlockChecksum(data []byte, blockIndex int64) uint32 {
	end := min((blockIndex+1)*blockBytes, frameHeaderBytes+int64(h.payloadBytes))
	start := min(max(blockIndex*blockBytes, frameHeaderBytes), end)
	return crc32.Checksum(data[start:end], checksumTable) * uint32(2*blockIndex+1)
}

// decodeOrRepairFrame returns the frame with header h at the start of data. It can repair one block of data.
func (h *frameHeader) decodeOrRepairFrame(data []byte) (frame, bool) {
	if decoded, isValid := decodeFrame(data); isValid && decoded.frameHeader == *h {
		return decoded, true
	}
	if !h.hasParity() || h.payloadBytes > uint64(len(data)) || h.getFrameBytes() > int64(len(data)) {
		return frame{}, false
	}
	difference := make([]byte, blockBytes)
	computeParity(difference, data[:h.getFrameBytes()])
	sum := h.computePayloadChecksum(data)
	for blockIndex := range h.getFrameBytes()/blockBytes - 1 {
		block, otherSum := data[blockIndex*blockBytes:][:blockBytes], sum-h.computeBlockChecksum(data, blockIndex)
		subtle.XORBytes(block, block, difference)
		if otherSum+h.computeBlockChecksum(data, blockIndex) == h.payloadChecksum {
			if decoded, isValid := decodeFrame(data); isValid && decoded.frameHeader == *h {
				decoded.repairedBlock = new(blockIndex)
				return decoded, true
			}
		}
		subtle.XORBytes(block, block, difference)
	}
	return frame{}, false
}

// foundHeader is a valid header in the block at blockOffset. Its frame starts at frameOffset, which can be negative.
type foundHeader struct {
	frameHeader
	blockOffset, frameOffset int64
}

// findHeaders yields the headers in data by block: at the start of a frame, at the end of its data blocks, and
// inverted in the parity of a single data block.
func findHeaders(data []byte) iter.Seq[foundHeader] {
	return func(yield func(foundHeader) bool) {
		inverted := make([]byte, frameHeaderBytes)
		for offset := int64(0); offset < int64(len(data)); offset += blockBytes {
			for _, start := range [...]int64{offset, offset + blockBytes - frameHeaderBytes} {
				encoded, frameOffset := data[min(start, int64(len(data))):], offset
				header, isValid := decodeFrameHeader(encoded)
				if !isValid {
					byteCount := subtle.XORBytes(inverted, encoded, invertedZeros[:frameHeaderBytes])
					header, isValid = decodeFrameHeader(inverted[:byteCount])
					frameOffset += blockBytes - header.getFrameBytes()
				} else if start > offset {
					frameOffset += 2*blockBytes - header.getFrameBytes()
				}
				if isValid && frameOffset <= offset && !yield(foundHeader{header, offset, frameOffset}) {
					return
				}
			}
		}
	}
}

// readFirstHeader returns the header of the first frame in a file. A valid header at offset 0 does not settle that: the
// first block of a recycled file may have kept its previous contents.
func (r *recovery) readFirstHeader(fileNumber uint64, fileBytes int64, markerLogID uint64) (frameHeader, bool, error) {
	data, err := r.readFileRange(fileNumber, 0, frameHeaderBytes)
	if err != nil {
		return frameHeader{}, false, err
	}
	stored, isValid := decodeFrameHeader(data)
	if !isValid {
		stored = frameHeader{logID: markerLogID}
	} else if stored.version == formatVersion && stored.payloadBytes <= uint64(fileBytes) {
		if data, err = r.readFileRange(fileNumber, 0, stored.getFrameBytes()); err != nil || hasMatchingParity(data) {
			return stored, true, err
		}
	}
	if data, err = r.readFileRange(fileNumber, 0, fileBytes); err != nil {
		return frameHeader{}, false, err
	}
	if repaired, isRepaired := repairFirstHeader(data, stored.logID); isRepaired && repaired.number > stored.number {
		return repaired, true, nil
	}
	return stored, isValid, nil
}

func hasMatchingParity(encodedFrame []byte) bool {
	difference := make([]byte, blockBytes)
	computeParity(difference, encodedFrame)
	return !slices.ContainsFunc(difference, func(value byte) bool { return value != 0 })
}

// repairFirstHeader returns the latest header of a repairable frame at offset 0, of any log if logID is zero.
func repairFirstHeader(data []byte, logID uint64) (frameHeader, bool) {
	headers := slices.DeleteFunc(slices.Collect(findHeaders(data)), func(header foundHeader) bool {
		return header.frameOffset != 0 || logID != 0 && header.logID != logID
	})
	slices.SortStableFunc(headers, func(a, b foundHeader) int { return cmp.Compare(b.number, a.number) })
	for _, header := range headers {
		if _, isValid := header.decodeOrRepairFrame(data); isValid {
			return header.frameHeader, true
		}
	}
	return frameHeader{}, false
}
