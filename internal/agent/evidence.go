package agent

import (
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/wire"
)

// evidenceTable holds the proofs that members have equivocated.
type evidenceTable struct {
	peers   *peerGroup
	keyring *consortium.Keyring
	// proofs holds, by member index, an encoded consortium.Evidence or nil.
	proofs     [][]byte
	proofCount int
	submitted  memberSet
	// unsubmitted is the next Output.Evidence.
	unsubmitted []consortium.Evidence
}

func (t *evidenceTable) isProvenFaulty(member int) bool { return t.proofs[member] != nil }

// shouldSkipProposer is false once more than f members are proven faulty, so that some proposer remains.
func (t *evidenceTable) shouldSkipProposer(member int) bool {
	return t.isProvenFaulty(member) && t.proofCount <= t.keyring.Config.FaultCount
}

// reportEvidence handles verified evidence that this company has found. It
// submits it even if a peer has shown some before, as that peer may be an accomplice.
func (t *evidenceTable) reportEvidence(evidence consortium.Evidence) {
	if member := t.keyring.Config.FindMember(evidence.Company); !t.submitted.contains(member) {
		t.submitted.add(member)
		t.unsubmitted = append(t.unsubmitted, evidence)
		t.relayEvidence(member, evidence)
	}
}

func (t *evidenceTable) receiveEvidence(body []byte) error {
	evidence, err := consortium.DecodeEvidence(body)
	if err != nil {
		return err
	}
	member := t.keyring.Config.FindMember(evidence.Company)
	if member >= 0 && t.isProvenFaulty(member) {
		return nil
	}
	if err := evidence.Verify(t.keyring); err != nil {
		return err
	}
	t.relayEvidence(member, evidence)
	return nil
}

// relayEvidence relays the first proof against a member, so that every company
// skips it as proposer.
func (t *evidenceTable) relayEvidence(member int, evidence consortium.Evidence) {
	if !t.isProvenFaulty(member) {
		t.proofs[member] = evidence.Encode()
		t.proofCount++
		t.peers.broadcast(wire.KindEvidence, t.proofs[member])
		t.peers.logger.Warn(
			"company signed conflicting messages",
			"peer",
			evidence.Company,
			"kind",
			evidence.Statement.Kind,
		)
	}
}

// inheritProofs keeps the proofs of the previous epoch, except those against a key that is no longer a member's.
func (t *evidenceTable) inheritProofs(previous *evidenceTable) {
	for _, proof := range previous.proofs {
		if proof != nil {
			_ = t.receiveEvidence(proof)
		}
	}
}

func (t *evidenceTable) resendEvidence(recipient *peer) {
	for _, proof := range t.proofs {
		if proof != nil {
			t.peers.send(recipient, wire.KindEvidence, proof)
		}
	}
}
