package rowtable

import (
	"crypto/sha256"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/internal/platform/multisha"
)

// subtreePageCount is a power of two, so each subtree is a node of the RFC 6962 tree.
const subtreePageCount = 64

// nodePrefix starts the hashed bytes of an inner node in RFC 6962.
const nodePrefix = 1

// Tree is the RFC 6962 Merkle tree whose leaves are the pages of a snapshot. It is immutable, and shares unchanged
// subtrees with the tree from which it was built.
type Tree struct {
	table      *Table
	generation uint64
	// subtrees holds the leaf hashes.
	subtrees [][]tlog.Hash
	// levels starts with the subtrees' roots, and ends with the root.
	levels [][]tlog.Hash
}

// BuildTree returns the tree of snapshot. hashPage returns the leaf hash of a page's rows, and must not retain them.
// previous may be nil. If it is a tree of the same table and hashPage, only pages written since then are hashed.
func BuildTree(snapshot *Snapshot, previous *Tree, hashPage func(rows []byte) tlog.Hash) (*Tree, error) {
	if previous == nil || previous.table != snapshot.table || previous.generation > snapshot.generation {
		previous = &Tree{}
	}
	tree := &Tree{table: snapshot.table, generation: snapshot.generation}
	var roots []tlog.Hash
	var rows []byte
	var batch multisha.Batch
	for firstPage := 0; firstPage < snapshot.GetPageCount(); firstPage += subtreePageCount {
		subtreeIndex := len(roots)
		pageCount := min(subtreePageCount, snapshot.GetPageCount()-firstPage)
		changedMask, err := snapshot.findChangedPages(firstPage, pageCount, previous.generation)
		if err != nil {
			return nil, err
		}
		if changedMask == 0 {
			tree.subtrees = append(tree.subtrees, previous.subtrees[subtreeIndex])
			roots = append(roots, previous.levels[0][subtreeIndex])
			continue
		}
		leaves := make([]tlog.Hash, pageCount)
		if subtreeIndex < len(previous.subtrees) {
			copy(leaves, previous.subtrees[subtreeIndex])
		}
		for offset := range leaves {
			if changedMask>>offset&1 == 0 {
				continue
			}
			if rows, err = snapshot.ReadPage(rows[:0], firstPage+offset); err != nil {
				return nil, err
			}
			leaves[offset] = hashPage(rows)
		}
		tree.subtrees = append(tree.subtrees, leaves)
		roots = append(roots, computeSubtreeRoot(leaves, &batch))
	}
	tree.levels = computeLevels(roots)
	return tree, nil
}

// findChangedPages returns a bit for each of pageCount pages that was written in generation or later.
func (s *Snapshot) findChangedPages(firstPage, pageCount int, generation uint64) (mask uint64, err error) {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	if s.isReleased {
		return 0, ErrClosed
	}
	for offset, page := range s.table.pages[firstPage:][:pageCount] {
		if page.generation >= generation {
			mask |= 1 << offset
		}
	}
	return mask, nil
}

// GetRoot returns the root hash.
func (t *Tree) GetRoot() tlog.Hash {
	if len(t.subtrees) == 0 {
		return sha256.Sum256(nil)
	}
	return t.levels[len(t.levels)-1][0]
}

// ProvePage returns the proof of the page at pageIndex, for tlog.CheckRecord.
func (t *Tree) ProvePage(pageIndex int) tlog.RecordProof {
	subtreeIndex := pageIndex / subtreePageCount
	proof := appendSiblings(nil, computeLevels(t.subtrees[subtreeIndex]), pageIndex%subtreePageCount)
	return appendSiblings(proof, t.levels, subtreeIndex)
}

func appendSiblings(proof tlog.RecordProof, levels [][]tlog.Hash, index int) tlog.RecordProof {
	for _, level := range levels {
		if index^1 < len(level) {
			proof = append(proof, level[index^1])
		}
		index /= 2
	}
	return proof
}

// appendParents appends the hash of each pair of children, and then an unpaired child. parents may be children[:0].
func appendParents(parents, children []tlog.Hash, batch *multisha.Batch) []tlog.Hash {
	for ; len(children) > 1; children = children[2:] {
		node := batch.Add(1 + 2*sha256.Size)
		node[0], *(*tlog.Hash)(node[1:]), *(*tlog.Hash)(node[1+sha256.Size:]) = nodePrefix, children[0], children[1]
	}
	return append(multisha.AppendDigests(parents, batch), children...)
}

func computeLevels(level []tlog.Hash) [][]tlog.Hash {
	var batch multisha.Batch
	levels := [][]tlog.Hash{level}
	for len(level) > 1 {
		level = appendParents(nil, level, &batch)
		levels = append(levels, level)
	}
	return levels
}

func computeSubtreeRoot(level []tlog.Hash, batch *multisha.Batch) tlog.Hash {
	var scratch [subtreePageCount / 2]tlog.Hash
	for len(level) > 1 {
		level = appendParents(scratch[:0], level, batch)
	}
	return level[0]
}
