package token

import (
	"encoding/json"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/config/token/oidctest"
	"github.com/nerova-freight/ledger/test/parsercost"
)

func TestJWTTakesLinearTimeAndMemory(t *testing.T) {
	random, provider := rand.New(rand.NewPCG(3, 4)), oidctest.StartIssuer(t)
	store := openStoreWithGroup(t, provider, "groups")
	_, err := checkAfterFetch(store, provider.SignToken(t, map[string]any{"groups": "gate"}))
	require.NoError(t, err)
	formats := [][3]string{
		{"[", `"#",`, `"gate"]`}, {"{", `"#":0,`, `"":0}`}, {"[", "[{}],", "0]"}, {`"`, `\u00e9#`, `"`}, {"1", "0", ""},
	}
	for index := range 20 {
		name, format := []string{"aud", "groups", "sub", "exp", "other"}[random.IntN(5)], formats[index%len(formats)]
		// The token is a third longer than its claim, and a request's headers have at most 64 KiB.
		parsercost.RequireLinearCost(t, name+format[1], 48<<10, func(byteCount int) func() {
			value := json.RawMessage(format[0] + parsercost.RepeatText(format[1], byteCount) + format[2])
			token := provider.SignToken(t, map[string]any{name: value, "jti": random.Uint32()}) // No cache has it.
			return func() { _, _ = store.CheckJWT(token, LevelRead) }
		})
	}
}
