package node

import (
	"time"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/leadership"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/platform/stage"
)

// The channels between a company's nodes.
const (
	channelLog transport.Channel = iota
	channelPipeline
	channelDiskFull
	channelMinimumEpoch
	channelAttachment
	channelRollbackRuledOut
)

// logNetwork carries the company log's messages on the mesh.
type logNetwork struct{ mesh *transport.Mesh }

func (l logNetwork) Send(node string, message []byte) { l.mesh.Send(node, channelLog, message) }

func (n *node) openCompanyLog() (err error) {
	n.log, err = companylog.Open(companylog.Options{
		FS: n.FS, Directory: n.GetLogDirectory(), NodeName: n.Config.Name, Engine: n.LocalEngine,
		Network: logNetwork{n.mesh}, StateMachine: logStateMachine{n.pipeline, n.stateMachine},
		OnStatusChange: n.handleStatusChange, Logger: n.Logger,
		Identity:          identity.New(n.Genesis.ComputeID(), n.Config.Company, n.Secret),
		IsConfiguredAlone: func() bool { return leadership.IsConfiguredAlone(n.Config) },
		OnAppend:          n.pipeline.PrepareEntries, GetCertificateTime: n.revocations.GetLastCertificateTime,
		StateDirectory: n.GetStorageDirectory(), GetRetention: n.backup.getLogRetention,
		UsesTwoSyncs: n.Config.Storage.TwoSyncs, CopyIndex: n.entryWait.copyIndex,
		ObserveSync: func(duration time.Duration) {
			n.stageMetrics.ObserveStep(stage.LogSync, duration)
			n.Budget.RecordCommit(duration)
		},
		ObserveDiskWrite: func(duration time.Duration) {
			n.stageMetrics.ObserveStep(stage.DiskWrite, duration)
			n.pipeline.GetMeter().RecordDiskWrite(time.Now(), duration)
		},
	})
	if err != nil {
		return err
	}
	n.mesh.Handle(channelLog, n.log.Receive)
	n.mesh.Handle(channelPipeline, n.pipeline.Receive)
	n.mesh.HandleProgress(n.log.NotifyPartialMessage)
	n.mesh.HandleConnectionChange(func(peer string, isConnected bool) {
		if !isConnected {
			n.log.NotifyDisconnected(peer)
			return
		}
		n.log.NotifyConnected(peer)
		n.pipeline.HandleConnected(peer)
	})
	return nil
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
