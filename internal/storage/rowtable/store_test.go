package rowtable

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var testLayout = Layout{RowBytes: 48, KeyBytes: 5}

// writeFiles returns a table of rowCount rows after flushCount flushes, and a function that loads its files.
func writeFiles(t testing.TB, rowCount, flushCount int) (written *Store, open func() *Store) {
	written = &Store{Table: New(testLayout)}
	t.Cleanup(written.Close)
	contents, row := map[string][]byte{}, make([]byte, testLayout.RowBytes)
	var names []string
	for flushIndex := range flushCount {
		for serial := flushIndex; serial < rowCount; serial += 1 + min(flushIndex, 1)*(flushCount/2+flushIndex%3) {
			binary.LittleEndian.PutUint32(row, uint32(serial))
			row[testLayout.KeyBytes] = byte(flushIndex)
			written.Put(row)
		}
		var content bytes.Buffer
		flush := written.BeginFlush()
		require.NoError(t, flush.WriteFile(&content))
		names = flush.FileNames
		contents[names[len(names)-1]] = content.Bytes()
	}
	return written, func() *Store {
		opened, err := OpenStore(testLayout, names, func(name string, read func(io.Reader, int64) error) error {
			return read(bytes.NewReader(contents[name]), 0)
		})
		require.NoError(t, err)
		return opened
	}
}

func TestConcurrentLoadKeepsTheNewestValueOfEachRow(t *testing.T) {
	written, open := writeFiles(t, 2*chunkRowCount, 12)
	opened := open()
	defer opened.Close()
	require.Greater(t, len(opened.files), 2)
	require.True(t, slices.EqualFunc(written.chunks, opened.chunks, func(a, b region) bool { return bytes.Equal(a, b) }))
}
