package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/table"
)

func TestUnflushedRowsLeaveRoomForLoadedRows(t *testing.T) {
	const limitBytes, loadedCount = 1 << 20, 1000
	cache := newRowCache(limitBytes)
	for serial := 0; cache.dirty.allocatedBytes < 2*limitBytes; serial++ {
		cache.write(fmt.Append(nil, "written", serial), make([]byte, 100), false)
	}
	for serial := range loadedCount {
		cache.fill(&table.Row{Key: fmt.Append(nil, "loaded", serial)})
	}
	for serial := range loadedCount {
		_, _, isCached := cache.lookUp(fmt.Append(nil, "loaded", serial))
		require.True(t, isCached)
	}
}
