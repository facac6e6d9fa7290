package token

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/config/token/oidctest"
)

func TestFurtherGroupTakesNoRightAndAddsOnlyItsOwn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	prefixes, operations := []string{"a/", "b/", "c/"}, []string{ReadRecords, Put, "approve", Call}
	drawSubset := func(values []string) []string {
		subset := slices.DeleteFunc(slices.Clone(values), func(string) bool { return random.IntN(2) > 0 })
		random.Shuffle(len(subset), func(left, right int) { subset[left], subset[right] = subset[right], subset[left] })
		return subset
	}
	for range 20_000 {
		grants := make([]Grant, 1+random.IntN(4))
		for index := range grants {
			grants[index] = Grant{Level: Level(1 + random.IntN(3)), Scope: Scope{drawSubset(prefixes), drawSubset(operations)}}
		}
		callLevel := Level(1 + random.IntN(3))
		neededLevel := max(callLevel, Level(1+random.IntN(3)))
		operation, key := operations[random.IntN(len(operations))], prefixes[random.IntN(len(prefixes))]
		isAllowed := func(grant Grant) bool {
			return grant.Authorize(func(grant *Grant) error {
				if grant.Level < neededLevel || !grant.Allows(operation) {
					return ErrDenied
				}
				return grant.CheckKey(key)
			}) == nil
		}
		require.Equal(t, slices.ContainsFunc(grants, isAllowed), isAllowed(selectGrant(grants, callLevel)), grants)
	}
}

func TestGroupsWithOneSetOfOperationsShareTheirPrefixes(t *testing.T) {
	grant := selectGrant([]Grant{
		{Level: LevelWrite, Scope: Scope{[]string{"west/"}, []string{"movement"}}},
		{Level: LevelWrite, Scope: Scope{[]string{"north/"}, []string{Put, ReadRecords}}},
		{Level: LevelAdmin, Scope: Scope{[]string{"south/"}, []string{ReadRecords, Put}}},
		{Level: LevelRead, Scope: Scope{Operations: []string{"retract"}}},
	}, LevelWrite)
	require.NoError(t, grant.Authorize(func(grant *Grant) error {
		if err := grant.CheckKey("north/1"); err != nil {
			return err
		}
		return grant.CheckKey("south/1")
	}))
	require.True(t, grant.IsAdmin())
	require.Equal(t, []string{"movement", Put, ReadRecords}, grant.ListAllowedOperations())
}

func TestEachKeyOfAClaimPathCanHaveDots(t *testing.T) {
	claims := map[string]any{"access": map[string]any{
		"ledger": map[string]any{}, "ledger.example.com": map[string]any{"roles": []any{"gate"}},
	}}
	require.True(t, hasClaim(claims, Group{Claim: "access.ledger.example.com.roles", Value: "gate"}))
	require.False(t, hasClaim(claims, Group{Claim: "access.ledger.roles", Value: "gate"}))
}

func TestNewKeyWithTheOldIDCausesAFetch(t *testing.T) {
	t.Parallel()
	provider, claims := oidctest.StartIssuer(t), map[string]any{"groups": "gate"}
	store := openStoreWithGroup(t, provider, "groups")
	_, err := checkAfterFetch(store, provider.SignToken(t, claims))
	require.NoError(t, err)
	provider.ReplaceKey(t, provider.GetKeyID())
	_, err = checkAfterFetch(store, provider.SignToken(t, claims))
	require.NoError(t, err)
}

func TestJWTAllocatesInProportionToItsSize(t *testing.T) {
	random, provider := rand.New(rand.NewPCG(1, 2)), oidctest.StartIssuer(t)
	store := openStoreWithGroup(t, provider, "groups")
	_, err := checkAfterFetch(store, provider.SignToken(t, map[string]any{"groups": "gate"}))
	require.NoError(t, err)
	for range 30 {
		value := []any{"", 0, []any{}, map[string]any{}, strings.Repeat("\"", 4)}[random.IntN(5)]
		for range random.IntN(3) * 2000 {
			value = []any{value}
		}
		name := []string{"aud", "groups", "sub", "other"}[random.IntN(4)]
		token := provider.SignToken(t, map[string]any{name: append(make([]any, random.IntN(5000)), value)})
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := store.CheckJWT(token, LevelRead)
		runtime.ReadMemStats(&after)
		require.Error(t, err)
		require.Less(t, int(after.TotalAlloc-before.TotalAlloc), 1<<20+128*len(token), name)
	}
}
