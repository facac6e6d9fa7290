package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/nerova-freight/ledger/internal/agent/wire"
)

// The later chunks occupy every source, so the first one needs their timeouts to get another source.
func TestParticipantCatchesUpSoonAfterAllItsFetchResponsesAreLost(t *testing.T) {
	runParticipantScenario(t, 4, func(t *testing.T, w *world, participant *company) {
		requestCount, dropsResponses := 0, true
		w.observeMessages(func(from, _ *company, message wire.Message) {
			if from == participant && message.Kind == wire.KindFetchRequest {
				requestCount++
			}
		})
		w.frameFilters = append(w.frameFilters, func(_, to *node, messages []wire.Message) bool {
			return to.company != participant || !slices.ContainsFunc(messages, func(message wire.Message) bool {
				return message.Kind == wire.KindDelivery || message.Kind == wire.KindFetchResponse && dropsResponses
			})
		})
		participant.isMuted = true // It then learns of all entries at once.
		for range 7 {
			w.commitRequest(w.companies[0], w.newRegistrations(wire.MaxFetchEntryCount)...)
		}
		w.runFor(time.Second)
		participant.isMuted = false
		w.waitUntil(progressTimeout, "each voter has two requests", func() bool { return requestCount >= 8 })
		w.runFor(2 * time.Second)

		requestCount, dropsResponses = 0, false
		w.waitUntil(progressTimeout, "the first chunk times out", func() bool { return requestCount > 0 })
		w.waitUntil(6*time.Second, "the participant has every entry", func() bool {
			return participant.nodes[0].process.progress.Certificate.Size == uint64(len(w.shared.entries))
		})
	})
}
