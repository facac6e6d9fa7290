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
	channelPipeline
	channelDiskFull
	channelMinimumEpoch
	channelAttachment
	// channelRollbackRuledOut has empty messages from the leader.
	channelRollbackRuledOut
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
		FS: n.FS, Directory: n.GetLogDirectory(), NodeName: n.Config.Name, Engine: n.LocalEngine,
		Network: logNetwork{n.mesh}, StateMachine: logStateMachine{n.pipeline, n.stateMachine},
		OnStatusChange: n.handleStatusChange, Logger: n.Logger,
		Identity: identity.New(n.Genesis.ComputeID(), n.Config.Company, n.Secret), IsConfiguredAlone: n.isConfiguredAlone,
		OnAppend: n.pipeline.PrepareEntries, GetCertificateTime: n.getLastCertificateTime,
		StateDirectory: n.GetStorageDirectory(), GetRetention: n.getLogRetention,
		UsesSingleSync: n.Config.Storage.SingleSync, CopyIndex: n.entryWait.copyIndex,
	})
	if err != nil {
		return err
	}
	n.mesh.Handle(channelLog, n.log.Receive)
	n.mesh.Handle(channelPipeline, n.pipeline.Receive)
	n.mesh.Handle(channelDiskFull, n.disks.handleReport)
	n.mesh.Handle(channelMinimumEpoch, n.receiveMinimumEpoch)
	n.mesh.Handle(channelRollbackRuledOut, func(string, []byte) { n.generation.CompleteSearch() })
	n.mesh.HandleProgress(n.log.NotifyPartialMessage)
	n.mesh.HandleConnectionChange(func(peer string, isConnected bool) {
		if !isConnected {
			n.log.NotifyDisconnected(peer)
			return
		}
		if n.generation.GetMinimumEpoch() != 0 {
			n.sendMinimumEpoch(peer) // The peer may have restarted.
		}
		n.log.NotifyConnected(peer)
		n.pipeline.HandleConnected(peer)
	})
	return nil
}

// queryPeer sends request to a mesh service whose response is one byte, 1 for true or 0 for false.
func (n *node) queryPeer(ctx context.Context, peer, service string, request []byte) (response bool, err error) {
	err = n.callPeer(ctx, peer, service, request, &response)
	return response, err
}

// callPeer sends request to a mesh service, and reads a response of fixed size in big endian.
func (n *node) callPeer(ctx context.Context, peer, service string, request []byte, response any) error {
	stream, err := n.mesh.DialStream(ctx, peer, service)
	if err != nil {
		return err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	_, _ = stream.Write(request) // The read reports a closed stream.
	return binary.Read(stream, binary.BigEndian, response)
}

func (n *node) getLeader() string { return n.service.GetView().Leader }

// handleStatusChange follows the company log's membership, leader and readiness.
func (n *node) handleStatusChange(status companylog.Status) {
	addresses := n.Config.GetPeerAddresses()
	for _, member := range status.Members {
		addresses[member.Name] = member.Address
	}
	n.mesh.SetPeers(addresses)
	n.pipeline.HandleStatus(status)
}
