package node

import (
	"crypto/ecdh"
	"fmt"
	"io"
	"net/http"
	"path/filepath"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/frontend/accesslog"
	"github.com/nerova-freight/ledger/internal/frontend/monitor"
	"github.com/nerova-freight/ledger/internal/frontend/server"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/proof/audit"
)

// openServer creates the client server, with the endpoints that operators use.
func (n *node) openServer(credentials *pki.Credentials) error {
	tokens, err := n.Config.LoadTokens(n.Logger)
	if err != nil {
		return err
	}
	var accessFile io.WriteCloser
	if settings := n.Config.AccessLog; settings.File != "" {
		if accessFile, err = accesslog.OpenFile(settings.File, settings.GetMaxBytes()); err != nil {
			return fmt.Errorf("%s: access_log.file: %w", n.Config.File, err)
		}
	}
	n.accessLog = accesslog.New(accessFile, n.Logger)
	tokens.StartReloading(n.ctx)
	credentials.StartReloading(n.ctx)
	reporter := &statusReporter{node: n, tokens: tokens}
	statusService.Handle(n.mesh, reporter.encodeReport)
	metrics := monitor.NewMetrics(n.stageMetrics, func(sink monitor.Sink) { n.collectMetrics(sink, credentials, tokens) })
	n.server, err = server.New(server.Options{
		Service: n.service, Company: n.Config.Company, NodeName: n.Config.Name, Tokens: tokens,
		TLSConfig: credentials.NewClientListenerConfig(), Budget: n.Budget,
		ListSlowNodes: n.listAvoidedNodes, HasLeaderCapacity: n.log.HasLeaderCapacity, DialNode: n.mesh.DialStream,
		GetLeader: n.getLeader, CompleteStatus: reporter.completeStatus, ObserveRequest: metrics.ObserveRequest,
		ObserveRefusal: metrics.ObserveRefusal,
		Logger:         n.Logger, AccessLog: n.accessLog,
		WaitForCatchUp:    n.generation.WaitForCatchUp,
		DescribeStaleness: n.generation.DescribeStaleness,
		GetCommittedTable: n.committer.GetTable, ReservePointRequest: n.committer.ReservePointRequest,
		ListSigningKeys: n.keys.ListPublicKeys,
		Genesis:         n.Genesis, LoadEncryptionKeys: n.loadEncryptionKeys,
		ContainerIndexDirectory: filepath.Join(n.Config.DataDirectory, "container-index"),
		ContainerIndexBytes:     int64(n.Config.Storage.GetContainerIndexMemory()),
		IsDiskFull:              n.disks.IsOwnDiskFull,
	})
	if err != nil {
		return err
	}
	n.mesh.HandleStream(server.PageService, n.server.ServePage)
	n.server.RegisterService(&nerovav1.Admin_ServiceDesc, &adminAPI{node: n, removals: n.newRemovals()}, token.LevelAdmin)
	n.server.HandleFeed(n.agentProxy.WaitForProposedBlocks)
	n.server.Handle("GET "+monitor.HealthPath, 0, http.HandlerFunc(monitor.ServeHealth))
	n.server.Handle("GET "+monitor.ReadinessPath, 0, monitor.NewReadinessHandler(reporter.getReadiness))
	n.server.HandleOperation("GET "+monitor.MetricsPath, token.LevelRead, token.ReadStatus, metrics.NewHandler())
	n.server.Handle("GET "+audit.Path, token.LevelRead, n.newAuditHandler())
	n.server.Handle(monitor.ProfilePath, token.LevelAdmin, monitor.NewProfileHandler())
	return nil
}

func (n *node) loadEncryptionKeys() []*ecdh.PrivateKey {
	keys, err := n.Config.LoadEncryptionKeys()
	if err != nil {
		n.Logger.Warn("an encryption key cannot be read, so some details may be undecryptable", "error", err)
	}
	return keys
}

// getReadiness adds the causes for which a node refuses all clients although its company log is healthy. It gives no
// details, because the endpoint needs no credential.
func (r *statusReporter) getReadiness() monitor.Readiness {
	readiness := r.node.getReadiness()
	if r.tokens.IsEmpty() {
		readiness.Detail = "the tokens file is missing or has no valid credential"
	} else if r.node.stateMachine.monitors[contract.Private].checkProgress() != nil {
		readiness.Detail = "a private contract has not returned, and blocks all writes"
	}
	readiness.IsReady = readiness.Detail == ""
	return readiness
}
