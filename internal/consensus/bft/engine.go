// Package bft is the common core of the global engines: the message formats,
// the slot window, proposals and first-phase votes, view synchronization, the
// exchange of reports, persistence and retransmission. A Protocol adds the
// rules that differ: when a slot is decided, what a member claims in a view
// change, and which value a new view must propose.
//
// Invariants:
//
//   - A vote, report or selection is written no later than in the Output that
//     first sends it, and a restarted engine restores it, so no member sends two
//     digests for one statement.
//   - A member votes only in its current view, and only in the window above its
//     certified slot. A certificate that permits the vote is durable with it.
//   - A member votes for a new block only in or after an Output that stores it. So an
//     honest member holds each block that a view change selects, and the view
//     change itself waits for no block.
//   - The stored report holds every claim from earlier views. Per-slot writes
//     matter only for the current view.
//   - State kept for another member is bounded by the window. Messages for later
//     views or for slots beyond twice the window are dropped, and requested
//     again once this member gets there.
package bft

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
)

// Protocol holds the rules in which the engines differ.
type Protocol interface {
	// AdvanceSlot is called after each change to a slot that has a proposal. It
	// calls Engine.Decide once the slot is decided.
	AdvanceSlot(slot *Slot)
	// AdvanceView is called once the view's selection is verified, after a
	// restart, and after each endorsement. It calls Engine.ActivateView once
	// votes in this view can be proved later.
	AdvanceView(selection *Selection)
	// NeedsProposerSignature reports whether a vote is of use only with the
	// signature of its proposal. Otherwise proposals are announced.
	NeedsProposerSignature() bool
	// ProveClaim returns the proof that binds this member to the slot's proposal
	// in the current view, or nil if it is not bound.
	ProveClaim(slot *Slot) []byte
	// CheckClaim verifies what ProveClaim returned at another member.
	CheckClaim(claim Claim, proof []byte) error
	// Select chooses one slot's value from the verified claims for it, of which
	// there is at least one. reporters lists the n - f or more members whose
	// reports count. isComplete is false if the rule needs more reports.
	Select(claims []MemberClaim, reporters []int) (choice Choice, isComplete bool)
}

// Engine implements global.Engine for a Protocol.
type Engine struct {
	keyring  *consortium.Keyring
	signer   *consortium.Signer
	host     global.Host
	protocol Protocol
	schedule Schedule
	self     int
	window   uint64
	quorum   int

	certified global.Certificate
	// durableSlot is a lower bound of the certified slot after a restart.
	durableSlot uint64
	slots       map[uint64]*Slot
	members     []memberState
	viewState

	output global.Output
}

// viewState is replaced at each view change.
type viewState struct {
	view uint64
	// viewChange holds this member's report for the view; it is empty in view 0.
	viewChange ViewChange
	// claimProofs holds the verified claims of the view change.
	claimProofs map[Claim][]byte
	// newView is the encoded NewView, at the proposer only.
	newView []byte
	// selection is nil until a NewView is verified.
	selection    *Selection
	endorsements Tally
	isActive     bool
	viewProof    []byte
	highestSlot  uint64
}

// memberState is what the engine keeps for each member, itself included.
type memberState struct {
	// nextView is the member's highest complaint.
	nextView uint64
	// viewChange is its highest report for a view that this engine proposes in.
	viewChange *ViewChange
	// hasDroppedView and droppedSlot record dropped messages to request again.
	hasDroppedView bool
	droppedSlot    uint64
	// lastResend holds the last honored value of each ResendRequest field.
	lastResend ResendRequest
	memberViewState
}

// memberViewState is cleared at each view change.
type memberViewState struct {
	isReportVerified bool
	// isRejected stops further verification of its view-change messages.
	isRejected bool
	isAccused  bool
}

// New restores an Engine from config, which must satisfy checkBound.
// newProtocol may keep its argument, but not yet call it.
func New(
	config global.Config,
	checkBound func(memberCount, faultCount int) error,
	newProtocol func(*Engine) Protocol,
) (global.Engine, error) {
	if config.Keyring == nil || config.Host == nil {
		return nil, errors.New("global engine needs a Keyring and a Host")
	}
	members := config.Keyring.Config.Members
	if err := checkBound(len(members), config.Keyring.Config.FaultCount); err != nil {
		return nil, err
	}
	switch {
	case config.Window == 0 || config.Window > global.MaxWindow:
		return nil, fmt.Errorf("window is %d, expected 1 to %d", config.Window, global.MaxWindow)
	case config.Self < -1 || config.Self >= len(members):
		return nil, fmt.Errorf("member index is %d, expected -1 to %d", config.Self, len(members)-1)
	case config.Signer != nil &&
		(config.Self < 0 || !config.Signer.GetPublicKey().Equal(members[config.Self].SigningKey)):
		return nil, fmt.Errorf("signer does not hold the signing key of member %d", config.Self)
	}
	e := &Engine{
		keyring:   config.Keyring,
		signer:    config.Signer,
		host:      config.Host,
		schedule:  NewSchedule(config.Keyring),
		self:      config.Self,
		window:    config.Window,
		quorum:    config.Keyring.Config.GetQuorum(),
		certified: config.Certified,
		slots:     map[uint64]*Slot{},
		members:   make([]memberState, len(members)),
	}
	e.protocol = newProtocol(e)
	if err := e.restoreState(config.Writes); err != nil {
		return nil, fmt.Errorf("restore global engine: %w", err)
	}
	return e, nil
}

