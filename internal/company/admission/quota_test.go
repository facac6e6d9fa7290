package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

func TestReplayOfOrderedBatchesLeavesNoQuotaDebt(t *testing.T) {
	const batchCount = 1000
	progress := replica.Progress{Company: "company0", Keyring: consortiumtest.New("pbft", 4, 1).Keyring}
	body := ledger.AppendTransaction(nil, ledger.Transaction{Payload: make([]byte, 50_000)})
	quota, now := NewQuota(nil, nil), time.Now()
	applyEvent := func(event agentlog.Event) {
		quota.HandleApplied(now, &replica.Output{Progress: progress, Agent: []agentlog.Event{event}})
	}
	var headers []ledger.BatchHeader
	for offset := range uint64(batchCount) {
		headers = append(headers, ledger.BatchHeader{Origin: progress.Company, Number: 1 + offset})
		applyEvent(agentlog.BatchCreated{Batch: ledger.Batch{BatchHeader: headers[offset], Body: body}})
	}
	applyEvent(agentlog.SlotApplied{Batches: headers[:batchCount/2]})
	require.InDelta(t, 11, quota.GetDebt(now, &progress).Seconds(), 0.5, "10 s of quota still wait in the outbox")
	applyEvent(agentlog.SlotApplied{Batches: headers[batchCount/2:]})
	require.Less(t, quota.GetDebt(now, &progress), QuotaDebt.GetDuration())
}
