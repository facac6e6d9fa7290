package service_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

func TestOversizedRequestIsRefusedOnceNoCopyCanRun(t *testing.T) {
	h := newHarness(t)
	put, key := h.makePut(nil), replica.NewRequestKey("a")
	answers := h.submit("a", put, time.Minute)
	h.changeLeader("node1")
	require.Len(t, h.takeSent(), 2)
	_, digest := replica.Request{Key: key}.Encode([]ledger.Transaction{put})
	output := replica.Output{Progress: *h.service.GetProgress(), Requests: []replica.RequestEvent{
		{Key: key, RequestState: replica.RequestState{Phase: replica.PhaseOversized, Digest: digest}},
	}}
	h.service.HandleApplied(output)
	require.Empty(t, answers)
	h.service.HandleApplied(output)
	require.ErrorIs(t, (<-answers).err, service.ErrInvalid)
}

func TestUnverifiedOutcomeIsNotAcknowledged(t *testing.T) {
	h := newHarness(t)
	barrier := h.commitAgentRecord(agentlog.Record{}).Agent[0].(agentlog.BarrierApplied).Barrier
	answers := h.submit("a", h.makeRegistration(), time.Hour)
	batch := h.commit(h.takeSent()...).Agent[0].(agentlog.BatchCreated).Batch
	block := global.NewBlock(1, ledger.Block{Batches: []ledger.Batch{batch}}.Encode())
	weaves := []agentlog.Weave{{Block: block}}
	previous := h.commitAgentRecord(agentlog.Record{Barrier: barrier, Sequence: 1, Weaves: weaves}).Progress.Verified
	progress := h.executeAndMark().Progress
	progress.Certificate.Checkpoint, progress.Verified = progress.Executed, previous
	h.service.HandleApplied(replica.Output{Progress: progress})
	require.Empty(t, answers)
	progress.Verified = progress.Executed
	h.service.HandleApplied(replica.Output{Progress: progress})
	require.Len(t, answers, 1)
}
