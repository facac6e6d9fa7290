package viewlog

import (
	"slices"

	"github.com/nerova-freight/ledger/internal/view"
)

// memberTree holds all nodes of the tree of ledger.Trailer.MembersRoot, by level from the leaves on. A last node
// without a sibling is repeated in the next level.
type memberTree [][]view.Hash

// memberLeaf is the content of a leaf of a memberTree.
type memberLeaf struct {
	id   int
	name string
	size uint64
	root *view.Hash
}

// treeNode is a node of a memberTree.
type treeNode struct {
	level, index int32
	hash         view.Hash
}

func (t memberTree) getLeafCount() int {
	if len(t) == 0 {
		return 0
	}
	return len(t[0])
}

// setNode replaces a node, or adds the next one of its level.
func (t *memberTree) setNode(node *treeNode) {
	if int(node.level) == len(*t) {
		*t = append(*t, nil)
	}
	if nodes := (*t)[node.level]; int(node.index) == len(nodes) {
		(*t)[node.level] = append(nodes, node.hash)
	} else {
		nodes[node.index] = node.hash
	}
}

// setLeaves replaces or adds leaves, which have ascending IDs. It returns the arguments of its calls of setNode.
func (t *memberTree) setLeaves(leaves []memberLeaf, hasher *hasher) []treeNode {
	if len(leaves) == 0 {
		return nil
	}
	indexes, count := make([]int, 0, len(leaves)), t.getLeafCount()
	addLeaf := func(leaf *memberLeaf) {
		hasher.scratch = view.AppendMemberLeaf(hasher.scratch[:0], leaf.name, leaf.size, leaf.root)
		hasher.addLeaf(hasher.scratch)
		indexes = append(indexes, leaf.id)
	}
	for offset := range leaves {
		for ; count < leaves[offset].id; count++ {
			addLeaf(&memberLeaf{id: count, root: &view.Hash{}})
		}
		addLeaf(&leaves[offset])
		count = max(count, leaves[offset].id+1)
	}
	changed := make([]treeNode, 0, 3*len(indexes)+len(*t))
	for level, hashes := 0, hasher.takeHashes(); ; level++ {
		for offset, index := range indexes {
			changed = append(changed, treeNode{int32(level), int32(index), hashes[offset]})
			t.setNode(&changed[len(changed)-1])
			indexes[offset] = index / 2
		}
		nodes := (*t)[level]
		if len(nodes) == 1 {
			return changed
		}
		indexes = slices.Compact(indexes)
		for _, parent := range indexes {
			if 2*parent+1 < len(nodes) {
				hasher.addNode(&nodes[2*parent], &nodes[2*parent+1])
			}
		}
		if hashes = hasher.takeHashes(); len(hashes) < len(indexes) {
			hashes = append(hashes, nodes[len(nodes)-1])
		}
	}
}

// getRoot needs a leaf.
func (t memberTree) getRoot() view.Hash { return t[len(t)-1][0] }

// proveLeaf returns the inclusion proof of the leaf at id.
func (t memberTree) proveLeaf(id int) (proof []view.Hash) {
	for level, nodes := range t {
		if sibling := id>>level ^ 1; sibling < len(nodes) {
			proof = append(proof, nodes[sibling])
		}
	}
	return proof
}
