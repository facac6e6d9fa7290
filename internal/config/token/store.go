package token

import (
	"cmp"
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

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/internal/platform/strict"
)

type digest = [sha256.Size]byte

// credentialKey has either field.
type credentialKey struct {
	digest digest
	Group
}

type grantTable map[credentialKey]Grant

// Store checks credentials against a tokens file. A change of the file takes effect within configfile.ReloadInterval.
//
// An invalid file may be a revocation with a typo, and refusing every client would be an outage. So while the file
// is invalid, a credential stays valid only if it was valid before and its own entry is intact. Such a file can
// remove a credential or lower its level, and can grant nothing.
type Store struct {
	loaded        *configfile.Reloader[loadResult]
	verifications *lru.Cache[digest, verification]
}

// loadResult is the outcome of one read of the tokens file.
type loadResult struct {
	grants grantTable
	// groups is in the order of the last valid file, and issuers is by URL.
	groups  []Group
	issuers map[string]*issuer
	err     error
}

// Open loads the tokens file at path, which must be valid.
func Open(path string, logger *slog.Logger) (*Store, error) {
	loaded, err := configfile.NewReloader((&loader{path: path, logger: logger, readFile: os.ReadFile}).loadFile, logger)
	if err != nil {
		return nil, err
	}
	verifications, err := lru.New[digest, verification](maxCachedJWTCount)
	return &Store{loaded, verifications}, err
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
	grant, isFound := s.getResult().grants[credentialKey{digest: sha256.Sum256([]byte(token))}]
	return grant, isFound
}

// CheckCertificate returns the grant of a client certificate whose private key the TLS handshake has proved.
func (s *Store) CheckCertificate(certificate *x509.Certificate) (Grant, bool) {
	grant, isFound := s.getResult().grants[credentialKey{digest: sha256.Sum256(certificate.Raw)}]
	return grant, isFound
}

// loader reads a tokens file repeatedly. It is not safe for concurrent use.
type loader struct {
	path     string
	logger   *slog.Logger
	readFile func(path string) ([]byte, error)

	// valid is from the last valid file, and has no grants before the first.
	valid loadResult
	// data and info are from the last successful read.
	data          []byte
	info          fs.FileInfo
	lastErrorText string
}

// loadFile fails only if no file has been valid yet.
func (l *loader) loadFile() (*loadResult, error) {
	data, err := l.readContents()
	if err == nil {
		err = l.parseFile(data)
	}
	result := l.valid
	for _, source := range result.issuers {
		source.startFetch(keyRefreshInterval)
	}
	if err == nil {
		l.lastErrorText = ""
		return &result, nil
	}
	if result.grants == nil {
		return nil, err
	}
	result.grants, result.err = selectIntactGrants(data, l.valid.grants), err
	if err.Error() != l.lastErrorText {
		l.lastErrorText = err.Error()
		l.logger.Error("the tokens file is invalid; only earlier credentials with an intact entry are accepted",
			"error", err, "accepted_count", len(result.grants), "earlier_count", len(l.valid.grants))
	}
	return &result, nil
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

// parseFile sets valid, unless data is invalid.
func (l *loader) parseFile(data []byte) error {
	entries, err := parseEntries(l.path, data)
	if err != nil {
		return err
	}
	parsed := loadResult{grants: grantTable{}, issuers: map[string]*issuer{}}
	for index, entry := range entries {
		key, grant, err := entry.parseGrant()
		if err != nil {
			return fmt.Errorf("%s: tokens[%d]: %w", l.path, index, err)
		}
		if parsed.grants[key] = grant; key.Issuer != "" {
			parsed.groups = append(parsed.groups, key.Group)
			parsed.issuers[key.Issuer] = cmp.Or(l.valid.issuers[key.Issuer], &issuer{url: key.Issuer, logger: l.logger})
		}
	}
	l.valid = parsed
	return nil
}

func (e Entry) parseGrant() (credentialKey, Grant, error) {
	level, err := ParseLevel(e.Level)
	key := credentialKey{Group: e.Group}
	switch decoded, decodeErr := hex.DecodeString(e.SHA256); {
	case err != nil:
	case e.Group != Group{} && (e.SHA256 != "" || e.Expiry != nil):
		err = errors.New("an entry with an issuer must have neither sha256 nor expires")
	case e.Group != Group{}:
		err = e.checkFields()
	case decodeErr != nil || len(decoded) != sha256.Size:
		err = errors.New("sha256 must be 64 hexadecimal digits")
	default:
		key.digest = digest(decoded)
	}
	return key, Grant{Name: e.Name, Level: level, Scope: e.Scope, Expiry: e.Expiry}, cmp.Or(err, e.validate())
}

var entryHeaderPattern = regexp.MustCompile(`(?m)^[ \t]*\[\[tokens\]\]`)

// selectIntactGrants returns those of earlier whose table in data is valid by itself and has the same scope
// and expiry, at the lower of the two levels.
func selectIntactGrants(data []byte, earlier grantTable) grantTable {
	grants := grantTable{}
	for _, table := range entryHeaderPattern.Split(string(data), -1) {
		var entry Entry
		if strict.ParseTOML("", []byte(table), &entry) != nil {
			continue
		}
		key, grant, err := entry.parseGrant()
		previous := earlier[key]
		if err == nil && previous.Level != 0 && grant.isEqual(previous.Scope) &&
			grant.FormatExpiry() == previous.FormatExpiry() {
			grant.Level = min(grant.Level, previous.Level)
			grants[key] = grant
		}
	}
	return grants
}
