package accesslog

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// limitedFile takes freeBytes more bytes.
type limitedFile struct {
	io.Closer
	contents  bytes.Buffer
	freeBytes int
}

func (f *limitedFile) Write(data []byte) (int, error) {
	byteCount, _ := f.contents.Write(data[:min(len(data), f.freeBytes)])
	if f.freeBytes -= byteCount; byteCount < len(data) {
		return byteCount, syscall.ENOSPC
	}
	return byteCount, nil
}

func TestShortWriteLeavesOnlyWholeLines(t *testing.T) {
	for freeBytes, expected := range map[int]string{0: "last\n", 6: "first\nlast\n", 8: "first\nsecond\nlast\n"} {
		file := &limitedFile{freeBytes: freeBytes}
		writer := &lineWriter{file: file}
		for _, lines := range []string{"first\nsecond\nthird\n", "dropped\n"} {
			_, err := io.WriteString(writer, lines)
			require.ErrorIs(t, err, syscall.ENOSPC)
		}
		file.freeBytes = 100
		_, err := io.WriteString(writer, "last\n")
		require.NoError(t, err)
		require.Equal(t, expected, file.contents.String())
	}
}

// writeAndRead opens the log at path, writes each of texts, and returns the contents of the file at target.
func writeAndRead(t *testing.T, path, target string, texts ...string) string {
	file, err := OpenFile(path, 10<<20)
	require.NoError(t, err)
	for _, text := range texts {
		_, err = io.WriteString(file, text)
		require.NoError(t, err)
	}
	require.NoError(t, file.Close())
	contents, err := os.ReadFile(target)
	require.NoError(t, err)
	return string(contents)
}

func TestFirstLineDoesNotContinueAFragment(t *testing.T) {
	path := filepath.Join(t.TempDir(), "access.jsonl")
	require.NoError(t, os.WriteFile(path, []byte("fragm"), 0o600))
	require.Equal(t, "fragm\nfirst\n", writeAndRead(t, path, path, "first\n"))
	require.Equal(t, "fragm\nfirst\nsecond\n", writeAndRead(t, path, path, "second\n"))
}

func TestRotationKeepsASymbolicLink(t *testing.T) {
	link, target := filepath.Join(t.TempDir(), "access.jsonl"), filepath.Join(t.TempDir(), "target.jsonl")
	require.NoError(t, os.Symlink(target, link))
	require.True(t, writeAndRead(t, link, target, strings.Repeat("\n", 1<<20), "last\n") == "last\n")
	_, err := os.Readlink(link)
	require.NoError(t, err)
}

func TestDirectoryIsRefusedAndKept(t *testing.T) {
	directory := t.TempDir()
	_, err := OpenFile(directory, 10<<20)
	require.ErrorContains(t, err, "expected a regular file")
	require.DirExists(t, directory)
}
