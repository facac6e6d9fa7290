package importer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
)

func TestCorrectionIDIgnoresOtherCompaniesEntries(t *testing.T) {
	p := &planner{
		reader: reader{runner: &runner{company: "port1"}, source: &custodyquery.Source{}},
		dryRun: &custody.DryRun{Projection: &custody.Projection{}},
	}
	p.source.Clock.Config = consortiumtest.New("pbft", 4, 1).Config
	addEntry := func(origin string, kind custody.Kind) (requestID string) {
		var entry custody.Record
		p.dryRun.Container.LastIndex++
		entry.Index, entry.Origin, entry.Operation.Kind = p.dryRun.Container.LastIndex, origin, kind
		entry.Output.Reference = 1
		p.dryRun.Projection.Records = append(p.dryRun.Projection.Records, entry)
		return p.computeCorrectionID(p.formatPosition(1), []byte("payload"))
	}
	firstID := addEntry("port1", custody.KindMovement)
	require.Equal(t, firstID, addEntry("customs1", custody.KindHold))
	require.Equal(t, firstID, addEntry("carrier1", custody.KindCorrect))
	require.NotEqual(t, firstID, addEntry("port1", custody.KindCorrect))
}
