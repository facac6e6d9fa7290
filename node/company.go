package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/network/transport"
)

// The channels between a company's nodes.
const (
	channelLog transport.Channel = iota
	channelRequests
	channelDiskFull
)

// leaderlessTimeout is how long a node without a leader holds new writes. It
// covers an election; after it, a refusal sends clients to another node.
const leaderlessTimeout = 500 * time.Millisecond

// leadership is the node's view of who leads its company.
type leadership struct {
	current atomic.Pointer[leaderView]
	// stopAgent ends the agent of this node's term. Only handleStatusChange uses it.
	stopAgent context.CancelFunc
}

type leaderView struct {
	// name is empty while there is no leader.
	name       string
	term       uint64
	changeTime time.Time
}

// logNetwork carries the company log's messages on the mesh.
type logNetwork struct{ mesh *transport.Mesh }

func (l logNetwork) Send(node string, message []byte) { l.mesh.Send(node, channelLog, message) }

func (n *node) openCompanyLog() (err error) {
	n.leadership.current.Store(&leaderView{changeTime: time.Now()})
	n.log, err = companylog.Open(companylog.Options{
		FS: n.fs, Directory: n.getLogDirectory(), NodeName: n.config.Name, Engine: n.localEngine,
		Network: logNetwork{n.mesh}, StateMachine: n.stateMachine, OnStatusChange: n.handleStatusChange, Logger: n.logger,
	})
	if err != nil {
		return err
	}
	n.mesh.Handle(channelLog, n.log.Receive)
	n.mesh.Handle(channelRequests, func(from string, record []byte) {
		n.log.NotifyClientActivity(from)
		n.intake.AddRequest(record)
	})
	n.mesh.Handle(channelDiskFull, n.disks.handleReport)
	n.mesh.HandleConnectionChange(func(peer string, isConnected bool) {
		if !isConnected {
			n.log.NotifyDisconnected(peer)
			return
		}
		n.log.NotifyConnected(peer)
		if peer == n.getLeader() {
			n.service.HandleLeaderChange()
		}
	})
	return nil
}

func (n *node) getLeader() string { return n.leadership.current.Load().name }

func (n *node) sendToLeader(record []byte) {
	switch leader := n.getLeader(); leader {
	case "":
	case n.config.Name:
		n.intake.AddRequest(record)
	default:
		n.mesh.Send(leader, channelRequests, record)
	}
}

func (n *node) checkWritable() error {
	if view := n.leadership.current.Load(); view.name == "" && time.Since(view.changeTime) > leaderlessTimeout {
		return fmt.Errorf("%w: it has had no leader for %s", service.ErrUnavailable, time.Since(view.changeTime).Round(time.Millisecond))
	}
	return n.checkDiskSpace()
}

// handleStatusChange follows the company log's membership, leader and readiness.
func (n *node) handleStatusChange(status companylog.Status) {
	addresses := n.config.GetPeerAddresses()
	for _, member := range status.Members {
		addresses[member.Name] = member.Address
	}
	n.mesh.SetPeers(addresses)

	if previous := n.leadership.current.Load(); status.Leader != previous.name || (status.Leader != "" && status.Term != previous.term) {
		n.logger.Info("leader changed", "leader", status.Leader, "term", status.Term)
		isLeader := status.Leader == n.config.Name
		n.stopAgent()
		n.intake.SetLeader(isLeader)
		n.leadership.current.Store(&leaderView{name: status.Leader, term: status.Term, changeTime: time.Now()})
		if isLeader {
			n.startAgent(status.Term)
		}
		n.service.HandleLeaderChange()
	}

	isServing := status.IsReady && status.Role != companylog.RoleRecovering
	switch {
	case n.isDraining.Load():
	case isServing:
		n.service.SetAvailable()
	default:
		n.service.SetUnavailable("it is recovering")
	}
	if !isServing {
		n.service.AbandonRequests()
	}
}
