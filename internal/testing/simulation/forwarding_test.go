package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/ledger"
)

// forwardingFaults holds faults that strike as a follower forwards a request. Each returns the function that ends it.
var forwardingFaults = map[string]struct {
	start func(w *world, leader, follower *node) (undo func())
	// The request crosses the mesh between minCopyCount and maxCopyCount times.
	minCopyCount, maxCopyCount int
}{
	"silent drop": {func(w *world, _, _ *node) func() {
		w.shouldForward = func(*node, []byte) bool { return false }
		return func() { w.shouldForward = nil }
	}, 2, 2},
	"lost connection":   {func(w *world, _, follower *node) func() { return w.resetConnections(follower) }, 2, 2},
	"refused proposals": {func(w *world, leader, _ *node) func() { return w.refuseProposals(leader) }, 2, 8},
	"new term":          {func(w *world, leader, _ *node) func() { return w.rebootNode(leader) }, 1, 2},
	"slow disks": {func(_ *world, leader, _ *node) func() {
		setDelays := func(delay time.Duration) {
			for _, node := range leader.company.nodes {
				node.diskDelay = delay
			}
		}
		setDelays(700 * time.Millisecond)
		return func() { setDelays(0) }
	}, 1, 1},
	"stopped shared lane": {func(_ *world, leader, _ *node) func() {
		leader.setSharedLaneStopped(true)
		return func() { leader.setSharedLaneStopped(false) }
	}, 1, 1},
}

// The client sends each request once, so only the follower can replace a lost copy.
func TestForwardedRequestIsSentAgainExactlyIfItIsLost(t *testing.T) {
	for name, fault := range forwardingFaults {
		t.Run(name, func(t *testing.T) {
			runLaneScenario(t, func(t *testing.T, w *world, giver *company, _ ledger.Transaction) {
				for _, transaction := range []ledger.Transaction{
					w.newPut(), w.newConditionalPut(0, giver.name), w.newRegistration(),
				} {
					follower, sent, copyCount := giver.findFollower(), w.newRequest(giver, transaction), 0
					countCopies := func() {
						filter := w.shouldForward
						w.shouldForward = func(from *node, message []byte) bool {
							copyCount += bytes.Count(message, []byte(sent.ID))
							return filter == nil || filter(from, message)
						}
					}
					undo := fault.start(w, giver.findLeader(), follower)
					countCopies()
					follower.submitRequest(sent)
					w.runFor(3 * time.Second)
					undo()
					w.shouldForward = nil
					countCopies()
					w.waitForResults()
					w.runFor(settleTimeout)
					w.shouldForward = nil
					require.GreaterOrEqual(t, copyCount, fault.minCopyCount)
					require.LessOrEqual(t, copyCount, fault.maxCopyCount)
				}
			})
		})
	}
}
