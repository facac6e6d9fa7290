package replica_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

func TestRefusalEntriesKeepAParticipantsBatchesWithinTheCostLimitOfARelay(t *testing.T) {
	const refusalCount = 20
	h := newHarness(t)
	h.consortium, h.fs = consortiumtest.NewWithVersion(consortium.RuleVersion4, "pbft", 4, 1), vfs.NewCrashableMem()
	participant, _ := consortiumtest.NewMember("company0")
	voter, _ := consortiumtest.NewMember("voter")
	genesis := h.consortium.Config
	voter.ID = genesis.Members[0].ID
	genesis.Members[0], genesis.Limits.Quota = voter, 10
	require.NoError(t, h.crash())
	h.applyBarrier()
	h.apply(replica.EncodeActivationRecord(replica.Rules{Version: replica.LatestRuleVersion}))
	h.enactRowChange(1, 1, governance.Change{AddParticipants: []consortium.Member{participant}})
	config, model := h.getProgress().Keyring.Config, h.newRegistry().NewCostModel()
	require.NotNil(t, config.GetParticipant("company0"))
	registration := h.makeRegistration()
	var largest []ledger.Transaction
	for model.ComputeTransactionCost(append(largest, registration)).Ordinary <= config.GetParticipantCostLimit() {
		largest = append(largest, registration)
	}
	records := [][]byte{encodeRequest(contract.Shared, "largest", largest...)}
	for index := range refusalCount {
		id := fmt.Sprint("refused-", index)
		h.apply(encodeDeferred(id, registration))
		records = append(records, encodeRefusal(id, true, registration))
	}
	transactionCount := 0
	for _, event := range h.apply(records...).Agent {
		if created, isBatch := event.(agentlog.BatchCreated); isBatch {
			require.LessOrEqual(t, model.ComputeCost(created.Batch.Body).Ordinary, config.GetParticipantCostLimit())
			transactionCount += created.Batch.TransactionCount
		}
	}
	require.Equal(t, len(largest)+refusalCount, transactionCount)
}
