// Package roundrobin is a global engine whose proposer changes with every slot. It shares no code with the built-in
// engines. It is written to be short: it works on one slot at a time, and each message is its sender's whole state.
//
// In a view, a member votes once, for the proposer's block. n - f votes are a lock. A member adopts every lock that
// is newer than its own, and votes only for the block of its lock, if it has one. A block is decided once n - f
// members hold its lock while they are in that lock's view.
//
// That is safe: each later quorum includes an honest one of those members, which holds that lock or a newer one, so
// every newer lock is for the same block.
package roundrobin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
)

// Factory creates roundrobin engines.
var Factory = global.Factory{Name: "roundrobin", CheckBound: checkBound, New: newEngine}

func checkBound(memberCount, faultCount int) error {
	if memberCount < 3*faultCount+1 {
		return fmt.Errorf("roundrobin needs n >= 3f + 1, but n is %d and f is %d", memberCount, faultCount)
	}
	return nil
}

type engine struct {
	global.Config
	// own is this member's state, and stored its value in the last Output.
	own, stored state
	// states holds the newest state of each member. Each vote in it is verified.
	states      []state
	decidedSlot uint64
	isAccused   []bool
	output      global.Output
}

func newEngine(config global.Config) (global.Engine, error) {
	memberCount := len(config.Keyring.Config.Members)
	if err := checkBound(memberCount, config.Keyring.Config.FaultCount); err != nil {
		return nil, err
	}
	e := &engine{Config: config, states: make([]state, memberCount), isAccused: make([]bool, memberCount)}
	if len(config.Writes) > 0 {
		stored, err := decodeState(config.Writes[0].Value)
		if err != nil {
			return nil, fmt.Errorf("stored state: %w", err)
		}
		e.own, e.stored = stored, stored
	}
	e.advanceState()
	return e, nil
}

func (e *engine) getProposer(slot, view uint64) int {
	return int((slot - 1 + view) % uint64(len(e.states)))
}

func (e *engine) getStatement(slot, view uint64, digest consortium.Hash) consortium.Statement {
	return consortium.Statement{
		Kind: consortium.KindFirstEngine, Epoch: e.Keyring.Config.Epoch, View: view, Slot: slot, Digest: digest,
	}
}

func (e *engine) Receive(from int, message []byte) error {
	received, err := decodeState(message)
	if err != nil {
		return err
	}
	nextView := max(received.NextView, e.states[from].NextView)
	if received.isNewerThan(&e.states[from]) {
		if !e.hasValidSignatures(from, &received) {
			return errors.New("state has an invalid vote or lock")
		}
		e.states[from] = received
	}
	e.states[from].NextView = nextView
	e.advanceState()
	return nil
}

func (e *engine) hasValidSignatures(from int, s *state) bool {
	vote := e.getStatement(s.Slot, s.View, s.Digest)
	if s.HasVote && (!e.Keyring.Verify(from, vote, s.Signature) ||
		!e.Keyring.Verify(e.getProposer(s.Slot, s.View), vote, s.ProposerSignature)) {
		return false
	}
	// A lock that this member will never adopt is only compared with its own.
	if !s.HasLock || s.Slot < e.own.Slot || s.Slot == e.own.Slot && !s.hasNewerLock(&e.own) {
		return true
	}
	for index, signed := range s.lockVotes {
		if index > 0 && signed.Member <= s.lockVotes[index-1].Member ||
			!e.Keyring.Verify(int(signed.Member), e.getStatement(s.Slot, s.LockView, s.LockDigest), signed.Signature) {
			return false
		}
	}
	return len(s.lockVotes) >= e.Keyring.Config.GetQuorum()
}

// advanceState takes every step that the members' states allow.
func (e *engine) advanceState() {
	if e.own.Slot <= e.Certified.Slot {
		e.own = state{header: header{NextView: e.own.NextView, View: e.own.View, Slot: e.Certified.Slot + 1}}
	}
	for _, step := range []func(){e.joinComplaints, e.enterView, e.updateLock, e.voteForProposal, e.updateLock} {
		step()
		if e.Signer != nil {
			e.states[e.Self] = e.own
		}
	}
	e.decideSlot()
}

// findRequestedView returns the highest view that memberCount members ask for.
func (e *engine) findRequestedView(memberCount int) uint64 {
	var views []uint64
	for _, s := range e.states {
		views = append(views, s.NextView)
	}
	slices.Sort(views)
	return views[len(views)-memberCount]
}

func (e *engine) joinComplaints() {
	e.own.NextView = max(e.own.NextView, e.findRequestedView(e.Keyring.Config.FaultCount+1))
}

func (e *engine) enterView() {
	if view := e.findRequestedView(e.Keyring.Config.GetQuorum()); view > e.own.View {
		e.own.View, e.own.HasVote = view, false
	}
}

func (e *engine) isCurrentVote(s *state) bool {
	return s.HasVote && s.Slot == e.own.Slot && s.View == e.own.View
}

func (e *engine) canVote() bool {
	return e.Signer != nil && !e.own.HasVote && e.own.Slot == e.Certified.Slot+1
}

func (e *engine) voteForProposal() {
	if e.canVote() && e.own.HasLock && e.GetStatus().Proposer == e.Self {
		e.castVote(e.own.LockDigest, nil)
	}
	for member, s := range e.states {
		block := global.BlockID{Slot: s.Slot, Digest: s.Digest}
		switch {
		case !e.isCurrentVote(&s) || s.Digest == global.GapDigest:
		case e.own.HasVote && s.Digest != e.own.Digest:
			e.accuseProposer(&s)
		case !e.canVote():
		case e.own.HasLock:
			if s.Digest == e.own.LockDigest {
				e.castVote(s.Digest, &s.ProposerSignature)
			}
		case e.Host.RequestBlock(block, member) && e.Host.CompareTime(block) == global.Timely &&
			e.Host.AdmitBlock(block):
			e.output.Blocks = append(e.output.Blocks, block)
			e.castVote(s.Digest, &s.ProposerSignature)
		}
	}
}

