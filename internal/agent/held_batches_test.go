package agent

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consensus/global/pbft"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

func TestHeldBatchIsExaminedAgainOnceTheParticipantKnowsItsKey(t *testing.T) {
	genesis := consortiumtest.NewWithVersion(consortium.RuleVersion4, "pbft", 4, 1)
	rows := consortiumtest.NewParticipants(genesis.Config, 1)
	rotated := *rows.Find("participant1")
	member, key := consortiumtest.NewMember("rotated")
	rotated.SigningKey, rotated.Version = member.SigningKey, rotated.Version+1
	signer := consortium.NewSigner(genesis.ID, key)
	batch := ledger.Batch{BatchHeader: ledger.BatchHeader{Origin: rotated.Name, Number: 1}}
	heldBatches := map[string]wire.HeldBatch{"company0": {
		Number: 1, Digest: batch.ComputeDigest(), Signature: signer.Sign(batch.ComputeStatement(genesis.Config)),
	}}
	findLostNumber := func(rows *consortium.Participants) uint64 {
		e := &epoch{
			Core: NewCore(Options{ID: genesis.ID}), config: genesis.Config,
			attachments: &attachmentQueue{id: genesis.ID, config: genesis.Config.WithParticipants(rows)},
		}
		p := &participant{
			epoch: e, row: rows.Find(rotated.Name), sender: &participantSender{signer: signer}, restartAt: never,
			examinedBatches: map[string]wire.HeldBatch{},
		}
		return p.findLostNumber(heldBatches)
	}
	require.Zero(t, findLostNumber(rows))
	require.EqualValues(t, 1, findLostNumber(rows.Update([]consortium.Participant{rotated})))
}

func TestBatchWithARetiredKeyHidesNoHeldBatchOfARestoredParticipant(t *testing.T) {
	genesis := consortiumtest.NewWithVersion(consortium.RuleVersion4, "pbft", 4, 1)
	rows := consortiumtest.NewParticipants(genesis.Config, 1)
	q := &attachmentQueue{
		id: genesis.ID, config: genesis.Config.WithParticipants(rows), heldBatches: map[string]wire.HeldBatch{},
	}
	recordBatch := func(keyName string, number uint64) (heldNumber uint64) {
		_, key := consortiumtest.NewMember(keyName)
		batch := ledger.Batch{BatchHeader: ledger.BatchHeader{Origin: "participant1", Number: number}}
		batch.Signature = consortium.NewSigner(genesis.ID, key).Sign(batch.ComputeStatement(q.config))
		q.recordHeldBatch(&batch)
		return q.heldBatches[batch.Origin].Number
	}
	require.EqualValues(t, 9, recordBatch("participant1", 9))
	require.EqualValues(t, 9, recordBatch("participant1", 8))
	rotated := *rows.Find("participant1")
	member, _ := consortiumtest.NewMember("rotated")
	rotated.SigningKey, rotated.Version = member.SigningKey, rotated.Version+1
	q.markApplied(agentlog.SlotApplied{Participants: rows.Update([]consortium.Participant{rotated})})
	require.EqualValues(t, 3, recordBatch("rotated", 3))
}

func TestParticipantPassesNoRollbackCheckWithoutItsKey(t *testing.T) {
	genesis := consortiumtest.NewWithVersion(consortium.RuleVersion4, "pbft", 4, 1)
	rows := consortiumtest.NewParticipants(genesis.Config, 1)
	core := NewCore(Options{
		ID: genesis.ID, Company: "participant1", Engines: []global.Factory{pbft.Factory},
		GetKeys: func(*consortium.Config) []ed25519.PrivateKey { return nil }, GetCheckedSlot: func() uint64 { return 0 },
	})
	e, err := newEpoch(core, agentlog.Snapshot{Config: genesis.Config.WithParticipants(rows), Participants: rows})
	require.NoError(t, err)
	for _, voter := range e.group.others {
		voter.report.isKnown = true
	}
	require.False(t, core.rollbackCheck.isPassed(0, e))
	core.missingKey = nil
	require.True(t, core.rollbackCheck.isPassed(0, e))
}
