package node

import (
	"cmp"

	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/frontend/accesslog"
)

// logLedgerCopy records a request of a backup, a join, a catch-up or a repair as an administrative call.
func (n *node) logLedgerCopy(access catchup.Access) {
	entry := accesslog.Entry{
		Subject: cmp.Or(access.Peer, n.Config.Name), Operation: access.Operation, Resource: access.Resource,
		Outcome: "UNAVAILABLE", IsAdministrative: true, IsRecurring: access.IsRecurring,
	}
	if access.IsGranted {
		entry.Outcome = "OK"
	}
	if access.RemoteAddress != nil {
		entry.RemoteAddress = access.RemoteAddress.String()
	}
	n.accessLog.AddEntries(entry)
}
