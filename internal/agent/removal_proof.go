package agent

import (
	"time"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

// removalProofInterval separates the requests for an agentlog.RemovalProof, which go to the connected voters
// in turn.
const removalProofInterval = 500 * time.Millisecond

// removalProver obtains the agentlog.RemovalProof that a removed participant needs for its receipts. Voters keep only
// their last certificate, and serve no entry after the removal.
type removalProver struct {
	// stored is nil until there is one.
	stored *agentlog.RemovalProof
	// target has slot 0 until the first request.
	target    ledger.Certificate
	requestAt time.Duration
	// askedIndex is an index in the order of the relaySelector.
	askedIndex int
}

func (p *participant) lacksRemovalProof() bool {
	size, stored := p.weaver.applied.Size, p.removal.stored
	return p.row.Status == consortium.ParticipantRemoved && p.certifier.committed.Size < size &&
		(stored == nil || stored.Size < size)
}

func (p *participant) requestRemovalProof() {
	prover, size, highest := &p.removal, p.weaver.applied.Size, p.certifier.getHighest()
	if !p.lacksRemovalProof() || highest.Size <= size || !p.pollDeadline(prover.requestAt) {
		return
	}
	if prover.target.Size <= size {
		prover.target = highest
	}
	prover.requestAt, prover.askedIndex = p.now+removalProofInterval, p.relays.findNextConnected(prover.askedIndex)
	request := wire.FetchRequest{Start: size - 1, End: size, TreeSize: prover.target.Size}
	p.group.send(p.relays.order[prover.askedIndex].peer, wire.KindFetchRequest, request.Encode())
}

// receiveRemovalProof ignores a refusal, and the responses to other requests.
func (p *participant) receiveRemovalProof(body []byte) error {
	if !p.lacksRemovalProof() {
		return nil
	}
	response, err := wire.DecodeFetchResponse(body)
	size, target := p.weaver.applied.Size, p.removal.target
	if err != nil || response.Start != size-1 || response.TreeSize != target.Size || len(response.Entries) != 1 {
		return err
	}
	if err := checkResponse(response, size, target.Checkpoint, false); err != nil {
		return err
	}
	p.removal.stored = &agentlog.RemovalProof{Certificate: target, Size: size, Hashes: response.Proof}
	p.log.store([]global.Write{agentlog.NewRemovalProofWrite(*p.removal.stored)}, nil)
	return nil
}