// castVote votes for digest. proposerSignature is nil if this vote is the proposal.
func (e *engine) castVote(digest consortium.Hash, proposerSignature *consortium.Signature) {
	e.own.HasVote, e.own.Digest = true, digest
	e.own.Signature = e.Signer.Sign(e.getStatement(e.own.Slot, e.own.View, digest))
	e.own.ProposerSignature = *cmp.Or(proposerSignature, &e.own.Signature)
}

func (e *engine) accuseProposer(other *state) {
	if proposer := e.GetStatus().Proposer; proposer != e.Self && !e.isAccused[proposer] {
		e.isAccused[proposer] = true
		e.output.Evidence = append(e.output.Evidence, consortium.Evidence{
			Company:   e.Keyring.Config.Members[proposer].Name,
			Statement: e.getStatement(e.own.Slot, e.own.View, e.own.Digest), Signature: e.own.ProposerSignature,
			OtherDigest: other.Digest, OtherSignature: other.ProposerSignature,
		})
	}
}

// updateLock forms a lock from the current votes, or adopts another member's.
func (e *engine) updateLock() {
	formed := state{header: header{Slot: e.own.Slot, LockView: e.own.View, LockDigest: e.own.Digest}}
	for member, s := range e.states {
		if e.isCurrentVote(&s) && s.Digest == formed.LockDigest {
			formed.lockVotes = append(formed.lockVotes, signedVote{Member: uint8(member), Signature: s.Signature})
		}
	}
	formed.HasLock = len(formed.lockVotes) >= e.Keyring.Config.GetQuorum()
	for _, s := range append([]state{formed}, e.states...) {
		if s.Slot == e.own.Slot && s.hasNewerLock(&e.own) {
			e.own.HasLock, e.own.LockView = true, s.LockView
			e.own.LockDigest, e.own.lockVotes = s.LockDigest, s.lockVotes
		}
	}
}

func (e *engine) decideSlot() {
	if !e.own.HasLock || e.decidedSlot == e.own.Slot {
		return
	}
	count := 0
	for _, s := range e.states {
		if s.HasLock && s.Slot == e.own.Slot && s.View == e.own.LockView && s.LockView == s.View {
			count++
		}
	}
	block := global.BlockID{Slot: e.own.Slot, Digest: e.own.LockDigest}
	if count >= e.Keyring.Config.GetQuorum() && e.Host.RequestBlock(block, int(e.own.lockVotes[0].Member)) {
		e.decidedSlot = block.Slot
		e.output.Decisions = append(e.output.Decisions, block)
	}
}

func (e *engine) CanPropose() bool { return e.canVote() && e.GetStatus().Proposer == e.Self }

func (e *engine) Propose(digest consortium.Hash) error {
	if !e.CanPropose() || digest == global.GapDigest {
		return fmt.Errorf("member %d cannot propose block %x in slot %d", e.Self, digest, e.own.Slot)
	}
	e.output.Blocks = append(e.output.Blocks, global.BlockID{Slot: e.own.Slot, Digest: digest})
	e.castVote(digest, nil)
	e.advanceState()
	return nil
}

func (e *engine) RecheckSlot(uint64) { e.advanceState() }

func (e *engine) Complain() {
	e.own.NextView = max(e.own.NextView, e.own.View+1)
	e.advanceState()
}

func (e *engine) Certify(certificate global.Certificate) {
	if certificate.Slot > e.Certified.Slot {
		e.publishState() // Other members may still need this slot's last state.
		e.Certified = certificate
		e.advanceState()
	}
}

func (e *engine) Resend(to int) {
	if e.Signer != nil && e.stored.Slot > 0 {
		e.output.Messages = append(e.output.Messages, global.Message{To: to, Data: e.stored.encode()})
	}
}

func (e *engine) GetStatus() global.Status {
	status := global.Status{
		View:             e.own.Slot - 1 + e.own.View,
		ReplacementCount: e.own.View,
		Proposer:         e.getProposer(e.own.Slot, e.own.View),
		IsActive:         true,
		HasComplained:    e.Signer != nil && e.own.NextView > e.own.View,
		CertifiedSlot:    e.Certified.Slot,
		HighestSlot:      e.own.Slot - 1,
	}
	if e.own.HasVote {
		status.HighestSlot++
	}
	status.IsWindowFull = status.HighestSlot > status.CertifiedSlot
	return status
}

func (e *engine) GetAcceptedDigest(slot uint64) (consortium.Hash, bool) {
	return e.own.Digest, e.own.HasVote && slot == e.own.Slot
}

// publishState stores and broadcasts the state if it has changed. A new slot alone tells nobody anything.
func (e *engine) publishState() {
	previous := e.stored.header
	if previous.Slot < e.own.Slot {
		previous = header{NextView: previous.NextView, View: previous.View, Slot: e.own.Slot}
	}
	if e.Signer == nil || e.own.header == previous {
		return
	}
	e.stored = e.own
	data := e.own.encode()
	e.output.Writes = append(e.output.Writes, global.Write{Value: data})
	e.output.Messages = append(e.output.Messages, global.Message{To: global.Broadcast, Data: data})
}

func (e *engine) TakeOutput() global.Output {
	e.publishState()
	output := e.output
	e.output = global.Output{}
	return output
}
