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
)

func TestAgentStopsSigningBatchesWithAKeyThatHasAnUnknownBatch(t *testing.T) {
	genesis := consortiumtest.NewWithVersion(consortium.RuleVersion5, "pbft", 4, 1)
	rows := consortiumtest.NewParticipants(genesis.Config, 1)
	for _, company := range []string{"company0", "participant1"} {
		member, key := consortiumtest.NewMember(company)
		core := NewCore(Options{
			ID: genesis.ID, Company: company, Engines: []global.Factory{pbft.Factory},
			GetKeys: func(*consortium.Config) []ed25519.PrivateKey { return []ed25519.PrivateKey{key} },
		})
		canSign := func() bool {
			e := core.epoch
			return e.batches.signer != nil || e.participant != nil && e.participant.sender.signer != nil
		}
		applyBarrier := func(unknownBatchKey ed25519.PublicKey) {
			core.HandleEvent(0, agentlog.BarrierApplied{Snapshot: agentlog.Snapshot{
				Config: genesis.Config.WithParticipants(rows), Participants: rows,
				UnknownBatchKeys: []ed25519.PublicKey{unknownBatchKey},
			}})
			require.NotNil(t, core.epoch)
		}
		retired, _ := consortiumtest.NewMember("retired")
		applyBarrier(retired.SigningKey)
		core.HandleEvent(0, agentlog.UnknownBatchFound{SigningKey: retired.SigningKey})
		require.True(t, canSign(), "%s is restored and has a new key", company)
		core.HandleEvent(0, agentlog.UnknownBatchFound{SigningKey: member.SigningKey})
		require.False(t, canSign(), company)
		require.Equal(t, company == "company0", core.epoch.certifier.signer != nil, "a voter goes on voting")
		core.restart("the leader has changed")
		applyBarrier(member.SigningKey)
		require.False(t, canSign(), company)
		require.Equal(t, company == "company0", core.epoch.signer != nil, "a voter goes on voting")
	}
}
