package relay

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/knownbug"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

// uniformChain has entries that each fill a response.
type uniformChain struct{ agent.Chain }

func (uniformChain) Read(_ context.Context, start, _ uint64, visit func(uint64, []byte) error) error {
	return visit(start, make([]byte, wire.FullParticipantFetchBytes))
}

func (uniformChain) ProveRange(_ context.Context, _, _, _ uint64) ([]tlog.Hash, error) {
	return nil, nil
}

// responseCounter is a Connection that counts the responses with entries.
type responseCounter struct{ atomic.Uint64 }

func (*responseCounter) GetQueuedBytes() int { return 0 }

func (c *responseCounter) Send(frame []byte) {
	if len(frame) > wire.FullParticipantFetchBytes {
		c.Add(1)
	}
}

// measureCatchUpShare returns the fraction of the fetch rate that one participant gets beside 50 flooders. Those
// request the first entry again, or each entry once.
func measureCatchUpShare(t *testing.T, isRepeating bool) (share float64) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const participantCount, chainSize = 51, 1 << 20
		members := consortiumtest.NewWithVersion(consortium.RuleVersion4, "pbft", 4, 1)
		config := members.Config.WithParticipants(consortiumtest.NewParticipants(members.Config, participantCount))
		keyring, err := consortium.NewKeyring(members.ID, config)
		require.NoError(t, err)
		view := View{Keyring: keyring, Certificate: ledger.Certificate{Checkpoint: ledger.Checkpoint{Size: chainSize}}}
		server := NewServer(Options{
			Context: t.Context(), Chain: uniformChain{}, GetView: func() View { return view },
			Scheduler: timing.SystemScheduler, Logger: slog.New(slog.DiscardHandler),
		})
		var counters [participantCount]responseCounter
		var sessions []*Session
		for index := range counters {
			sessions = append(sessions, server.OpenSession(fmt.Sprint("participant", index+1), &counters[index]))
		}
		requestEntry := func(session *Session, index uint64) {
			body := wire.FetchRequest{Start: index, End: index + 1, TreeSize: chainSize}.Encode()
			session.Receive(wire.EncodeFrame([]wire.Message{{Kind: wire.KindFetchRequest, Body: body}}))
		}
		floodFor := func(duration time.Duration, afterStep func()) {
			const stepInterval = 100 * time.Millisecond
			for range duration / stepInterval {
				for index := 1; index < participantCount; index++ {
					if isRepeating {
						requestEntry(sessions[index], 0)
					} else {
						requestEntry(sessions[index], counters[index].Load())
					}
				}
				afterStep()
				time.Sleep(stepInterval)
				synctest.Wait()
			}
		}
		floodFor(25*time.Second, func() {}) // Each flooder's first fetch advances.
		floodFor(20*time.Second, func() { requestEntry(sessions[0], counters[0].Load()) })

		const responseBytes = wire.FullParticipantFetchBytes + fetchOverheadBytes
		totalCount := 20 * config.GetLinkBytesPerSecond() / fetchShareDivisor / responseBytes
		share = float64(counters[0].Load()) / float64(totalCount)
	})
	return share
}

func TestRepeatedFetchesLeaveHalfOfTheRateToAParticipantThatCatchesUp(t *testing.T) {
	require.InEpsilon(t, 0.5, measureCatchUpShare(t, true), 0.1)
}

func TestFloodersThatReadEachEntryOnceDoNotSlowACatchUp(t *testing.T) {
	share := measureCatchUpShare(t, false)
	require.Positive(t, share)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Greater(t, share, 0.25) })
}

// smallEntryChain has entries of the size of a handoff.
type smallEntryChain struct{ uniformChain }

func (smallEntryChain) Read(_ context.Context, start, end uint64, visit func(uint64, []byte) error) (err error) {
	for entry := make([]byte, 256); start < end && err == nil; start++ {
		err = visit(start, entry)
	}
	return err
}

func TestParticipantsThatFellBehindTogetherFetchFasterThanTheChainGrows(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const participantCount, entriesPerSecond, stepsPerSecond, seconds = 20, 4000, 20, 10
		const responseEntryCount = wire.FullParticipantFetchBytes / 256
		members := consortiumtest.NewWithVersion(consortium.RuleVersion4, "pbft", 4, 1)
		keyring := members.Keyring.WithParticipants(consortiumtest.NewParticipants(members.Config, participantCount))
		var chainSize atomic.Uint64
		chainSize.Store(1 << 20)
		server := NewServer(Options{
			Context: t.Context(), Chain: smallEntryChain{}, Scheduler: timing.SystemScheduler,
			GetView: func() View {
				last := ledger.Checkpoint{Size: chainSize.Load()}
				return View{Keyring: keyring, Certificate: ledger.Certificate{Checkpoint: last}}
			},
		})
		var counters [participantCount]responseCounter
		var sessions []*Session
		for index := range counters {
			sessions = append(sessions, server.OpenSession(fmt.Sprint("participant", index+1), &counters[index]))
		}
		for range seconds * stepsPerSecond {
			chainSize.Add(entriesPerSecond / stepsPerSecond)
			for index, session := range sessions {
				start := counters[index].Load() * responseEntryCount
				body := wire.FetchRequest{Start: start, End: start + responseEntryCount, TreeSize: 1 << 20}.Encode()
				session.Receive(wire.EncodeFrame([]wire.Message{{Kind: wire.KindFetchRequest, Body: body}}))
				synctest.Wait()
			}
			time.Sleep(time.Second / stepsPerSecond)
			synctest.Wait()
		}
		for index := range counters {
			fetchedCount := int(counters[index].Load()) * responseEntryCount * members.Config.GetQuorum()
			require.Greater(t, fetchedCount, entriesPerSecond*seconds, "from n - f such nodes")
			require.Less(t, fetchedCount, 2*entriesPerSecond*seconds)
		}
	})
}
