package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/importer"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestImportIsRefusedBelowRuleVersion5(t *testing.T) {
	started := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1, RuleVersion: consortium.RuleVersion4})
	sender, file := clustertest.NewClient(t, started.Companies[0]), []byte("container\nCSQU3054383\n")
	for _, request := range []*options{
		{File: file, Mode: "register", Source: "fleet"}, {File: file, Mode: "register", DryRun: true}, {Waiting: true},
		{Resolve: "CSQU3054383/0", Apply: true}, {SetSource: true, Source: "gate", File: []byte("timezone = 'UTC'")},
	} {
		_, err := sender.Import(t.Context(), request)
		require.Equal(t, codes.FailedPrecondition, status.Code(err), request)
		require.ErrorContains(t, err, "governance upgrade-rules")
		require.NotErrorIs(t, err, client.ErrPending)
	}
	page, err := sender.ListRecords(t.Context(), &nerovav1.ListRecordsRequest{Prefix: importer.CommonPrefix})
	require.NoError(t, err)
	require.Empty(t, page.Records)
}
