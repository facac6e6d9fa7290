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
	scan := tableScan{t, filter, size, holder, owner, filter.labels.computeHashes()}
	start := t.findRow(encodeKey(after))
	if start.row != nil {
		start.offset++
	}
	for _, current := range t.chunks[start.chunkIndex:] {
		rows := current.rows[start.offset:]
		if start.offset == 0 {
			if count, canSkip := scan.checkChunk(current); canSkip {
				unreadableCount += count
				continue
			}
		}
		start.offset = 0
		for offset := range rows {
			row := &rows[offset]
			if row.changeIndex >= size {
				row = t.findVersion(row, size)
			}
			switch scan.matchRow(row) {
			case verdictUnreadable:
				unreadableCount++
			case verdictSelected:
				candidates = append(candidates, candidate{rows[offset].key, t.unpackRow(row), unreadableCount})
				if unreadableCount = 0; len(candidates) == cap(candidates) {
					return candidates, 0
				}
			case verdictExcluded:
			}
		}
	}
	return candidates, unreadableCount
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
	if current.unresolvedCount > 0 || current.lastChangeIndex >= s.size {
		return 0, false
	}
	mayContainLabels := !s.filter.hasLabels || current.mayContainLabels(&s.hashes)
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
