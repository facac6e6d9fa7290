package companylog

// GetProposedIndex returns an index that covers every record that Propose has taken in this node's current term. It
// commits unless that term ends. isKnown is false while a leadership transfer holds records back.
func (c *Core) GetProposedIndex() (index uint64, isKnown bool) {
	l := c.leadership
	if l == nil {
		return c.commitIndex, true
	}
	if count := len(l.pendingProposals); count > 0 {
		index = l.pendingProposals[count-1].index
	}
	return max(index, c.commitIndex), l.transfer == nil || len(l.transfer.heldRecords) == 0
}

// GetProposedIndex is Core.GetProposedIndex.
func (l *Log) GetProposedIndex() (index uint64, isKnown bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.core.GetProposedIndex()
}
