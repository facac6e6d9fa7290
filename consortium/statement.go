package consortium

import (
	"errors"
	"fmt"

	"github.com/nerova-freight/ledger/codec"
)

// StatementKind separates the meanings of signatures.
type StatementKind uint8

const (
	// KindBatch signs a batch: Slot is its number, and ledger.Batch.ComputeStatement gives Epoch and View.
	KindBatch StatementKind = 1
	// KindReadiness signs that the company can vote under an approved proposal: Slot is the index of the entry that
	// completed the approvals, and Digest the proposal's ID.
	KindReadiness StatementKind = 2
	// KindFirstEngine is the lowest kind that a global engine may define.
	KindFirstEngine StatementKind = 16
)

// signingDomain starts with a control character, which no checkpoint text has.
const signingDomain = "\x00nerova statement v1\x00"

// Statement is what a company signs. An honest key signs at most one Digest
// for each combination of the other fields; two are Evidence.
//
// The signed bytes are signingDomain, the consortium ID and AppendStatement.
type Statement struct {
	Kind   StatementKind
	Epoch  uint64
	View   uint64
	Slot   uint64
	Digest Hash
}

func (s Statement) encodeForSigning(id ID) []byte {
	buffer := append(make([]byte, 0, 128), signingDomain...)
	return AppendStatement(append(buffer, id[:]...), s)
}

// AppendStatement appends the kind byte, three varints and the digest.
func AppendStatement(buffer []byte, statement Statement) []byte {
	buffer = append(buffer, byte(statement.Kind))
	buffer = codec.AppendUint(buffer, statement.Epoch)
	buffer = codec.AppendUint(buffer, statement.View)
	buffer = codec.AppendUint(buffer, statement.Slot)
	return append(buffer, statement.Digest[:]...)
}

// ReadStatement reads what AppendStatement wrote.
func ReadStatement(reader *codec.Reader) Statement {
	statement := Statement{
		Kind:  StatementKind(reader.ReadUint8()),
		Epoch: reader.ReadUint(),
		View:  reader.ReadUint(),
		Slot:  reader.ReadUint(),
	}
	reader.ReadInto(statement.Digest[:])
	return statement
}

const evidenceVersion = 1

// Evidence proves that Company signed Statement, and also the same statement
// with OtherDigest.
type Evidence struct {
	Company        string
	Statement      Statement
	Signature      Signature
	OtherDigest    Hash
	OtherSignature Signature
}

// Encode returns the version byte followed by the fields in order.
func (e Evidence) Encode() []byte {
	buffer := codec.AppendString([]byte{evidenceVersion}, e.Company)
	buffer = AppendStatement(buffer, e.Statement)
	buffer = append(buffer, e.Signature[:]...)
	buffer = append(buffer, e.OtherDigest[:]...)
	return append(buffer, e.OtherSignature[:]...)
}

// DecodeEvidence reads what Evidence.Encode wrote. It checks no signature.
func DecodeEvidence(data []byte) (Evidence, error) {
	reader := codec.NewReader(data)
	reader.ReadVersion("evidence", evidenceVersion)
	evidence := Evidence{Company: reader.ReadString(), Statement: ReadStatement(reader)}
	reader.ReadInto(evidence.Signature[:])
	reader.ReadInto(evidence.OtherDigest[:])
	reader.ReadInto(evidence.OtherSignature[:])
	return evidence, reader.Finish()
}

// Verify returns nil if the evidence holds under the company's key in keyring.
func (e Evidence) Verify(keyring *Keyring) error {
	other := e.Statement
	other.Digest = e.OtherDigest
	switch index := keyring.Config.FindMember(e.Company); {
	case index < 0:
		return fmt.Errorf("evidence names %+.40q, which is not a member", e.Company)
	case other == e.Statement:
		return errors.New("evidence holds the same digest twice")
	case !keyring.Verify(index, e.Statement, e.Signature) || !keyring.Verify(index, other, e.OtherSignature):
		return fmt.Errorf("evidence holds a signature that is not from %s", e.Company)
	}
	return nil
}
