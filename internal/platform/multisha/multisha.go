// Package multisha computes the SHA-256 digests of many short messages together.
//
// With AVX-512 it hashes 16 messages at once, one in each 32-bit lane of the vector registers.
// Elsewhere it calls crypto/sha256. See journal/apply-cost.md.
package multisha

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

const (
	laneCount = 16
	// minLaneCount is the number of messages from which one vector pass beats hashing each alone.
	minLaneCount = 4
	// maxBlockCount limits the blocks of a message in a lane, since a pass lasts as long as its
	// longest message.
	maxBlockCount = 16
	// lengthBytes is the size of the bit count that ends the padding.
	lengthBytes = 8
)

// Batch collects messages and hashes them. The zero value is empty. It reuses its memory, and is
// not safe for concurrent use.
type Batch struct {
	// data holds the messages, each padded to whole blocks.
	data     []byte
	messages []message
	// order lists indexes of messages, by descending block count.
	order []int32
}

type message struct{ offset, length int }

func (m message) getBlockCount() int { return (m.length+lengthBytes)/sha256.BlockSize + 1 }

// lanes is the input and output of one vector pass.
type lanes struct {
	digests     [laneCount][sha256.Size]byte
	offsets     [laneCount]int
	blockCounts [laneCount]uint32
}

// Add adds a message of length bytes and returns its memory, which the caller must fill before
// its next call.
func (b *Batch) Add(length int) []byte {
	added := message{offset: len(b.data), length: length}
	paddedBytes := added.getBlockCount() * sha256.BlockSize
	b.data, b.messages = slices.Grow(b.data, paddedBytes)[:added.offset+paddedBytes], append(b.messages, added)
	padded := b.data[added.offset:]
	// The padding is at most a block and the length.
	*(*[sha256.BlockSize]byte)(padded[max(0, paddedBytes-lengthBytes-sha256.BlockSize):]) = [sha256.BlockSize]byte{}
	padded[length] = 0x80
	binary.BigEndian.PutUint64(padded[paddedBytes-lengthBytes:], 8*uint64(length))
	return padded[:length:length]
}

// AppendDigests appends the digest of each message of b, in the order of the calls of Add, and empties b.
func AppendDigests[Digest ~[sha256.Size]byte](digests []Digest, b *Batch) []Digest {
	start := len(digests)
	digests = slices.Grow(digests, len(b.messages))[:start+len(b.messages)]
	results := digests[start:]
	order, serialCount := b.sortMessages()
	for _, index := range order[:serialCount] {
		results[index] = b.hashMessage(index)
	}
	var pass lanes
	for group := range slices.Chunk(order[serialCount:], laneCount) {
		if len(group) < minLaneCount {
			for _, index := range group {
				results[index] = b.hashMessage(index)
			}
			break
		}
		b.hashGroup(&pass, group)
		for lane, index := range group {
			results[index] = pass.digests[lane]
		}
	}
	b.data, b.messages = b.data[:0], b.messages[:0]
	return digests
}

// sortMessages returns the message indexes by descending block count. The first serialCount do
// not go to a lane.
func (b *Batch) sortMessages() (order []int32, serialCount int) {
	getBucket := func(m message) int {
		if !hasVectorSupport {
			return 0
		}
		return max(0, maxBlockCount+1-m.getBlockCount())
	}
	var starts [maxBlockCount + 2]int
	for _, counted := range b.messages {
		starts[getBucket(counted)+1]++
	}
	serialCount = starts[1]
	for bucket := 1; bucket < len(starts); bucket++ {
		starts[bucket] += starts[bucket-1]
	}
	b.order = slices.Grow(b.order[:0], len(b.messages))[:len(b.messages)]
	for index, sorted := range b.messages {
		start := &starts[getBucket(sorted)]
		b.order[*start] = int32(index)
		*start++
	}
	return b.order, serialCount
}

func (b *Batch) hashMessage(index int32) [sha256.Size]byte {
	hashed := b.messages[index]
	return sha256.Sum256(b.data[hashed.offset:][:hashed.length])
}

// hashGroup hashes up to laneCount messages, of which the first is the longest.
func (b *Batch) hashGroup(pass *lanes, group []int32) {
	// Every lane reads as many blocks as the longest one, and ignores those after its own.
	b.data = slices.Grow(b.data, maxBlockCount*sha256.BlockSize)
	for lane := range laneCount {
		hashed := b.messages[group[min(lane, len(group)-1)]]
		pass.offsets[lane], pass.blockCounts[lane] = hashed.offset, uint32(hashed.getBlockCount())
	}
	hashLanes(pass, &b.data[0])
}
