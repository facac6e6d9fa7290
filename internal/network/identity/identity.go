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
	// Generation is the company's number of restores from a backup, plus 1. It is 0 while a node with an empty data
	// directory has not learned it.
	Generation uint64
	Secret     Fingerprint
}

// New returns the identity of a company, with an unknown generation.
func New(id consortium.ID, company string, secret *ledger.Secret) Identity {
	key := secret.DeriveKey("secret fingerprint v1")
	return Identity{Consortium: id, Company: company, Secret: Fingerprint(key[:])}
}

// WithGeneration returns a copy of the identity with the given generation.
func (i Identity) WithGeneration(generation uint64) Identity {
	i.Generation = generation
	return i
}

// Check returns an error that names the first field in which actual differs. An unknown generation matches any.
func (i Identity) Check(actual Identity) error {
	switch {
	case actual.Consortium != i.Consortium:
		return fmt.Errorf("%w: consortium is %.16s, expected %.16s", ErrMismatch, actual.Consortium, i.Consortium)
	case actual.Company != i.Company:
		return fmt.Errorf("%w: company is %q, expected %q", ErrMismatch, actual.Company, i.Company)
	case actual.Secret != i.Secret:
		return fmt.Errorf("%w: company secret has fingerprint %s, expected %s", ErrMismatch, actual.Secret, i.Secret)
	case actual.Generation != i.Generation && actual.Generation != 0 && i.Generation != 0:
		return fmt.Errorf("%w: generation is %d, expected %d", ErrMismatch, actual.Generation, i.Generation)
	}
	return nil
}

// Append appends the encoding of the identity. The format that contains it carries the version.
//
//	32-byte consortium id | length-prefixed company | uvarint generation | 16-byte fingerprint
func (i Identity) Append(buffer []byte) []byte {
	buffer = append(buffer, i.Consortium[:]...)
	buffer = codec.AppendString(buffer, i.Company)
	buffer = codec.AppendUint(buffer, i.Generation)
	return append(buffer, i.Secret[:]...)
}

// Read decodes what Append wrote.
func Read(reader *codec.Reader) Identity {
	var decoded Identity
	reader.ReadInto(decoded.Consortium[:])
	decoded.Company = reader.ReadString()
	decoded.Generation = reader.ReadUint()
	reader.ReadInto(decoded.Secret[:])
	return decoded
}
