package token

import (
	"bytes"
	"encoding/base64"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/config/token/oidctest"
)

func openStoreWithGroup(t *testing.T, provider *oidctest.Issuer, claim string) *Store {
	path := filepath.Join(t.TempDir(), "tokens.toml")
	group := Group{Issuer: provider.URL, Audience: oidctest.Audience, Claim: claim, Value: "gate"}
	require.NoError(t, AddEntries(path, Entry{Name: "gate", Level: "write", Group: group}))
	store, err := Open(path, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return store
}

// checkAfterFetch repeats CheckJWT after the fetch in progress, and after one that starts later.
func checkAfterFetch(store *Store, token string) (grant Grant, err error) {
	for range 2 {
		_, err = store.CheckJWT(token, LevelRead)
		if unknown, isUnknown := errors.AsType[UnknownKeyError](err); isUnknown {
			<-unknown.FetchDone
		}
	}
	return store.CheckJWT(token, LevelRead)
}

func TestJWTNeedsItsIssuerAudienceSignatureAndGroup(t *testing.T) {
	t.Parallel()
	provider, other := oidctest.StartIssuer(t), oidctest.StartIssuer(t)
	store := openStoreWithGroup(t, provider, "groups")
	signToken := func(name string, value any) string {
		return provider.SignToken(t, map[string]any{"groups": []any{7, []any{}, "gate"}, name: value})
	}
	valid := signToken("exp", 4_000_000_000)
	grant, err := checkAfterFetch(store, valid)
	require.NoError(t, err)
	require.Equal(t, Grant{Name: "oidc:user1", Level: LevelWrite, Expiry: new(time.Unix(4_000_000_000, 0))}, grant)

	parts := strings.Split(valid, ".")
	replaceHeader := func(header string) string {
		return base64.RawURLEncoding.EncodeToString([]byte(header)) + "." + parts[1] + "." + parts[2]
	}
	for token, expected := range map[string]string{
		signToken("iss", other.URL):      "issuer",
		signToken("aud", "billing"):      "audience",
		signToken("exp", nil):            "needs the claim exp",
		signToken("sub", ""):             "a sub of",
		signToken("nbf", 4_000_000_000):  "not valid before",
		signToken("groups", "gates"):     "in no group",
		replaceHeader(`{"alg":"none"}`):  "public-key signature",
		replaceHeader(`{"alg":"HS256"}`): "public-key signature",
		other.SignToken(t, map[string]any{"iss": provider.URL, "groups": "gate"}):          "no present key",
		parts[0] + "." + strings.Split(signToken("sub", "user2"), ".")[1] + "." + parts[2]: "no present key",
	} {
		grant, err := checkAfterFetch(store, token)
		require.ErrorContains(t, err, expected)
		require.Zero(t, grant.Level)
	}
	require.Zero(t, other.RequestCount.Load(), "a token must not choose the URL of its keys")
}

func TestJWTIsNotDeniedByItsRemainingGroupsWhileTheFileIsInvalid(t *testing.T) {
	t.Parallel()
	provider, path := oidctest.StartIssuer(t), filepath.Join(t.TempDir(), "tokens.toml")
	for _, name := range []string{"staff", "gate"} {
		group := Group{Issuer: provider.URL, Audience: oidctest.Audience, Claim: "groups", Value: name}
		scope := Scope{Prefixes: []string{name + "/"}}
		require.NoError(t, AddEntries(path, Entry{Name: name, Level: "write", Group: group, Scope: scope}))
	}
	store, err := Open(path, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	store.StartReloading(t.Context())
	bothGroups := provider.SignToken(t, map[string]any{"groups": []any{"staff", "gate"}})
	intactGroup := provider.SignToken(t, map[string]any{"groups": "staff"})
	requireGateAccess := func() {
		grant, err := checkAfterFetch(store, bothGroups)
		require.NoError(t, err)
		require.NoError(t, grant.CheckKey("gate/1"))
	}
	requireGateAccess()

	valid, err := os.ReadFile(path)
	require.NoError(t, err)
	replaceFile := func(data []byte, isValid bool) {
		require.NoError(t, os.WriteFile(path+".new", data, 0o600))
		require.NoError(t, os.Rename(path+".new", path))
		require.Eventually(t, func() bool { return (store.Err() == nil) == isValid }, time.Minute, 10*time.Millisecond)
	}
	replaceFile(valid[:bytes.LastIndex(valid, []byte("gate/"))], false)
	_, err = checkAfterFetch(store, bothGroups)
	require.ErrorIs(t, err, ErrNoIntactEntry)
	_, err = checkAfterFetch(store, intactGroup)
	require.NoError(t, err)

	replaceFile(valid, true)
	requireGateAccess()
}

func TestGroupClaimCanBeNested(t *testing.T) {
	claims := map[string]any{"realm": map[string]any{"roles": []any{"gate"}}, "https://example.com/roles": "gate"}
	for claim, expected := range map[string]bool{
		"realm.roles": true, "https://example.com/roles": true, "realm": false, "realm.roles.gate": false, "roles": false,
	} {
		require.Equal(t, expected, hasClaim(claims, Group{Claim: claim, Value: "gate"}), claim)
	}
}

func TestCombinedGrantAllowsOnlyWhatOneGroupAllows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	prefixes, operations := []string{"a/", "b/", "c/"}, []string{ReadRecords, Put, "approve", Call}
	drawSubset := func(values []string) []string {
		return slices.DeleteFunc(slices.Clone(values), func(string) bool { return random.IntN(3) > 0 })
	}
	for range 20_000 {
		grants := make([]Grant, 1+random.IntN(4))
		for index := range grants {
			grants[index] = Grant{Level: Level(1 + random.IntN(3)), Scope: Scope{drawSubset(prefixes), drawSubset(operations)}}
		}
		callLevel, neededLevel := Level(1+random.IntN(3)), Level(1+random.IntN(3))
		operation, key := operations[random.IntN(len(operations))], prefixes[random.IntN(len(prefixes))]
		isAllowed := func(grant Grant) bool {
			return grant.Level >= neededLevel && grant.Allows(operation) && grant.CheckKey(key) == nil
		}
		combined := combineGrants(grants, callLevel)
		require.False(t, isAllowed(combined) && !slices.ContainsFunc(grants, isAllowed), grants)
		for _, grant := range grants {
			require.GreaterOrEqual(t, combined.Level, min(grant.Level, callLevel), grants)
			require.False(t, grant.Level >= callLevel && !grant.IsScoped() && combined.IsScoped(), grants)
		}
	}
	combined := combineGrants([]Grant{
		{Level: LevelRead, Scope: Scope{Prefixes: prefixes[:1]}}, {Level: LevelWrite, Scope: Scope{Prefixes: prefixes[1:]}},
	}, LevelRead)
	require.Equal(t, prefixes, combined.Prefixes)
}
