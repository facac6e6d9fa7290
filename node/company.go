package node

import (
	"context"
	"encoding/binary"
	"sync/atomic"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/network/transport"
)

// The channels between a company's nodes.
const (
	channelLog transport.Channel = iota
	channelRequests
	channelDiskFull
	channelCertified
)

// leadership holds what the node runs while it leads.
type leadership struct {
	// stopAgent ends the agent of this node's term. Only handleStatusChange uses it.
	stopAgent  context.CancelFunc
	isStopping atomic.Bool
}

// logNetwork carries the company log's messages on the mesh.
type logNetwork struct{ mesh *transport.Mesh }

func (l logNetwork) Send(node string, message []byte) { l.mesh.Send(node, channelLog, message) }

func (n *node) openCompanyLog() (err error) {
	n.log, err = companylog.Open(companylog.Options{
		FS: n.fs, Directory: n.GetLogDirectory(), NodeName: n.config.Name, Engine: n.localEngine,
		Network: logNetwork{n.mesh}, StateMachine: n.stateMachine, OnStatusChange: n.handleStatusChange, Logger: n.logger,
		Identity: identity.New(n.genesis.ComputeID(), n.config.Company, n.secret), IsConfiguredAlone: n.isConfiguredAlone,
		OnAppend: n.stateMachine.prepareEntries, GetCertificateTime: n.mesh.GetCertificateTime,
		StateDirectory: n.GetStorageDirectory(),
	})
	if err != nil {
		return err
	}
	n.mesh.Handle(channelLog, n.log.Receive)
	n.mesh.Handle(channelRequests, func(from string, record []byte) {
		n.log.NotifyClientActivity(from)
		n.service.HandleForwarded(from, record)
		n.stateMachine.addRequests(record)
	})
	n.mesh.Handle(channelCertified, func(_ string, notice []byte) {
		sharedSize, _ := binary.Uvarint(notice) // A malformed notice gives 0.
		n.service.HandleCertified(sharedSize)
	})
	n.mesh.Handle(channelDiskFull, n.disks.handleReport)
	n.mesh.HandleProgress(n.log.NotifyPartialMessage)
	n.mesh.HandleConnectionChange(func(peer string, isConnected bool) {
		if !isConnected {
			n.log.NotifyDisconnected(peer)
			return
		}
		n.log.NotifyConnected(peer)
		n.service.HandleConnected(peer)
	})
	return nil
}

// announceCertificate passes the agent's certified size to the services whose clients wait for it.
func (n *node) announceCertificate(sharedSize uint64) {
	for _, peer := range n.service.HandleCertified(sharedSize) {
		n.mesh.Send(peer, channelCertified, binary.AppendUvarint(nil, sharedSize))
	}
}

func (n *node) getLeader() string { return n.service.GetView().Leader }

func (n *node) sendRequests(leader string, message []byte) {
	if leader == n.config.Name {
		n.stateMachine.addRequests(message)
	} else {
		n.mesh.Send(leader, channelRequests, message)
	}
}

// handleStatusChange follows the company log's membership, leader and readiness.
func (n *node) handleStatusChange(status companylog.Status) {
	addresses := n.config.GetPeerAddresses()
	for _, member := range status.Members {
		addresses[member.Name] = member.Address
	}
	n.mesh.SetPeers(addresses)

	if n.service.GetView().IsLeaderChange(status) {
		n.logger.Info("leader changed", "leader", status.Leader, "term", status.Term)
		isLeader := status.Leader == n.config.Name
		n.stopAgent()
		n.intake.SetLeader(isLeader)
		if isLeader {
			n.startAgent(status.Term)
		}
	}
	n.service.HandleStatus(status)
	n.proposeActivation(n.service.GetProgress().Rules) // A new company's first writes should have the latest rules.
}
