package config

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"log/slog"
	"os"

	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/network/pki"
)

// SecretSize is the length of a company secret in bytes. The file holds it in hexadecimal.
const SecretSize = 32

// LoadCredentials returns the node's reloadable TLS material.
func (n *Node) LoadCredentials(logger *slog.Logger) (*pki.Credentials, error) {
	credentials, err := pki.LoadCredentials(pki.Identity{Company: n.Company, Node: n.Name}, n.Keys.CertificateFile,
		n.Keys.CAFile, logger)
	if err != nil {
		return nil, fmt.Errorf("%s: keys.%w", n.File, err)
	}
	return credentials, nil
}

// LoadTokens returns the company's reloadable client credentials.
func (n *Node) LoadTokens(logger *slog.Logger) (*token.Store, error) {
	store, err := token.Open(n.Keys.TokensFile, logger)
	if err != nil {
		return nil, fmt.Errorf("%s: keys.tokens_file: %w", n.File, err)
	}
	return store, nil
}

// LoadCompanySecret returns the secret that salts and archive keys are derived from.
func (n *Node) LoadCompanySecret() ([SecretSize]byte, error) {
	text, err := os.ReadFile(n.Keys.CompanySecretFile)
	if err != nil {
		return [SecretSize]byte{}, fmt.Errorf("%s: keys.company_secret_file: %w", n.File, err)
	}
	secret, err := hex.DecodeString(string(bytes.TrimSpace(text)))
	if err != nil || len(secret) != SecretSize {
		return [SecretSize]byte{}, fmt.Errorf("%s: keys.company_secret_file: %s must hold %d hexadecimal digits",
			n.File, n.Keys.CompanySecretFile, 2*SecretSize)
	}
	return [SecretSize]byte(secret), nil
}

// LoadSigningKeyFiles returns the *.pem files of the signing key directory. It reads the directory on each call, so a
// call at the start of an epoch finds a key that was added for a rotation. If some files are invalid, it returns the
// others with the error.
func (n *Node) LoadSigningKeyFiles() ([]SigningKeyFile, error) {
	files, err := readKeyDirectory(n.Keys.SigningKeyDirectory, parseSigningKeyFile)
	if err != nil {
		err = fmt.Errorf("%s: keys.signing_key_directory: %w", n.File, err)
	}
	return files, err
}

// LoadSigningKeys returns the keys of LoadSigningKeyFiles.
func (n *Node) LoadSigningKeys() (keys []ed25519.PrivateKey, err error) {
	files, err := n.LoadSigningKeyFiles()
	for _, file := range files {
		keys = append(keys, file.Key)
	}
	return keys, err
}

// ReadSigningKeys is ReadSigningKey for each key in directory.
func ReadSigningKeys(directory string) ([]ed25519.PrivateKey, error) {
	return readKeyDirectory(directory, parseSigningKey)
}

// ReadSigningKey reads an Ed25519 key from a PKCS #8 PEM file.
func ReadSigningKey(path string) (ed25519.PrivateKey, error) {
	return readKeyFile(path, parseSigningKey)
}

func parseSigningKey(path string, data []byte) (ed25519.PrivateKey, error) {
	return parsePrivateKey[ed25519.PrivateKey](path, data, "Ed25519")
}
