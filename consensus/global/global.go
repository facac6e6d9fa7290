// Package global defines the engine that orders blocks between companies, of
// which up to f may be Byzantine.
//
// An Engine is a passive state machine for one company and one epoch. It has no
// goroutine, clock, file or socket, is not safe for concurrent use, and gives
// equal outputs for equal inputs. It orders the digests of blocks. It may keep
// one proposer until that one fails, or change the proposer with each slot. Its
// host does the rest:
//
//   - It builds, transfers, validates and stores the blocks.
//   - It makes the Writes and Blocks of an Output durable, atomically and after
//     those of all earlier Outputs, before it sends that Output's Messages.
//     It may send a Message with a Prerequisite sooner.
//   - It authenticates the sender of each message. Messages may be lost,
//     reordered or duplicated; the host calls Resend for each new connection
//     and after it has dropped a message.
//   - It owns all timers, and calls Complain when a batch is not proposed in
//     time or an accepted block is not decided in time.
//   - It applies decided blocks in slot order, collects checkpoint certificates
//     and passes them to Certify. A company can miss a decision; its host then
//     fetches that slot's result from the other companies.
//
// The engine must:
//
//   - vote for a new block only once the agent holds and admits it, and list
//     that block in Output.Blocks;
//   - raise Status.ReplacementCount only when complaints replace a proposer,
//     because that restarts the timers that detect censorship;
//   - put everything that a message depends on into the same or an earlier
//     Output, and resume from those writes alone;
//   - sign only consortium.Statement values, with kinds from
//     consortium.KindFirstEngine, and at most one digest for each;
//   - bound what it keeps and verifies for another company, and return an error
//     only for a message that no honest company sends.
//
// Members are identified by their index in the epoch's configuration. Byte
// slices that cross the interface, in either direction, are never modified.
//
// Package globaltest holds the conformance suite.
package global

import (
	"crypto/sha256"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
)

const (
	// Broadcast is the Message.To that addresses every member but the sender.
	Broadcast = -1
	// MaxWindow is the upper limit of Config.Window.
	MaxWindow = 1024
)

// Factory creates the engines of one protocol.
type Factory struct {
	// Name is the value of global_engine in a consortium configuration.
	Name string
	// CheckBound returns an error that gives the reason if the protocol cannot
	// tolerate faultCount Byzantine members among memberCount.
	CheckBound func(memberCount, faultCount int) error
	// New starts or restarts an engine. A restarted engine sends its unsettled
	// messages again on Resend, and may repeat decisions.
	New func(Config) (Engine, error)
	// DescribeVote, unless nil, recognizes the proposals and votes among the engine's messages, which may be malformed.
	// The host uses it only to measure the rounds of a slot and the delay of each member.
	DescribeVote func(message []byte) (vote VoteInfo, isVote bool)
}

// VoteInfo describes a proposal or a vote. Its first transmission must be a Broadcast.
type VoteInfo struct {
	Slot uint64
	// IsProposal marks the proposer's vote of the first round.
	IsProposal, IsSecondRound bool
}

// CheckConfig returns an error unless both the protocol and the rule version of config allow its n and f.
func (f Factory) CheckConfig(config *consortium.Config) error {
	if err := f.CheckBound(len(config.Members), config.FaultCount); err != nil {
		return err
	}
	return config.CheckEngineRule()
}

// Config is the input of Factory.New.
type Config struct {
	// Keyring holds the epoch's configuration and public keys.
	Keyring *consortium.Keyring
	// Signer is nil for a company that follows decisions without voting.
	Signer *consortium.Signer
	// Self is this company's member index; it may be -1 if Signer is nil.
	Self int
	// Window is the number of slots above the certified slot that may be in
	// flight. All members must use the same value.
	Window uint64
	// Certified is the highest durable certificate. It is at least the last
	// slot of the previous epoch, whose Proof is never checked and may be empty.
	Certified Certificate
	// Writes are this epoch's durable writes that the host has not pruned, in
	// any order, with only the last Value of each (Slot, Key).
	Writes []Write
	Host   Host
}

// Host answers an engine's questions about data that is opaque to the engine.
// Its methods must not call the engine, and are never called for a gap block.
type Host interface {
	// RequestBlock reports whether the host holds block and has found it valid.
	// The answer true stays valid until Status.ReplacementCount changes, and for
	// a block in Output.Blocks until its slot is certified, across restarts too.
	// After the answer false the host fetches the block, first from the member
	// at index holder, and calls Engine.RecheckSlot once it holds it. An engine
	// requests only a few blocks for each slot and ReplacementCount.
	RequestBlock(block BlockID, holder int) (isHeld bool)
	// CompareTime compares the time of a held block with the local clock.
	CompareTime(block BlockID) Timeliness
	// AdmitBlock reports whether enough members hold the contents of a held
	// block for a vote. After the answer false the host calls Engine.RecheckSlot
	// once that may have changed. Like CompareTime, it is not needed for a block
	// that an honest member has provably voted for.
	AdmitBlock(block BlockID) bool
	// CheckCertificate verifies proof and returns the slot that it certifies.
	CheckCertificate(proof []byte) (slot uint64, err error)
}

// ProposerFilter is an optional interface of a Host.
type ProposerFilter interface {
	// ShouldSkipProposer reports whether the host would complain about the member
	// at index member too. During Complain, an engine may ask to omit its turn.
	ShouldSkipProposer(member int) bool
}

// Timeliness is the result of Host.CompareTime.
type Timeliness int

// A block is Timely if its time is within the host's tolerance of its clock.
// It is Backdated if the host has told others that no new block with such a time
// gets its vote. Unlike TooOld, that holds even if an honest member has voted.
const (
	Backdated Timeliness = iota - 2
	TooOld
	Timely
	TooNew
)

