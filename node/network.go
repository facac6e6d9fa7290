package node

import (
	"crypto/ed25519"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/leadership"
	"github.com/nerova-freight/ledger/internal/membership"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/participant"
)

// sharedRulesName names the rule versions of the consortium in a handshake.
const sharedRulesName = "rules"

// openNetwork creates the mesh and the link, and returns the link's options. They use the other parts only once they
// run.
func (n *node) openNetwork(credentials *pki.Credentials) transport.Options {
	options := n.GetTransportOptions(credentials)
	options.Faults = n.faults
	options.GetRestoreID = func() consortium.RestoreID { return n.generation.GetRestoreID() }

	meshOptions := options
	meshOptions.Listener = n.listeners.company
	meshOptions.Versions = n.addColdTierVersion(n.addPrivateVersions(listConsortiumVersions()))
	meshOptions.CheckRevocation = func(name string, issueTime time.Time, isStream bool) error {
		return n.revocations.CheckCertificate(name, issueTime, isStream)
	}
	n.mesh = transport.NewMesh(meshOptions)
	n.mesh.SetConfiguredPeers(n.Config.GetPeerAddresses())

	linkOptions := options
	linkOptions.Listener = n.listeners.consortium
	linkOptions.Versions = listConsortiumVersions()
	linkOptions.ListSigningKeys = func() []ed25519.PublicKey { return n.keys.ListPublicKeys() }
	linkOptions.CongestionControl = n.Config.LinkCongestionControl
	n.link = transport.NewLink(linkOptions)
	return linkOptions
}

// listConsortiumVersions returns what the other companies are told. It must name nothing private.
func listConsortiumVersions() identity.Versions {
	return identity.Versions{sharedRulesName: {Min: consortium.RuleVersion1, Max: consortium.LatestRuleVersion}}
}

// openRouter creates what carries the messages between the company's agent and the other companies.
func (n *node) openRouter(linkOptions transport.Options) {
	n.agentProxy = leadership.NewAgentProxy(leadership.ProxyOptions{
		NodeName: n.Config.Name, Service: n.service, Mesh: n.mesh, GetAgent: n.agent.Load,
		SendAttachment: func(leader string, attachment []byte) { n.mesh.Send(leader, channelAttachment, attachment) },
	})
	n.mesh.Handle(channelAttachment, func(_ string, attachment []byte) { n.agentProxy.AddAttachment(attachment) })
	n.formerMembers = &membership.FormerMembers{
		Service: n.service, Replica: n.replica, SetFormerMembers: n.link.SetFormerMembers, Logger: n.Logger,
	}
	options := participant.Options{
		Company: n.Config.Company, Service: n.service, Chain: replica.SharedChain{Replica: n.replica},
		Link: n.link, LinkOptions: linkOptions, Agent: n.agentProxy, FindLastCheckpoint: n.formerMembers.FindLastCheckpoint,
		Budget: n.Budget, Logger: n.Logger,
	}
	if n.faults != nil {
		options.WrapSession = n.faults.WrapSession
	}
	n.router = participant.NewRouter(n.ctx, options)
}
