package recovery

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
)

// requestDomain starts with a control character, which no checkpoint text has.
const requestDomain = "\x00nerova recovery request v1\x00"

// Request holds one recovering voter's new credentials. Without its signature, the author of a plan could give itself
// the vote of a company that takes no part.
type Request struct {
	Company        string            `json:"company"`
	SigningKey     ed25519.PublicKey `json:"signing_key"`
	CACertificates string            `json:"ca_certificates"`
	Addresses      []string          `json:"addresses"`
	// Epoch is the epoch without a quorum. It keeps the request out of later recoveries.
	Epoch uint64 `json:"epoch"`
	// Signatures has one for each of the company's recovery keys, since it is made without the epoch's configuration.
	Signatures [][]byte `json:"signatures"`
}

// NewRequest returns the request for the credentials of member.
func NewRequest(member *consortium.Member, epoch uint64, recoveryKeys ...ed25519.PrivateKey) Request {
	request := Request{
		Company: member.Name, SigningKey: member.SigningKey, CACertificates: member.CACertificates,
		Addresses: member.Addresses, Epoch: epoch,
	}
	for _, key := range recoveryKeys {
		request.Signatures = append(request.Signatures, ed25519.Sign(key, request.encodeForSigning()))
	}
	return request
}

func (r *Request) encodeForSigning() []byte {
	buffer := codec.AppendBytes(codec.AppendString([]byte(requestDomain), r.Company), r.SigningKey)
	buffer = codec.AppendUint(buffer, r.Epoch)
	return codec.AppendList(codec.AppendString(buffer, r.CACertificates), r.Addresses, codec.AppendString)
}

// checkSignature needs a valid config of rule version 2 or later.
func (r *Request) checkSignature(config *consortium.Config) error {
	member, signed := config.GetAnyMember(r.Company), r.encodeForSigning()
	if member == nil {
		return fmt.Errorf("request: %.40q is not a member", r.Company)
	}
	isValid := func(signature []byte) bool { return ed25519.Verify(member.RecoveryKey, signed, signature) }
	if !slices.ContainsFunc(r.Signatures, isValid) {
		return fmt.Errorf("the request of %s lacks the signature of its recovery key", r.Company)
	}
	return nil
}

// checkEpoch accepts the epoch of config, and the one before it unless a recovery has replaced keys since. A company
// can learn only during a recovery that a change has ended its epoch.
func (r *Request) checkEpoch(config *consortium.Config) error {
	_, isRecovered := config.GetStartingRecovery()
	if r.Epoch == config.Epoch || config.Epoch > 0 && r.Epoch == config.Epoch-1 && !isRecovered {
		return nil
	}
	return fmt.Errorf(`the request of %s is for epoch %d, expected %d; it must repeat "nerova recovery prepare"`,
		r.Company, r.Epoch, config.Epoch)
}
