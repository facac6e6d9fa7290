package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/ledger"
)

// runLaneScenario gives scenario a replicated company that holds container 0, and its handoff to company 0.
func runLaneScenario(t *testing.T, scenario func(t *testing.T, w *world, giver *company, handoff ledger.Transaction)) {
	runWithEachCombination(t, func(t *testing.T, options Options) {
		runScenario(t, options, 4, 1, func(w *world) {
			giver, container := w.companies[1], formatContainer(0)
			w.commitRequest(giver, w.newCustodyTransaction(custody.Operation{
				Kind: custody.KindRegister, Container: container,
			}))
			w.runFor(time.Second)
			scenario(t, w, giver, w.newCustodyTransaction(custody.Operation{
				Kind: custody.KindHandoff, Container: container, Company: w.companies[0].name,
			}))
		})
	})
}

func (n *node) setSharedLaneStopped(isStopped bool) {
	n.isSharedLaneStopped = isStopped
	if n.process != nil {
		n.process.schedule(0, func() {})
	}
}

func (c *company) setSharedLanesStopped(isStopped bool) {
	for _, node := range c.nodes {
		node.setSharedLaneStopped(isStopped)
	}
}

func (c *company) getPrivateOutcome(transaction ledger.Transaction) ledger.Outcome {
	chain := &c.history.private
	return chain.entries[chain.indexes[string(transaction.Payload)]].Outcome
}

// P4: the log holds a decided handoff, and then a private write on condition of the former holder.
func TestConditionHasOneOutcomeOnFastAndSlowSharedLanes(t *testing.T) {
	runLaneScenario(t, func(t *testing.T, w *world, giver *company, handoff ledger.Transaction) {
		leader, slow := giver.findLeader(), giver.findFollower()
		giver.setSharedLanesStopped(true)
		w.submitRequest(giver, handoff)
		w.waitUntil(settleTimeout, "the handoff is woven", func() bool {
			return leader.process.progress.WovenSlot > leader.process.progress.Executed.Slot
		})
		condition := w.newConditionalPut(0, giver.name)
		conditional := w.newRequest(giver, condition)
		slow.submitRequest(conditional)
		w.runFor(100 * time.Millisecond)
		require.False(t, conditional.isAnswered)

		leader.setSharedLaneStopped(false)
		w.waitUntil(time.Second, "the slow node answers", func() bool { return conditional.isAnswered })
		require.Equal(t, records.CodeHolderMismatch, giver.getPrivateOutcome(condition).Code)
		require.Less(t, slow.process.progress.Executed.Slot, slow.process.progress.Applied.Slot)
		giver.setSharedLanesStopped(false)
	})
}

// P6: the leader has the certificate of a handoff, but cannot commit its marker.
func TestHandoffIsNotAnsweredBeforeItsMarker(t *testing.T) {
	runLaneScenario(t, func(t *testing.T, w *world, giver *company, handoff ledger.Transaction) {
		leader, sent := giver.findLeader(), w.newRequest(giver, handoff)
		p := leader.process
		leader.setSharedLaneStopped(true)
		leader.submitRequest(sent)
		w.waitUntil(settleTimeout, "the handoff is woven",
			func() bool { return p.progress.WovenSlot > p.progress.Executed.Slot })
		w.runFor(50 * time.Millisecond)
		leader.isIsolated = true
		leader.setSharedLaneStopped(false)
		w.runFor(50 * time.Millisecond)
		require.Greater(t, p.progress.Executed.Slot, p.progress.Applied.Slot)
		require.Equal(t, p.progress.Executed.Slot, p.agent.core.GetStatus().CertifiedSlot)
		require.False(t, sent.isAnswered)
		leader.killProcess()
		w.retryRequest(sent)
		w.waitForResults()
	})
}

// P9: retries reach nodes whose shared lanes are at different slots, and every node must treat them alike.
func TestRetriesDoNotDependOnTheSharedLane(t *testing.T) {
	runLaneScenario(t, func(t *testing.T, w *world, giver *company, handoff ledger.Transaction) {
		slow, sent := giver.findFollower(), w.newRequest(giver, handoff)
		slow.setSharedLaneStopped(true)
		for range 20 {
			drawItem(w, giver.nodes).submitRequest(sent)
			w.runFor(2 * time.Millisecond)
		}
		w.retryRequest(sent)
		w.waitForResults()
		slow.process.flushState()
		slow.killProcess()
		slow.startProcess()
		w.runFor(time.Second)
		slow.submitRequest(sent)
		w.runFor(time.Second)
		require.Zero(t, slow.process.progress.OutboxBatchCount)
		require.Less(t, slow.process.progress.Executed.Slot, slow.process.progress.Certificate.Slot)
		slow.setSharedLaneStopped(false)
	})
}

// P12
func TestPrivateWritesCommitWhileAllSharedLanesAreStopped(t *testing.T) {
	runLaneScenario(t, func(t *testing.T, w *world, giver *company, handoff ledger.Transaction) {
		giver.setSharedLanesStopped(true)
		stalled := w.submitRequest(giver, handoff)
		for range 5 {
			w.commitRequest(w.companies[0], w.newRegistration())
			w.commitRequest(giver, w.newPut())
		}
		giver.findLeader().killProcess()
		w.commitRequest(giver, w.newPut())
		require.False(t, stalled.isAnswered)
		giver.setSharedLanesStopped(false)
	})
}
