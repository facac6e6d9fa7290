package relay

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestServerForwardsOnlyOwnSignedBatchesAtALimitedRate(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		members := consortiumtest.NewWithVersion(consortium.RuleVersion4, "pbft", 4, 1)
		config := members.Config.WithParticipants(consortiumtest.NewParticipants(members.Config, 2))
		keyring, err := consortium.NewKeyring(members.ID, config)
		require.NoError(t, err)
		forwardedCount := 0
		server := NewServer(Options{
			GetView: func() View { return View{Keyring: keyring} }, Forward: func([]byte) { forwardedCount++ },
			Scheduler: timing.SystemScheduler, Logger: slog.New(slog.DiscardHandler),
		})
		// sendBatch opens a new connection for each frame, and so evades each delay.
		sendBatch := func(sender, origin, signer string) time.Duration {
			_, key := consortiumtest.NewMember(signer)
			batch := ledger.Batch{BatchHeader: ledger.BatchHeader{Origin: origin, Number: 1}}
			batch.Signature = consortium.NewSigner(members.ID, key).Sign(batch.ComputeStatement(config))
			frame := wire.EncodeFrame([]wire.Message{{Kind: wire.KindBatch, Body: ledger.AppendBatch(nil, batch)}})
			return server.OpenSession(sender, nil).Receive(frame)
		}

		require.Zero(t, sendBatch("participant1", "participant1", "participant2"))
		require.Equal(t, suspensionDuration, sendBatch("participant1", "participant2", "participant2"))
		sendBatch("participant1", "participant1", "participant1")
		require.Zero(t, forwardedCount)

		for range 4 * companyUnitBurst {
			sendBatch("participant2", "participant2", "participant2")
		}
		require.InDelta(t, 2*companyUnitBurst, forwardedCount, 1)
	})
}

// The other voters would refuse the relay's batch with that attachment.
func TestServerForwardsABatchWithAPredecessorOnlyUnderRuleVersion5(t *testing.T) {
	for _, ruleVersion := range []int{consortium.RuleVersion4, consortium.RuleVersion5} {
		members := consortiumtest.NewWithVersion(ruleVersion, "pbft", 4, 1)
		config := members.Config.WithParticipants(consortiumtest.NewParticipants(members.Config, 1))
		keyring, err := consortium.NewKeyring(members.ID, config)
		require.NoError(t, err)
		isForwarded := false
		server := NewServer(Options{
			GetView: func() View { return View{Keyring: keyring} }, Forward: func([]byte) { isForwarded = true },
			Scheduler: timing.SystemScheduler, Logger: slog.New(slog.DiscardHandler),
		})
		_, key := consortiumtest.NewMember("participant1")
		var batch ledger.Batch
		batch.Origin, batch.Number, batch.Predecessor = "participant1", 2, ledger.AnchorPrefix{1}
		batch.Signature = consortium.NewSigner(members.ID, key).Sign(batch.ComputeStatement(config))
		frame := wire.EncodeFrame([]wire.Message{{Kind: wire.KindBatch, Body: ledger.AppendBatch(nil, batch)}})
		require.Zero(t, server.OpenSession("participant1", nil).Receive(frame))
		require.Equal(t, ruleVersion == consortium.RuleVersion5, isForwarded)
	}
}

func TestFloodersBeyondTheTotalRateDelayNoOtherParticipant(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const flooderCount, floodUnitCount, measuredSeconds = 333, 10, 5
		members := consortiumtest.NewWithVersion(consortium.RuleVersion4, "pbft", 4, 1)
		keyring, err := consortium.NewKeyring(members.ID, members.Config)
		require.NoError(t, err)
		view := View{Keyring: keyring}
		server := NewServer(Options{GetView: func() View { return view }, Scheduler: timing.SystemScheduler})
		message := wire.Message{Kind: wire.KindHeartbeat}
		floodFrame := wire.EncodeFrame(slices.Repeat([]wire.Message{message}, floodUnitCount))
		// One goroutine drives all flooders, because concurrent timers of a synctest bubble crash the race detector.
		flooders, dueTimes := make([]*Session, flooderCount), make([]time.Duration, flooderCount)
		for index := range flooders {
			flooders[index] = server.OpenSession(fmt.Sprint("flooder", index), nil)
		}
		startTime, unitCount := time.Now(), 0
		floodFor := func(duration time.Duration) {
			end := time.Since(startTime) + duration
			for dueTime := slices.Min(dueTimes); dueTime < end; dueTime = slices.Min(dueTimes) {
				time.Sleep(dueTime - time.Since(startTime))
				index := slices.Index(dueTimes, dueTime)
				dueTimes[index] += flooders[index].Receive(floodFrame)
				unitCount += floodUnitCount
			}
			time.Sleep(end - time.Since(startTime))
		}
		floodFor(3 * time.Second) // The flooders' bursts end.
		unitCount = 0

		honest := server.OpenSession("honest", nil)
		for range 20 * measuredSeconds {
			require.Zero(t, honest.Receive(wire.EncodeFrame([]wire.Message{message})))
			floodFor(time.Second / 20)
		}
		require.InEpsilon(t, totalUnitRate*measuredSeconds, unitCount, 0.05)
	})
}
