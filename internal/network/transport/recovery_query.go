package transport

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"fmt"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/network/pki"
)

// recoveryQueryProtocol tells a company of the offline recoveries, which can have abandoned its admission or its CAs.
// The listener accepts no peer. It staples the list to its own certificate, encrypted under the consortium's ID.
const recoveryQueryProtocol = "nerova-recovery-query"

type recoveryQueryListener struct {
	endpoint      *endpoint
	handshakes    *handshakeRateLimiter
	getRecoveries func() []byte
}

func newRecoveryQueryEndpoint(options Options, getTrustAnchors func(company string) *pki.TrustAnchors) *endpoint {
	return newEndpoint(options, identity.Identity{Consortium: options.Consortium},
		endpointRole{protocol: recoveryQueryProtocol, getTrustAnchors: getTrustAnchors, isAnonymous: true})
}

func newRecoveryCipher(id consortium.ID) cipher.AEAD {
	key := sha256.Sum256(append([]byte(recoveryQueryProtocol), id[:]...))
	block, _ := aes.NewCipher(key[:])              // The key has a valid size.
	aead, _ := cipher.NewGCMWithRandomNonce(block) // The block is of AES.
	return aead
}

// HandleRecoveryQueries sets the source of what FetchRecoveries returns. It precedes Run.
func (l *Link) HandleRecoveryQueries(getRecoveries func() []byte) {
	l.recoveryQueries = &recoveryQueryListener{
		endpoint:   newRecoveryQueryEndpoint(l.endpoint.Options, func(string) *pki.TrustAnchors { return nil }),
		handshakes: newHandshakeRateLimiter(), getRecoveries: getRecoveries,
	}
}

// getAcceptor returns nil unless a handshake with host may start now. l may be nil.
func (l *recoveryQueryListener) getAcceptor(host string) *acceptor {
	if l == nil || !l.handshakes.allowHandshake(host) {
		return nil
	}
	return &acceptor{
		endpoint: l.endpoint, staple: newRecoveryCipher(l.endpoint.Consortium).Seal(nil, nil, l.getRecoveries(), nil),
	}
}

// FetchRecoveries returns the encoded recoveries of any node of member. It does not need Run.
func (l *Link) FetchRecoveries(ctx context.Context, member *consortium.Member) ([]byte, error) {
	anchors, err := pki.ParseTrustAnchors([]byte(member.CACertificates))
	if err != nil {
		return nil, fmt.Errorf("ca_certificates of %s: %w", member.Name, err)
	}
	dialer := newRecoveryQueryEndpoint(l.endpoint.Options, func(company string) *pki.TrustAnchors {
		if company != member.Name {
			return nil
		}
		return anchors
	})
	c, err := dialer.dialAny(ctx, shuffleAddresses(member.Addresses), recoveryQueryProtocol, hello{target: member.Name})
	if err != nil {
		return nil, err
	}
	defer c.socket.Close()
	return newRecoveryCipher(dialer.Consortium).Open(nil, nil, c.tls.ConnectionState().OCSPResponse, nil)
}
