package server

import (
	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/frontend/importer"
)

// countImportedRows sets the CommittedCount and the RejectedCount of response.
func countImportedRows(response *nerovav1.ImportResponse) {
	for _, row := range response.Rows {
		switch row.Status {
		case importer.StatusCommitted:
			response.CommittedCount++
		case importer.StatusInvalid, importer.StatusRejected, importer.StatusFailed:
			response.RejectedCount++
		}
	}
}
