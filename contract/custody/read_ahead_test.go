package custody

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestHundredArchivedEntriesTakeFewSequentialReads(t *testing.T) {
	const readTime = 30 * time.Millisecond
	s, holders := newScenario(t), []string{carrier, port}
	for index := range 203 {
		s.commit(holders[index%2], newMovement(Event{}))
		s.commit(holders[index%2], newHandoff(holders[1-index%2], Event{}))
	}
	container := s.getContainer()
	expected, _, err := ReadHistory(s.GetEntryFunc(contract.Shared), number, container.LastIndex, 100)
	require.NoError(t, err)
	virtualtime.RunTest(t, func(t *testing.T) {
		var readCount atomic.Int32
		reader := NewReadAhead(func(index uint64) (ledger.Entry, error) {
			readCount.Add(1)
			time.Sleep(readTime)
			return s.GetEntryFunc(contract.Shared)(index)
		}, &container)
		startTime := time.Now()
		actual, _, err := ReadHistory(reader.ReadEntry, number, container.LastIndex, 100)
		sequentialCount := int(time.Since(startTime) / readTime)
		reader.Close()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		t.Logf("%d sequential reads of %d", sequentialCount, readCount.Load())
		require.LessOrEqual(t, sequentialCount, 22)
		require.Less(t, int(readCount.Load()), 150)
	})
}
