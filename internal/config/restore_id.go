package config

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"github.com/nerova-freight/ledger/consortium"
)

var restoreIDLinePattern = regexp.MustCompile(`(?m)^restore_id:[ \t]*(\S*)`)

// FormatRestoreIDLine returns the line by which a file names a restore, or nil if id is 0.
func FormatRestoreIDLine(id consortium.RestoreID) []byte {
	if id == 0 {
		return nil
	}
	return fmt.Appendf(nil, "restore_id: %s\n", id)
}

// parseRestoreIDLine returns 0 if data, the content of the file at path, names no restore.
func parseRestoreIDLine(path string, data []byte) (consortium.RestoreID, error) {
	match := restoreIDLinePattern.FindSubmatch(data)
	if match == nil {
		return 0, nil
	}
	id, err := consortium.ParseRestoreID(string(match[1]))
	if err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	return id, nil
}

// GetRestoreIDFile returns the file that names the restore to which the log in dataDirectory belongs.
func GetRestoreIDFile(dataDirectory string) string {
	return filepath.Join(GetLogDirectory(dataDirectory), "restore-id")
}

// GetUnstartedRestoreFile returns the path of an empty file that exists from a restore until the node's first start.
func GetUnstartedRestoreFile(dataDirectory string) string {
	return filepath.Join(GetLogDirectory(dataDirectory), "restore-unstarted")
}

// ReadRestoreID returns the ID in GetRestoreIDFile, or 0 if that file is absent.
func ReadRestoreID(dataDirectory string) (consortium.RestoreID, error) {
	path := GetRestoreIDFile(dataDirectory)
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	return parseRestoreIDLine(path, data)
}

// SigningKeyFile is the content of a file in the signing key directory: the result of FormatRestoreIDLine, which PEM
// decoders skip, and the key.
type SigningKeyFile struct {
	Key ed25519.PrivateKey
	// RestoreID, unless 0, is the restore for which Key was generated. It proves that Key is newer than that restore.
	RestoreID consortium.RestoreID
}

func parseSigningKeyFile(path string, data []byte) (SigningKeyFile, error) {
	key, keyErr := parseSigningKey(path, data)
	id, idErr := parseRestoreIDLine(path, data)
	return SigningKeyFile{key, id}, errors.Join(keyErr, idErr)
}
