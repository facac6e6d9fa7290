package bft

import (
	"crypto/sha256"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
)

// The statement kinds of both engines.
const (
	// KindVote is a first-phase vote. A proposal is the proposer's KindVote.
	KindVote = consortium.KindFirstEngine + iota
	// KindCommit is a second-phase vote.
	KindCommit
	// KindEndorsement confirms the Selection of a view. Its slot is 0.
	KindEndorsement
	// KindReport signs a Report. Its slot is 0.
	KindReport
)

// maxProofBytes limits the proof of one claim or certificate. The largest valid
// one holds a Selection of MaxWindow choices and a signature of each member.
const maxProofBytes = 64 << 10

const messageVersion = 1

const (
	typeProposal = iota + 1
	typeVote
	typeComplaint
	typeViewChange
	typeNewView
	typeResendRequest
	typeAnnouncement
)

// Message is one of the message types of this file. Its encoding is the
// version byte, the type byte and the fields in order of declaration. Numbers
// are varints; byte strings and lists follow their length.
type Message interface {
	Encode() []byte
}

func startMessage(messageType byte) []byte {
	return append(make([]byte, 0, 192), messageVersion, messageType)
}

// Proposal is the proposer's vote.
type Proposal struct {
	View      uint64
	Block     global.BlockID
	Signature consortium.Signature
}

// GetStatement returns what Signature covers.
func (p Proposal) GetStatement(epoch uint64) consortium.Statement {
	return consortium.Statement{Kind: KindVote, Epoch: epoch, View: p.View, Slot: p.Block.Slot, Digest: p.Block.Digest}
}

// Encode implements Message.
func (p Proposal) Encode() []byte {
	buffer := codec.AppendUint(codec.AppendUint(startMessage(typeProposal), p.View), p.Block.Slot)
	return append(append(buffer, p.Block.Digest[:]...), p.Signature[:]...)
}

// Announcement names the block that the proposer of View is about to propose.
type Announcement struct {
	View  uint64
	Block global.BlockID
}

// Encode implements Message.
func (a Announcement) Encode() []byte {
	buffer := codec.AppendUint(codec.AppendUint(startMessage(typeAnnouncement), a.View), a.Block.Slot)
	return append(buffer, a.Block.Digest[:]...)
}

// Vote is a signed KindVote, KindCommit or KindEndorsement.
type Vote struct {
	Kind      consortium.StatementKind
	View      uint64
	Slot      uint64
	Digest    consortium.Hash
	Signature consortium.Signature
	// ProposerSignature is present in a KindVote only. With it each vote relays
	// the proposal, and members that received different ones obtain evidence.
	// It is zero in a reserved vote that was restored.
	ProposerSignature consortium.Signature
}

// GetStatement returns what Signature covers.
func (v Vote) GetStatement(epoch uint64) consortium.Statement {
	return consortium.Statement{Kind: v.Kind, Epoch: epoch, View: v.View, Slot: v.Slot, Digest: v.Digest}
}

// Encode implements Message.
func (v Vote) Encode() []byte { return appendVote(startMessage(typeVote), v) }

func appendVote(buffer []byte, vote Vote) []byte {
	buffer = codec.AppendUint(codec.AppendUint(append(buffer, byte(vote.Kind)), vote.View), vote.Slot)
	buffer = append(append(buffer, vote.Digest[:]...), vote.Signature[:]...)
	if vote.Kind == KindVote {
		buffer = append(buffer, vote.ProposerSignature[:]...)
	}
	return buffer
}

func readVote(reader *codec.Reader) Vote {
	vote := Vote{Kind: consortium.StatementKind(reader.ReadUint8()), View: reader.ReadUint(), Slot: reader.ReadUint()}
	if vote.Kind < KindVote || vote.Kind > KindEndorsement || (vote.Kind == KindEndorsement) != (vote.Slot == 0) {
		reader.Fail("vote has kind %d and slot %d", vote.Kind, vote.Slot)
	}
	reader.ReadInto(vote.Digest[:])
	reader.ReadInto(vote.Signature[:])
	if vote.Kind == KindVote {
		reader.ReadInto(vote.ProposerSignature[:])
	}
	return vote
}

// Complaint asks to leave every view below NextView. It is never forwarded, so
// it needs no signature.
type Complaint struct {
	NextView uint64
}

// Encode implements Message.
func (c Complaint) Encode() []byte {
	return codec.AppendUint(startMessage(typeComplaint), c.NextView)
}

// Claim says that a member is bound to Digest in Slot since View. The Protocol
// defines what binds a member, and the proof of it.
type Claim struct {
	Slot   uint64
	View   uint64
	Digest consortium.Hash
}

func appendClaim(buffer []byte, claim Claim) []byte {
	return append(codec.AppendUint(codec.AppendUint(buffer, claim.Slot), claim.View), claim.Digest[:]...)
}

func readClaim(reader *codec.Reader) Claim {
	claim := Claim{Slot: reader.ReadUint(), View: reader.ReadUint()}
	reader.ReadInto(claim.Digest[:])
	return claim
}

// Report lists a member's claims above CertifiedSlot, in slot order, at the
// moment when it entered View. The signature does not cover their proofs, so
// that a NewView carries each proof once.
type Report struct {
	Member        int
	View          uint64
	CertifiedSlot uint64
	Claims        []Claim
	Signature     consortium.Signature
}

