package ledger_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/ledger"
)

func TestRecoveryIDsAscendAndStayParsableUnderAnyClock(t *testing.T) {
	config := consortiumtest.New("pbft", 4, 1).Config
	config.SetRuleVersion(consortium.RuleVersion4)
	config.Epoch, config.Recoveries = 2, []consortium.Recovery{{Epoch: 1, Index: 1}}
	previous := ledger.GetSharedPosition(config, 1)
	require.Equal(t, "shared.2:1", previous.String())
	require.Zero(t, previous.GetRecoveryID())
	for _, year := range []int{1970, 2027, 2026, 9999, 2027} {
		for _, random := range []uint64{0, math.MaxUint64} {
			config.Epoch++
			id := config.ComputeRecoveryID(time.Date(year, 6, 1, 0, 0, 0, 0, time.UTC), random)
			config.Recoveries = append(config.Recoveries, consortium.Recovery{Epoch: config.Epoch, Index: config.Epoch, ID: id})
			require.NoError(t, config.Validate())
			position, err := ledger.ParsePosition(ledger.GetSharedPosition(config, config.Epoch).String())
			require.NoError(t, err)
			require.Equal(t, id, position.GetRecoveryID())
			require.Equal(t, previous.GetRecoveryID(), config.GetRecoveryID(config.Epoch-1))
			require.Greater(t, position.Generation, previous.Generation)
			previous = position
		}
	}
}

func TestLostSharedPositionIsRefusedWithTheLastCommonPosition(t *testing.T) {
	config := &consortium.Config{Recoveries: []consortium.Recovery{{Index: 10}, {Index: 20, ID: 50_000}}}
	for text, expected := range map[string]string{
		"shared:9":        "",
		"shared.2:19":     "",
		"shared.50000:99": "",
		"shared.60000:25": "",
		"shared:10":       "belongs to shared.2:10; the last common position is shared:9",
		"shared:25":       "belongs to shared.50000:25; the last common position is shared:9",
		"shared.2:20":     "; the last common position is shared.2:19",
		"shared.3:25":     "; the last common position is shared.2:19 or earlier",
		"shared.40000:25": "; the last common position is shared.2:19 or earlier",
	} {
		position, err := ledger.ParsePosition(text)
		require.NoError(t, err)
		if err = ledger.CheckSharedPosition(config, 30, position); expected == "" {
			require.NoError(t, err, text)
		} else {
			require.ErrorContains(t, err, expected, text)
		}
	}
}
