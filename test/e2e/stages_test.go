package e2e_test

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/platform/stage"
	"github.com/nerova-freight/ledger/internal/testing/bench"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// benchDurations has a longer run for a machine on which few handoffs finish during the first.
var benchDurations = []string{"3s", "30s"}

// The injected delays are lower bounds of their stages, however slow the machine is.
func TestStagesShowInjectedDelays(t *testing.T) {
	const syncDelayMs, roundTripMs = 5, 40
	localCluster := clustertest.Start(t, cluster.Spec{
		CompanyCount: 3, NodeCounts: []int{3, 2, 1}, SyncDelay: syncDelayMs * time.Millisecond,
		RoundTrips: cluster.RoundTrips{{roundTripMs}},
	})
	minimumsMs := map[string]float64{
		"private commit": syncDelayMs, "shared commit": syncDelayMs, "shared proposal": roundTripMs,
		"shared vote_commit": syncDelayMs, "shared second_vote_commit": syncDelayMs, "shared weave_commit": syncDelayMs,
		"step proposal_commit": syncDelayMs, "step log_sync": syncDelayMs, "vote delay": roundTripMs / 2,
	}
	var report bench.Report
	tailsMs := map[string]float64{}
	for _, duration := range benchDurations {
		require.NoError(t, json.Unmarshal([]byte(clustertest.RunCommand(t, localCluster, "bench", "--json", "--dir",
			localCluster.Directory, "--rate", "100", "--handoff-fraction", "0.5", "--duration", duration, "--warmup", "0s",
			"--keys", "1000", "--containers", "1000", "--verify=false")), &report))
		for _, row := range report.Stages {
			if row.Group == bench.GroupVote {
				row.Name = "delay" // Any company can be the proposer, which has no such row.
			}
			key := row.Group + " " + row.Name
			tailsMs[key] = max(tailsMs[key], row.CompanyP99Ms.Last)
		}
		if index := slices.IndexFunc(report.Stages, func(row bench.StageReport) bool {
			return row.Name == stage.Proposal.String()
		}); index >= 0 && report.Stages[index].SampleCount >= 20 {
			break
		}
	}
	for name, minimumMs := range minimumsMs {
		require.GreaterOrEqual(t, tailsMs[name], 0.9*minimumMs, name)
	}
	require.GreaterOrEqual(t, report.Hardware.DiskWriteMs, 0.9*syncDelayMs)
	require.GreaterOrEqual(t, report.Hardware.ConsortiumRoundTripMs, float64(roundTripMs))
	require.Positive(t, report.Hardware.LocalRoundTripMs)
}

func TestStagesLieWithinTheLatencyOfTheirWrites(t *testing.T) {
	const writeCount = 20
	c := startTestCluster(t, cluster.Spec{CompanyCount: 2, NodeCounts: []int{3, 1}, SyncDelay: 5 * time.Millisecond},
		useDefaultConfig)
	company := c.Companies[0]
	sender := clustertest.NewClient(t, company)
	for index := range writeCount {
		clustertest.Commit(t, sender, client.Put("key", []byte("value")))
		clustertest.Commit(t, sender, client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(index)}))
	}
	for _, scope := range []string{"private", "shared"} {
		sumSamples := func(pattern string) (sum float64) {
			expression := regexp.MustCompile(`(?m)^nerova_` + fmt.Sprintf(pattern, scope) + ` (.*)$`)
			for _, node := range company.Nodes {
				for _, match := range expression.FindAllSubmatch(c.readMetrics(node), -1) {
					value, err := strconv.ParseFloat(string(match[1]), 64)
					require.NoError(t, err)
					sum += value
				}
			}
			return sum
		}
		// A change of leader loses the traces that are on their way.
		var traceCount float64
		require.Eventually(t, func() bool {
			traceCount = sumSamples(`stage_duration_seconds_count{scope="%s",stage="commit"}`)
			return traceCount > 0
		}, clustertest.Timeout, 100*time.Millisecond)
		stageSeconds := sumSamples(`stage_duration_seconds_sum{scope="%s",.*}`)
		require.Greater(t, stageSeconds, traceCount*0.005)
		require.LessOrEqual(t, stageSeconds, sumSamples(`request_duration_seconds_sum{scope="%s"}`))
	}
}
