package ledgerbench_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/bench"
	"github.com/nerova-freight/ledger/internal/testing/bench/ledgerbench"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestAgedRunOnProfilesReservesPrefixesAndReportsEachNode(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 3, NodeCounts: []int{3, 1, 1}})
	options := ledgerbench.Options{Config: bench.NewConfig()}
	for _, company := range testCluster.Companies {
		options.Profiles = append(options.Profiles, company.Profile)
	}
	options.Client.RequestTimeout = clustertest.Timeout
	config := &options.Config
	config.Workload, config.RecordCount, config.ContainerCount, config.KeyCount = bench.WorkloadAged, 1000, 1000, 1000
	config.HandoffFraction, config.Warmup = 0.5, 0

	options.ExcludedCompanies = []string{testCluster.Companies[2].Name}
	_, err := ledgerbench.Open(t.Context(), options)
	require.ErrorContains(t, err, "needs the admin profiles of 3 companies")

	options.ExcludedCompanies = nil
	session, err := ledgerbench.Open(t.Context(), options)
	require.NoError(t, err)
	defer func() { require.NoError(t, session.Close()) }()
	report, err := session.Run(t.Context(), 400, 2*time.Second, true)
	require.NoError(t, err)
	require.NoError(t, report.CheckViolations())
	require.Positive(t, report.VerifiedEntryCount)
	require.Len(t, report.Nodes, 5)
	require.Len(t, report.Backlogs, 3, "a node without an archive has no backup lag")
	consortiumBytesByCompany := map[string]float64{}
	for index, node := range session.GetRunner().SampleNodes(t.Context()) {
		require.NoError(t, node.Err)
		require.Equal(t, index < 3, node.CompanySentBytes > 0, node.Node)
		consortiumBytesByCompany[node.Company] += node.ConsortiumSentBytes
	}
	for company, byteCount := range consortiumBytesByCompany {
		require.Positive(t, byteCount, company)
	}
}
