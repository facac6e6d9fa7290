// Package consortiumtest builds consortium configurations with predictable
// keys, for tests of engines and contracts.
package consortiumtest

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math/big"
	"time"

	"github.com/nerova-freight/ledger/consortium"
)

// Consortium is a genesis configuration with every member's private key.
type Consortium struct {
	ID      consortium.ID
	Config  *consortium.Config
	Keyring *consortium.Keyring
	Keys    []ed25519.PrivateKey
	Signers []*consortium.Signer
}

// New returns a consortium of the companies company0, company1 and so on, with
// standing agreements between all of them. Equal arguments give equal results.
// It runs consortium.DefaultRuleVersion.
func New(globalEngine string, memberCount, faultCount int) *Consortium {
	return NewWithVersion(consortium.DefaultRuleVersion, globalEngine, memberCount, faultCount)
}

// NewWithVersion is New for a consortium that runs ruleVersion.
func NewWithVersion(ruleVersion int, globalEngine string, memberCount, faultCount int) *Consortium {
	result := &Consortium{Config: &consortium.Config{
		Name: "test", GlobalEngine: globalEngine, FaultCount: faultCount,
	}}
	var names []string
	for index := range memberCount {
		names = append(names, fmt.Sprintf("company%d", index))
	}
	for _, name := range names {
		member, key := NewMember(name)
		member.AcceptsFrom = names
		result.Config.Members = append(result.Config.Members, member)
		result.Keys = append(result.Keys, key)
	}
	result.Config.SetRuleVersion(ruleVersion)
	result.ID = result.Config.ComputeID()
	for _, key := range result.Keys {
		result.Signers = append(result.Signers, consortium.NewSigner(result.ID, key))
	}
	keyring, err := consortium.NewKeyring(result.ID, result.Config)
	if err != nil {
		panic(err)
	}
	result.Keyring = keyring
	return result
}

// NewMember returns a valid member and its private key, both derived from name.
func NewMember(name string) (consortium.Member, ed25519.PrivateKey) {
	seed := sha256.Sum256([]byte(name))
	key := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), NotBefore: time.Unix(0, 0), NotAfter: time.Unix(1<<32, 0),
		IsCA: true, BasicConstraintsValid: true,
	}
	certificate, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	if err != nil {
		panic(err)
	}
	return consortium.Member{
		Name:           name,
		SigningKey:     ed25519.PublicKey(key[ed25519.SeedSize:]),
		CACertificates: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})),
		Addresses:      []string{name + ".invalid:1"},
		EncryptionKey:  NewEncryptionKey(name).PublicKey().Bytes(),
		RecoveryKey:    NewRecoveryKey(name).Public().(ed25519.PublicKey),
	}, key
}

// NewEncryptionKey returns the private encryption key of NewMember(name).
func NewEncryptionKey(name string) *ecdh.PrivateKey {
	seed := sha256.Sum256([]byte("encryption " + name))
	key, err := ecdh.X25519().NewPrivateKey(seed[:])
	if err != nil {
		panic(err)
	}
	return key
}

// NewRecoveryKey returns the private recovery key of NewMember(name).
func NewRecoveryKey(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte("recovery " + name))
	return ed25519.NewKeyFromSeed(seed[:])
}
