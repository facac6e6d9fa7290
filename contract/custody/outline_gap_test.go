package custody

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/ledger"
)

func TestQueriesFarBeforeTheOutlineReadTheGapOnce(t *testing.T) {
	s := newScenario(t)
	firstIndex, _ := s.commit(carrier, newMovement(Event{Type: "INSP"}))
	var lastIndex uint64
	for range MaxOutlineRowCount + 10 {
		lastIndex, _ = s.commit(carrier, newMovement(Event{Type: "INSP"}))
	}
	reader, readCount := s.newHistoryReader(), 0
	readEntry := reader.ReadEntry
	reader.Outline, reader.ReadEntry = &Outline{}, func(index uint64) (ledger.Entry, error) {
		readCount++
		return readEntry(index)
	}
	walkFrom := func(index uint64) error {
		readCount = 0
		_, err := reader.walkOutline(number, index, func(*outlineRow) bool { return false })
		return err
	}
	require.NoError(t, walkFrom(lastIndex))
	require.ErrorIs(t, walkFrom(firstIndex), errNoOutline)
	require.ErrorIs(t, walkFrom(firstIndex), errNoOutline)
	require.Zero(t, readCount)
}
