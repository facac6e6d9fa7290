package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/network/identity"
)

func TestOnlyALeaderOfAnEarlierReleaseAnswersAHeldBatchQueryWithoutData(t *testing.T) {
	earlier := identity.Versions{sharedRulesName: {Min: consortium.RuleVersion1, Max: consortium.RuleVersion4}}
	current := identity.Versions{sharedRulesName: {Min: consortium.RuleVersion1, Max: consortium.LatestRuleVersion}}
	require.NotNil(t, decodeHeldBatches(nil, earlier))
	require.Nil(t, decodeHeldBatches(nil, current), "the leader has crashed")
	require.Nil(t, decodeHeldBatches(nil, nil), "the leader has crashed and is disconnected")
	held := map[string]wire.HeldBatch{"participant1": {Number: 3}}
	require.Equal(t, held,
		decodeHeldBatches(codec.AppendMap(codec.AppendBool(nil, true), held, wire.AppendHeldBatch), current))
}
