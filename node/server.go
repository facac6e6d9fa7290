package node

import (
	"crypto/ecdh"
	"net/http"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/frontend/monitor"
	"github.com/nerova-freight/ledger/internal/frontend/server"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/proof/audit"
)

// openServer creates the client server, with the endpoints that operators use.
func (n *node) openServer(credentials *pki.Credentials) error {
	tokens, err := n.config.LoadTokens(n.logger)
	if err != nil {
		return err
	}
	reporter := &statusReporter{node: n, tokens: tokens}
	n.mesh.HandleStream(statusService, reporter.serveReport)
	n.mesh.HandleStream(foundedService, n.serveFounded)
	metrics := monitor.NewMetrics(func(sink monitor.Sink) { n.collectMetrics(sink, credentials, tokens) })
	n.server, err = server.New(server.Options{
		Service: n.service, Company: n.config.Company, NodeName: n.config.Name, Tokens: tokens, TLSConfig: credentials.NewClientListenerConfig(),
		GetLeader: n.getLeader, CompleteStatus: reporter.completeStatus, ObserveRequest: metrics.ObserveRequest, Logger: n.logger,
		Genesis: n.genesis, LoadEncryptionKeys: n.loadEncryptionKeys,
	})
	if err != nil {
		return err
	}
	n.server.RegisterService(&nerovav1.Admin_ServiceDesc, &adminAPI{node: n}, token.LevelAdmin)
	n.server.Handle("GET "+monitor.HealthPath, 0, http.HandlerFunc(monitor.ServeHealth))
	n.server.Handle("GET "+monitor.ReadinessPath, 0, monitor.NewReadinessHandler(n.getReadiness))
	n.server.Handle("GET "+monitor.MetricsPath, token.LevelRead, metrics.NewHandler())
	n.server.Handle("GET "+audit.Path, token.LevelRead, n.newAuditHandler())
	n.server.Handle(monitor.ProfilePath, token.LevelAdmin, monitor.NewProfileHandler())
	return nil
}

func (n *node) loadEncryptionKeys() []*ecdh.PrivateKey {
	keys, err := n.config.LoadEncryptionKeys()
	if err != nil {
		n.logger.Warn("an encryption key cannot be read, so some details may be undecryptable", "error", err)
	}
	return keys
}
