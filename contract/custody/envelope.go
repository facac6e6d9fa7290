package custody

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"errors"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
)

// Sizes of the construction in docs/use/confidential-details.md.
const (
	nonceBytes = 8
	// tagBytes makes two different openings of one entry cost 2^96 hashes.
	tagBytes = 24
	// paddingBytes divides the length of the padded details.
	paddingBytes    = 16
	maxDetailsBytes = 1600
	maxGrantBytes   = 12 << 10
)

// ErrUndecryptable means that a key does not open an entry's details, or that these are invalid.
var ErrUndecryptable = errors.New("the key does not open valid details")

// Visibility selects the companies that read an operation's details, beside Operation.Readers.
type Visibility uint8

const (
	// VisibilityInvolved is the parties, the owner of the container's prefix and, for the holder's movements and
	// remarks, the previous holder.
	VisibilityInvolved Visibility = iota
	// VisibilityParties is the sender and the other party, which is the holder if the operation names none.
	VisibilityParties
	// VisibilityPublic leaves the details unencrypted.
	VisibilityPublic
)

// GroupKey is a random key that one sender shares with one set of readers.
type GroupKey [32]byte

// EntryKey opens the details of one entry. It reveals nothing about the GroupKey from which it is derived.
type EntryKey [32]byte

// KeyReference locates the grant that wraps a GroupKey for its readers. Exactly one field is set.
type KeyReference struct {
	// KeyIndex is the index of an earlier entry of the same sender that holds the grant. That entry may be rejected.
	KeyIndex uint64
	// KeyDistance is the distance back to such an entry, for one whose index the sender did not know yet.
	KeyDistance uint64
	// Grant is the grant itself.
	Grant []byte
}

// GetGrantIndex returns the index of the entry that holds the grant of the entry at index, or 0 if there can be none.
func (r *KeyReference) GetGrantIndex(index uint64) uint64 {
	if max(r.KeyIndex, r.KeyDistance) >= index {
		return 0
	}
	return cmp.Or(r.KeyIndex, index-r.KeyDistance)
}

// Envelope holds an operation's encrypted details. The zero value means that it has none.
type Envelope struct {
	KeyReference
	// HasOutsideParty tells every member that the details name an outside party, so that holds can check it.
	HasOutsideParty bool
	// sealed is the nonce, the tag and the ciphertext, and publicPart is the payload before them.
	sealed, publicPart []byte
}

// IsPresent reports whether the operation has encrypted details.
func (e *Envelope) IsPresent() bool { return e.KeyIndex != 0 || e.KeyDistance != 0 || len(e.Grant) > 0 }

// Sender identifies the company that encrypted an operation. Its details open under no other.
type Sender struct {
	Consortium consortium.ID
	Company    string
}

// AppendSealed is like Append, but encrypts the details under key, which reference locates.
func (o Operation) AppendSealed(buffer []byte, sender Sender, key *GroupKey, reference KeyReference) ([]byte, error) {
	o.Readers, o.Visibility = nil, VisibilityInvolved
	o.Envelope = Envelope{KeyReference: reference, HasOutsideParty: o.Event.OutsideParty != ""}
	if !o.Envelope.IsPresent() {
		return nil, errors.New("the key reference is empty")
	}
	start := len(buffer)
	buffer, err := o.Append(buffer)
	if err != nil {
		return nil, err
	}
	details := appendDetails(make([]byte, 0, 8*paddingBytes), &o.Event)
	details = append(details, make([]byte, -len(details)&(paddingBytes-1))...)
	return appendSealedDetails(buffer, key, sender, buffer[start:], details), nil
}

// appendSealedDetails appends a random nonce, the tag, and the ciphertext of the padded details.
func appendSealedDetails(buffer []byte, key *GroupKey, sender Sender, publicPart, details []byte) []byte {
	cipher := sender.acquireCipher(publicPart)
	defer cipher.release()
	var nonce [nonceBytes]byte
	rand.Read(nonce[:])
	entryKey := cipher.deriveEntryKey(key, nonce[:])
	tag := cipher.computeTag(&entryKey, details)
	buffer = append(append(append(buffer, nonce[:]...), tag[:]...), details...)
	detailsStart := len(buffer) - len(details)
	cipher.applyKeystream(&entryKey, buffer[detailsStart-tagBytes:], buffer[detailsStart:])
	return buffer
}

func readSealedDetails(reader *codec.Reader) []byte {
	sealed := reader.ReadRest()
	if length := len(sealed) - nonceBytes - tagBytes; length <= 0 || length > maxDetailsBytes ||
		length%paddingBytes != 0 {
		reader.Fail("encrypted details have %d bytes, expected a multiple of %d up to %d",
			length, paddingBytes, maxDetailsBytes)
	}
	return sealed
}

// DeriveEntryKey returns the key of an envelope that DecodeOperation read.
func (e *Envelope) DeriveEntryKey(sender Sender, key *GroupKey) EntryKey {
	cipher := sender.acquireCipher(e.publicPart)
	defer cipher.release()
	return cipher.deriveEntryKey(key, e.sealed[:nonceBytes])
}

// Open sets the details of o.Event from the envelope that DecodeOperation read, or returns ErrUndecryptable. It
// applies the checks that the contract makes on public details.
func (o *Operation) Open(sender Sender, key *EntryKey) error {
	if !o.Envelope.IsPresent() {
		return ErrUndecryptable
	}
	tag := o.Envelope.sealed[nonceBytes:][:tagBytes]
	details := bytes.Clone(o.Envelope.sealed[nonceBytes+tagBytes:])
	cipher := sender.acquireCipher(o.Envelope.publicPart)
	defer cipher.release()
	cipher.applyKeystream(key, tag, details)
	if expected := cipher.computeTag(key, details); !hmac.Equal(tag, expected[:]) {
		return ErrUndecryptable
	}
	event := Event{Type: o.Event.Type, Time: o.Event.Time}
	reader := codec.NewReader(details)
	readDetails(reader, &event)
	hasZeroPadding := len(bytes.Trim(reader.GetUnread(), "\x00")) == 0
	if reader.Err() != nil || !hasZeroPadding || event.validate() != nil ||
		(event.OutsideParty != "") != o.Envelope.HasOutsideParty {
		return ErrUndecryptable
	}
	o.Event = event
	return nil
}
