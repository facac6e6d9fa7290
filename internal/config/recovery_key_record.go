package config

import (
	"crypto/ed25519"
	"encoding/hex"
	"os"
	"path/filepath"
)

// RecoveryKeyRecordDirectoryName is beside the signing key directory. It has an empty file for each recovery key that
// the company has generated, so that a node can recognize a key whose private part stays offline.
const RecoveryKeyRecordDirectoryName = "recovery-key-records"

// GetRecoveryKeyRecordFile returns the path of the record of key.
func GetRecoveryKeyRecordFile(signingKeyDirectory string, key ed25519.PublicKey) string {
	return filepath.Join(signingKeyDirectory, "..", RecoveryKeyRecordDirectoryName, hex.EncodeToString(key))
}

// HasRecoveryKeyRecord reports whether the node has the record of key.
func (n *Node) HasRecoveryKeyRecord(key ed25519.PublicKey) bool {
	_, err := os.Stat(GetRecoveryKeyRecordFile(n.Keys.SigningKeyDirectory, key))
	return err == nil
}
