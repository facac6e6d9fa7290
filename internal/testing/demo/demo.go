// Package demo shows a consortium at work: a private booking, one container's
// way across companies, and the standard mix with every answer checked.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"time"

	"github.com/nerova-freight/ledger/internal/testing/bench"
	"github.com/nerova-freight/ledger/internal/testing/bench/ledgerbench"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
)

const (
	// MinCompanyCount is the smallest consortium that has all the roles of the walkthrough.
	MinCompanyCount = 4
	// fullRate is the consortium's own load, which the demo offers from fullRateCoreCount cores.
	fullRate          = 44_000
	fullRateCoreCount = 24
	minRate           = 300
	// containersPerRate scales the containers with the rate, so that loading them takes about a second.
	containersPerRate = 2
)

// Options configures Run.
type Options struct {
	Spec     cluster.Spec
	Rate     float64
	Duration time.Duration
}

// ComputeDefaultRate returns a rate that this machine sustains. It falls faster
// than the core count, because a smaller load forms smaller batches.
func ComputeDefaultRate() float64 {
	fraction := min(float64(runtime.GOMAXPROCS(0))/fullRateCoreCount, 1)
	return max(float64(int(fullRate*fraction*fraction)/100*100), minRate)
}

// Run starts a temporary cluster, describes each step on output, and deletes the cluster.
func Run(ctx context.Context, options Options, output io.Writer) (report *bench.Report, err error) {
	config := bench.NewConfig()
	config.ContainerCount = int(min(max(options.Rate*containersPerRate, 2000), float64(config.ContainerCount)))
	if options.Spec.CompanyCount < MinCompanyCount {
		return nil, fmt.Errorf("the demo needs at least %d companies, not %d", MinCompanyCount, options.Spec.CompanyCount)
	}
	if err := config.CheckLoad(options.Rate, options.Duration); err != nil {
		return nil, err
	}
	fmt.Fprintf(output,
		"1. Starting %d companies with %s nodes each: one process a node, with TLS, signatures and synced disks\n",
		options.Spec.CompanyCount, options.Spec.FormatNodeCounts())
	startTime := time.Now()
	temporary, err := ledgerbench.StartTemporaryCluster(ctx, options.Spec)
	if err != nil {
		return nil, err
	}
	defer func() {
		fmt.Fprintf(output, "\nStopping the nodes and deleting %s\n\n", temporary.Directory)
		err = errors.Join(err, temporary.Delete())
	}()
	fmt.Fprintf(output, "   %d nodes serve after %.1f s: %s\n", len(temporary.ListNodes()),
		time.Since(startTime).Seconds(), strings.Join(temporary.ListCompanyNames(), ", "))
	if err := runWalkthrough(ctx, temporary, output); err != nil {
		return nil, err
	}
	fmt.Fprintf(output,
		"\n4. The mixed load on %d cores: 10 private writes to 1 handoff, with retries, conditions and races\n",
		runtime.GOMAXPROCS(0))
	if runtime.GOMAXPROCS(0) < fullRateCoreCount {
		fmt.Fprintf(output, "   %d nodes share these cores, so waiting for a core may exceed the latency limits.\n",
			len(temporary.ListNodes()))
	}
	session, err := ledgerbench.Open(ctx,
		ledgerbench.Options{OwnsCluster: true, Config: config, Cluster: temporary, Log: indentingWriter{output}})
	if err != nil {
		return nil, err
	}
	report, err = session.Run(ctx, options.Rate, options.Duration, true)
	return report, errors.Join(err, session.Close())
}

// indentingWriter indents each write, which must be one line.
type indentingWriter struct{ output io.Writer }

func (w indentingWriter) Write(line []byte) (int, error) {
	_, err := fmt.Fprintf(w.output, "   %s", line)
	return len(line), err
}
