package token

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/network/pki/pkitest"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestChangesApplyWithoutReopening(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "tokens.toml")
		reader, err := Issue(path, Grant{Name: "reader", Level: LevelRead})
		require.NoError(t, err)
		store, err := Open(path, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		getLevel := func(token string) Level {
			grant, _ := store.CheckToken(token)
			return grant.Level
		}
		require.Equal(t, LevelRead, getLevel(reader))
		require.Zero(t, getLevel(reader+"x"))

		writer, err := Issue(path, Grant{Name: "writer", Level: LevelWrite})
		require.NoError(t, err)
		require.NoError(t, Revoke(path, "reader"))
		time.Sleep(configfile.ReloadInterval)
		require.Zero(t, getLevel(reader))
		require.Equal(t, LevelWrite, getLevel(writer))

		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotContains(t, string(contents), writer)
	})
}

func TestInvalidFileRevokesButGrantsNothing(t *testing.T) {
	formatEntry := func(name, level string) string {
		return fmt.Sprintf(
			"[[tokens]]\nname = '%s'\nlevel = '%s'\nsha256 = '%x'\n",
			name,
			level,
			sha256.Sum256([]byte(tokenPrefix+name)),
		)
	}
	const header, typo = "version = 1\n", "[[tokens]]\nname = 'unclosed\n"
	first, second := formatEntry("first", "write"), formatEntry("second", "write")
	for name, test := range map[string]struct {
		text           string
		expectedLevels [3]Level
	}{
		"typo elsewhere":   {header + typo + first + second, [3]Level{LevelWrite, LevelWrite}},
		"entry deleted":    {header + typo + second, [3]Level{0, LevelWrite}},
		"digest left over": {header + strings.Replace(first, "level = 'write'", "", 1) + second, [3]Level{0, LevelWrite}},
		"entry in comment": {header + strings.Replace(first, "sha256", "# sha256", 1) + second, [3]Level{0, LevelWrite}},
		"unknown field":    {header + first + "revoked = true\n" + second, [3]Level{0, LevelWrite}},
		"misspelled level": {header + formatEntry("first", "raed") + second, [3]Level{0, LevelWrite}},
		"levels changed": {
			header + typo + formatEntry("first", "read") + formatEntry("second", "admin"), [3]Level{LevelRead, LevelWrite},
		},
		"entry added": {header + typo + first + second + formatEntry("third", "read"), [3]Level{LevelWrite, LevelWrite}},
		"empty file":  {"", [3]Level{}},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "tokens.toml")
			writeFile := func(text string) {
				require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
				time.Sleep(configfile.ReloadInterval)
			}
			writeFile(header + first + second)
			store, err := Open(path, slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			getLevels := func() (levels [3]Level) {
				for index, tokenName := range []string{"first", "second", "third"} {
					grant, _ := store.CheckToken(tokenPrefix + tokenName)
					levels[index] = grant.Level
				}
				return levels
			}
			writeFile(test.text)
			require.Equal(t, test.expectedLevels, getLevels(), name)
			require.Error(t, store.Err(), name)
			writeFile(header + first + second)
			require.Equal(t, [3]Level{LevelWrite, LevelWrite}, getLevels(), name)
			require.NoError(t, store.Err(), name)
		})
	}
}

func TestUnreadableFileStaysValidOnlyWhileItIsUnchanged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.toml")
	_, err := Issue(path, Grant{Name: "gate", Level: LevelWrite})
	require.NoError(t, err)
	source := &loader{path: path, logger: slog.New(slog.DiscardHandler), readFile: os.ReadFile}
	countGrants := func() int {
		result, err := source.loadFile()
		require.NoError(t, err)
		return len(result.grants)
	}
	require.Equal(t, 1, countGrants())
	source.readFile = func(string) ([]byte, error) { return nil, os.ErrPermission }
	require.Equal(t, 1, countGrants())
	require.NoError(t, Revoke(path, "gate"))
	require.Zero(t, countGrants())
}

func TestCertificateBytesAreNotABearerToken(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.toml")
	certificate := pkitest.NewAuthority(t, "carrier1").Certificate
	require.NoError(t, AddCertificate(path, Grant{Name: "gate", Level: LevelWrite}, certificate))
	store, err := Open(path, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	_, isFound := store.CheckCertificate(certificate)
	require.True(t, isFound)
	_, isFound = store.CheckToken(string(certificate.Raw))
	require.False(t, isFound)
}

func TestConcurrentUpdatesAreNotLost(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.toml")
	var group sync.WaitGroup
	for index := range 8 {
		group.Go(func() {
			if _, err := Issue(path, Grant{Name: fmt.Sprint("client", index), Level: LevelRead}); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	entries, err := ReadEntries(path)
	require.NoError(t, err)
	require.Len(t, entries, 8)

	_, err = Issue(path, Grant{Name: "client0", Level: LevelAdmin})
	require.ErrorContains(t, err, "already has a token")
	require.ErrorContains(t, Revoke(path, "absent"), "no token named")
}

func TestBlockedReadDelaysNoCheckAndHidesNoRevocation(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		path, logger := filepath.Join(t.TempDir(), "tokens.toml"), slog.New(slog.DiscardHandler)
		first, err := Issue(path, Grant{Name: "first", Level: LevelRead})
		require.NoError(t, err)
		var isBlocked atomic.Bool
		unblocked := make(chan struct{})
		readFile := func(path string) ([]byte, error) {
			if isBlocked.Load() {
				<-unblocked
			}
			return os.ReadFile(path)
		}
		loaded, err := configfile.NewReloader((&loader{path: path, logger: logger, readFile: readFile}).loadFile, logger)
		require.NoError(t, err)
		store := &Store{loaded: loaded}
		store.StartReloading(t.Context())
		isAccepted := func(token string) bool {
			_, isKnown := store.CheckToken(token)
			return isKnown
		}
		time.Sleep(time.Minute)
		second, err := Issue(path, Grant{Name: "second", Level: LevelRead})
		require.NoError(t, err)
		require.NoError(t, Revoke(path, "first"))
		time.Sleep(configfile.ReloadInterval)
		require.False(t, isAccepted(first), "the first check after an idle time is current")
		require.True(t, isAccepted(second))

		isBlocked.Store(true)
		time.Sleep(configfile.LoadTimeout / 2)
		require.True(t, isAccepted(second))
		time.Sleep(configfile.LoadTimeout)
		require.False(t, isAccepted(second))
		require.ErrorContains(t, store.Err(), "has taken over 10s")
		close(unblocked)
		synctest.Wait()
		require.True(t, isAccepted(second))
	})
}
