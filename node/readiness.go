package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/attest"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/network/transport"
)

const (
	// readinessService is the link service that takes one readiness statement to submit. A probe sends nothing.
	readinessService  = "readiness"
	readinessTimeout  = 5 * time.Second
	maxReadinessBytes = 256
)

func (n *node) openReadiness(credentials *pki.Credentials) {
	relay := &readinessRelay{ctx: n.ctx, link: n.link, logger: n.logger}
	n.readiness = &attest.Readiness{
		Service: n.service, Contracts: n.extensions.ListContracts(), GetKeys: n.loadSigningKeys,
		CheckCaughtUp: n.checkCaughtUp,
		CheckRuleSupport: func(ruleVersion int) error {
			return checkRuleSupport(n.log.GetStatus().Members, n.mesh.GetPeerVersions, ruleVersion)
		},
		Relay: relay.relayReadiness, Logger: n.logger,
		CheckCertificateAndKeys: func(own *consortium.Member) error {
			return cmp.Or(checkCertificate(credentials, own), n.keys.checkNewKeys(*own))
		},
		Probe: func(ctx context.Context, member consortium.Member) error {
			dialer := transport.NewLink(n.getTransportOptions(credentials))
			dialer.SetMembers([]consortium.Member{member})
			stream, err := dialer.DialStream(ctx, member.Name, "", readinessService)
			if err == nil {
				_ = stream.Close() // The handshake is the answer.
			}
			return err
		},
	}
	relay.readiness = n.readiness
	n.link.HandleStream(readinessService, relay.serveReadiness)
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

// readinessRelay carries readiness statements between companies.
type readinessRelay struct {
	ctx       context.Context
	link      *transport.Link
	readiness *attest.Readiness
	logger    *slog.Logger
}

func (r *readinessRelay) relayReadiness(ctx context.Context, member consortium.Member, payload []byte) error {
	stream, err := r.link.DialStream(ctx, member.Name, "", readinessService)
	if err != nil {
		return err
	}
	defer stream.Close()
	_, err = stream.Write(payload)
	return err
}

func (r *readinessRelay) serveReadiness(company string, stream net.Conn) {
	if stream.SetDeadline(time.Now().Add(readinessTimeout)) != nil {
		return
	}
	if payload, _ := io.ReadAll(io.LimitReader(stream, maxReadinessBytes)); len(payload) > 0 {
		err := r.readiness.SubmitRelayed(r.ctx, company, payload)
		r.logger.Debug("relayed a readiness statement", "peer_company", company, "error", err)
	}
}
