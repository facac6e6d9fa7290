package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/config"
)

func TestParticipantUsesAKeyThatIsCopiedAfterItsApproval(t *testing.T) {
	runParticipantScenario(t, 4, func(_ *testing.T, w *world, participant *company) {
		member, key := consortiumtest.NewMember("second-key")
		w.approveChange(w.genesis.Config.WithParticipants(w.participants),
			governance.Change{Update: []governance.Update{{Name: participant.name, SigningKey: member.SigningKey}}})
		w.waitForResults()
		w.runFor(settleTimeout)
		participant.keys = append(participant.keys, config.SigningKeyFile{Key: key})
		w.commitRequest(participant, w.newRegistration())
	})
}

func TestParticipantAppliesDeliveriesThatArriveAfterItsNextSubscription(t *testing.T) {
	runParticipantScenario(t, 4, func(t *testing.T, w *world, participant *company) {
		const transferTime = 4 * time.Second
		process, isSlow := participant.nodes[0].process, true
		w.frameFilters = append(w.frameFilters, func(from, to *node, messages []wire.Message) bool {
			kind := messages[0].Kind
			if isSlow && to.company == participant && kind == wire.KindDelivery {
				frame := wire.EncodeFrame(messages)
				w.schedule(transferTime, func() { process.agent.receiveFrame(from.company.name, frame) })
				return false
			}
			// The participant learns of no later certificate, and so fetches nothing.
			return !isSlow || to.company != participant || kind != wire.KindEcho
		})
		w.commitRequest(w.companies[0], w.newRegistration())
		expectedSize := uint64(len(w.shared.entries))
		w.runFor(2 * transferTime)
		require.GreaterOrEqual(t, process.progress.Applied.Size, expectedSize)
		isSlow = false
	})
}

func TestIdleTimeOfAParticipantFollowsTheClocksOfTheVoters(t *testing.T) {
	runParticipantScenario(t, 4, func(t *testing.T, w *world, participant *company) {
		const clockOffset = 5 * time.Second
		runner := participant.nodes[0].process.agent
		participant.nodes[0].clockOffset = clockOffset
		w.runFor(2 * clockOffset)
		w.observeMessages(func(from, to *company, message wire.Message) {
			if idle, _ := wire.DecodeIdleSlot(message.Body); from == participant && message.Kind == wire.KindIdleQuery {
				idle.Slot, idle.Time = uint64(len(w.checkpoints)), w.getTime().UnixMilli()
				runner.receiveFrame(to.name, wire.EncodeFrame([]wire.Message{{Kind: wire.KindIdleSlot, Body: idle.Encode()}}))
			}
		})
		askedAt := w.now - runner.startedAt
		runner.addInput(runner.core.RequestIdleTime)
		w.runFor(time.Second)
		require.InDelta(t, askedAt-clockOffset, runner.core.GetStatus().IdleAt, float64(time.Second))
	})
}
