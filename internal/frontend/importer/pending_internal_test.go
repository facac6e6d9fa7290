package importer

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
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

// interruptedNode plans nothing, refuses its second request, and commits the others.
type interruptedNode struct {
	Node
	requests [][]*nerovav1.Transaction
}

func (*interruptedNode) Query(context.Context, func(*custodyquery.Source) error) error { return nil }

func (n *interruptedNode) Submit(
	_ context.Context, _ string, transactions []*nerovav1.Transaction,
) (*nerovav1.SubmitResponse, error) {
	if n.requests = append(n.requests, transactions); len(n.requests) == 2 {
		return nil, errors.New("overloaded")
	}
	result := &nerovav1.Result{Status: nerovav1.Status_COMMITTED, Version: 8}
	return &nerovav1.SubmitResponse{Status: result.Status, Results: []*nerovav1.Result{result}}, nil
}

func TestInterruptedIntentsAreRolledBack(t *testing.T) {
	var containers []*containerImport
	for _, key := range []string{"written", "refused"} {
		record := &moveRecord{recordHeader: recordHeader{Status: StatusCommitted}, version: 7}
		intent := &nerovav1.Update{Puts: []*nerovav1.Put{{Key: key, Value: make([]byte, maxRequestBytes)}}}
		containers = append(containers, &containerImport{
			statements: []*statement{{row: &row{key: key}, record: record}},
			step:       &step{transaction: &nerovav1.Transaction{}, update: intent},
		})
	}
	node := &interruptedNode{}
	require.ErrorContains(t, (&runner{node: node}).runRounds(t.Context(), containers), "overloaded")
	require.Len(t, node.requests, 3)
	require.Len(t, node.requests[2], 1)
	rollback := node.requests[2][0].GetUpdate().Puts[0]
	require.Equal(t, "written", rollback.Key)
	require.EqualValues(t, 8, rollback.GetExpectedVersion())
	require.Contains(t, string(rollback.Value), `"status":"COMMITTED"`)
}
