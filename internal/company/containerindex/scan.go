package containerindex

// candidate is a row that a scan has selected, or cannot judge because it is unresolved.
type candidate struct {
	key rowKey
	rowValues
	// unreadableCount is the number of rows with verdictUnreadable since the previous candidate.
	unreadableCount int
}

// tableScan applies a filter to a table as it was after the first size entries.
type tableScan struct {
	*table
	filter        *matcher
	size          uint64
	holder, owner companyID
	hashes        labelHashes
	after         rowKey
	buffer        *rowBuffer
	// candidates and unreadableCount are the result so far.
	candidates      []candidate
	unreadableCount int
}

// scanRows appends the candidates after the number after, until candidates is full. unreadableCount covers the rows
// after the last candidate, if the scan has reached the end of the table.
func (t *table) scanRows(
	candidates []candidate, filter *matcher, size uint64, after string,
) (_ []candidate, unreadableCount int) {
	holder, hasHolder := t.companyIDs[filter.Holder]
	owner, hasOwner := t.companyIDs[filter.Owner]
	if !hasHolder || !hasOwner {
		holder = companyID(len(t.companies)) // Only an unresolved row can match.
	}
	scan := tableScan{
		table: t, filter: filter, size: size, holder: holder, owner: owner, hashes: filter.labels.computeHashes(),
		after: encodeKey(after), buffer: acquireRowBuffer(), candidates: candidates,
	}
	defer rowBuffers.Put(scan.buffer)
	for index, current := range t.chunks[t.findChunk(scan.after):] {
		if count, canSkip := scan.checkChunk(current); canSkip && index > 0 {
			scan.unreadableCount += count
		} else if scan.scanChunk(current, index == 0); scan.isFull() {
			break
		}
	}
	return scan.candidates, scan.unreadableCount
}

func (s *tableScan) isFull() bool { return len(s.candidates) == cap(s.candidates) }

// hasOnlyLabels reports whether each row with a holder and with hidden labels has verdictUnreadable.
func (s *tableScan) hasOnlyLabels() bool {
	return s.filter.hasLabels && s.holder == 0 && s.owner == 0 && s.filter.State == 0 && !s.filter.HasTimeLimit()
}

// hasStatistics reports whether the statistics of current describe all of its rows at the scan's size.
func (s *tableScan) hasStatistics(current *chunk) bool {
	return current.unresolvedCount == 0 && current.lastChangeIndex < s.size
}

// scanChunk adds the rows of current, which is the chunk of s.after if isFirst is set.
func (s *tableScan) scanChunk(current *chunk, isFirst bool) {
	if current.blocks == nil || !s.hasStatistics(current) || !s.hasOnlyLabels() {
		s.addCandidates(current.readRows(&s.spill, s.buffer))
		return
	}
	mask, blockCount := current.blocks.selectBlocks(&s.hashes), current.spilled.getBlockCount()
	firstIndex := current.spilled.findBlock(s.after)
	if isFirst { // That block's count can include rows up to s.after.
		mask |= 1 << firstIndex
	}
	for index := firstIndex; index < blockCount && !s.isFull(); index++ {
		if mask>>index&1 == 0 {
			s.unreadableCount += int(current.blocks.hiddenLabelCounts[index])
		} else {
			s.addCandidates(current.readBlocks(&s.spill, s.buffer, index, index+1))
		}
	}
}

func (s *tableScan) addCandidates(rows []packedRow) {
	if rows = selectRowsAfter(rows, s.after); s.filter.hasLabels {
		s.prefetchHashes(rows)
	}
	for offset := 0; offset < len(rows) && !s.isFull(); offset++ {
		row := &rows[offset]
		if row.changeIndex >= s.size {
			row = s.findVersion(row, s.size)
		}
		switch s.matchRow(row) {
		case verdictUnreadable:
			s.unreadableCount++
		case verdictSelected:
			s.candidates = append(s.candidates, candidate{rows[offset].key, s.unpackRow(row), s.unreadableCount})
			s.unreadableCount = 0
		case verdictExcluded:
		}
	}
}

// matchClass is matcher.matchSummary with the holder and the owner. It assumes that readable labels match.
func (s *tableScan) matchClass(class *rowClass, times startTimes) verdict {
	filter := s.filter
	switch {
	case class.holder == 0, s.holder != 0 && class.holder != s.holder, s.owner != 0 && class.owner != s.owner:
		return verdictExcluded
	case class.state == 0 && filter.needsSummary():
		return verdictUnreadable
	case filter.excludes(class.state, times):
		return verdictExcluded
	case filter.hasLabels && !class.access.IsReadable():
		return verdictUnreadable
	}
	return verdictSelected
}

func (s *tableScan) matchRow(row *packedRow) verdict {
	if row.flags&flagUnresolved != 0 {
		return verdictSelected
	}
	result := s.matchClass(&row.rowClass, row.startTimes)
	if result == verdictSelected && s.filter.hasLabels && (!containsLabels(s.moveHashes[row.moveID][:], s.hashes[:]) ||
		!containsLabels(s.moves[row.moveID].labels[:], s.filter.labels[:])) {
		return verdictExcluded
	}
	return result
}

// checkChunk reports whether the statistics of current rule out a candidate, and give its unreadableCount.
func (s *tableScan) checkChunk(current *chunk) (unreadableCount int, canSkip bool) {
	if !s.hasStatistics(current) {
		return 0, false
	}
	mayContainLabels := !s.filter.hasLabels || current.labels.mayContainLabels(&s.hashes)
	if !mayContainLabels && s.hasOnlyLabels() {
		return current.hiddenLabelCount, true
	}
	for index := range current.groups {
		switch group := &current.groups[index]; s.matchClass(&group.rowClass, group.minTimes) {
		case verdictUnreadable:
			if s.filter.HasTimeLimit() {
				return 0, false
			}
			unreadableCount += int(group.rowCount)
		case verdictSelected:
			if mayContainLabels {
				return 0, false
			}
		case verdictExcluded:
		}
	}
	return unreadableCount, true
}
