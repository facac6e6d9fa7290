package token

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"regexp"
	"strings"

	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/internal/platform/strict"
)

type digest = [sha256.Size]byte

type grantTable map[digest]Grant

// Store checks credentials against a tokens file. A change of the file takes effect within configfile.ReloadInterval.
//
// An invalid file may be a revocation with a typo, and refusing every client would be an outage. So while the file
// is invalid, a credential stays valid only if it was valid before and its own entry is intact. Such a file can
// remove a credential or lower its level, and can grant nothing.
type Store struct {
	loaded *configfile.Reloader[loadResult]
}

// loadResult is the outcome of one read of the tokens file.
type loadResult struct {
	grants grantTable
	err    error
}

// Open loads the tokens file at path, which must be valid.
func Open(path string, logger *slog.Logger) (*Store, error) {
	loaded, err := configfile.NewReloader((&loader{path: path, logger: logger, readFile: os.ReadFile}).loadFile, logger)
	if err != nil {
		return nil, err
	}
	return &Store{loaded}, nil
}

// StartReloading reads the file in the background until ctx ends, so that no other method waits for a read.
func (s *Store) StartReloading(ctx context.Context) { s.loaded.StartReloading(ctx) }

// stalledResult has no grant, because the unread file may revoke any credential.
var stalledResult = &loadResult{err: fmt.Errorf("a read of the file has taken over %s", configfile.LoadTimeout)}

func (s *Store) getResult() *loadResult {
	if s.loaded.IsStalled() {
		return stalledResult
	}
	return s.loaded.Get()
}

// Err returns why the tokens file is invalid, or nil.
func (s *Store) Err() error { return s.getResult().err }

// IsEmpty reports whether every credential is refused.
func (s *Store) IsEmpty() bool { return len(s.getResult().grants) == 0 }

// CheckToken returns the grant of a bearer token. It costs one hash, so a stream can call it for each message and
// thereby notice a revocation.
func (s *Store) CheckToken(token string) (Grant, bool) {
	if !strings.HasPrefix(token, tokenPrefix) { // a client certificate is public, and must not work as a token
		return Grant{}, false
	}
	grant, isFound := s.getResult().grants[sha256.Sum256([]byte(token))]
	return grant, isFound
}

// CheckCertificate returns the grant of a client certificate whose private key the TLS handshake has proved.
func (s *Store) CheckCertificate(certificate *x509.Certificate) (Grant, bool) {
	grant, isFound := s.getResult().grants[sha256.Sum256(certificate.Raw)]
	return grant, isFound
}

// loader reads a tokens file repeatedly. It is not safe for concurrent use.
type loader struct {
	path     string
	logger   *slog.Logger
	readFile func(path string) ([]byte, error)

	// validGrants is from the last valid file, and is nil before the first.
	validGrants grantTable
	// data and info are from the last successful read.
	data          []byte
	info          fs.FileInfo
	lastErrorText string
}

// loadFile fails only if no file has been valid yet.
func (l *loader) loadFile() (*loadResult, error) {
	data, err := l.readContents()
	var grants grantTable
	if err == nil {
		grants, err = parseGrants(l.path, data)
	}
	if err == nil {
		l.validGrants, l.lastErrorText = grants, ""
		return &loadResult{grants: grants}, nil
	}
	if l.validGrants == nil {
		return nil, err
	}
	grants = selectIntactGrants(data, l.validGrants)
	if err.Error() != l.lastErrorText {
		l.lastErrorText = err.Error()
		l.logger.Error("the tokens file is invalid; only earlier credentials with an intact entry are accepted",
			"error", err, "accepted_count", len(grants), "earlier_count", len(l.validGrants))
	}
	return &loadResult{grants: grants, err: err}, nil
}

// readContents returns the previous contents if a read fails, as with no free file descriptor, and the
// file is unchanged.
func (l *loader) readContents() ([]byte, error) {
	info, err := os.Stat(l.path)
	if err != nil {
		return nil, err
	}
	data, err := l.readFile(l.path)
	if err == nil {
		l.data, l.info = data, info
	} else if l.info == nil || !os.SameFile(info, l.info) ||
		info.Size() != l.info.Size() || !info.ModTime().Equal(l.info.ModTime()) {
		return nil, err
	}
	return l.data, nil
}

func parseGrants(path string, data []byte) (grantTable, error) {
	entries, err := parseEntries(path, data)
	if err != nil {
		return nil, err
	}
	grants := grantTable{}
	for index, entry := range entries {
		key, grant, err := entry.parseGrant()
		if err != nil {
			return nil, fmt.Errorf("%s: tokens[%d]: %w", path, index, err)
		}
		grants[key] = grant
	}
	return grants, nil
}

func (e Entry) parseGrant() (digest, Grant, error) {
	level, err := ParseLevel(e.Level)
	if err != nil {
		return digest{}, Grant{}, err
	}
	decoded, err := hex.DecodeString(e.SHA256)
	if err != nil || len(decoded) != sha256.Size {
		return digest{}, Grant{}, errors.New("sha256 must be 64 hexadecimal digits")
	}
	return digest(decoded), Grant{e.Name, level, e.Scope}, e.validate()
}

var entryHeaderPattern = regexp.MustCompile(`(?m)^[ \t]*\[\[tokens\]\]`)

// selectIntactGrants returns those of earlier whose table in data is valid by itself and has the same scope,
// at the lower of the two levels.
func selectIntactGrants(data []byte, earlier grantTable) grantTable {
	grants := grantTable{}
	for _, table := range entryHeaderPattern.Split(string(data), -1) {
		var entry Entry
		if strict.ParseTOML("", []byte(table), &entry) != nil {
			continue
		}
		key, grant, err := entry.parseGrant()
		if err == nil && earlier[key].Level != 0 && grant.isEqual(earlier[key].Scope) {
			grants[key] = Grant{grant.Name, min(grant.Level, earlier[key].Level), grant.Scope}
		}
	}
	return grants
}
