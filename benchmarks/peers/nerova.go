package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/spf13/pflag"

	"github.com/nerova-freight/ledger/internal/testing/bench"
)

const productModule = "github.com/nerova-freight/ledger"

// buildNerova builds the product into directory. It builds in the product's own module, because etcd's requirements
// may select other dependency versions in this one.
func buildNerova(ctx context.Context, directory string) (executable string, err error) {
	moduleDirectory, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", productModule).Output()
	if err != nil {
		return "", fmt.Errorf("find module %s (run inside the checkout, or pass --nerova): %w", productModule, err)
	}
	executable = filepath.Join(directory, "nerova")
	build := exec.CommandContext(ctx, "go", "build", "-o", executable, "./cmd/nerova")
	build.Dir = strings.TrimSpace(string(moduleDirectory))
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build nerova: %w\n%s", err, output)
	}
	return executable, nil
}

// runNerova runs nerova bench on a temporary cluster, with the workload flags that this command was given.
func (o *options) runNerova(ctx context.Context, l load) (*bench.Report, error) {
	arguments := append([]string{"bench", "--json", "--quiet"}, o.nerovaFlags...)
	o.workloadFlags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			arguments = append(arguments, fmt.Sprintf("--%s=%s", flag.Name, flag.Value))
		}
	})
	arguments = append(arguments,
		fmt.Sprint("--companies=", o.companyCount), fmt.Sprint("--nodes=", o.nodeCount), fmt.Sprint("--rate=", l.rate),
		fmt.Sprint("--duration=", l.duration), fmt.Sprint("--seed=", l.seed), fmt.Sprint("--verify=", !l.isProbe))
	command := exec.CommandContext(ctx, o.nerovaExecutable, arguments...)
	// SIGINT lets it delete its cluster.
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w\n%s", command, err, &errorOutput)
	}
	report := new(bench.Report)
	if err := json.Unmarshal(output, report); err != nil {
		return nil, fmt.Errorf("decode the output of %s: %w", command, err)
	}
	return report, nil
}
