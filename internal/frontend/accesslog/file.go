package accesslog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/DeRuina/timberjack"
)

// fileCount files of equal size hold the log.
const fileCount = 10

// OpenFile opens the log at path, or at the target of that link. Its rotated files together stay within maxBytes.
func OpenFile(path string, maxBytes int64) (io.WriteCloser, error) {
	path, err := resolveRegularFile(path)
	if err != nil {
		return nil, err
	}
	file := &timberjack.Logger{
		Filename: path, MaxSize: int(maxBytes / fileCount >> 20), MaxBackups: fileCount - 1, FileMode: 0o600,
	}
	if _, err := file.Write(nil); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	missingLineEnd, err := readMissingLineEnd(path)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &lineWriter{file, missingLineEnd}, nil
}

// resolveRegularFile creates the file at path if it is missing, and returns its path without links. The library would
// rename a link, and anything that it cannot open.
func resolveRegularFile(path string) (string, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is a directory or a special file, expected a regular file", path)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return "", err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return "", err
	}
	path, err = filepath.EvalSymlinks(path)
	return path, errors.Join(err, file.Close())
}

// readMissingLineEnd returns a line feed if the file at path ends within a line, as it can after a crash.
func readMissingLineEnd(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return nil, err
	}
	var last [1]byte
	if _, err := file.ReadAt(last[:], info.Size()-1); err != nil || last[0] == '\n' {
		return nil, err
	}
	return []byte{'\n'}, nil
}

// lineWriter takes whole lines. After a short write, it completes the interrupted line before it starts another.
type lineWriter struct {
	file      io.WriteCloser
	remainder []byte
}

func (w *lineWriter) Write(lines []byte) (int, error) {
	if err := w.writeRemainder(); err != nil {
		return 0, err
	}
	byteCount, err := w.file.Write(lines)
	if byteCount > 0 && lines[byteCount-1] != '\n' {
		unwritten := lines[byteCount:]
		w.remainder = bytes.Clone(unwritten[:bytes.IndexByte(unwritten, '\n')+1])
	}
	return byteCount, err
}

// writeRemainder uses a write of its own, which causes no rotation within the line.
func (w *lineWriter) writeRemainder() error {
	if len(w.remainder) == 0 {
		return nil
	}
	byteCount, err := w.file.Write(w.remainder)
	w.remainder = w.remainder[byteCount:]
	return err
}

func (w *lineWriter) Close() error {
	_ = w.writeRemainder() // The write that left it has reported the failure.
	return w.file.Close()
}
