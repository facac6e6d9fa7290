package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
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

func TestReplayOfUnorderedBatchesLeavesTheDebtOfTheirLoggedTimes(t *testing.T) {
	progress := replica.Progress{Company: "company0", Keyring: consortiumtest.New("pbft", 4, 1).Keyring}
	payloadBytes := GetQuotaTerms(&progress).CostQuota // It takes one second of the quota.
	batch := ledger.Batch{Body: ledger.AppendTransaction(nil, ledger.Transaction{Payload: make([]byte, payloadBytes)})}
	for interval, expectedSeconds := range map[time.Duration]float64{2 * time.Second: 1, time.Second / 2: 10.5} {
		quota, now := NewQuota(nil, nil), time.Now()
		for range 20 {
			events := []agentlog.Event{agentlog.BatchCreated{Batch: batch}}
			quota.HandleApplied(now, &replica.Output{Progress: progress, Elapsed: interval, Agent: events})
		}
		require.InDelta(t, expectedSeconds, quota.GetDebt(now, &progress).Seconds(), 0.1)
	}
}

func TestRaisedQuotaOfAParticipantCoversItsDebtSooner(t *testing.T) {
	members := consortiumtest.NewWithVersion(consortium.RuleVersion4, "pbft", 4, 1)
	rows := consortiumtest.NewParticipants(members.Config, 1)
	row := *rows.Find("participant1")
	progress := replica.Progress{Company: row.Name, Keyring: members.Keyring.WithParticipants(rows)}
	batch := ledger.Batch{Body: ledger.AppendTransaction(nil, ledger.Transaction{Payload: make([]byte, 2_560_000)})}
	quota, now := NewQuota(nil, nil), time.Now()
	quota.RestoreDebt(GetQuotaTerms(&progress), now.Add(time.Minute))
	events := []agentlog.Event{agentlog.BatchCreated{Batch: batch}}
	quota.HandleApplied(now, &replica.Output{Progress: progress, Agent: events})
	require.InDelta(t, 100, quota.GetDebt(now, &progress).Seconds(), 0.1)

	row.Quota = 100 * consortium.DefaultParticipantQuota
	progress.Keyring = members.Keyring.WithParticipants(rows.Update([]consortium.Participant{row}))
	quota.HandleApplied(now, &replica.Output{Progress: progress})
	require.InDelta(t, 1, quota.GetDebt(now, &progress).Seconds(), 0.1)
}

func TestOrderedBatchWithoutOrdinaryCostForgivesNoDebt(t *testing.T) {
	progress := replica.Progress{Company: "company0", Keyring: consortiumtest.New("pbft", 4, 1).Keyring}
	quota, now := NewQuota(nil, nil), time.Now()
	costly := ledger.AppendTransaction(nil, ledger.Transaction{Payload: make([]byte, 4_000_000)})
	for offset, body := range [][]byte{costly, costly, nil} {
		header := ledger.BatchHeader{Origin: progress.Company, Number: uint64(1 + offset)}
		quota.HandleApplied(now, &replica.Output{Progress: progress, Agent: []agentlog.Event{
			agentlog.BatchCreated{Batch: ledger.Batch{BatchHeader: header, Body: body}},
			agentlog.SlotApplied{Batches: []ledger.BatchHeader{header}},
		}})
	}
	require.Greater(t, quota.GetDebt(now, &progress), 2*maxOrderedDebt)
}

func TestBytesAddDebtAndAControlBatchPaysNone(t *testing.T) {
	progress := replica.Progress{Company: "company0", Keyring: consortiumtest.New("pbft", 4, 1).Keyring}
	progress.Keyring.Config.Members[0].ByteQuota = 10_000
	body := ledger.AppendTransaction(nil, ledger.Transaction{Payload: make([]byte, 50_000)})
	control := ledger.BatchHeader{Origin: progress.Company, Number: ledger.ControlSequence.GetBase() + 1}
	quota, now := NewQuota(nil, nil), time.Now()
	for _, event := range []agentlog.Event{
		agentlog.BatchCreated{Batch: ledger.Batch{BatchHeader: ledger.BatchHeader{Number: 1}, Body: body}},
		agentlog.BatchCreated{Batch: ledger.Batch{BatchHeader: control}},
		agentlog.SlotApplied{Batches: []ledger.BatchHeader{control}},
	} {
		output := replica.Output{Progress: progress, Agent: []agentlog.Event{event}}
		quota.HandleApplied(now, &output)
		require.InDelta(t, 5, quota.GetDebt(now, &progress).Seconds(), 0.1)
		require.Zero(t, quota.GetOrderedDebt(now))
	}
}
