package transport

import (
	"cmp"
	"context"
	"fmt"
	"net"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/network/pki"
)

// recoveryQueryProtocol accepts a company in any present or former role, because an offline recovery can abandon the
// change that gave the dialer its role.
const recoveryQueryProtocol = "nerova-recovery-query"

type recoveryQueryListener struct {
	endpoint   *endpoint
	handshakes *handshakeRateLimiter
	handler    func(stream net.Conn)
}

func newRecoveryQueryEndpoint(options Options, getTrustAnchors func(company string) *pki.TrustAnchors) *endpoint {
	role := endpointRole{
		protocol: recoveryQueryProtocol, getTrustAnchors: getTrustAnchors,
		getPeerName: func(peer pki.Identity) string { return peer.Company },
	}
	return newEndpoint(options,
		identity.Identity{Consortium: options.Consortium, Company: options.Credentials.GetIdentity().Company}, role)
}

// HandleRecoveryQueries registers the handler of DialRecoveryQuery after ListenForParticipants, and before Run. Only
// the rate of the streams is limited, so handler must set a short deadline.
func (l *Link) HandleRecoveryQueries(handler func(stream net.Conn)) {
	getTrustAnchors := func(company string) *pki.TrustAnchors {
		return cmp.Or(l.getTrustAnchors(company), l.participants.getTrustAnchors(company))
	}
	l.recoveryQueries = &recoveryQueryListener{
		endpoint:   newRecoveryQueryEndpoint(l.endpoint.Options, getTrustAnchors),
		handshakes: newHandshakeRateLimiter(), handler: handler,
	}
}

// getAcceptor returns nil unless a handshake with host may start now. l may be nil.
func (l *recoveryQueryListener) getAcceptor(ctx context.Context, host string) *acceptor {
	if l == nil || !l.handshakes.allowHandshake(host) {
		return nil
	}
	return &acceptor{endpoint: l.endpoint, serve: func(c *connection) {
		served := newStream(ctx, c)
		defer served.Close()
		l.handler(served)
	}}
}

// DialRecoveryQuery opens a stream to the handler of HandleRecoveryQueries on any node of member. It does not need Run.
func (l *Link) DialRecoveryQuery(ctx context.Context, member *consortium.Member) (net.Conn, error) {
	anchors, err := pki.ParseTrustAnchors([]byte(member.CACertificates))
	if err != nil {
		return nil, fmt.Errorf("ca_certificates of %s: %w", member.Name, err)
	}
	dialer := newRecoveryQueryEndpoint(l.endpoint.Options, func(string) *pki.TrustAnchors { return anchors })
	return dialer.dialStream(ctx, shuffleAddresses(member.Addresses), recoveryQueryProtocol, hello{target: member.Name})
}
