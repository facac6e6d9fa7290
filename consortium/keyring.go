package consortium

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/curve"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Signature is an Ed25519 signature.
type Signature = [ed25519.SignatureSize]byte

// verifyOptions accepts exactly what crypto/ed25519 accepts, so that a
// signature that a node took also verifies with stock libraries.
var verifyOptions = &voi.Options{Verify: voi.VerifyOptionsStdLib}

// Signer signs for one company in one consortium. Signatures are
// deterministic. It is safe for concurrent use.
type Signer struct {
	id  ID
	key voi.PrivateKey
}

// NewSigner returns a Signer that signs with key in consortium id.
func NewSigner(id ID, key ed25519.PrivateKey) *Signer {
	return &Signer{id: id, key: voi.PrivateKey(key)}
}

// GetPublicKey returns the key that verifies the Signer's signatures.
func (s *Signer) GetPublicKey() ed25519.PublicKey {
	return ed25519.PublicKey(s.key[ed25519.SeedSize:])
}

// Sign signs statement.
func (s *Signer) Sign(statement Statement) Signature {
	return s.SignText(statement.encodeForSigning(s.id))
}

// SignText signs text as it is. Only checkpoints, whose text names the
// consortium itself, are signed this way.
func (s *Signer) SignText(text []byte) Signature { return Signature(voi.Sign(s.key, text)) }

// Keyring verifies the signatures of one epoch's members. It is safe for
// concurrent use.
type Keyring struct {
	ID     ID
	Config *Config
	keys   []*voi.ExpandedPublicKey
}

// NewKeyring returns the Keyring of config in consortium id.
func NewKeyring(id ID, config *Config) (*Keyring, error) {
	keyring := &Keyring{ID: id, Config: config}
	for _, member := range config.Members {
		key, err := expandKey(member.SigningKey)
		if err != nil {
			return nil, fmt.Errorf("signing_key of %s: %w", member.Name, err)
		}
		keyring.keys = append(keyring.keys, key)
	}
	return keyring, nil
}

// expandKey refuses a key of small order, under which anyone can sign.
func expandKey(key ed25519.PublicKey) (*voi.ExpandedPublicKey, error) {
	var point curve.EdwardsPoint
	if err := point.UnmarshalBinary(key); err != nil {
		return nil, fmt.Errorf("not an Ed25519 public key: %w", err)
	}
	if point.IsSmallOrder() {
		return nil, errors.New("not an Ed25519 public key: the point has small order")
	}
	return voi.NewExpandedPublicKey(voi.PublicKey(key))
}

// Verify reports whether the member at memberIndex signed statement. An index
// out of range gives false.
func (k *Keyring) Verify(memberIndex int, statement Statement, signature Signature) bool {
	return k.VerifyText(memberIndex, statement.encodeForSigning(k.ID), signature)
}

// VerifyText is the counterpart of Signer.SignText.
func (k *Keyring) VerifyText(memberIndex int, text []byte, signature Signature) bool {
	return memberIndex >= 0 && memberIndex < len(k.keys) &&
		voi.VerifyExpandedWithOptions(k.keys[memberIndex], text, signature[:], verifyOptions)
}