// GetStatement returns what Signature covers. Its digest is the SHA-256 of the
// encoded CertifiedSlot and Claims.
func (r Report) GetStatement(epoch uint64) consortium.Statement {
	return consortium.Statement{Kind: KindReport, Epoch: epoch, View: r.View, Digest: sha256.Sum256(r.appendBody(nil))}
}

func (r Report) appendBody(buffer []byte) []byte {
	return codec.AppendList(codec.AppendUint(buffer, r.CertifiedSlot), r.Claims, appendClaim)
}

func appendReport(buffer []byte, report Report) []byte {
	buffer = codec.AppendUint(append(buffer, byte(report.Member)), report.View)
	return append(report.appendBody(buffer), report.Signature[:]...)
}

func readReport(reader *codec.Reader) Report {
	report := Report{
		Member:        int(reader.ReadUint8()),
		View:          reader.ReadUint(),
		CertifiedSlot: reader.ReadUint(),
		Claims:        codec.ReadList(reader, global.MaxWindow, readClaim),
	}
	reader.ReadInto(report.Signature[:])
	return report
}

// ViewChange carries a report to the proposer of its view.
type ViewChange struct {
	Report Report
	// CertificateProof certifies Report.CertifiedSlot.
	CertificateProof []byte
	// ClaimProofs holds one proof for each of Report.Claims, from abbreviateProofs.
	ClaimProofs [][]byte
}

// Encode implements Message.
func (v ViewChange) Encode() []byte {
	buffer := codec.AppendBytes(appendReport(startMessage(typeViewChange), v.Report), v.CertificateProof)
	return codec.AppendList(buffer, v.ClaimProofs, codec.AppendBytes)
}

// NewView carries the reports from which each member computes the Selection of View.
type NewView struct {
	View uint64
	// Certificate is at least as high as the certified slot of every report.
	Certificate global.Certificate
	// Reports are in ascending member order.
	Reports []Report
	// ClaimProofs holds one proof for each distinct claim above Certificate, in
	// order of first appearance in Reports, from abbreviateProofs.
	ClaimProofs [][]byte
}

// Encode implements Message.
func (n NewView) Encode() []byte {
	buffer := appendCertificate(codec.AppendUint(startMessage(typeNewView), n.View), n.Certificate)
	return codec.AppendList(codec.AppendList(buffer, n.Reports, appendReport), n.ClaimProofs, codec.AppendBytes)
}

// ResendRequest asks for all unsettled messages, because the sender dropped one
// that was ahead of it. It has since entered View or certified CertifiedSlot;
// the other field is 0.
type ResendRequest struct {
	View          uint64
	CertifiedSlot uint64
}

// Encode implements Message.
func (r ResendRequest) Encode() []byte {
	return codec.AppendUint(codec.AppendUint(startMessage(typeResendRequest), r.View), r.CertifiedSlot)
}

// DecodeMessage reads what a Message's Encode wrote. It checks no signature
// and no digest. The result aliases data.
func DecodeMessage(data []byte) (Message, error) {
	reader := codec.NewReader(data)
	reader.ReadVersion("engine message", messageVersion)
	var message Message
	switch messageType := reader.ReadUint8(); messageType {
	case typeProposal:
		proposal := Proposal{View: reader.ReadUint(), Block: global.BlockID{Slot: reader.ReadUint()}}
		reader.ReadInto(proposal.Block.Digest[:])
		reader.ReadInto(proposal.Signature[:])
		message = proposal
	case typeAnnouncement:
		announcement := Announcement{View: reader.ReadUint(), Block: global.BlockID{Slot: reader.ReadUint()}}
		reader.ReadInto(announcement.Block.Digest[:])
		message = announcement
	case typeVote:
		message = readVote(reader)
	case typeComplaint:
		message = Complaint{NextView: reader.ReadUint()}
	case typeViewChange:
		message = ViewChange{
			Report:           readReport(reader),
			CertificateProof: readProof(reader),
			ClaimProofs:      codec.ReadList(reader, global.MaxWindow, readClaimProof),
		}
	case typeNewView:
		message = NewView{
			View:        reader.ReadUint(),
			Certificate: readCertificate(reader),
			Reports:     codec.ReadList(reader, consortium.MaxMemberCount, readReport),
			ClaimProofs: codec.ReadList(reader, consortium.MaxMemberCount*global.MaxWindow, readClaimProof),
		}
	case typeResendRequest:
		message = ResendRequest{View: reader.ReadUint(), CertifiedSlot: reader.ReadUint()}
	default:
		reader.Fail("engine message has unknown type %d", messageType)
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return message, nil
}

func appendCertificate(buffer []byte, certificate global.Certificate) []byte {
	return codec.AppendBytes(codec.AppendUint(buffer, certificate.Slot), certificate.Proof)
}

func readCertificate(reader *codec.Reader) global.Certificate {
	return global.Certificate{Slot: reader.ReadUint(), Proof: readProof(reader)}
}

func readProof(reader *codec.Reader) []byte { return reader.ReadFixed(reader.ReadCount(maxProofBytes)) }

// readClaimProof refuses a proof without a signature, so that a short message cannot hold a long list.
func readClaimProof(reader *codec.Reader) []byte {
	proof := readProof(reader)
	if len(proof) < len(consortium.Signature{}) {
		reader.Fail("claim proof has %d bytes, expected at least one signature", len(proof))
	}
	return proof
}
