package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/ledger"
)

const largeValueBytes = 40 << 10

func (w *world) newIncompressiblePut() ledger.Transaction {
	w.idCount++
	value := make([]byte, largeValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
	return w.newTransaction(records.Name, records.Operation{Writes: []records.Write{{
		Key: privateMarker + "-large", Value: fmt.Append(value, privateMarker, uniqueMarker, w.idCount),
	}}})
}

func (w *world) countLargeCopies() (copyCount *int) {
	copyCount = new(int)
	w.shouldForward = func(_ *node, message []byte) bool {
		*copyCount += len(message) / largeValueBytes
		return true
	}
	return copyCount
}

func TestLargeRetryThroughOtherNodesIsNotSentAgain(t *testing.T) {
	runLaneScenario(t, func(t *testing.T, w *world, giver *company, _ ledger.Transaction) {
		for _, node := range giver.nodes {
			node.diskDelay = 700 * time.Millisecond
		}
		sent, copyCount := w.newRequest(giver, w.newIncompressiblePut()), w.countLargeCopies()
		giver.findFollower().submitRequest(sent)
		w.runFor(100 * time.Millisecond)
		for _, node := range giver.nodes {
			node.submitRequest(sent)
		}
		w.runFor(100 * time.Millisecond)
		require.False(t, sent.isAnswered)
		for _, node := range giver.nodes {
			node.diskDelay = 0
		}
		w.waitForResults()
		w.runFor(2 * time.Second)
		require.Equal(t, 1, *copyCount)
		for _, node := range giver.nodes {
			require.Zero(t, node.process.service.GetPendingBytes(sent.scope), node.name)
		}
	})
}

func TestLargeRequestCommitsAfterTheLossOfItsOfferOrItsCopy(t *testing.T) {
	for name, fault := range forwardingFaults {
		t.Run(name, func(t *testing.T) {
			runLaneScenario(t, func(_ *testing.T, w *world, giver *company, _ ledger.Transaction) {
				follower := giver.findFollower()
				undo := fault.start(w, giver.findLeader(), follower)
				follower.submitRequest(w.newRequest(giver, w.newIncompressiblePut()))
				follower.submitRequest(w.newRequest(giver, w.newPut()))
				w.runFor(3 * time.Second)
				undo()
				w.waitForResults()
			})
		})
	}
}
