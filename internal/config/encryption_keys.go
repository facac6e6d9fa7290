package config

import (
	"crypto/ecdh"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// EncryptionKeyDirectoryName is the directory of a company's encryption keys, beside its signing key directory.
const EncryptionKeyDirectoryName = "encryption-keys"

// LoadEncryptionKeys returns the company's current and earlier X25519 keys. Like LoadSigningKeys, it reads the
// directory on each call, and returns the valid keys with any error. A company under rule version 1 may have none.
func (n *Node) LoadEncryptionKeys() ([]*ecdh.PrivateKey, error) {
	directory := filepath.Join(n.Keys.SigningKeyDirectory, "..", EncryptionKeyDirectoryName)
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return readKeyDirectory(directory, func(path string, data []byte) (*ecdh.PrivateKey, error) {
		return parsePrivateKey[*ecdh.PrivateKey](path, data, "X25519")
	})
}

// readKeyDirectory returns the keys in the valid *.pem files of directory, and the errors of the others.
func readKeyDirectory[Key any](directory string, parseKey func(path string, data []byte) (Key, error)) ([]Key, error) {
	entries, err := os.ReadDir(directory)
	problems := []error{err}
	var keys []Key
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".pem" {
			continue
		}
		key, err := readKeyFile(filepath.Join(directory, entry.Name()), parseKey)
		if err == nil {
			keys = append(keys, key)
		}
		problems = append(problems, err)
	}
	return keys, errors.Join(problems...)
}

func readKeyFile[Key any](path string, parseKey func(path string, data []byte) (Key, error)) (none Key, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return none, err
	}
	return parseKey(path, data)
}

func parsePrivateKey[Key any](path string, data []byte, algorithm string) (none Key, err error) {
	if block, _ := pem.Decode(data); block != nil {
		parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(Key); ok && err == nil {
			return key, nil
		}
	}
	return none, fmt.Errorf("%s does not hold an %s key in PKCS #8 PEM format", path, algorithm)
}