// GetKeyring returns the epoch's keyring.
func (e *Engine) GetKeyring() *consortium.Keyring { return e.keyring }

// GetProposer returns the member index of the proposer of view.
func (e *Engine) GetProposer(view uint64) int { return int(view % uint64(len(e.members))) }

func (e *Engine) isVoter() bool { return e.signer != nil }

func (e *Engine) isProposer() bool { return e.isVoter() && e.GetProposer(e.view) == e.self }

func (e *Engine) getEpoch() uint64 { return e.keyring.Config.Epoch }

// Receive implements global.Engine.
func (e *Engine) Receive(from int, data []byte) error {
	if from < 0 || from >= len(e.members) || from == e.self {
		return fmt.Errorf("sender index %d is not that of another member", from)
	}
	message, err := DecodeMessage(data)
	if err != nil {
		return err
	}
	switch message := message.(type) {
	case Proposal:
		return e.receiveProposal(from, message)
	case Announcement:
		return e.receiveAnnouncement(from, message)
	case Vote:
		return e.receiveVote(from, message)
	case Complaint:
		e.receiveComplaint(from, message)
	case ViewChange:
		return e.receiveViewChange(from, message)
	case NewView:
		return e.receiveNewView(from, message)
	case ResendRequest:
		e.receiveResendRequest(from, message)
	}
	return nil
}

// Certify implements global.Engine.
func (e *Engine) Certify(certificate global.Certificate) {
	if certificate.Slot <= e.certified.Slot {
		return
	}
	e.output.Certificate = nil
	e.moveWindow(certificate)
	e.advanceViewChange()
}

// learnCertificate verifies and adopts another member's certificate, if it is
// higher than the engine's.
func (e *Engine) learnCertificate(certificate global.Certificate) error {
	if certificate.Slot <= e.certified.Slot {
		return nil
	}
	slot, err := e.host.CheckCertificate(certificate.Proof)
	if err != nil {
		return fmt.Errorf("certificate of slot %d: %w", certificate.Slot, err)
	}
	if slot != certificate.Slot {
		return fmt.Errorf("certificate proves slot %d, expected %d", slot, certificate.Slot)
	}
	e.output.Certificate = &certificate
	e.moveWindow(certificate)
	e.writeCertificate()
	return nil
}

func (e *Engine) moveWindow(certificate global.Certificate) {
	previousEnd := e.getWindowEnd()
	e.certified = certificate
	for _, slot := range e.listSlots() {
		// An undecided slot stays for one more window: when its proposal is only
		// late, deciding it here spares the host a fetch.
		if slot.number <= certificate.Slot && (slot.isDecided || slot.number+e.window <= certificate.Slot) {
			delete(e.slots, slot.number)
		} else if slot.number > previousEnd {
			e.advanceSlot(slot)
		}
	}
	e.requestDroppedSlots()
}

func (e *Engine) getWindowEnd() uint64 { return e.certified.Slot + e.window }

// listSlots returns the slots in ascending order.
func (e *Engine) listSlots() []*Slot {
	slots := make([]*Slot, 0, len(e.slots))
	for _, number := range slices.Sorted(maps.Keys(e.slots)) {
		slots = append(slots, e.slots[number])
	}
	return slots
}

// GetStatus implements global.Engine.
func (e *Engine) GetStatus() global.Status {
	return global.Status{
		View:             e.view,
		ReplacementCount: e.view,
		Proposer:         e.GetProposer(e.view),
		IsActive:         e.isActive,
		HasComplained:    e.isVoter() && e.members[e.self].nextView > e.view,
		IsWindowFull:     e.getHighestSlot() >= e.getWindowEnd(),
		CertifiedSlot:    e.certified.Slot,
		HighestSlot:      e.getHighestSlot(),
	}
}

func (e *Engine) getHighestSlot() uint64 {
	highestSlot := max(e.highestSlot, e.certified.Slot)
	if claims := e.viewChange.Report.Claims; e.selection == nil && len(claims) > 0 {
		return max(highestSlot, claims[len(claims)-1].Slot)
	}
	return highestSlot
}

// GetAcceptedDigest implements global.Engine.
func (e *Engine) GetAcceptedDigest(number uint64) (consortium.Hash, bool) {
	if slot := e.slots[number]; slot != nil && slot.hasVoted && number > e.certified.Slot {
		return slot.digest, true
	}
	return consortium.Hash{}, false
}

// RecheckSlot implements global.Engine.
func (e *Engine) RecheckSlot(number uint64) {
	if slot := e.slots[number]; slot != nil {
		e.advanceSlot(slot)
	}
	e.advanceViewChange()
}

// TakeOutput implements global.Engine.
func (e *Engine) TakeOutput() global.Output {
	output := e.output
	e.output = global.Output{}
	return output
}

func (e *Engine) sendMessage(to int, message Message) { e.sendData(to, message.Encode()) }

func (e *Engine) sendData(to int, data []byte) {
	e.output.Messages = append(e.output.Messages, global.Message{To: to, Data: data})
}
