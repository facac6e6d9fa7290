package table

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/damage"
)

type unrepairableSource []byte

func (s unrepairableSource) ReadAt(buffer []byte, offset int64) error {
	return damage.ReadAt(bytes.NewReader(s), buffer, offset)
}

func (unrepairableSource) Repair(cause error) error { return cause }

func TestSalvageReportsEachRowOrAGapAroundIt(t *testing.T) {
	const rowCount, valueBytes = 6000, 500
	random, content := rand.NewChaCha8([32]byte{}), new(bytes.Buffer)
	writer, value := NewWriter(content, 1), make([]byte, valueBytes)
	formatKey := func(index int) string { return fmt.Sprintf("key%05d", index) }
	for index := range rowCount {
		clear(value)
		_, _ = random.Read(value[:index*valueBytes/rowCount]) // The first blocks compress well.
		require.NoError(t, writer.AddRow(Row{Key: []byte(formatKey(index)), Value: value}))
	}
	layout, err := writer.Finish()
	require.NoError(t, err)
	const blockRowCount = targetBlockBytes/valueBytes + 1
	for offset, maxLostCount := range map[int64]int{
		0: blockRowCount, 20_000: blockRowCount, layout.IndexOffset / 2: blockRowCount, layout.IndexOffset - 1: blockRowCount,
		layout.IndexOffset: indexFanout * blockRowCount, layout.RootOffset - 1: indexFanout * blockRowCount,
		layout.RootOffset: rowCount, layout.FilterOffset: 0,
	} {
		damaged := bytes.Clone(content.Bytes())
		damaged[offset] ^= 1
		isVisited := map[string]bool{}
		var gaps [][2]string
		require.NoError(t, NewReader(unrepairableSource(damaged), 1, layout).SalvageRows(func(row *Row) error {
			isVisited[string(row.Key)] = true
			return nil
		}, func(firstKey, lastKey []byte) error {
			gaps = append(gaps, [2]string{string(firstKey), string(lastKey)})
			return nil
		}))
		require.GreaterOrEqual(t, len(isVisited), rowCount-maxLostCount, "offset %d", offset)
		require.Len(t, gaps, min(maxLostCount, 1), "offset %d", offset)
		for index := range rowCount {
			key := formatKey(index)
			isInGap := slices.ContainsFunc(gaps, func(gap [2]string) bool { return gap[0] <= key && key <= gap[1] })
			require.True(t, isVisited[key] || isInGap, "offset %d, %s", offset, key)
		}
	}
}
