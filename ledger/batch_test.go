package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/ledger"
)

func TestOnlyRuleVersion4HasRoomForEncryption(t *testing.T) {
	for version, limit := range map[int]int{consortium.RuleVersion3: 4 << 20, consortium.RuleVersion4: 6 << 20} {
		config := consortiumtest.NewWithVersion(version, "pbft", 4, 1).Config
		require.NoError(t, (&ledger.Batch{Body: make([]byte, limit)}).CheckRuleVersion(config))
		require.Error(t, (&ledger.Batch{Body: make([]byte, limit+1)}).CheckRuleVersion(config))
	}
}
