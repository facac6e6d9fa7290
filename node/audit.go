package node

import (
	"context"
	"net/http"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/proof/audit"
)

// auditSource is this node's own prefix of the ledger.
type auditSource struct {
	audit.QueryFunc
	service *service.Service
}

// ReadSummary first waits for the certificate of the acknowledged writes. A
// company without a majority cannot commit it, and its ledger is then audited
// with the previous certificate.
func (s auditSource) ReadSummary(ctx context.Context, start uint64) ([]byte, error) {
	waitContext, cancel := context.WithTimeout(ctx, service.CertificateTimeout)
	defer cancel()
	_ = s.service.WaitForCertificate(waitContext) // The query repeats any error but the timeout.
	return s.QueryFunc.ReadSummary(ctx, start)
}

// newAuditHandler serves the auditSource to `nerova audit`.
func (n *node) newAuditHandler() http.Handler {
	return audit.NewHandler(auditSource{service: n.service,
		QueryFunc: func(ctx context.Context, read func(*replica.Query) error) error {
			return n.service.Query(ctx, service.Consistency{}, read)
		}})
}
