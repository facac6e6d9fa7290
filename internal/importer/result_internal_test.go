package importer

import (
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/importer/reconciler"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

func TestStoppedImportReportsOnlyAReconciledRowAsCommitted(t *testing.T) {
	earlier, requested := &resolver.Fact{ID: "earlier"}, &resolver.Fact{ID: "requested"}
	move := &resolver.Move{Facts: []*resolver.Fact{earlier, requested}}
	for expected, outcomes := range map[string][]reconciler.Outcome{
		reconciler.StatusPending:   nil,
		reconciler.StatusCommitted: {{Move: move, Result: &nerovav1.ImportResult{Status: reconciler.StatusSkipped}}},
	} {
		subject := &row{ImportRow: &nerovav1.ImportRow{}, fact: *requested}
		stopped := &containerImport{
			runner: &runner{request: &nerovav1.ImportRequest{}}, rows: []*row{subject}, moves: []*resolver.Move{move},
			outcomes: outcomes,
			sentResults: map[string]*nerovav1.ImportResult{
				earlier.ID: {Status: reconciler.StatusCommitted, Action: "corrected", Position: "shared:7"},
			},
		}
		stopped.failRows(reconciler.StatusFailed, "timeout")
		require.Equal(t, expected, subject.result.Status)
	}
}
