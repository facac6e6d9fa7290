package chain

// newFrontier returns the frontier at size from the start of a proof of a range that starts at size.
func newFrontier(size uint64, proof []Hash) (tree frontier) {
	for position, node := range splitRange(0, size) {
		tree.appendSubtree(node.level, proof[position])
	}
	return tree
}

// ResumeTree returns the unsalted Tree of the given size and root. frontier is ProveRange(size, size, size).
func ResumeTree(size uint64, root Hash, frontier []Hash) (*Tree, error) {
	if err := VerifyRange(size, nil, frontier, size, root); err != nil {
		return nil, err
	}
	return &Tree{frontier: newFrontier(size, frontier)}, nil
}

// ListFrontier returns the argument with which ResumeTree continues t.
func (t *Tree) ListFrontier() (hashes []Hash) {
	for _, node := range splitRange(0, t.frontier.size) {
		hashes = append(hashes, t.frontier.hashes[node.level])
	}
	return hashes
}
