package atomicfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedWriteKeepsTheOldFileAndLeavesNoOther(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.toml")
	writeText := func(text string, failure error) error {
		return Write(path, 0o640, func(writer io.Writer) error {
			_, err := io.WriteString(writer, text)
			return errors.Join(err, failure)
		})
	}
	require.NoError(t, writeText("old", nil))
	require.ErrorIs(t, writeText("new", io.ErrShortWrite), io.ErrShortWrite)

	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "old", string(data))
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1)
	info, err := entries[0].Info()
	require.NoError(t, err)
	require.EqualValues(t, 0o640, info.Mode())
}
