package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/attest"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/network/transport"
)

const (
	// readinessService is the link service that takes one readiness statement to submit. A probe sends nothing.
	readinessService = "readiness"
	// readinessQueryService takes a proposal ID, and answers one byte if the node could vote after that change.
	readinessQueryService = "readiness-query"
	// readinessLeaderService answers one byte if the node reaches no leader with a majority in leaderProbeTimeout.
	// Otherwise it closes the stream, as the releases without this service do.
	readinessLeaderService = "readiness-leader"
	// readinessObjectionService takes a proposal ID, and answers in the same way if the node could not vote after it.
	readinessObjectionService = "readiness-objection"
	// canVoteService takes a proposal ID on the mesh, and answers 1 if the node could vote after it, or else 0.
	canVoteService     = "readiness-can-vote"
	leaderProbeTimeout = 2 * time.Second
	readinessTimeout   = 5 * time.Second
	maxReadinessBytes  = 256
)

func (n *node) openReadiness(credentials *pki.Credentials) {
	dialMember := func(ctx context.Context, member consortium.Member, service string) (net.Conn, error) {
		if agent.IsParticipant(n.getConsortiumConfig(), n.Config.Company) {
			ended, cancel := context.WithCancel(ctx)
			cancel() // The dialer then opens only streams.
			dialer := transport.NewRelayDialer(ended, n.GetTransportOptions(credentials))
			dialer.SetVoters([]consortium.Member{member})
			return dialer.DialStream(ctx, member.Name, service)
		}
		dialer := transport.NewLink(n.GetTransportOptions(credentials))
		dialer.SetMembers([]consortium.Member{member})
		return dialer.DialStream(ctx, member.Name, "", service)
	}
	requestObjection := func(ctx context.Context, member consortium.Member, service string, request []byte) error {
		stream, err := dialMember(ctx, member, service)
		if err != nil {
			return err
		}
		defer stream.Close()
		defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
		_, _ = stream.Write(request) // A release without the service has closed the stream.
		if _, err := io.ReadFull(stream, make([]byte, 1)); err == nil {
			return fmt.Errorf("a node of %s reports on service %q that it cannot vote", member.Name, service)
		}
		return ctx.Err()
	}
	n.readiness = &attest.Readiness{
		Service: n.service, Contracts: n.Extensions.ListContracts(), GetKeys: n.loadSigningKeys,
		CheckCaughtUp: n.checkCaughtUp, Relay: n.relayReadiness, AcceptProbes: n.link.SetMembers, Logger: n.Logger,
		CheckOwnCertificate: func(own *consortium.Member) error {
			return cmp.Or(checkCertificate(credentials, own), n.checkNewKeys(*own))
		},
		CheckRuleSupport: func(ruleVersion int) error {
			return checkRuleSupport(n.log.Status().Members, n.mesh.GetPeerVersions, ruleVersion)
		},
		Probe: func(ctx context.Context, member consortium.Member) error {
			stream, err := dialMember(ctx, member, readinessService)
			if err == nil {
				_ = stream.Close() // The handshake is the answer.
			}
			return err
		},
		ProbeReady: func(ctx context.Context, member consortium.Member, id governance.ProposalID) error {
			return collectObjections(id, func(service string, request []byte) error {
				return requestObjection(ctx, member, service, request)
			})
		},
		Query: func(ctx context.Context, member consortium.Member, id governance.ProposalID) error {
			stream, err := dialMember(ctx, member, readinessQueryService)
			if err != nil {
				return err
			}
			defer stream.Close()
			deadline, _ := ctx.Deadline()
			err = stream.SetDeadline(deadline)
			if err == nil {
				_, err = stream.Write(id[:])
			}
			if err == nil {
				_, err = io.ReadFull(stream, make([]byte, 1))
			}
			return err
		},
	}
	n.handleCompanyStream(readinessQueryService, n.serveReadinessQuery)
	n.handleCompanyStream(readinessService, n.serveReadiness)
	n.handleCompanyStream(readinessLeaderService, n.serveLeaderProbe)
	n.handleCompanyStream(readinessObjectionService, n.serveReadinessObjection)
	n.mesh.HandleStream(canVoteService, n.serveCanVote)
}

// collectObjections calls both objection services concurrently, because they share the timeout of one probe.
func collectObjections(id governance.ProposalID, requestObjection func(service string, request []byte) error) error {
	leaderResult := make(chan error, 1)
	go func() { leaderResult <- requestObjection(readinessLeaderService, nil) }()
	err := requestObjection(readinessObjectionService, id[:])
	return errors.Join(err, <-leaderResult)
}

