package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"strconv"

	"github.com/hyperledger/SmartBFT/pkg/types"

	"github.com/nerova-freight/ledger/codec"
)

// digestLength is the length of Proposal.Digest, which is hexadecimal.
const digestLength = 2 * sha256.Size

// request is one company's batch of custody writes. It is encoded as an Ed25519 signature of the rest, the sender
// and the number as varints, and the operations. A proposal's payload is a list of requests.
type request struct {
	sender, number        uint64
	operations            []byte
	signature, signedData []byte
}

func decodeRequest(data []byte) (r request, err error) {
	reader := codec.NewReader(data)
	r.signature = reader.ReadFixed(ed25519.SignatureSize)
	r.signedData = data[len(data)-reader.Len():]
	r.sender, r.number, r.operations = reader.ReadUint(), reader.ReadUint(), reader.ReadRest()
	return r, reader.Finish()
}

func decodeProposal(proposal types.Proposal) ([]request, error) {
	reader := codec.NewReader(proposal.Payload)
	requests := codec.ReadList(reader, len(proposal.Payload), func(reader *codec.Reader) request {
		r, err := decodeRequest(reader.ReadBytes())
		if err != nil {
			reader.Fail("request: %v", err)
		}
		return r
	})
	return requests, reader.Finish()
}

func (r *request) getInfo() types.RequestInfo {
	return types.RequestInfo{ClientID: strconv.FormatUint(r.sender, 10), ID: strconv.FormatUint(r.number, 10)}
}

// signer implements api.Signer, api.Verifier and api.RequestInspector with Ed25519. A vote signs the proposal's
// digest followed by SmartBFT's auxiliary data.
type signer struct {
	id         uint64
	privateKey ed25519.PrivateKey
	publicKeys []ed25519.PublicKey
}

func (s *signer) signRequest(number uint64, operations []byte) []byte {
	data := append(codec.AppendUint(codec.AppendUint(nil, s.id), number), operations...)
	return append(s.Sign(data), data...)
}

func (s *signer) Sign(data []byte) []byte { return ed25519.Sign(s.privateKey, data) }

func (s *signer) SignProposal(proposal types.Proposal, auxiliaryData []byte) *types.Signature {
	message := append([]byte(proposal.Digest()), auxiliaryData...)
	return &types.Signature{ID: s.id, Msg: message, Value: s.Sign(message)}
}

func (s *signer) VerifySignature(signature types.Signature) error {
	if signature.ID < 1 || signature.ID > uint64(len(s.publicKeys)) ||
		!ed25519.Verify(s.publicKeys[signature.ID-1], signature.Msg, signature.Value) {
		return fmt.Errorf("the signature of node %d is invalid", signature.ID)
	}
	return nil
}

func (s *signer) VerifyConsenterSig(signature types.Signature, proposal types.Proposal) ([]byte, error) {
	if !bytes.HasPrefix(signature.Msg, []byte(proposal.Digest())) {
		return nil, fmt.Errorf("node %d signed another proposal", signature.ID)
	}
	return s.AuxiliaryData(signature.Msg), s.VerifySignature(signature)
}

func (s *signer) AuxiliaryData(message []byte) []byte {
	return message[min(digestLength, len(message)):]
}

func (s *signer) verifyDecodedRequest(r request) error {
	return s.VerifySignature(types.Signature{ID: r.sender, Msg: r.signedData, Value: r.signature})
}

func (s *signer) VerifyRequest(data []byte) (types.RequestInfo, error) {
	r, err := decodeRequest(data)
	if err != nil {
		return types.RequestInfo{}, err
	}
	return r.getInfo(), s.verifyDecodedRequest(r)
}

func (s *signer) VerifyProposal(proposal types.Proposal) ([]types.RequestInfo, error) {
	requests, err := decodeProposal(proposal)
	if err != nil {
		return nil, err
	}
	for _, r := range requests {
		if err := s.verifyDecodedRequest(r); err != nil {
			return nil, err
		}
	}
	return s.RequestsFromProposal(proposal), nil
}

func (s *signer) RequestsFromProposal(proposal types.Proposal) (infos []types.RequestInfo) {
	requests, _ := decodeProposal(proposal) // VerifyProposal has refused a malformed one.
	for _, r := range requests {
		infos = append(infos, r.getInfo())
	}
	return infos
}

func (s *signer) RequestID(data []byte) types.RequestInfo {
	r, _ := decodeRequest(data) // VerifyRequest has refused a malformed one.
	return r.getInfo()
}

func (s *signer) VerificationSequence() uint64 { return 0 }
