package chain

import (
	"bytes"
	"crypto/sha256"
	"math/bits"
)

// A checksum does not prove that a frame is a block of the chain: an entry can contain any bytes, and a damaged block
// exposes them to a scan. Where no root verifies the result, a run of adjacent frames therefore counts only if
//
//   - it starts or ends at a known boundary: the end of the segment's header, the end that the header of a damaged
//     block gives, or the end of the copy; or
//   - a stored tree node matches the leaves of several of its blocks. An entry's author does not know their salts.

// scannedBlock is a frame with a valid checksum in one copy of a segment.
type scannedBlock struct {
	entryRange
	offset, endOffset int64
	// isGenuine reports that the frame is not part of another block's entries.
	isGenuine bool

	// blockContents is set only by a blockScan with contents.
	blockContents
}

type blockContents struct {
	frame []byte
	// nodes has the spanning nodes, and the largest ones within the block.
	nodes []treeNode
}

type treeNode struct {
	subtree
	hash Hash
}

// blockScan lists the blocks of one copy.
type blockScan struct {
	salvager *blockSalvager
	salt     SaltFunc
	// knownBoundaries need not include the end of the header. It may be nil.
	knownBoundaries map[boundary]bool
	// contents, unless nil, has each block that this or another scan has found, by the digest of its frame.
	contents map[[sha256.Size]byte]blockContents

	blocks []scannedBlock
	run    blockRun
	// damagedEnd is that of the last genuine run.
	damagedEnd boundary
	decoded    block
	hasher     treeHasher
}

// blockRun is the adjacent frames from blockScan.blocks[firstBlock] up to end.
type blockRun struct {
	firstBlock int
	end        boundary
	// damagedEnd is the end of the next block according to its header, which no checksum confirms.
	damagedEnd boundary
	// tree is right only in its nodes that start within the run.
	tree                                        frontier
	startsAtBoundary, hasEvidence, hasWrongNode bool
}

// listBlocks reads the salvager to its end, and returns the frames in the order of the copy.
func (s *blockScan) listBlocks() []scannedBlock {
	salvager := s.salvager
	s.hasher.salt = s.salt
	s.run = blockRun{startsAtBoundary: true, end: boundary{salvager.start, int64(getSegmentHeaderBytes(salvager.start))}}
	s.readNextHeader()
	for frame := salvager.peekFrame(); frame != nil; frame = salvager.peekFrame() {
		header, _ := decodeBlockHeader(frame) // The salvager has checked it.
		start := boundary{index: header.start, offset: salvager.bufferStart + int64(salvager.offset)}
		if start != s.run.end {
			s.finishRun()
			s.run = blockRun{firstBlock: len(s.blocks), tree: frontier{size: start.index}}
			s.run.startsAtBoundary = s.knownBoundaries[start] || start == s.damagedEnd
		}
		s.run.end = boundary{index: start.index + uint64(header.entryCount), offset: start.offset + int64(len(frame))}
		s.blocks = append(s.blocks, scannedBlock{
			entryRange: entryRange{start.index, s.run.end.index}, offset: start.offset, endOffset: s.run.end.offset,
		})
		s.examineLastBlock(frame)
		salvager.offset += len(frame)
		s.readNextHeader()
	}
	s.finishRun()
	return s.blocks
}

// readNextHeader examines the bytes at the end of the run.
func (s *blockScan) readNextHeader() {
	run, salvager := &s.run, s.salvager
	skippedBytes := int(run.end.offset-salvager.bufferStart) - salvager.offset
	run.damagedEnd = run.end
	if data := salvager.peekBytes(skippedBytes + blockHeaderBytes); data != nil {
		prefix := data[skippedBytes:]
		if header, isValid := decodeBlockHeader(prefix); isValid && header.start == run.end.index {
			run.damagedEnd = boundary{
				index: header.start + uint64(header.entryCount), offset: run.end.offset + int64(byteOrder.Uint32(prefix[4:])),
			}
		}
	}
	isAtEnd := salvager.peekBytes(skippedBytes+1) == nil
	run.hasEvidence = run.hasEvidence || isAtEnd || s.knownBoundaries[run.end]
}

func (s *blockScan) finishRun() {
	run := &s.run
	if !run.startsAtBoundary && (!run.hasEvidence || run.hasWrongNode) {
		return
	}
	for index := run.firstBlock; index < len(s.blocks); index++ {
		s.blocks[index].isGenuine = true
	}
	s.damagedEnd = run.damagedEnd
}

// examineLastBlock compares the spanning nodes of frame with the leaves of its run, and describes its contents.
func (s *blockScan) examineLastBlock(frame []byte) {
	run, decoded, scanned := &s.run, &s.decoded, &s.blocks[len(s.blocks)-1]
	if s.contents != nil {
		scanned.blockContents = s.contents[sha256.Sum256(frame)]
	}
	needsContents := s.contents != nil && scanned.frame == nil
	if run.startsAtBoundary && !needsContents {
		return
	}
	if decoded.decode(frame) != nil {
		run.hasWrongNode = true
		return
	}
	var nodes []treeNode
	for position, hash := range decoded.spanning {
		level := min(bits.TrailingZeros64(decoded.start)+1+position, maxTreeHeight)
		nodes = append(nodes, treeNode{subtree{level: level, start: decoded.start >> level << level}, hash})
	}
	if !run.startsAtBoundary {
		leaves := decoded.hashLeaves(decoded.start, decoded.getEnd(), &s.hasher)
		for position, hash := range run.tree.appendLeaves(leaves, &s.hasher, decoded.start, nil) {
			if position >= len(nodes) {
				run.hasWrongNode = true
			} else if nodes[position].start >= s.blocks[run.firstBlock].start {
				run.hasEvidence, run.hasWrongNode = true, run.hasWrongNode || nodes[position].hash != hash
			}
		}
	}
	if !needsContents {
		return
	}
	for _, node := range splitRange(decoded.start, decoded.getEnd()) {
		hash, _ := decoded.computeHash(node, &s.hasher) // It fails only for a spanning node.
		nodes = append(nodes, treeNode{node, hash})
	}
	scanned.blockContents = blockContents{frame: bytes.Clone(frame), nodes: nodes}
	s.contents[sha256.Sum256(frame)] = scanned.blockContents
}
