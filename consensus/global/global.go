// Package global defines the engine that orders blocks between companies, of
// which up to f may be Byzantine.
//
// An Engine is a passive state machine for one company and one epoch. It has no
// goroutine, clock, file or socket, is not safe for concurrent use, and gives
// equal outputs for equal inputs. Its host does the rest:
//
//   - It makes the Writes and Blocks of an Output durable, atomically and after
//     those of all earlier Outputs, before it sends that Output's Messages.
//   - It authenticates the sender of each message. Messages may be lost,
//     reordered or duplicated; the host calls Resend for each new connection
//     and after it has dropped a message.
//   - It owns all timers, and calls Complain when the proposer is too slow.
//   - It applies decided blocks in slot order, collects checkpoint certificates
//     and passes them to Certify. A company can miss a decision; its host then
//     fetches that slot's result from the other companies.
//
// Members are identified by their index in the epoch's configuration. Byte
// slices that cross the interface, in either direction, are never modified.
//
// Package globaltest holds the conformance suite.
package global

import (
	"crypto/sha256"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/codec"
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
	// Writes and Blocks are this epoch's durable outputs that the host has not
	// pruned, in any order, with only the last Value of each (Slot, Key).
	Writes []Write
	Blocks []Block
	Host   Host
}

// Host answers an engine's questions about data that is opaque to the engine.
// Its methods must not call the engine, and are never called for a gap block.
type Host interface {
	// CheckBlock returns an error if data is not a valid block. All honest
	// members must give the same answer throughout an epoch.
	CheckBlock(data []byte) error
	// CompareTime compares the time of a valid block with the local clock.
	CompareTime(data []byte) Timeliness
	// CheckCertificate verifies proof and returns the slot that it certifies.
	CheckCertificate(proof []byte) (slot uint64, err error)
}

// Timeliness is the result of Host.CompareTime.
type Timeliness int

// A block is Timely if its time is within the host's tolerance of its clock.
const (
	TooOld Timeliness = iota - 1
	Timely
	TooNew
)

// Engine orders blocks for one company. Effects accumulate until TakeOutput.
type Engine interface {
	// Receive handles a message of the member at index from. An error means
	// that the sender is faulty; the engine remains usable.
	Receive(from int, message []byte) error
	// CanPropose reports whether this company is the proposer of an active
	// view and has a free slot in its window.
	CanPropose() bool
	// Propose proposes a valid, non-empty block for the next free slot. It
	// returns an error if CanPropose is false.
	Propose(data []byte) error
	// Complain asks for the proposer of the current view to be replaced. The
	// engine goes on voting until n - f members have complained. Repeated calls
	// in one view have no effect.
	Complain()
	// Certify reports a verified certificate, which moves the window. One that
	// is not above the certified slot is ignored.
	Certify(certificate Certificate)
	// Resend outputs again every unsettled message for the member at index to.
	Resend(to int)
	// GetStatus returns the engine's view and window.
	GetStatus() Status
	// GetPendingBlocks returns, in slot order, the current view's proposals
	// above the certified slot, decided or not.
	GetPendingBlocks() []Block
	// TakeOutput returns and clears the accumulated effects.
	TakeOutput() Output
}

// Status describes an engine's view and window.
type Status struct {
	View uint64
	// Proposer is the member index of View's proposer: View mod n.
	Proposer int
	// IsActive is false while the change to View is incomplete.
	IsActive bool
	// HasComplained reports whether this company has complained about View.
	HasComplained bool
	// CertifiedSlot is the slot of the highest known certificate.
	CertifiedSlot uint64
	// HighestSlot is the highest slot that this company has voted on or must
	// vote on in View, and at least CertifiedSlot. While it is above
	// CertifiedSlot, the host keeps its timer running.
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

// Message is data for the member at index To, or for all others if To is Broadcast.
type Message struct {
	To   int
	Data []byte
}

// Output holds an engine's effects.
type Output struct {
	// Writes are applied in order.
	Writes []Write
	// Blocks are stored under (Slot, Digest) and deleted like Writes. A slot can
	// have several blocks, and a block can be output more than once.
	Blocks []Block
	// Messages are sent after Writes and Blocks are durable.
	Messages []Message
	// Decisions are final once Writes are durable, since they count this member's
	// own vote. They come in any slot order, and may be for a slot that is already
	// certified. A decision above the certified slot is also in Blocks, of this
	// Output or an earlier one.
	Decisions []Block
	// Evidence is verified proof that another member signed conflicting
	// statements. The host may publish it at once, so it holds no own signature.
	Evidence []consortium.Evidence
	// Certificate, unless nil, is a verified certificate that came from another
	// member and is higher than any passed to Certify. The window has moved to it.
	Certificate *Certificate
}
