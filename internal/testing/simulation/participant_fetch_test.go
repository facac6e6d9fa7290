package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/agent/wire"
)

// The voters' queues are long while many participants catch up, and each repeated request lengthens them.
func TestParticipantRepeatsOneChunkWhileItsFetchesWait(t *testing.T) {
	runParticipantScenario(t, 7, func(t *testing.T, w *world, participant *company) {
		silentVoters, requestCounts := w.companies[:7], map[uint64]int{}
		w.observeMessages(func(from, _ *company, message wire.Message) {
			if from == participant && message.Kind == wire.KindFetchRequest {
				request, err := wire.DecodeFetchRequest(message.Body)
				require.NoError(t, err)
				requestCounts[request.Start]++
			}
		})
		w.frameFilters = append(w.frameFilters, func(from, to *node, messages []wire.Message) bool {
			return to.company != participant || !slices.ContainsFunc(messages, func(message wire.Message) bool {
				return message.Kind == wire.KindDelivery ||
					message.Kind == wire.KindFetchResponse && slices.Contains(silentVoters, from.company)
			})
		})
		participant.isMuted = true // It then learns of all entries at once.
		w.commitRequest(w.companies[0], w.newRegistrations(wire.MaxFetchEntryCount+100)...)
		w.runFor(time.Second)
		participant.isMuted = false
		w.runFor(10 * time.Second)
		require.Greater(t, len(requestCounts), 1, requestCounts)
		repeatedChunkCount := 0
		for _, count := range requestCounts {
			repeatedChunkCount += min(count-1, 1)
		}
		require.Equal(t, 1, repeatedChunkCount, requestCounts)

		silentVoters = silentVoters[:2]
		w.waitUntil(progressTimeout, "the participant has every entry", func() bool {
			return participant.nodes[0].process.progress.Certificate.Size == uint64(len(w.shared.entries))
		})
	})
}