// Engine orders blocks for one company. Effects accumulate until TakeOutput.
type Engine interface {
	// Receive handles a message of the member at index from. An error means
	// that the sender is faulty; the engine remains usable.
	Receive(from int, message []byte) error
	// CanPropose reports whether this company may now propose for the slot
	// after Status.HighestSlot.
	CanPropose() bool
	// Propose proposes for that slot the block with digest, which the host
	// holds. It returns an error if CanPropose is false or digest is GapDigest.
	Propose(digest consortium.Hash) error
	// RecheckSlot repeats the questions to the Host that slot is waiting on.
	RecheckSlot(slot uint64)
	// Complain asks for the current proposer to be replaced. That must happen
	// once f + 1 honest members have complained, and never if none has. The
	// engine goes on voting meanwhile. Repeated calls have no effect.
	Complain()
	// Certify reports a verified certificate, which moves the window. One that
	// is not above the certified slot is ignored.
	Certify(certificate Certificate)
	// Resend outputs again every unsettled message for the member at index to.
	Resend(to int)
	// GetStatus returns the engine's view and window.
	GetStatus() Status
	// GetAcceptedDigest returns the proposal that this member has voted for in a
	// slot above the certified one, since Status.ReplacementCount last changed.
	GetAcceptedDigest(slot uint64) (digest consortium.Hash, isAccepted bool)
	// TakeOutput returns and clears the accumulated effects.
	TakeOutput() Output
}

// Status describes an engine's view and window.
type Status struct {
	// View is shown to operators. It never decreases, and may grow with each slot.
	View uint64
	// ReplacementCount grows only when complaints replace a proposer, and is
	// equal at all honest members that have received the same complaints. Only
	// its change restarts the host's timers, so censorship is detected however
	// the proposers rotate.
	ReplacementCount uint64
	// Proposer is the index of the member whose proposal is awaited or being voted on.
	Proposer int
	// IsActive is false while a replacement is incomplete.
	IsActive bool
	// HasComplained reports whether this company has complained since the last replacement.
	HasComplained bool
	// IsWindowFull reports that no member may propose before the next certificate.
	IsWindowFull bool
	// CertifiedSlot is the slot of the highest known certificate.
	CertifiedSlot uint64
	// HighestSlot is the highest slot that this company has voted on or must
	// vote on since the last replacement, and at least CertifiedSlot.
	HighestSlot uint64
}

// Certificate proves that n - f members have applied every slot up to Slot.
type Certificate struct {
	Slot uint64
	// Proof is the input of Host.CheckCertificate.
	Proof []byte
}

// Write sets the durable Value of (Slot, Key). The host deletes a Write with
// Slot > 0 once a certificate at or above Slot is durable, and all Writes at
// the end of the epoch.
type Write struct {
	Slot  uint64
	Key   uint64
	Value []byte
}

// BlockID names the block with Digest as a candidate for Slot.
type BlockID struct {
	Slot   uint64
	Digest consortium.Hash
}

// GapDigest is the digest of the gap block, which an engine may decide for a slot that has no proposal.
var GapDigest consortium.Hash = sha256.Sum256(nil)

// Block is the opaque data of one slot. A gap block has no Data.
type Block struct {
	Slot uint64
	// Digest is the SHA-256 of Data.
	Digest consortium.Hash
	Data   []byte
}

// NewBlock returns the Block that holds data in slot.
func NewBlock(slot uint64, data []byte) Block {
	return Block{Slot: slot, Digest: sha256.Sum256(data), Data: data}
}

// GetID returns the block's slot and digest.
func (b Block) GetID() BlockID { return BlockID{Slot: b.Slot, Digest: b.Digest} }

// AppendBlock appends the slot, the digest and the length-prefixed data. The
// enclosing format carries the version.
func AppendBlock(buffer []byte, block Block) []byte {
	return codec.AppendBytes(append(codec.AppendUint(buffer, block.Slot), block.Digest[:]...), block.Data)
}

// ReadBlock reads what AppendBlock wrote. It does not check Digest against Data.
func ReadBlock(reader *codec.Reader) Block {
	block := Block{Slot: reader.ReadUint()}
	reader.ReadInto(block.Digest[:])
	block.Data = reader.ReadBytes()
	return block
}

// WriteID names the Write of Key in Slot.
type WriteID struct{ Slot, Key uint64 }

// GetID returns the write's slot and key.
func (w Write) GetID() WriteID { return WriteID{Slot: w.Slot, Key: w.Key} }

// Message is data for the member at index To, or for all others if To is Broadcast.
type Message struct {
	To   int
	Data []byte
	// Prerequisite, unless nil, lets the host send the message once the last Write of that name so far is durable, with
	// all that precedes it, and at once if there is none.
	Prerequisite *WriteID
	// IsOptional marks a message that only saves time. The host may drop it without a Resend.
	IsOptional bool
}

// Output holds an engine's effects.
type Output struct {
	// Writes are applied in order.
	Writes []Write
	// Blocks are held blocks or gap blocks that the host stores, and serves to
	// other members, until their slots are certified. A vote for a new block
	// needs it here, so that an honest member holds every block that can be
	// decided. A block can be output more than once.
	Blocks []BlockID
	// Messages are sent after Writes and Blocks are durable.
	Messages []Message
	// Decisions are final once Writes are durable, since they count this member's
	// own vote. They come in any slot order, and may be for a slot that is already
	// certified. Each is a held block or a gap block.
	Decisions []BlockID
	// Evidence is verified proof that another member signed conflicting
	// statements. The host may publish it at once, so it holds no own signature.
	Evidence []consortium.Evidence
	// Certificate, unless nil, is a verified certificate that came from another
	// member and is higher than any passed to Certify. The window has moved to it.
	Certificate *Certificate
}
