package operations

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// The plan of nine companies is also larger than any read request.
func TestBenchReadsBackAcrossARecovery(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 9, NodeCount: 1}), t, t.TempDir()}
	ctx, planner := newTestContext(t), o.Companies[0]
	var report struct {
		ViolationCount     int `json:"violation_count"`
		VerifiedEntryCount int `json:"verified_entry_count"`
	}
	runBench := func(duration string) error {
		output, err := o.RunCommand(ctx, "bench", "--json", "--quiet", "--rate", "200", "--duration", duration,
			"--warmup", "0s", "--keys", "1000", "--containers", "1000",
			"--profiles", planner.ProfileFile+","+o.Companies[1].ProfileFile)
		if err != nil {
			return err
		}
		return json.Unmarshal(output, &report)
	}
	var generator errgroup.Group
	generator.Go(func() error { return runBench("5s") })
	waitUntil(t, "the load runs", func() bool {
		return strings.Contains(tryAs(t, o.Cluster, planner, "record", "list"), "bench")
	})

	planArguments := o.prepareRecovery(o.Companies)
	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	require.NoError(t, o.StartAndWait(ctx, o.ListNodes()...))
	// The plan needs the longest chain, which any company may hold.
	attemptCount, author := 0, planner
	waitUntil(t, "every company signs one plan", func() bool {
		attemptCount++
		author = o.Companies[attemptCount%len(o.Companies)]
		output := tryAs(t, o.Cluster, author, planArguments...)
		for _, company := range o.Companies {
			output += tryAs(t, o.Cluster, company, append(o.listSignArguments(company), "--trust-author")...)
		}
		return strings.Count(output, "The recovery assumes") == 1+len(o.Companies)
	})
	arguments := []string{"recovery", "apply", o.getPath("plan.json")}
	for _, company := range o.Companies {
		arguments = append(arguments, o.getPath(company.Name+".json"))
	}
	o.runAs(author, arguments...)

	require.NoError(t, generator.Wait())
	require.Zero(t, report.ViolationCount)
	require.Positive(t, report.VerifiedEntryCount)
	require.NoError(t, runBench("1s"), "a run that starts after the recovery")
}
