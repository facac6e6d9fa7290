// Package identity says whose data a log, a data directory or a connection carries, and which versions a node
// supports. Each of them is compared with the node's own identity before any of its contents are trusted.
package identity

import (
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

// ErrMismatch is wrapped by every error of Identity.Check.
var ErrMismatch = errors.New("identity mismatch")

// Fingerprint identifies a company secret, and does not reveal it.
type Fingerprint [16]byte

// String returns the first four bytes in hexadecimal, for messages.
func (f Fingerprint) String() string { return hex.EncodeToString(f[:4]) }

// Identity is the same on all nodes of one company.
type Identity struct {
	Consortium consortium.ID
	Company    string
	// RestoreID is 0 while a node with an empty data directory has not learned it, and a wildcard while only its log has.
	RestoreID consortium.RestoreID
	Secret    Fingerprint
}

// New returns the identity of a company, with an unknown restore ID.
func New(id consortium.ID, company string, secret *ledger.Secret) Identity {
	key := secret.DeriveKey("secret fingerprint v1")
	return Identity{Consortium: id, Company: company, Secret: Fingerprint(key[:])}
}

// WithRestoreID returns a copy of the identity with the given restore ID.
func (i Identity) WithRestoreID(id consortium.RestoreID) Identity {
	i.RestoreID = id
	return i
}

// Check returns an error that names the first field in which actual differs. An unknown restore ID matches any.
func (i Identity) Check(actual Identity) error {
	switch {
	case actual.Consortium != i.Consortium:
		return fmt.Errorf("%w: consortium is %.16s, expected %.16s", ErrMismatch, actual.Consortium, i.Consortium)
	case actual.Company != i.Company:
		return fmt.Errorf("%w: company is %q, expected %q", ErrMismatch, actual.Company, i.Company)
	case actual.Secret != i.Secret:
		return fmt.Errorf("%w: company secret has fingerprint %s, expected %s", ErrMismatch, actual.Secret, i.Secret)
	case !actual.RestoreID.Matches(i.RestoreID):
		return fmt.Errorf("%w: restore id is %s, expected %s", ErrMismatch, actual.RestoreID, i.RestoreID)
	}
	return nil
}

// Append appends the encoding of the identity. The format that contains it carries the version.
//
//	32-byte consortium id | length-prefixed company | uvarint restore id | 16-byte fingerprint
func (i Identity) Append(buffer []byte) []byte {
	buffer = append(buffer, i.Consortium[:]...)
	buffer = codec.AppendString(buffer, i.Company)
	buffer = codec.AppendUint(buffer, uint64(i.RestoreID))
	return append(buffer, i.Secret[:]...)
}

// Read decodes what Append wrote.
func Read(reader *codec.Reader) Identity {
	var decoded Identity
	reader.ReadInto(decoded.Consortium[:])
	decoded.Company = reader.ReadString()
	decoded.RestoreID = consortium.RestoreID(reader.ReadUint())
	reader.ReadInto(decoded.Secret[:])
	return decoded
}
