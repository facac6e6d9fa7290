// Package token issues, revokes and checks the credentials of a company's clients.
//
// The tokens file is TOML, format version 1. It holds only SHA-256 digests, of either a bearer token or the DER bytes
// of a client certificate, and the groups of OpenID Connect issuers, so reading it grants no access:
//
//	version = 1
//
//	[[tokens]]
//	name = "gate"
//	level = "write"
//	prefixes = ["gate/"]
//	operations = ["put", "handoff"]
//	sha256 = "9f86d0..."
package token

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/internal/platform/strict"
)

const formatVersion = 1

// Level is an access level. Each level includes the lower ones.
type Level uint8

// The access levels. The zero Level grants nothing.
const (
	LevelRead Level = iota + 1
	LevelWrite
	LevelAdmin
)

var levelNames = []string{"none", "read", "write", "admin"}

// String returns the name of the level in the tokens file.
func (l Level) String() string { return levelNames[l] }

// ParseLevel is the inverse of Level.String.
func ParseLevel(name string) (Level, error) {
	index := slices.Index(levelNames, strings.ToLower(name))
	if index < 1 {
		return 0, fmt.Errorf("level is %q, expected read, write or admin", name)
	}
	return Level(index), nil
}

// Grant is what a credential allows.
type Grant struct {
	Name  string
	Level Level
	Scope
	// Expiry is nil for a credential that never expires.
	Expiry *time.Time

	// groups is set for a JWT with several groups.
	groups membership
}

// FormatExpiry returns Expiry in UTC, or "never".
func (g *Grant) FormatExpiry() string {
	if g.Expiry == nil {
		return "never"
	}
	return g.Expiry.UTC().Format(time.RFC3339)
}

// Entry is one credential in the tokens file.
type Entry struct {
	Name  string `toml:"name" json:"name"`
	Level string `toml:"level" json:"level"`
	// Scope and Expiry precede the required fields, so that a truncated file cannot widen them.
	Scope
	Expiry *time.Time `toml:"expires,omitempty" json:"expires,omitempty"`
	// An entry has either a Group or SHA256.
	Group
	SHA256 string `toml:"sha256,omitempty" json:"sha256,omitempty"`
}

type fileContents struct {
	Version int     `toml:"version"`
	Tokens  []Entry `toml:"tokens,omitempty"`
}

// ReadEntries returns the credentials in the tokens file at path.
func ReadEntries(path string) ([]Entry, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseEntries(path, data)
}

func parseEntries(path string, data []byte) ([]Entry, error) {
	var contents fileContents
	if err := strict.ParseTOML(path, data, &contents); err != nil {
		return nil, err
	}
	if contents.Version != formatVersion {
		return nil, fmt.Errorf("%s: version is %d, expected %d", path, contents.Version, formatVersion)
	}
	return contents.Tokens, nil
}

const tokenPrefix = "nrv_"

// Issue adds a random bearer token to the tokens file at path, which it creates if needed, and returns the token.
func Issue(path string, grant Grant) (string, error) {
	token := tokenPrefix + rand.Text()
	return token, addEntry(path, grant, []byte(token))
}

// AddCertificate adds a client certificate to the tokens file at path.
func AddCertificate(path string, grant Grant, certificate *x509.Certificate) error {
	return addEntry(path, grant, certificate.Raw)
}

func addEntry(path string, grant Grant, credential []byte) error {
	digest := sha256.Sum256(credential)
	return AddEntries(path, Entry{
		Name: grant.Name, Level: grant.Level.String(), Scope: grant.Scope, Expiry: grant.Expiry,
		SHA256: hex.EncodeToString(digest[:]),
	})
}

// AddEntries adds all of added to the tokens file at path, or none.
func AddEntries(path string, added ...Entry) error {
	return updateEntries(path, func(entries []Entry) ([]Entry, error) {
		for _, next := range added {
			if next.Name == "" || strings.HasPrefix(next.Name, subjectPrefix) {
				return nil, fmt.Errorf("token name is empty, or starts with %q, which names a JWT's subject", subjectPrefix)
			}
			if _, _, err := next.parseGrant(); err != nil {
				return nil, err
			}
			if slices.ContainsFunc(entries, func(entry Entry) bool { return entry.Name == next.Name }) {
				return nil, fmt.Errorf("%s already has a token named %q", path, next.Name)
			}
			entries = append(entries, next)
		}
		return entries, nil
	})
}

// Revoke removes the named credential from the tokens file at path.
func Revoke(path, name string) error {
	return updateEntries(path, func(entries []Entry) ([]Entry, error) {
		remaining := slices.DeleteFunc(entries, func(entry Entry) bool { return entry.Name == name })
		if len(remaining) == len(entries) {
			return nil, fmt.Errorf("%s has no token named %q", path, name)
		}
		return remaining, nil
	})
}

// updateEntries rewrites the file under a lock, so that a concurrent Issue cannot undo a Revoke.
func updateEntries(path string, update func([]Entry) ([]Entry, error)) error {
	unlock, err := configfile.LockDirectoryOf(path)
	if err != nil {
		return err
	}
	defer unlock()
	entries, err := ReadEntries(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if entries, err = update(entries); err != nil {
		return err
	}
	data, err := toml.Marshal(fileContents{formatVersion, entries})
	if err != nil {
		return err
	}
	return configfile.Write(path, data, 0o600)
}
