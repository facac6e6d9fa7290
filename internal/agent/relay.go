package agent

import (
	"math"
	"time"

	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

// Between nearby companies a frame costs more than its delay, so the proposer
// relays each quorum of votes and checkpoint shares. While it does, the others
// send those at once only to it, and to each other after piggybackDelay. That
// bounds what a faulty proposer gains. See journal/vote-relay.md.

const (
	// A proposer starts to relay once its round trips to a quorum are within
	// nearbyRoundTrip, and stops once they exceed twice that.
	nearbyRoundTrip = 2 * time.Millisecond
	// maxRelayLag is the number of slots by which the proposer's last certificate may
	// be behind a company's own, before that company stops relying on its relays.
	maxRelayLag = 2
)

func (e *epoch) updateIsNearby() {
	limit, nearbyCount := nearbyRoundTrip, 1
	if e.isNearby {
		limit *= 2
	}
	for _, other := range e.others {
		if roundTrip := other.report.networkRoundTrip.value; roundTrip > 0 && roundTrip <= limit {
			nearbyCount++
		}
	}
	e.isNearby = nearbyCount >= e.config.GetQuorum()
}

// isProposerRelaying reports whether the proposer, which may be this company, relays.
func (e *epoch) isProposerRelaying() bool {
	proposer := e.members[e.view.Proposer]
	if proposer == nil {
		return e.isNearby
	}
	return proposer.relayedSlot > 0 && proposer.relayedSlot+maxRelayLag >= e.shares.getHighest().Slot
}

// broadcastThroughProposer broadcasts a message that a relaying proposer passes on.
func (e *epoch) broadcastThroughProposer(kind wire.Kind, body []byte) {
	isRelayed := e.isProposerRelaying()
	for _, recipient := range e.others {
		flushAt := e.now
		if isRelayed && recipient.index != e.view.Proposer {
			flushAt += piggybackDelay
		}
		recipient.enqueue(wire.Message{Kind: kind, Epoch: e.config.Epoch, Body: body}, flushAt)
	}
}

// relayCertificate broadcasts each new certificate that a relaying proposer can
// assemble, also of a slot that it has not woven.
func (e *epoch) relayCertificate() {
	if e.view.Proposer != e.self || !e.isNearby {
		return
	}
	if certificate, found := e.shares.assemble(e.shares.getHighest().Slot, math.MaxUint64, e.config.GetQuorum(), e.rejectShare); found {
		e.shares.addCertificate(certificate)
		e.broadcast(wire.KindCertificate, ledger.AppendCertificate(nil, certificate))
	}
}
