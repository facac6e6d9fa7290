package custodyquery

import (
	"github.com/nerova-freight/ledger/contract/custody"
)

const (
	// A container gets an outline once the changes of one entry have read minOutlinedBytes, as BeginScan counts them.
	minOutlinedBytes = 64 * entryReadOverheadBytes
	// maxCachedRowCount rows take about 25 MiB. Each outline counts as outlineOverheadRowCount further ones.
	maxCachedRowCount       = 2 * custody.MaxOutlineRowCount
	outlineOverheadRowCount = 8
)

// outlineCache holds the outlines of the long histories that feeds have needed.
type outlineCache struct {
	inputs   summaryInputs
	outlines map[string]cachedOutline
	rowCount int
}

type cachedOutline struct {
	outline  *custody.Outline
	rowCount int
}

// findOutline returns nil if the container number has no outline.
func (c *SummaryCache) findOutline(inputs summaryInputs, number string) *custody.Outline {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.histories.inputs != inputs {
		return nil
	}
	return c.histories.outlines[number].outline
}

// storeOutline adds outline, or counts its growth. It evicts random outlines, which a cyclic order cannot defeat.
func (c *SummaryCache) storeOutline(inputs summaryInputs, number string, outline *custody.Outline) {
	stored := cachedOutline{outline, outline.GetRowCount() + outlineOverheadRowCount}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	histories := &c.histories
	if histories.inputs != inputs {
		*histories = outlineCache{inputs: inputs, outlines: map[string]cachedOutline{}}
	}
	histories.rowCount += stored.rowCount - histories.outlines[number].rowCount
	histories.outlines[number] = stored
	for evictedNumber, evicted := range histories.outlines {
		if histories.rowCount <= maxCachedRowCount {
			break
		}
		histories.rowCount -= evicted.rowCount
		delete(histories.outlines, evictedNumber)
	}
}
