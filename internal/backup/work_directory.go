package backup

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// A work directory of Verify or Restore holds a marker file, whose content is the directory's name, and a data
// directory.
const (
	workDirectoryPrefix   = "nerova-verify-"
	workMarkerFileName    = "nerova-verify.marker"
	workDataDirectoryName = "temporary"
)

// createWorkDirectory creates a directory in parent, and locks it. It first deletes those of killed processes, since
// each holds an unencrypted ledger, except for one that contains source.
func (s *settings) createWorkDirectory(parent, source string) (directory string, lock io.Closer, err error) {
	names, _ := s.FS.List(parent) // MkdirTemp reports an unusable parent.
	for _, name := range names {
		if path := filepath.Join(parent, name); strings.HasPrefix(name, workDirectoryPrefix) && !containsPath(path, source) {
			s.removeUnusedWorkDirectory(path)
		}
	}
	if directory, err = os.MkdirTemp(parent, workDirectoryPrefix); err != nil {
		return "", nil, err
	}
	opened, err := os.Open(directory)
	if err != nil {
		return "", nil, errors.Join(err, os.Remove(directory))
	}
	_ = syscall.Flock(int(opened.Fd()), syscall.LOCK_EX) // Where that is not supported, no other process deletes it.
	err = os.WriteFile(filepath.Join(directory, workMarkerFileName), []byte(filepath.Base(directory)), 0o600)
	if err == nil {
		err = os.Mkdir(filepath.Join(directory, workDataDirectoryName), 0o700)
	}
	if err != nil {
		return "", nil, errors.Join(err, removeWorkDirectory(directory), opened.Close())
	}
	return directory, opened, nil
}

// containsPath reports whether path, after resolving symbolic links, is directory or below it.
func containsPath(directory, path string) bool {
	resolvePath := func(path string) string {
		absolute, _ := filepath.Abs(path)
		resolved, _ := filepath.EvalSymlinks(absolute) // The caller's next access reports an invalid path.
		return resolved + string(filepath.Separator)
	}
	resolved := resolvePath(directory)
	return resolved != string(filepath.Separator) && strings.HasPrefix(resolvePath(path), resolved)
}

func (s *settings) removeUnusedWorkDirectory(directory string) {
	// The marker is written under the lock. That of a renamed or copied directory has another name. A power loss
	// can leave it empty.
	marker, err := os.ReadFile(filepath.Join(directory, workMarkerFileName))
	if err != nil || len(marker) > 0 && string(marker) != filepath.Base(directory) {
		return
	}
	opened, err := os.Open(directory)
	if err != nil {
		return
	}
	defer opened.Close()
	if syscall.Flock(int(opened.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		return
	}
	if err := removeWorkDirectory(directory); err != nil {
		s.Logger.Warn("cannot delete the copy that an interrupted command has left", "error", err)
	}
}

// removeWorkDirectory deletes only what the command has created. It deletes the marker after the data, so that the
// next run completes an interrupted deletion.
func removeWorkDirectory(directory string) error {
	if err := os.RemoveAll(filepath.Join(directory, workDataDirectoryName)); err != nil {
		return err
	}
	return errors.Join(os.Remove(filepath.Join(directory, workMarkerFileName)), os.Remove(directory))
}
