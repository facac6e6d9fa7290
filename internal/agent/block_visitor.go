package agent

// NewBlockVisitor returns a function that takes consecutive entries of the shared chain, from the start of a slot. It
// calls visit with an encoded block for each slot, whose execution appends the same entries.
func NewBlockVisitor(visit func(slot uint64, block []byte) error) func(index uint64, entry []byte) error {
	var rebuilder blockRebuilder
	return func(_ uint64, entry []byte) error {
		block, err := rebuilder.addEntry(entry)
		if block == nil {
			return err
		}
		return visit(rebuilder.slot, block.Encode())
	}
}