// canReachLeader reports whether a majority of the company's nodes confirms a leader within leaderProbeTimeout.
func (n *node) canReachLeader() bool {
	ctx, cancel := context.WithTimeout(n.ctx, leaderProbeTimeout)
	defer cancel()
	_, err := n.log.ReadIndex(ctx)
	return err == nil
}

func (n *node) serveLeaderProbe(_ string, stream net.Conn) {
	if stream.SetDeadline(time.Now().Add(readinessTimeout)) == nil && !n.canReachLeader() {
		_, _ = stream.Write([]byte{1}) // A failure means that the caller has gone.
	}
}

func checkCertificate(credentials *pki.Credentials, own *consortium.Member) error {
	anchors, err := pki.ParseTrustAnchors([]byte(own.CACertificates))
	if err != nil || anchors.VerifyCertificate(credentials.GetCertificate().Leaf) != nil {
		return errors.New("the leader's certificate is not valid under the company's new ca_certificates")
	}
	return nil
}

// checkRuleSupport returns an error if a connected node of the company would stop at the start of ruleVersion.
func checkRuleSupport(
	members []companylog.MemberStatus, getVersions func(node string) identity.Versions, ruleVersion int,
) error {
	for _, member := range members {
		if supported, isConnected := getVersions(member.Name)[sharedRulesName]; isConnected &&
			!supported.Contains(uint64(ruleVersion)) {
			return fmt.Errorf("node %s runs a release without rule version %d", member.Name, ruleVersion)
		}
	}
	return nil
}

func (n *node) checkCaughtUp() error {
	runner := n.agent.Load()
	if runner == nil {
		return errors.New("this node does not lead")
	}
	if status := runner.GetStatus(); !status.IsReady || status.CertifiedSlot > status.AppliedSlot+4*agent.Window {
		return errors.New("the company is catching up")
	}
	return n.service.GetProgress().SharedPause
}

func (n *node) relayReadiness(ctx context.Context, member consortium.Member, payload []byte) error {
	stream, err := n.dialCompanyStream(ctx, member.Name, readinessService)
	if err != nil {
		return err
	}
	defer stream.Close()
	_, err = stream.Write(payload)
	return err
}

func (n *node) serveReadiness(company string, stream net.Conn) {
	if stream.SetDeadline(time.Now().Add(readinessTimeout)) != nil {
		return
	}
	if payload, _ := io.ReadAll(io.LimitReader(stream, maxReadinessBytes)); len(payload) > 0 {
		err := n.readiness.SubmitRelayed(n.ctx, company, payload)
		n.Logger.Debug("relayed a readiness statement", "peer_company", company, "error", err)
	}
}

func readProposalID(stream net.Conn) (id governance.ProposalID, err error) {
	if err = stream.SetDeadline(time.Now().Add(readinessTimeout)); err == nil {
		_, err = io.ReadFull(stream, id[:])
	}
	return id, err
}

// canLeaderVoteAfter asks the company's leader, because only its keys and executable take part in the votes. If the
// leader does not answer, as one of an earlier release does not, the result is this node's own.
func (n *node) canLeaderVoteAfter(id governance.ProposalID) bool {
	if leader := n.log.Status().Leader; leader != "" && leader != n.Config.Name {
		ctx, cancel := context.WithTimeout(n.ctx, leaderProbeTimeout)
		defer cancel()
		if canVote, err := n.queryPeer(ctx, leader, canVoteService, id[:]); err == nil {
			return canVote
		}
	}
	return n.readiness.CanVoteAfter(n.ctx, id)
}

func (n *node) serveCanVote(_ string, stream net.Conn) {
	if id, err := readProposalID(stream); err == nil {
		answer := []byte{0}
		if n.readiness.CanVoteAfter(n.ctx, id) {
			answer[0] = 1
		}
		_, _ = stream.Write(answer) // A failure means that the caller has gone.
	}
}

func (n *node) serveReadinessObjection(_ string, stream net.Conn) {
	if id, err := readProposalID(stream); err == nil && !n.canLeaderVoteAfter(id) {
		_, _ = stream.Write([]byte{1}) // A failure means that the caller has gone.
	}
}

func (n *node) serveReadinessQuery(_ string, stream net.Conn) {
	if id, err := readProposalID(stream); err == nil && n.canLeaderVoteAfter(id) && n.canReachLeader() {
		_, _ = stream.Write([]byte{1}) // The caller takes a failure for a no.
	}
}
