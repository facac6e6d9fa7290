package node

import (
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// sharedRulesName names the rule versions of the consortium in a handshake.
const sharedRulesName = "rules"

// epochCheckInterval is how soon a follower's link follows a new configuration of the consortium.
const epochCheckInterval = 250 * time.Millisecond

// openNetwork creates the mesh and the link. They use the log and the replica only once they run.
func (n *node) openNetwork(credentials *pki.Credentials) {
	options := n.GetTransportOptions(credentials)
	options.Faults = n.faults
	options.GetRestoreID = n.getRestoreID

	meshOptions := options
	meshOptions.Listener = n.listeners.company
	meshOptions.Versions = n.listCompanyVersions()
	meshOptions.CheckRevocation = n.checkRevocation
	n.mesh = transport.NewMesh(meshOptions)
	n.mesh.SetConfiguredPeers(n.Config.GetPeerAddresses())

	linkOptions := options
	linkOptions.Listener = n.listeners.consortium
	linkOptions.Versions = n.listConsortiumVersions()
	linkOptions.ListSigningKeys = n.listPublicSigningKeys
	linkOptions.CongestionControl = n.Config.LinkCongestionControl
	n.link = transport.NewLink(linkOptions)
	n.openParticipation(linkOptions)
	n.link.HandleRecoveryQueries(n.encodeRecoveries)
	n.loadRevocations()
}

func (n *node) startNetwork() {
	n.startParticipation()
	n.group.Go(func() error { return n.mesh.Run(n.ctx) })
	n.group.Go(func() error { return n.link.Run(n.ctx) })
	n.group.Go(n.followEpochs)
	n.group.Go(n.followFormerMembers)
	n.group.Go(n.followContacts)
	n.group.Go(n.detectMissedRecovery)
	n.group.Go(n.maintainRevocations)
}

// listConsortiumVersions returns what the other companies are told. It must name nothing private.
func (n *node) listConsortiumVersions() identity.Versions {
	return identity.Versions{sharedRulesName: {Min: consortium.RuleVersion1, Max: consortium.LatestRuleVersion}}
}

// listCompanyVersions returns what the company's other nodes are told.
func (n *node) listCompanyVersions() identity.Versions {
	return n.addPrivateVersions(n.listConsortiumVersions())
}

// followEpochs tells a follower's link the current members, which it probes and serves. On a leader, the agent does.
func (n *node) followEpochs() error {
	var followed *consortium.Config
	var wasParticipant bool
	for {
		config := n.service.GetProgress().Keyring.Config
		isParticipant := agent.IsParticipant(config, n.Config.Company)
		if n.agent.Load() == nil && (followed == nil || followed.Epoch != config.Epoch) || isParticipant != wasParticipant {
			n.setLinkMembers(config.ListAllMembers())
			followed, wasParticipant = config, isParticipant
		}
		n.participation.listener.CloseConnectionsIfUnavailable()
		if !timing.WaitForTick(n.ctx, epochCheckInterval) {
			return nil
		}
	}
}
