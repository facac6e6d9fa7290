package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/frontend/server"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/receipt"
)

func newReceiptCommand(flags *globalFlags) *cobra.Command {
	return newGroupCommand("receipt", "Get and verify proofs that need no running node", newReceiptGetCommand(flags), newReceiptVerifyCommand(flags))
}

func newReceiptGetCommand(flags *globalFlags) *cobra.Command {
	var container, outputFile string
	command := newReadCommand(flags, &cobra.Command{
		Use:   "get {POSITION | --container ID}",
		Short: "Write the receipt of an entry, or of a container's history",
		Long: "Write a receipt as JSON. The receipt of a private position discloses that entry, and the size of the\n" +
			"private chain, to whoever receives it.",
		Args: cobra.MaximumNArgs(1),
	}, func(ctx context.Context, call *clientCall, arguments []string) error {
		if (len(arguments) == 0) == (container == "") || len(arguments) == 1 && !strings.Contains(arguments[0], ":") {
			return errors.New("pass either a POSITION, such as shared:42, or --container ID")
		}
		document, err := call.GetReceipt(ctx, &nerovav1.GetReceiptRequest{
			Position: strings.Join(arguments, ""), Container: container, MinimumPosition: call.minimumPosition, Linearizable: !call.isLocal,
		})
		if err != nil {
			return err
		}
		if document = append(document, '\n'); outputFile != "" {
			return configfile.Write(outputFile, document, 0o600)
		}
		_, err = call.command.OutOrStdout().Write(document)
		return err
	})
	command.Flags().StringVar(&container, "container", "", "prove the whole history of this container")
	command.Flags().StringVarP(&outputFile, "output", "o", "", "write to this `FILE` (default: standard output)")
	return command
}

func newReceiptVerifyCommand(flags *globalFlags) *cobra.Command {
	var genesisPath string
	command := &cobra.Command{
		Use:   "verify --genesis FILE RECEIPT",
		Short: "Verify a receipt offline and show what it proves; RECEIPT - is standard input",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			genesis, err := os.ReadFile(genesisPath)
			if err != nil {
				return err
			}
			if _, err := consortium.ParseConfig(genesis); err != nil {
				return fmt.Errorf("--genesis %s is not a genesis file, so the receipt was not checked: %w", genesisPath, err)
			}
			document, err := readInput(command, arguments[0], receipt.MaxBytes+1)
			if err != nil {
				return err
			}
			verified, err := receipt.Verify(genesis, document)
			if err != nil {
				return fmt.Errorf("the receipt is NOT valid: %w", err)
			}
			return printVerifiedReceipt(flags, command, verified)
		},
	}
	command.Flags().StringVar(&genesisPath, "genesis", "", "the consortium's genesis `FILE`, from a source that you trust")
	requireFlags(command, "genesis")
	return command
}

func printVerifiedReceipt(flags *globalFlags, command *cobra.Command, verified *receipt.Verified) error {
	result := struct {
		IsValid       bool              `json:"valid"`
		Consortium    string            `json:"consortium"`
		Epoch         uint64            `json:"epoch"`
		CertifiedSize uint64            `json:"certified_size"`
		Signers       []string          `json:"signers"`
		Container     string            `json:"container,omitempty"`
		HoldersOf     string            `json:"holders_of,omitempty"`
		Entries       []json.RawMessage `json:"entries"`
	}{true, verified.Consortium.String(), verified.Checkpoint.Epoch, verified.Checkpoint.Size, verified.Signers, verified.Container, verified.HoldersOf, nil}
	entries := server.DescribeReceiptEntries(verified)
	for _, entry := range entries {
		result.Entries = append(result.Entries, apijson.Marshal(entry))
	}
	return flags.printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "The receipt is valid for consortium %s.\n", result.Consortium)
		fmt.Fprintf(output, "Signed in epoch %d by %s.\n", result.Epoch, strings.Join(result.Signers, ", "))
		last := entries[len(entries)-1]
		if verified.Container != "" {
			fmt.Fprintf(output, "It is the whole history of %s up to %s; it cannot show that no entry followed.\n", escapeText(verified.Container), last.Position)
		}
		if verified.HoldersOf != "" {
			fmt.Fprintf(output, "It is every change of the holder of %s up to %s, WITHOUT remarks, holds, offers and corrections; it cannot show that no change followed.\n",
				escapeText(verified.HoldersOf), last.Position)
		}
		if private := verified.Private; private != nil {
			fmt.Fprintf(output, "%s had committed to its private entry %d by %s.\n", private.Origin, private.Index, apijson.FormatTime(entries[0].Time))
			last.Position = "private"
		}
		for _, entry := range entries {
			fmt.Fprintln(output, formatEntryLine(entry, "\t"))
			if details := summarizeEvent(entry); details != "" {
				fmt.Fprintf(output, "\t\t\t%s\n", details)
			}
		}
		if verified.Private != nil && last.Transaction != nil {
			fmt.Fprintf(output, "%s\n", apijson.Marshal(last.Transaction))
		}
	})
}
