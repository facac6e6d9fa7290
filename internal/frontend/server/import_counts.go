package server

import (
	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/frontend/importer/reconciler"
)

// countImportedRows sets the CommittedCount and the RejectedCount of response.
func countImportedRows(response *nerovav1.ImportResponse) {
	for _, row := range response.Rows {
		switch row.Status {
		case reconciler.StatusCommitted:
			response.CommittedCount++
		case reconciler.StatusInvalid, reconciler.StatusRejected, reconciler.StatusFailed:
			response.RejectedCount++
		}
	}
}
