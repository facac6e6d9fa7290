package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
)

// clusterFlags holds the flags of all cluster subcommands.
type clusterFlags struct {
	*globalFlags
	directory string
}

func newClusterCommand(global *globalFlags) *cobra.Command {
	flags := &clusterFlags{globalFlags: global}
	command := newGroupCommand("cluster", "Run a whole consortium on this machine",
		newClusterUpCommand(flags), newClusterStatusCommand(flags), newClusterFaultCommand(flags),
		newClusterDownCommand(flags))
	command.PersistentFlags().StringVar(&flags.directory, "dir", "", "cluster `DIRECTORY` (required)")
	return command
}

var errNoClusterDirectory = errors.New(`required flag "dir" not set`)

func (f *clusterFlags) openCluster() (*cluster.Cluster, error) {
	if f.directory == "" {
		return nil, errNoClusterDirectory
	}
	return cluster.Open(f.directory)
}

func newClusterUpCommand(flags *clusterFlags) *cobra.Command {
	var spec cluster.Spec
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "up",
		Short: "Create a cluster, or restart its nodes that are down, and wait until all serve",
		Long: "Starts one process for each node on free loopback ports, with fault injection enabled.\n" +
			"All keys are in one directory, so use it for development and tests only.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if spec.CompanyCount < 1 || slices.Min(spec.NodeCounts) < 1 {
				return fmt.Errorf("--companies is %d and --nodes is %s, expected at least 1 each", spec.CompanyCount,
					spec.FormatNodeCounts())
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			localCluster, err := flags.openCluster()
			if errors.Is(err, cluster.ErrNotFound) {
				err = localCluster.Create(ctx, spec)
			} else if err == nil {
				err = checkSpecFlags(command, spec, localCluster.Spec)
			}
			if err != nil {
				return err
			}
			if err := localCluster.Up(ctx); err != nil {
				return fmt.Errorf("%w\nThe other nodes still run; stop them with: nerova cluster down --dir %s", err,
					flags.directory)
			}
			return flags.printResult(command, clusterStatus{localCluster.GetStatus(ctx)}, func(output io.Writer) {
				fmt.Fprintf(output, "%d nodes are serving: %s.\n", len(localCluster.ListNodes()),
					strings.Join(localCluster.ListCompanyNames(), ", "))
				company := localCluster.Companies[0]
				fmt.Fprintf(output, "The console of %s is at %s and takes the token in its profile.\n",
					company.Name, company.Nodes[0].HTTPURL)
				fmt.Fprintf(output, "To act as %s:\n  export %s=%s\n", company.Name, profileVariable, company.ProfileFile)
			})
		},
	}
	registerSpecFlags(command, &spec)
	command.Flags().IntVar(&spec.RuleVersion, "rule-version", 0,
		"version of the shared rules (0 means the default of \"genesis create\")")
	command.Flags().DurationVar(&timeout, "timeout", 5*time.Minute, "how long to wait for the nodes")
	return command
}

// checkSpecFlags refuses a flag that contradicts an existing cluster.
func checkSpecFlags(command *cobra.Command, requested, existing cluster.Spec) error {
	for _, flag := range []struct {
		name     string
		isEqual  bool
		existing any
	}{
		{"companies", requested.CompanyCount == existing.CompanyCount, existing.CompanyCount},
		{"participants", requested.ParticipantCount == existing.ParticipantCount, existing.ParticipantCount},
		{"participant-quota", requested.ParticipantQuota == existing.ParticipantQuota, existing.ParticipantQuota},
		{"quota", requested.Limits.Quota == existing.Limits.Quota, existing.Limits.Quota},
		{
			"link-mbit-per-second", requested.Limits.LinkMbitPerSecond == existing.Limits.LinkMbitPerSecond,
			existing.Limits.LinkMbitPerSecond,
		},
		{
			"registration-limit", requested.Limits.RegistrationLimit == existing.Limits.RegistrationLimit,
			existing.Limits.RegistrationLimit,
		},
		{"nodes", requested.FormatNodeCounts() == existing.FormatNodeCounts(), existing.FormatNodeCounts()},
		{"round-trips", requested.RoundTrips.String() == existing.RoundTrips.String(), existing.RoundTrips},
		{
			"local-engine", slices.Equal(requested.LocalEngines, existing.LocalEngines),
			strings.Join(existing.LocalEngines, ","),
		},
		{"sync-delay", requested.SyncDelay == existing.SyncDelay, existing.SyncDelay},
		{"global-engine", requested.GlobalEngine == existing.GlobalEngine, existing.GlobalEngine},
		{"rule-version", requested.RuleVersion == existing.RuleVersion, existing.RuleVersion},
		{"min-commit-interval", requested.MinCommitInterval == existing.MinCommitInterval, existing.MinCommitInterval},
	} {
		if command.Flags().Changed(flag.name) && !flag.isEqual {
			return fmt.Errorf("the cluster was created with --%s %v; omit the flag or use another directory", flag.name,
				flag.existing)
		}
	}
	return nil
}

type clusterStatus struct {
	Nodes []cluster.NodeStatus `json:"nodes"`
}

func newClusterStatusCommand(flags *clusterFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "List the nodes with their roles",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			localCluster, err := flags.openCluster()
			if err != nil {
				return err
			}
			status := clusterStatus{localCluster.GetStatus(command.Context())}
			return flags.printResult(command, status, func(output io.Writer) {
				fmt.Fprintln(output, "COMPANY\tNODE\tROLE\tPID\tURL\tDETAIL")
				for _, node := range status.Nodes {
					fmt.Fprintf(output, "%s\t%s\t%s\t%d\t%s\t%s\n", node.Company, node.Name, node.Role, node.PID,
						node.HTTPURL, node.Detail)
				}
			})
		},
	}
}

func newClusterDownCommand(flags *clusterFlags) *cobra.Command {
	var shouldDelete bool
	command := &cobra.Command{
		Use:   "down",
		Short: "Stop all nodes and clear injected faults",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			localCluster, err := flags.openCluster()
			if err != nil {
				return err
			}
			if shouldDelete {
				if err := localCluster.Delete(); err != nil {
					return err
				}
				return flags.printMessage(command, "Deleted "+localCluster.Directory+".")
			}
			if err := localCluster.Down(command.Context()); err != nil {
				return err
			}
			return flags.printResult(command, clusterStatus{localCluster.GetStatus(command.Context())}, func(output io.Writer) {
				fmt.Fprintf(output, "%d nodes are stopped. Their data is in %s.\n", len(localCluster.ListNodes()),
					localCluster.Directory)
			})
		},
	}
	command.Flags().BoolVar(&shouldDelete, "delete", false, "also delete the cluster directory with all its data and keys")
	return command
}
