package founding

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
)

const (
	encryptionKeyDirectoryName = commonDirectoryName + "/" + config.EncryptionKeyDirectoryName
	recoveryKeyDirectoryName   = "recovery-keys"
)

func (c *Company) getKeyFile(directory string, publicKey []byte) string {
	return c.GetPath(directory, hex.EncodeToString(publicKey[:8])+".pem")
}

// writePrivateKey writes key in PEM format, after the text in preamble.
func writePrivateKey(path string, key any, preamble []byte) error {
	data, err := pki.EncodePrivateKey(key)
	if err != nil {
		return err
	}
	return configfile.Write(path, append(preamble, data...), privateFileMode)
}

// AddEncryptionKey generates an encryption key, names it in the member file and returns the path of its file.
// Earlier keys stay, since they decrypt earlier entries.
func (c *Company) AddEncryptionKey() (string, error) {
	key, err := ecdh.X25519().GenerateKey(nil)
	if err != nil {
		return "", err
	}
	path := c.getKeyFile(encryptionKeyDirectoryName, key.PublicKey().Bytes())
	if err := writePrivateKey(path, key, nil); err != nil {
		return "", err
	}
	return path, c.updateMember(func(member *consortium.Member) { member.EncryptionKey = key.PublicKey().Bytes() })
}

// AddRecoveryKey generates a recovery key, names it in the member file and returns the path of its file. No node
// needs that file, but each needs the key's record in the common directory.
func (c *Company) AddRecoveryKey() (string, error) {
	key := generateSigningKey()
	path := c.getKeyFile(recoveryKeyDirectoryName, getPublicKey(key))
	if err := writePrivateKey(path, key, nil); err != nil {
		return "", err
	}
	recordFile := config.GetRecoveryKeyRecordFile(c.GetPath(signingKeyDirectoryName), getPublicKey(key))
	if err := configfile.Write(recordFile, nil, publicFileMode); err != nil {
		return "", err
	}
	return path, c.updateMember(func(member *consortium.Member) { member.RecoveryKey = getPublicKey(key) })
}

// LoadRecoveryKey returns the private key of publicKey, which is valid.
func (c *Company) LoadRecoveryKey(publicKey ed25519.PublicKey) (ed25519.PrivateKey, error) {
	return config.ReadSigningKey(c.getKeyFile(recoveryKeyDirectoryName, publicKey))
}

// LoadRecoveryKeys returns all of the company's private recovery keys, and an error if it has none.
func (c *Company) LoadRecoveryKeys() ([]ed25519.PrivateKey, error) {
	directory := c.GetPath(recoveryKeyDirectoryName)
	keys, err := config.ReadSigningKeys(directory)
	if err == nil && len(keys) == 0 {
		err = fmt.Errorf("%s holds no recovery key", directory)
	}
	return keys, err
}

// endorseKeys returns no endorsement unless the directory holds the member's encryption key, and the record of its
// recovery key, which may itself be stored elsewhere. An unreadable key endorses nothing.
func (c *Company) endorseKeys(member *consortium.Member) (endorsements [][]byte) {
	files := config.Node{Keys: config.Keys{SigningKeyDirectory: c.GetPath(signingKeyDirectoryName)}}
	encryptionKeys, _ := files.LoadEncryptionKeys()
	isNamed := func(key *ecdh.PrivateKey) bool { return bytes.Equal(key.PublicKey().Bytes(), member.EncryptionKey) }
	if !slices.ContainsFunc(encryptionKeys, isNamed) || len(member.RecoveryKey) == 0 ||
		!files.HasRecoveryKeyRecord(member.RecoveryKey) {
		return nil
	}
	for _, directory := range []string{signingKeyDirectoryName, recoveryKeyDirectoryName} {
		keys, _ := config.ReadSigningKeys(c.GetPath(directory))
		for _, key := range keys {
			endorsements = append(endorsements, member.EndorseKeys(key))
		}
	}
	return endorsements
}

// AddMissingKeys generates the keys of rule version 2 that the member file lacks, and returns the paths of their files.
// It also renews the file's endorsements.
func (c *Company) AddMissingKeys() ([]string, error) {
	member, err := ReadMember(c.GetPath(MemberFileName))
	if err != nil {
		return nil, err
	}
	var paths []string
	for _, kind := range []struct {
		publicKey []byte
		addKey    func() (string, error)
	}{{member.EncryptionKey, c.AddEncryptionKey}, {member.RecoveryKey, c.AddRecoveryKey}} {
		if len(kind.publicKey) > 0 {
			continue
		}
		path, err := kind.addKey()
		if err != nil {
			return paths, err
		}
		paths = append(paths, path)
	}
	return paths, c.updateMember(func(*consortium.Member) {})
}
