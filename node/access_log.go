package node

import (
	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/frontend/accesslog"
)

// logLedgerCopy records a request of a backup, a catch-up or a repair as an administrative call.
func (n *node) logLedgerCopy(access catchup.Access) {
	outcome := "UNAVAILABLE"
	if access.IsGranted {
		outcome = "OK"
	}
	n.accessLog.AddEntries(accesslog.Entry{
		Subject: access.Peer, RemoteAddress: access.RemoteAddress.String(), Operation: access.Operation,
		Resource: access.Resource, Outcome: outcome, IsAdministrative: true,
	})
}
