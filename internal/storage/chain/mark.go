package chain

import (
	"fmt"
	"math"

	"github.com/nerova-freight/ledger/codec"
)

// Mark is a position up to which a chain's files are complete, together with
// the entries that do not yet fill a block. The owner stores it; Open cuts the
// chain back to it. Carrying the partial block here keeps block boundaries
// independent of when flushes happen.
//
// Encoding, version 1, little-endian:
//
//	1 version, 4 block size, 8 segment size, 32 salt fingerprint,
//	8 sealed segment count, 8 start index of the active segment,
//	8 length of its file, 8 weight of its blocks,
//	the frontier, the partial block (see block.go)
type Mark struct {
	blockBytes      int
	segmentBytes    int64
	saltFingerprint Hash
	sealedCount     uint64
	activeStart     uint64
	activeBytes     int64
	activeWeight    int64
	tree            frontier
	tail            block
	gaps            gapList
	plans           planList
}

const (
	markVersion = 1
	// skippedMarkVersion adds the frontier of the skipped entries, before the other frontier.
	skippedMarkVersion = 2
	// gapsMarkVersion has a gapList there instead.
	gapsMarkVersion = 3
	// plansMarkVersion adds a planList after that. It is used while a revision is not complete.
	plansMarkVersion = 4
	markFixedBytes   = 1 + 4 + 8 + hashBytes + 4*8
)

// computeSaltFingerprint identifies a salt function without revealing the salt
// of any leaf, so that a wrong company secret is not mistaken for damage.
func computeSaltFingerprint(salt SaltFunc) Hash {
	return (&treeHasher{salt: salt}).hashLeaf(math.MaxUint64, nil)
}

// GetSize returns the number of entries.
func (m *Mark) GetSize() uint64 { return m.tree.size }

// GetRoot returns the root hash.
func (m *Mark) GetRoot() Hash { return m.tree.computeRoot() }

// GetSealedCount returns the number of sealed segments, which is also the
// number of the active one.
func (m *Mark) GetSealedCount() uint64 { return m.sealedCount }

// GetActiveBytes returns the length of the active segment's file.
func (m *Mark) GetActiveBytes() int64 { return m.activeBytes }

// GetSegmentBytes returns the uncompressed size at which the chain seals a segment.
func (m *Mark) GetSegmentBytes() int64 { return m.segmentBytes }

// CheckSalt returns an error unless the chain was written with salt.
func (m *Mark) CheckSalt(salt SaltFunc) error {
	if m.saltFingerprint != computeSaltFingerprint(salt) {
		return ErrWrongSalt
	}
	return nil
}

// Encode returns the bytes that DecodeMark accepts.
func (m *Mark) Encode() []byte {
	data := byteOrder.AppendUint32([]byte{markVersion}, uint32(m.blockBytes))
	data = byteOrder.AppendUint64(data, uint64(m.segmentBytes))
	data = append(data, m.saltFingerprint[:]...)
	for _, value := range []uint64{m.sealedCount, m.activeStart, uint64(m.activeBytes), uint64(m.activeWeight)} {
		data = byteOrder.AppendUint64(data, value)
	}
	if len(m.plans) > 0 {
		data[0] = plansMarkVersion
		data = m.plans.appendTo(m.gaps.appendTo(data))
	} else if len(m.gaps) == 1 && m.gaps[0].start.size == 0 {
		data[0] = skippedMarkVersion
		data = m.gaps[0].end.appendTo(data)
	} else if len(m.gaps) > 0 {
		data[0] = gapsMarkVersion
		data = m.gaps.appendTo(data)
	}
	return new(blockEncoder).appendBlock(m.tree.appendTo(data), &m.tail, storedSource{}, codecNone)
}

// DecodeMark reverses Mark.Encode.
func DecodeMark(data []byte) (*Mark, error) {
	malformed := fmt.Errorf("%w: malformed chain mark", ErrDamaged)
	if len(data) < markFixedBytes {
		return nil, malformed
	}
	if data[0] < markVersion || data[0] > plansMarkVersion {
		return nil, fmt.Errorf("chain mark has format version %d, expected %d", data[0], markVersion)
	}
	counters := data[13+hashBytes:]
	mark := &Mark{
		blockBytes:      int(byteOrder.Uint32(data[1:])),
		segmentBytes:    int64(byteOrder.Uint64(data[5:])),
		saltFingerprint: Hash(data[13:]),
		sealedCount:     byteOrder.Uint64(counters),
		activeStart:     byteOrder.Uint64(counters[8:]),
		activeBytes:     int64(byteOrder.Uint64(counters[16:])),
		activeWeight:    int64(byteOrder.Uint64(counters[24:])),
	}
	rest, ok := data[markFixedBytes:], true
	switch data[0] {
	case skippedMarkVersion:
		mark.gaps = gapList{{}}
		mark.gaps[0].end, rest, ok = decodeFrontier(rest)
	case gapsMarkVersion:
		mark.gaps, rest, ok = decodeGaps(rest)
	case plansMarkVersion:
		mark.gaps, rest, ok = decodeGaps(rest)
		reader := codec.NewReader(rest)
		mark.plans = codec.ReadList(reader, math.MaxInt, ReadRevisionPlan)
		rest, ok = reader.GetUnread(), ok && reader.Err() == nil
	}
	if ok {
		mark.tree, data, ok = decodeFrontier(rest)
	}
	if !ok || mark.gaps.getEnd().size > mark.activeStart {
		return nil, malformed
	}
	if err := mark.tail.decode(data); err != nil {
		return nil, err
	}
	if checkSizes(mark.blockBytes, mark.segmentBytes) != nil || mark.tail.getEnd() != mark.tree.size ||
		mark.activeStart > mark.tail.start || mark.sealedCount > mark.activeStart || mark.activeBytes < 0 ||
		mark.activeWeight < 0 || mark.tail.revision.Number > 0 {
		return nil, malformed
	}
	return mark, nil
}
