package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/platform/dialer"
	"github.com/nerova-freight/ledger/internal/proof/audit"
	"github.com/nerova-freight/ledger/node"
)

const (
	// auditRequestTimeout covers the node's scan of its whole state.
	auditRequestTimeout   = 30 * time.Minute
	auditProgressInterval = 2 * time.Second
)

func newAuditCommand(flags *globalFlags, extensions node.Extensions) *cobra.Command {
	var genesisPath, nodeName, checkpointPath string
	command := &cobra.Command{
		Use:   "audit",
		Short: "Re-check a node's whole ledger: hashes, signatures, DAG links and the resulting state",
		Long: "Download one node's ledger and check it on this machine. The state is rebuilt in a temporary directory\n" +
			"(see TMPDIR), which needs as much space as the node's state, with its archived rows. With --checkpoint, that\n" +
			"state stays, so that the next audit reads only the later entries.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options := audit.Options{
				CheckEngine: extensions.CheckGlobalEngine, FS: vfs.Default, OnProgress: newAuditProgress(command),
			}
			if options.Contracts, err = execution.NewRegistry(extensions.ListContracts()...); err != nil {
				return err
			}
			if genesisPath != "" {
				if options.Genesis, err = config.ReadGenesis(genesisPath); err != nil {
					return err
				}
			}
			if options.Source, nodeName, err = flags.findAuditSource(command.Context(), nodeName); err != nil {
				return err
			}
			if options.Directory, options.KeepsCheckpoint = checkpointPath, checkpointPath != ""; !options.KeepsCheckpoint {
				if options.Directory, err = os.MkdirTemp("", "nerova-audit-"); err != nil {
					return err
				}
				defer func() { err = errors.Join(err, os.RemoveAll(options.Directory)) }()
			}
			report, err := audit.Run(command.Context(), options)
			if _, isViolation := errors.AsType[*audit.Violation](err); isViolation {
				return fmt.Errorf("the ledger of node %s FAILED the audit: %w", nodeName, err)
			}
			if errors.Is(err, audit.ErrOtherLedger) {
				return fmt.Errorf("node %s: %w; to audit it from its start, give another --checkpoint directory", nodeName, err)
			}
			if err != nil {
				return fmt.Errorf("the audit of node %s did not finish: %w", nodeName, err)
			}
			return flags.printResult(command, report, func(output io.Writer) {
				printAuditReport(output, nodeName, &report, options.Genesis != nil)
			})
		},
	}
	command.Flags().StringVar(&genesisPath, "genesis", "", "require the ledger to start from this genesis `FILE`")
	command.Flags().StringVar(&checkpointPath, "checkpoint", "",
		"start at the end of the last audit that passed with this `DIRECTORY`, and keep the state there")
	command.Flags().StringVar(&nodeName, "node", "",
		"audit the profile's node with this `NAME` (default: the first that serves)")
	return command
}

// findAuditSource returns the named node, or the first that answers, with its name. If none answers, it returns the
// first that asks for a retry.
func (f *globalFlags) findAuditSource(ctx context.Context, nodeName string) (audit.Source, string, error) {
	profile, err := f.loadProfile()
	if err == nil && nodeName != "" {
		profile, err = profile.SelectNode(nodeName)
	}
	if err != nil {
		return nil, "", err
	}
	tlsConfig, tlsErr := profile.LoadTLSConfig()
	token, tokenErr := profile.LoadToken()
	if err := errors.Join(tlsErr, tokenErr); err != nil {
		return nil, "", err
	}
	transport := &http.Transport{
		DialContext: dialer.DialContext, TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: audit.MaxConnectionCount,
	}
	httpClient := &http.Client{Transport: transport, Timeout: auditRequestTimeout}
	failures := []error{errors.New("no node of the profile can be audited")}
	var busySource audit.Source
	for _, candidate := range profile.Nodes {
		source := &audit.HTTPSource{Client: httpClient, URL: strings.TrimSuffix(candidate.HTTPURL, "/"), Token: token}
		if err = source.CheckAvailable(ctx); err == nil {
			return source, candidate.Name, nil
		}
		if _, isRetryable := errors.AsType[audit.RetryableError](err); isRetryable && busySource == nil {
			busySource, nodeName = source, candidate.Name
		}
		failures = append(failures, fmt.Errorf("%s: %w", candidate.Name, err))
	}
	if busySource != nil {
		return busySource, nodeName, nil
	}
	return nil, "", errors.Join(failures...)
}

func newAuditProgress(command *cobra.Command) func(checkedCount, totalCount uint64) {
	lastTime := time.Now()
	return func(checkedCount, totalCount uint64) {
		if time.Since(lastTime) >= auditProgressInterval {
			lastTime = time.Now()
			fmt.Fprintf(command.ErrOrStderr(), "checked %d of %d entries\n", checkedCount, totalCount)
		}
	}
}

func printAuditReport(output io.Writer, nodeName string, report *audit.Report, hasGenesis bool) {
	fmt.Fprintf(output, "The ledger of %s on node %s passed the audit.\n", report.Company, nodeName)
	fmt.Fprintf(output, "consortium\t%s, epoch %d\n", report.Consortium, report.Epoch)
	fmt.Fprintf(output, "shared entries\t%d, of which %d are certified\n", report.SharedSize, report.CertifiedSize)
	fmt.Fprintf(output, "private entries\t%d, restore count %d\n", report.PrivateSize, max(report.Generation, 1)-1)
	fmt.Fprintf(output, "transactions executed again\t%d\n", report.TransactionCount)
	fmt.Fprintf(output, "batch signatures\t%d\n", report.BatchSignatureCount)
	fmt.Fprintf(output, "DAG links\t%d weave markers, %d anchors\n", report.WeaveCount, report.AnchorCount)
	fmt.Fprintf(output, "state rows\t%d\n", report.StateRowCount)
	if report.PrivateStart > 0 {
		fmt.Fprintf(output, "Earlier audits have checked the first %d private and %d shared entries, and their records.\n",
			report.PrivateStart, report.SharedStart)
	}
	if report.UnopenedAnchorCount > 0 {
		fmt.Fprintf(output, "%d anchors commit to private entries that a restore from backup did not recover.\n",
			report.UnopenedAnchorCount)
	}
	if report.AbandonedWeaveCount > 0 {
		fmt.Fprintf(output, "%d markers are of shared entries that an offline recovery abandoned, and are not checked.\n",
			report.AbandonedWeaveCount)
	}
	if report.UncheckedTransactionCount > 0 {
		fmt.Fprintf(output, "%d private transactions ran on an abandoned snapshot, and are not executed again.\n",
			report.UncheckedTransactionCount)
	}
	if !hasGenesis {
		fmt.Fprintln(output, "The consortium ID is the node's own claim; pass --genesis FILE to check it.")
	}
}
