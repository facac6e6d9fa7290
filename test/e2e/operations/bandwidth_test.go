package operations

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/internal/testing/fault"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestHandoffsCommitOnThinLinksAndMetricsCountTheirBytes(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	company := testCluster.Companies[0]
	injectFault := []string{"cluster", "fault", "--dir", testCluster.Directory}
	_, err := testCluster.RunCommand(newTestContext(t), append(injectFault, "bandwidth", "all", "--rate", "30")...)
	require.ErrorContains(t, err, "rate is 30 bytes a second")
	clustertest.RunCommand(t, testCluster, append(injectFault, "bandwidth", "all", "--rate", "30kB/s")...)
	clustertest.RunCommand(t, testCluster, append(injectFault, "delay", "all", "--delay", "10ms")...)
	state, err := fault.ReadState(company.Nodes[0].ConfigFile)
	require.NoError(t, err)
	require.EqualValues(t, 30_000, state.Bandwidths["carrier2/carrier2-node1"])

	startLoad(t, company.ProfileFile, "carrier2").verify(testCluster.ListNodes()...)
	for _, pattern := range []string{
		`nerova_link_reachable\{peer="carrier2"\} 1`,
		`nerova_link_connections\{congestion_control="\w*",peer="carrier2"\} [1-9]`,
		`nerova_link_sent_bytes_total\{class="control",peer="carrier2"\} [1-9]`,
		`nerova_link_received_bytes_total\{class="control",peer="carrier2"\} [1-9]`,
	} {
		waitUntil(t, "the metrics match "+pattern, func() bool {
			metrics := clustertest.RequestHTTP(t, company.Nodes[0], company.Profile.Token, "/metrics", "").Body
			return regexp.MustCompile(pattern).MatchString(metrics)
		})
	}
}
