package node

import (
	"sync/atomic"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/multicast"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/network/transport"
)

// A node that announces this version takes messages on channelMulticast.
const (
	multicastName    = "multicast"
	multicastVersion = 1
)

// logNetwork carries the company log's packets and the followers' requests on the mesh.
type logNetwork struct {
	mesh      *transport.Mesh
	multicast *multicast.Endpoint
	// members is set before the node learns of a leader.
	members atomic.Pointer[[]companylog.MemberStatus]
}

func (n *node) newLogNetwork() *logNetwork {
	handleRequests := func(from string, message []byte) {
		n.log.NotifyClientActivity(from)
		n.service.HandleForwarded(from, message)
		n.stateMachine.addRequests(message)
	}
	endpoint := multicast.New(multicast.Options{
		Marker: []byte(replica.FrameMarker), HandleRequests: handleRequests,
		Send:         func(peer string, message []byte) { n.mesh.Send(peer, channelMulticast, message) },
		HandlePacket: func(from string, packet []byte) { n.log.Receive(from, packet) },
	})
	n.mesh.Handle(channelLog, endpoint.HandlePlainPacket)
	n.mesh.Handle(channelRequests, handleRequests)
	n.mesh.Handle(channelMulticast, endpoint.HandleMessage)
	return &logNetwork{mesh: n.mesh, multicast: endpoint}
}

// supportsMulticast is false for this node itself, and for one that is not connected.
func (l *logNetwork) supportsMulticast(peer string) bool {
	return l.mesh.GetPeerVersions(peer)[multicastName].Contains(multicastVersion)
}

// Send implements companylog.Network.
func (l *logNetwork) Send(peer string, packet []byte) {
	if l.supportsMulticast(peer) && l.multicast.SendPacket(peer, packet) {
		companylog.RecyclePacket(packet)
	} else {
		l.mesh.Send(peer, channelLog, companylog.ClipPacket(packet))
	}
}

// forwardRequests sends a message of service.Dispatch to leader, which is another node.
func (l *logNetwork) forwardRequests(leader string, message []byte) {
	if !replica.IsCompressedRecord(message) || !l.supportsMulticast(leader) {
		l.mesh.Send(leader, channelRequests, message)
		return
	}
	var followers []string
	for _, member := range *l.members.Load() {
		if member.Name != leader && l.supportsMulticast(member.Name) {
			followers = append(followers, member.Name)
		}
	}
	l.multicast.SendRequests(leader, followers, message)
}
