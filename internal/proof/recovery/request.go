package recovery

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/codec"
)

// requestDomain starts with a control character, which no checkpoint text has.
const requestDomain = "\x00nerova recovery request v1\x00"

// Request holds one participant's new credentials. Without its signature, the author of a plan could give itself the
// vote of a company that takes no part.
type Request struct {
	Company        string            `json:"company"`
	SigningKey     ed25519.PublicKey `json:"signing_key"`
	CACertificates string            `json:"ca_certificates"`
	Addresses      []string          `json:"addresses"`
	// Signatures has one for each of the company's recovery keys, since it is made without the epoch's configuration.
	Signatures [][]byte `json:"signatures"`
}

// NewRequest returns the request for the credentials of member.
func NewRequest(member *consortium.Member, recoveryKeys ...ed25519.PrivateKey) Request {
	request := Request{
		Company: member.Name, SigningKey: member.SigningKey, CACertificates: member.CACertificates,
		Addresses: member.Addresses,
	}
	for _, key := range recoveryKeys {
		request.Signatures = append(request.Signatures, ed25519.Sign(key, request.encodeForSigning()))
	}
	return request
}

func (r *Request) encodeForSigning() []byte {
	buffer := codec.AppendBytes(codec.AppendString([]byte(requestDomain), r.Company), r.SigningKey)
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
